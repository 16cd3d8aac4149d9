package org.guardmesh.node.evidence.export;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.node.codec.Ivf;
import org.guardmesh.node.codec.VideoCodec;

/** Writes an {@link Ivf} file. */
final class IvfFile implements VideoFile {
  private final OutputStream output;

  IvfFile(Path path, VideoCodec codec) throws IOException {
    output = new BufferedOutputStream(Files.newOutputStream(path));
    output.write(Ivf.encodeFileHeader(codec));
  }

  @Override
  public void addVideoFrame(long timeMs, boolean isKeyframe, byte[] payload) throws IOException {
    output.write(Ivf.encodeFrameHeader(timeMs, payload.length));
    output.write(payload);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
