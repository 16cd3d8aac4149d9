package org.guardmesh.system.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.node.testing.Waits;

/** A MediaMTX server on loopback, whose one account is {@code admin} with {@link #PASSWORD}. */
public final class MediaMtx implements AutoCloseable {
  public static final String PASSWORD = "camera-secret";

  private final Path log;
  private final Process process;

  /** {@code paths} is the flow mapping of its {@code paths} setting. */
  public MediaMtx(Path directory, int port, String paths) throws Exception {
    log = directory.resolve("mediamtx.log");
    Path file =
        Files.writeString(
            directory.resolve("mediamtx.yml"),
            """
            rtspAddress: 127.0.0.1:%d
            rtspTransports: [tcp]
            rtmp: no
            hls: no
            webrtc: no
            srt: no
            authInternalUsers: [{user: admin, pass: %s, permissions: [{action: read}, {action: publish}]}]
            paths: %s
            """
                .formatted(port, PASSWORD, paths));
    process =
        new ProcessBuilder(Programs.findProgram("mediamtx").toString(), file.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Waits.waitUntil("MediaMTX listens", () -> readLog().contains("listener opened"));
  }

  public String readLog() throws IOException {
    return Files.readString(log);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
