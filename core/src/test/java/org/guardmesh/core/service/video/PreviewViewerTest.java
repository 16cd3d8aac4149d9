package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.SOURCE_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class PreviewViewerTest {
  private final TransportFixture node = new TransportFixture();
  private final Stream previews = node.transport.findPreviews(node.announce(FEED));
  private final List<Preview> shown = new ArrayList<>();
  private final PreviewViewer viewer = new PreviewViewer(node.context, shown::add);
  private int nextSequence;

  @Test
  void previewKeepsItsContentAndIsNeverDatedLaterThanItsCapture() {
    viewer.follow(previews);
    long captureUs = node.context.getNowUs() - 400_000;

    send(previews, 400_000, 5, 1, 2, 3);

    assertThat(shown).extracting(Preview::number).containsExactly(5L);
    assertThat(shown.get(0).payload()).containsExactly(1, 2, 3);
    assertThat(shown.get(0).captureTimeUs()).isBetween(captureUs - 10_000, captureUs);
  }

  @Test
  void olderOrRepeatedPreviewIsDropped() {
    viewer.follow(previews);

    IntStream.of(5, 4, 5, 6).forEach(number -> send(previews, 0, number));

    assertThat(shown).extracting(Preview::number).containsExactly(5L, 6L);
  }

  @Test
  void previewThatWouldReachTheScreenAfterItsDeadlineIsDropped() {
    viewer.follow(previews);

    send(previews, VideoFrame.MAX_AGE_US - 12_000, 1);
    send(previews, VideoFrame.MAX_AGE_US - 100_000, 2);

    assertThat(shown).extracting(Preview::number).containsExactly(2L);
  }

  @Test
  void overheardPreviewIsShownAtOnceButOnlyOnce() {
    send(previews, 0, 1);
    send(previews, 0, 2);

    viewer.follow(previews);
    viewer.follow(null);
    viewer.follow(previews);

    assertThat(shown).extracting(Preview::number).containsExactly(2L);
  }

  @Test
  void viewerAsksForPreviewsOnlyWhileItFollowsThem() {
    viewer.follow(previews);
    node.runForMs(300);
    viewer.follow(previews);
    assertThat(node.takeMessages(SymbolRequest.class))
        .extracting(SymbolRequest::stream)
        .containsOnly(previews.getId());
    assertThat(node.takeMessages(Prune.class)).isEmpty();

    viewer.follow(null);
    send(previews, 0, 1);
    node.takeMessages(SymbolRequest.class);
    node.runForMs(3_000);

    assertThat(shown).isEmpty();
    assertThat(node.takeMessages(SymbolRequest.class)).isEmpty();
  }

  @Test
  void restartedCamerasPreviewIsShownOnlyIfItIsProvablyNewer() {
    Stream restarted =
        node.transport.findPreviews(
            node.announce(StreamId.create(SOURCE_ID, 0, 1, MediaProfile.VIDEO)));
    viewer.follow(previews);
    send(previews, 0, 9);
    node.runForMs(100);

    viewer.follow(restarted);
    send(restarted, 500_000, 10);
    send(restarted, 0, 1);

    assertThat(shown).extracting(Preview::number).containsExactly(9L, 1L);
  }

  @Test
  void malformedPreviewIsCountedAndDropped() {
    viewer.follow(previews);

    send(previews, 0, 0x80);

    assertThat(shown).isEmpty();
    assertThat(
            node.context.getCounters(MediaCounter.class).get(MediaCounter.MEDIA_DROPPED_MALFORMED))
        .isOne();
  }

  /** Sends a chunk of {@code bytes}, which start with the preview's number. */
  private void send(Stream stream, long ageUs, int... bytes) {
    WireWriter data = new WireWriter();
    Arrays.stream(bytes).forEach(data::writeU8);
    ChunkHeader header =
        new ChunkHeader(
            FlowRank.BASE_LEVEL,
            nextSequence++,
            bytes.length,
            false,
            false,
            false,
            node.getNowUs() - ageUs,
            FlowRank.getFirst(FlowClass.PREVIEW));
    node.send(
        UPSTREAM_ID,
        node.createSymbol(
            UPSTREAM_ID, new TestChunk(stream.getId(), header), 0, 0, data.toByteArray()));
    node.runForMs(2);
  }
}
