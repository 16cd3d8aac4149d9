package org.guardmesh.system.rtsp;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.Ivf;
import org.guardmesh.system.testing.Ffmpeg;

/** A clip at 30 frames a second whose only keyframe is its first frame. */
record Clip(String codec, Path file, List<byte[]> frames) {
  /** {@code codec} is {@code h264} or {@code vp9}, and {@code source} a source of lavfi. */
  static Clip encode(Path directory, String codec, String source, int frameCount, int kbps)
      throws Exception {
    boolean isH264 = codec.equals("h264");
    Path file = Files.createTempFile(directory, "clip", isH264 ? ".h264" : ".ivf");
    try (Ffmpeg ffmpeg = new Ffmpeg(directory)) {
      ffmpeg.run(
          "-y -f lavfi -i %s:r=30 -frames %d -g 9999 -threads 1 -b:v %dk %s %s"
              .formatted(
                  source,
                  frameCount,
                  kbps,
                  isH264
                      ? "-preset ultrafast -tune zerolatency"
                      : "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -lag-in-frames 0",
                  file.getFileName()));
    }
    byte[] bytes = Files.readAllBytes(file);
    List<byte[]> frames = new ArrayList<>();
    if (isH264) {
      List<byte[]> units = new ArrayList<>();
      for (byte[] unit : H264Units.splitUnits(bytes)) {
        units.add(unit);
        if (H264Units.getType(unit) <= H264Units.IDR_SLICE) {
          frames.add(H264Units.joinUnits(units));
          units.clear();
        }
      }
    } else {
      DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
      input.skipNBytes(Ivf.FILE_HEADER_BYTES);
      while (input.available() > 0) {
        frames.add(Ivf.readFrame(input).payload());
      }
    }
    return new Clip(codec, file, frames);
  }
}
