package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;

/** A video stream's store, to which a test adds complete chunks in any order. */
public final class TestStream {
  private final NodeContext context;
  private final ChunkStore store;
  private final StreamState state;

  public TestStream(NodeContext context) {
    this.context = context;
    store = new ChunkStore(context, MediaProfile.VIDEO);
    state = new StreamState(TreeFixture.STREAM, false, store, context.getNowUs());
  }

  public static Chunk addChunk(
      ChunkStore store,
      int layer,
      int sequence,
      byte[] data,
      boolean isKeyframe,
      long captureUs,
      long nowUs) {
    ChunkHeader header =
        new ChunkHeader(
            FlowRank.getFrameLevel(layer, 0),
            sequence,
            data.length,
            isKeyframe,
            false,
            false,
            captureUs,
            0);
    Chunk chunk = store.create(header, data, false, nowUs);
    store.onComplete(chunk, nowUs);
    return chunk;
  }

  public Chunk addChunk(int layer, int sequence, byte[] data, boolean isKeyframe, long captureUs) {
    return addChunk(store, layer, sequence, data, isKeyframe, captureUs, context.getNowUs());
  }

  /** Learns, as from a neighbor's advert, that a keyframe starts at {@code sequence}. */
  public void advertiseKeyframe(int sequence) {
    store.mergeAdvert(
        new Advert(TreeFixture.STREAM, 0, 0, false, false, true, sequence, 0, sequence, 1_000_000),
        context.getNowUs());
  }

  public ChunkStore getStore() {
    return store;
  }

  public StreamState getState() {
    return state;
  }
}
