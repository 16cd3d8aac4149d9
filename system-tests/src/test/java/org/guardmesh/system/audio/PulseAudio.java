package org.guardmesh.system.audio;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Programs;

/** A private PulseAudio daemon with null sinks, and the processes that use it. */
final class PulseAudio implements AutoCloseable {
  static final String MOUTH = "mouth";
  static final String EAR = "ear";

  /** The output of a headset to which nobody listens. */
  static final String UNUSED = "unused";

  private final Path directory;
  private final List<Process> clients = new ArrayList<>();
  private Process daemon;

  PulseAudio(Path directory) throws Exception {
    Programs.findProgram("pulseaudio");
    this.directory = Files.createDirectories(directory);
    Files.writeString(directory.resolve("alsa.conf"), "pcm.default { type pulse }\n");
    startDaemon();
  }

  void startDaemon() throws Exception {
    Path socket = directory.resolve("socket");
    Files.deleteIfExists(socket);
    List<String> command =
        new ArrayList<>(
            List.of(
                "pulseaudio",
                "-n",
                "--exit-idle-time=-1",
                "--use-pid-file=no",
                "--realtime=no",
                "--high-priority=no"));
    for (String sink : List.of(MOUTH, EAR, UNUSED)) {
      command.add("--load=module-null-sink norewinds=1 rate=48000 channels=1 sink_name=" + sink);
    }
    command.add("--load=module-native-protocol-unix auth-anonymous=1 socket=" + socket);
    daemon =
        createBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("daemon.log").toFile())
            .start();
    Waits.waitUntil("PulseAudio listens", () -> Files.exists(socket));
  }

  /** Ends the daemon, which to its clients is like an unplugged sound card. */
  void stopDaemon() throws InterruptedException {
    daemon.destroyForcibly().waitFor();
  }

  /** Returns a builder of a process whose default ALSA device is this daemon. */
  ProcessBuilder createBuilder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    for (String name : List.of("HOME", "XDG_CONFIG_HOME", "XDG_RUNTIME_DIR")) {
      builder.environment().put(name, directory.toString());
    }
    builder.environment().put("PULSE_SERVER", "unix:" + directory.resolve("socket"));
    builder.environment().put("ALSA_CONFIG_PATH", directory.resolve("alsa.conf").toString());
    return builder;
  }

  /** Plays the sound {@code file} into the sink that the headsets' microphones record. */
  Process speak(Path file) throws IOException {
    return startClient(
        List.of("paplay", "--latency-msec=200", "--device=" + MOUTH, file.toString()));
  }

  Recording record(String sink) throws IOException {
    return new Recording(
        startClient(
                List.of(
                    "parec",
                    "--device=" + sink + ".monitor",
                    "--latency-msec=10",
                    "--format=s16be",
                    "--channels=1",
                    "--rate=" + Recording.SAMPLE_RATE_HZ))
            .getInputStream());
  }

  private Process startClient(List<String> command) throws IOException {
    Process process = createBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    clients.add(process);
    return process;
  }

  @Override
  public void close() throws InterruptedException {
    clients.forEach(Process::destroyForcibly);
    stopDaemon();
  }
}
