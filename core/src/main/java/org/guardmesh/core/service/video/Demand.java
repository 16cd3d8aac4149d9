package org.guardmesh.core.service.video;

import java.util.Arrays;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Command's one flooded statement for all screens: each of {@code sources}, ascending, is to send
 * up to its entry in {@code layers}, which may be {@link LayerGovernor#SUSPENDED}.
 */
record Demand(int[] sources, int[] layers, @Nullable PinList pins) implements Message {
  static final int MAX_COUNT = 256;
  static final int NOT_DEMANDED = -2;
  static final MessageType<Demand> TYPE = new MessageType<>(59, Demand::decode);

  private static Demand decode(WireReader reader) {
    int[] sources = IdList.read(reader, MAX_COUNT);
    int[] layers = new int[sources.length];
    for (int index = 0; index < layers.length; index++) {
      layers[index] = reader.readVarint(VideoFrame.MAX_LAYER + 1) - 1;
    }
    return new Demand(sources, layers, PinList.decodeOptional(reader));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    IdList.write(writer, sources);
    for (int layer : layers) {
      writer.writeVarint(layer + 1L);
    }
    PinList.encodeOptional(writer, pins);
  }

  /** Returns the layer that is demanded of {@code source}, or {@link #NOT_DEMANDED}. */
  int getLayer(int source) {
    int index = Arrays.binarySearch(sources, source);
    return index < 0 ? NOT_DEMANDED : layers[index];
  }
}
