package org.guardmesh.node.rtp;

import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** VP8 over RTP (RFC 7741). */
final class Vp8Depacketizer implements Depacketizer {
  private static final int START_CODE = 0x9d012a;

  private final List<Integer> layerPattern;

  Vp8Depacketizer(List<Integer> layerPattern) {
    this.layerPattern = layerPattern;
  }

  @Override
  public VideoFormat getFormat() {
    return VideoFormat.VP8;
  }

  /** Looks for a keyframe's start code (RFC 6386, section 9.1). */
  static boolean hasSignature(byte[] payload) {
    try {
      WireReader reader = new WireReader(payload);
      int flags = reader.readU8();
      readLayer(flags, reader, List.of(0));
      return isFirstPacket(flags) && (reader.readUnsigned(6) & 0xff_ffff) == START_CODE;
    } catch (MalformedException truncated) {
      return false;
    }
  }

  @Override
  public void addPacket(ReceivedPacket packet, Consumer<Part> output) {
    WireReader reader = new WireReader(packet.packet().payload());
    int flags = reader.readU8();
    int layer = readLayer(flags, reader, layerPattern);
    if (reader.getRemaining() > 0) {
      Role role = isFirstPacket(flags) ? Role.START : Role.CONTINUATION;
      output.accept(new Part(role, layer, reader.readBytes(reader.getRemaining()), packet));
    } else if (isFirstPacket(flags)) {
      throw new MalformedException("the first packet of a VP8 picture has no data");
    }
  }

  /** Checks for the start bit with partition index 0. */
  private static boolean isFirstPacket(int flags) {
    return (flags & 0x17) == 0x10;
  }

  @Override
  public Picture joinPicture(List<Part> parts) {
    WireWriter picture = new WireWriter();
    parts.forEach(part -> picture.writeBytes(part.bytes()));
    boolean isKeyframe = (parts.get(0).bytes()[0] & 1) == 0;
    return new Picture(
        isKeyframe, isKeyframe ? 0 : parts.get(0).layer(), picture.toByteArray(), null);
  }

  /** Reads the descriptor's optional fields, and returns the marked or the configured layer. */
  private static int readLayer(int flags, WireReader reader, List<Integer> layerPattern) {
    int present = (flags & 0x80) == 0 ? 0 : reader.readU8();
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
