package org.guardmesh.node.rtp;

import java.util.List;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** VP8 over RTP (RFC 7741). */
final class Vp8Depacketizer implements Depacketizer {
  private final List<Integer> layerPattern;

  Vp8Depacketizer(List<Integer> layerPattern) {
    this.layerPattern = layerPattern;
  }

  @Override
  public Picture joinPicture(List<byte[]> payloads) {
    WireWriter picture = new WireWriter();
    int layer = 0;
    for (byte[] payload : payloads) {
      WireReader reader = new WireReader(payload);
      int flags = reader.readU8();
      // The start bit with partition index 0.
      if (((flags & 0x17) == 0x10) != (picture.getSize() == 0)) {
        throw new MalformedException("a VP8 picture needs exactly one first packet");
      }
      layer = (flags & 0x80) == 0 ? 0 : readLayer(reader);
      picture.writeBytes(reader.readBytes(reader.getRemaining()));
    }
    byte[] bytes = picture.toByteArray();
    boolean isKeyframe = (new WireReader(bytes).readU8() & 1) == 0;
    return new Picture(isKeyframe, isKeyframe ? 0 : layer, bytes);
  }

  /** Reads the descriptor's optional fields, and returns the marked or the configured layer. */
  private int readLayer(WireReader reader) {
    int present = reader.readU8();
    int layer = 0;
    if ((present & 0x80) != 0) {
      int pictureId = reader.readU8();
      pictureId = pictureId < 0x80 ? pictureId : reader.readU8();
      layer = layerPattern.get(pictureId % layerPattern.size());
    }
    if ((present & 0x40) != 0) {
      reader.readU8(); // TL0PICIDX
    }
    int temporalId = (present & 0x30) == 0 ? 0 : reader.readU8() >> 6;
    return (present & 0x20) == 0 ? layer : Math.min(temporalId, VideoFrame.MAX_LAYER);
  }
}
