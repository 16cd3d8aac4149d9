package org.guardmesh.system.audio;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Programs;

/** {@code guardmesh headset} for one node, with a named pipe as its keys. */
final class HeadsetProcess implements AutoCloseable {
  static final int TALK_KEY = 164;
  static final int EMERGENCY_KEY = 148;

  private final PulseAudio pulse;
  private final String sink;
  private final Path nodeFile;
  private final Path configFile;
  private final RandomAccessFile keys;
  private Process process;

  /** Starts a headset that plays into {@code sink}, and records {@link PulseAudio#MOUTH}. */
  HeadsetProcess(Path nodeFile, PulseAudio pulse, String sink) throws Exception {
    this.pulse = pulse;
    this.sink = sink;
    this.nodeFile = nodeFile;
    Path pipe = nodeFile.resolveSibling("keys");
    Programs.runProgram("mkfifo", pipe.toString());
    keys = new RandomAccessFile(pipe.toFile(), "rw");
    configFile =
        Files.writeString(
            nodeFile.resolveSibling("headset.yaml"),
            "talk_key: {device: keys, code: %d}\nemergency_key: {device: keys, code: %d}\n"
                .formatted(TALK_KEY, EMERGENCY_KEY));
    start();
  }

  void start() throws IOException {
    process = createBuilder("headset").redirectError(ProcessBuilder.Redirect.INHERIT).start();
    if (!"ready".equals(process.inputReader().readLine())) {
      throw new IOException("the headset did not start");
    }
  }

  /** Returns a builder of the command {@code arguments}, followed by the configuration file. */
  ProcessBuilder createBuilder(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add(configFile.toString());
    ProcessBuilder builder = pulse.createBuilder(GatewayProcesses.createCommand(command));
    builder.environment().put("PULSE_SINK", sink);
    builder.environment().put("PULSE_SOURCE", PulseAudio.MOUTH + ".monitor");
    return builder;
  }

  /** Waits until the node reports the headset's {@code state}. */
  void waitForState(String state) throws Exception {
    ApiClient node = ApiClient.forNode(NodeSettings.read(nodeFile));
    Waits.waitUntil(
        "the headset is " + state,
        () -> state.equals(String.valueOf(node.get("/status", Map.of()).get("headset"))));
  }

  /** Writes a struct input_event of a 64-bit system. */
  void setKey(int code, boolean isPressed) throws IOException {
    keys.write(
        ByteBuffer.allocate(24)
            .order(ByteOrder.nativeOrder())
            .putShort(16, (short) 1)
            .putShort(18, (short) code)
            .putInt(20, isPressed ? 1 : 0)
            .array());
  }

  void pressEmergencyKey() throws IOException {
    setKey(EMERGENCY_KEY, true);
    setKey(EMERGENCY_KEY, false);
  }

  void sendSignal(String name) throws Exception {
    Programs.runProgram("sh", "-c", "kill -" + name + " " + process.pid());
  }

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  void kill() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Override
  public void close() throws Exception {
    kill();
    keys.close();
  }
}
