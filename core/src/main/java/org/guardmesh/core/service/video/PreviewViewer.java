package org.guardmesh.core.service.video;

import java.util.Objects;
import java.util.function.Consumer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.tree.ChunkConsumer;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Delivers the previews of one watched source while its video is refused. */
final class PreviewViewer implements ChunkConsumer {
  /** Time left for the client to receive and show a preview. */
  private static final long DELIVERY_MARGIN_US = 20_000;

  private final NodeContext context;
  private final Consumer<Preview> output;
  private @Nullable Stream stream;
  private long shownStream = -1;
  private long shownNumber;
  private long shownUs = Timer.DISTANT_PAST_US;

  PreviewViewer(NodeContext context, Consumer<Preview> output) {
    this.context = context;
    this.output = output;
  }

  /** Follows {@code previews}, or with null none. */
  void follow(@Nullable Stream previews) {
    if (Objects.equals(previews, stream)) {
      return;
    }
    if (stream != null) {
      stream.unsubscribe();
    }
    stream = previews;
    if (previews != null) {
      previews.subscribe(this);
      Chunk cached = previews.getChunks().findComplete(0, previews.getChunks().getNewestSequence());
      if (cached != null) {
        onChunk(cached);
      }
    }
  }

  /** Returns when data of the followed previews last arrived. */
  long getLastSymbolUs() {
    return stream == null ? Timer.DISTANT_PAST_US : stream.getChunks().getLastSymbolUs();
  }

  @Override
  public void onChunk(Chunk chunk) {
    long nowUs = context.getNowUs();
    long streamId = Objects.requireNonNull(stream).getId();
    Preview preview;
    try {
      WireReader reader = new WireReader(chunk.getData());
      preview =
          new Preview(
              reader.readVarint(), chunk.getCaptureUs(), reader.readBytes(reader.getRemaining()));
    } catch (MalformedException e) {
      context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_DROPPED_MALFORMED);
      return;
    }
    // Numbers order one stream. Another's previews must be provably newer than the last shown.
    boolean isNewer =
        streamId == shownStream
            ? preview.number() > shownNumber
            : preview.captureTimeUs() > shownUs;
    if (isNewer && nowUs + DELIVERY_MARGIN_US <= preview.getDeadlineUs()) {
      shownStream = streamId;
      shownNumber = preview.number();
      shownUs = nowUs;
      output.accept(preview);
    }
  }
}
