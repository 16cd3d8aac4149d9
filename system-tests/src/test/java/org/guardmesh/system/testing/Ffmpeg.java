package org.guardmesh.system.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs ffmpeg in one directory, and stops every process that it started when it is closed. */
public final class Ffmpeg implements AutoCloseable {
  private static final String FRAME_HASH_OUTPUT =
      " -fps_mode passthrough -enc_time_base 1/90000 -flush_packets 1 -f framemd5 ";

  private final Path program = Programs.findProgram("ffmpeg");
  private final Path directory;
  private final List<Process> processes = new ArrayList<>();

  public Ffmpeg(Path directory) {
    this.directory = directory;
  }

  /** Starts ffmpeg with the space-separated {@code arguments}. */
  public Process start(String arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(program.toString(), "-nostdin", "-v", "error"));
    command.addAll(List.of(arguments.split(" ")));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("ffmpeg-" + processes.size() + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }

  /** Runs ffmpeg to its end, and asserts that it reports no error. */
  public void run(String arguments) throws IOException, InterruptedException {
    Path log = directory.resolve("ffmpeg-" + processes.size() + ".log");
    int status = start(arguments).waitFor();
    assertThat(log).isEmptyFile();
    assertThat(status).isZero();
  }

  /** Returns the hash of each decoded picture of a file. */
  public List<String> hashFrames(Path file) throws IOException, InterruptedException {
    run("-y -i " + directory.relativize(directory.resolve(file)) + FRAME_HASH_OUTPUT + "file.md5");
    return readHashes("file.md5");
  }

  /** Starts decoding an RTP stream into the file {@code outputName} of frame hashes or samples. */
  public void startReceiver(String medium, int port, String rtpmap, String outputName)
      throws IOException {
    Files.writeString(
        directory.resolve(medium + ".sdp"),
        String.format(
            "v=0%no=- 0 0 IN IP4 127.0.0.1%ns=test%nc=IN IP4 127.0.0.1%nt=0 0%nm=%s %d RTP/AVP %s%na=rtpmap:%s%n",
            medium, port, rtpmap.substring(0, rtpmap.indexOf(' ')), rtpmap));
    start(
        "-protocol_whitelist file,udp,rtp -localaddr 127.0.0.1 -listen_timeout 300 -buffer_size 2000000"
            + " -analyzeduration 0 -probesize 32 -threads 1 -i "
            + medium
            + ".sdp"
            + (medium.equals("video")
                ? FRAME_HASH_OUTPUT
                : " -ac 1 -ar 8000 -flush_packets 1 -f s8 ")
            + outputName);
  }

  /** Returns the hashes that are complete so far. */
  public List<String> readHashes(String fileName) {
    return new String(readBytes(fileName), StandardCharsets.US_ASCII)
        .lines()
        .filter(line -> line.matches("0,([^,]*,){4} \\p{XDigit}{32}.*"))
        .map(line -> line.split(",", -1)[5].strip())
        .toList();
  }

  public byte[] readBytes(String fileName) {
    Path file = directory.resolve(fileName);
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
