package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.system.testing.Programs;

/** Linux network namespaces and the processes in them. The host's own network is never changed. */
final class Namespaces implements AutoCloseable {
  private final String prefix = "guardmesh-" + ProcessHandle.current().pid() + "-";
  private final List<String> names = new ArrayList<>();
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final List<ServerSocket> forwardedPorts = new ArrayList<>();

  /** Skips the test without the tools or the privilege, or fails if CI is true. */
  Namespaces() throws Exception {
    Programs.findProgram("ip");
    Programs.findProgram("nft");
    String probe = prefix + "probe";
    int exitCode =
        new ProcessBuilder("sh", "-c", "ip netns add $0 && ip netns delete $0", probe)
            .start()
            .waitFor();
    assumeTrue(
        exitCode == 0 || "true".equals(System.getenv("CI")),
        "creating a network namespace needs root");
  }

  void add(String name) throws Exception {
    waitForSuccess(new ProcessBuilder("ip", "netns", "add", prefix + name));
    names.add(name);
    runScript(name, "ip link set lo up");
  }

  /** Joins two namespaces with a veth pair, and brings both ends up. */
  void connect(String name, String interfaceName, String peerName, String peerInterfaceName)
      throws Exception {
    runScript(
        name,
        "ip link add %s type veth peer name %s netns %s; ip link set %1$s up"
            .formatted(interfaceName, peerInterfaceName, prefix + peerName));
    runScript(peerName, "ip link set " + peerInterfaceName + " up");
  }

  /**
   * Gives namespace N of each pair in {@code links} an interface wlan0 at 10.44.0.N. A filtering
   * bridge in namespace "air" stands in for the radio: it passes frames only within those pairs.
   */
  void addRadio(List<int[]> links) throws Exception {
    add("air");
    runScript("air", "ip link add air0 type bridge; ip link set air0 up");
    for (int id : links.stream().flatMapToInt(Arrays::stream).distinct().toArray()) {
      connect(String.valueOf(id), "wlan0", "air", "port" + id);
      runScript(String.valueOf(id), "ip address add 10.44.0." + id + "/16 dev wlan0");
      runScript("air", "ip link set port" + id + " master air0");
    }
    String pairs =
        links.stream()
            .map(link -> "port%d . port%d, port%2$d . port%1$d".formatted(link[0], link[1]))
            .collect(Collectors.joining(", "));
    runScript(
        "air",
        """
        nft 'table bridge air { chain range {
          type filter hook forward priority 0; policy drop
          ip dscp cs6 counter; ip dscp af41 counter
          iif . oif { %s } accept
        }; }'
        """
            .formatted(pairs));
  }

  /** Runs a shell script in a namespace, and returns its output. */
  String runScript(String name, String script) throws Exception {
    return waitForSuccess(createCommand(name, List.of("sh", "-ec", script)));
  }

  /** Starts {@code mainClass} in a namespace. Its standard error goes to {@code logFile}. */
  Process startJava(String name, Path logFile, Class<?> mainClass, String... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmx96m",
                "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
    command.addAll(List.of(arguments));
    return startProgram(name, logFile, command);
  }

  Process startProgram(String name, Path logFile, List<String> command) throws IOException {
    return start(
        createCommand(name, command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile())));
  }

  /** Returns a local port that leads to {@code port} on a namespace's loopback interface. */
  int forwardPort(String name, int port) throws IOException {
    ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    forwardedPorts.add(server);
    // The subshell keeps standard input, and ends the reader of the connection when that closes.
    String script =
        "exec 3<>/dev/tcp/127.0.0.1/"
            + port
            + " 4<&0; { cat <&4 >&3; kill $$; } >/dev/null & exec cat <&3";
    runInBackground(
        () -> {
          while (true) {
            Socket socket = server.accept();
            socket.setTcpNoDelay(true);
            Process tunnel = start(createCommand(name, List.of("bash", "-ec", script)));
            runInBackground(() -> copyAndClose(socket.getInputStream(), tunnel.getOutputStream()));
            runInBackground(() -> copyAndClose(tunnel.getInputStream(), socket.getOutputStream()));
          }
        });
    return server.getLocalPort();
  }

  private static long copyAndClose(InputStream input, OutputStream output) throws IOException {
    try (output) {
      byte[] buffer = new byte[65_536];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        output.write(buffer, 0, count);
        output.flush();
      }
      return 0;
    }
  }

  /** Runs {@code task} until it ends, which it does with an exception when its socket closes. */
  private static void runInBackground(Callable<?> task) {
    Thread thread = new Thread(new FutureTask<>(task));
    thread.setDaemon(true);
    thread.start();
  }

  private ProcessBuilder createCommand(String name, List<String> command) {
    return new ProcessBuilder(
        Stream.concat(Stream.of("ip", "netns", "exec", prefix + name), command.stream()).toList());
  }

  private Process start(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  private static String waitForSuccess(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s: %s", builder.command(), output).isZero();
    return output;
  }

  @Override
  public void close() throws Exception {
    for (ServerSocket server : forwardedPorts) {
      server.close();
    }
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    for (String name : names) {
      waitForSuccess(new ProcessBuilder("ip", "netns", "delete", prefix + name));
    }
  }
}
