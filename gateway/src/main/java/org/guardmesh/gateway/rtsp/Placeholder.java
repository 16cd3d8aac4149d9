package org.guardmesh.gateway.rtsp;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.rtp.Packetizer;

/**
 * An H.264 picture that reads "No video". It is encoded twice, because consecutive IDR pictures
 * must differ in their ID. journal/design/rtsp.md has the command that made the file.
 */
final class Placeholder {
  private final List<Packetizer.Payloads> pictures = new ArrayList<>();
  private int index;

  Placeholder() throws IOException {
    List<byte[]> units = new ArrayList<>();
    try (InputStream input =
        Objects.requireNonNull(Placeholder.class.getResourceAsStream("no-video.h264"))) {
      for (byte[] unit : H264Units.splitUnits(input.readAllBytes())) {
        units.add(unit);
        if (H264Units.getType(unit) == H264Units.IDR_SLICE) {
          pictures.add(
              new Packetizer().splitPicture(VideoCodec.H264, true, H264Units.joinUnits(units)));
          units.clear();
        }
      }
    }
  }

  Packetizer.Payloads getNextPicture() {
    index = (index + 1) % pictures.size();
    return pictures.get(index);
  }
}
