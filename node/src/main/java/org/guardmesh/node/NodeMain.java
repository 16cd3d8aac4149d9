package org.guardmesh.node;

import com.sun.jna.Platform;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.node.config.EmulatorSettings;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.loop.Daemons;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.Watchdog;
import org.guardmesh.node.net.EmulatedNetwork;
import org.guardmesh.node.net.Network;
import org.guardmesh.node.net.SystemNetwork;
import org.guardmesh.node.storage.FileStorage;
import org.guardmesh.node.storage.IoErrors;
import org.guardmesh.node.warmup.WarmUp;

/** The node process. It has its own entry point so that thousands of copies start cheaply. */
public final class NodeMain {
  private static final int EXIT_BAD_INPUT = 2;
  private static final int EXIT_DEFECT = 70;
  private static final long SHUTDOWN_TIMEOUT_S = 5;

  /**
   * The first warm-up steps block for up to 200 ms each. A waiting alert, the neighbors' handshakes
   * and the catch-up go first.
   */
  private static final long WARM_UP_DELAY_MS = 2_000;

  /**
   * After a warm-up step, a serving node waits this many times the step's duration. Nodes that
   * restart together on shared cores would otherwise starve each other and their live traffic.
   */
  private static final int WARM_UP_WAIT_FACTOR = 4;

  private NodeMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: NodeMain CONFIG_FILE");
      System.exit(EXIT_BAD_INPUT);
    }
    String nativeDirectory = System.getProperty("guardmesh.native_directory");
    if (nativeDirectory != null) {
      // JNA would otherwise unpack its library into the temporary directory, which may be full.
      System.setProperty(
          "jna.boot.library.path", nativeDirectory + "/com/sun/jna/" + Platform.RESOURCE_PREFIX);
    }
    System.exit(runNode(Path.of(arguments[0])));
  }

  /** Runs a node until the process gets SIGTERM or SIGINT, and returns the exit code. */
  public static int runNode(Path configFile) {
    // Netty would otherwise search every jar for three logging libraries.
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    try {
      runUntilStopped(NodeSettings.read(configFile), exitCode);
      exitCode.complete(0);
    } catch (InputException exception) {
      System.err.println("guardmesh: " + exception.getMessage());
      exitCode.complete(EXIT_BAD_INPUT);
    } catch (IOException exception) {
      System.err.println("guardmesh: " + IoErrors.describe(exception));
      exitCode.complete(EXIT_BAD_INPUT);
    } catch (RuntimeException | Error exception) {
      Log.error("the node failed", exception);
      exitCode.complete(EXIT_DEFECT);
    }
    return exitCode.join();
  }

  private static void runUntilStopped(NodeSettings settings, CompletableFuture<Integer> exitCode)
      throws IOException {
    EmulatorSettings emulator = settings.emulator();
    CompletableFuture<Boolean> powerOn = new CompletableFuture<>();
    if (emulator != null) {
      Daemons.start("launcher", () -> readLauncherInput(powerOn));
    }
    Credentials credentials = CredentialsFile.read(settings.credentialsFile());
    settings.checkMember(credentials.getMember());
    boolean needsWarmUp = emulator == null || warmUpUntilPowerOn(powerOn);
    Network network =
        emulator == null
            ? new SystemNetwork(settings.interfaces())
            : new EmulatedNetwork(emulator, credentials.getDeviceId());
    try (Node node = new Node(settings, credentials, network)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node, exitCode), "shutdown"));
      Member member = credentials.getMember();
      Log.info(
          "device "
              + member.id()
              + " ("
              + member.name()
              + ") serves http://127.0.0.1:"
              + node.getApiPort()
              + "/");
      System.out.println("ready api_port=" + node.getApiPort());
      if (needsWarmUp) {
        node.runAfter(
            WARM_UP_DELAY_MS, () -> scheduleWarmUpStep(node, new WarmUp(WarmUp.Length.SHORT)));
      }
      Thread watchdog =
          Watchdog.start(node::getIterationCount, Watchdog.DEFAULT_TIMEOUT_MS, EXIT_DEFECT);
      node.run();
      watchdog.interrupt();
    }
    Log.info("stopped");
  }

  /**
   * The JVM discards compiled code that inlined an interface's only implementation when it loads a
   * second one. These classes would undo much of the warm-up if they were loaded after it.
   */
  private static void initializeDrivers() {
    try {
      MethodHandles.lookup().ensureInitialized(EmulatedNetwork.class);
      MethodHandles.lookup().ensureInitialized(FileStorage.class);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("a driver class is not public", exception);
    }
  }

  private static void scheduleWarmUpStep(Node node, WarmUp warmUp) {
    node.runWhenIdle(
        () -> {
          long startNs = System.nanoTime();
          if (runWarmUpStep(warmUp)) {
            long waitNs = WARM_UP_WAIT_FACTOR * (System.nanoTime() - startNs);
            node.runAfter(
                TimeUnit.NANOSECONDS.toMillis(waitNs), () -> scheduleWarmUpStep(node, warmUp));
          }
        });
  }

  /** Returns whether more steps remain. */
  private static boolean runWarmUpStep(WarmUp warmUp) {
    try {
      warmUp.runStep();
      if (!warmUp.isFinished()) {
        return true;
      }
    } catch (IOException | RuntimeException exception) {
      Log.error("the warm-up failed, so the first alert and keyframe will be slower", exception);
    }
    warmUp.close();
    Log.info("the warm-up has ended");
    return false;
  }

  /** Halts with the node's exit code, where the JVM would report the signal as a failure. */
  private static void stopNode(Node node, CompletableFuture<Integer> exitCode) {
    if (!exitCode.isDone()) {
      node.stop();
      Runtime.getRuntime()
          .halt(
              exitCode.completeOnTimeout(EXIT_DEFECT, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS).join());
    }
  }

  /**
   * Blocks until {@code powerOn} completes, and returns whether that interrupted the warm-up. The
   * launcher starts a first boot's JVM ahead of time, and powers a restarted one on at once. The
   * warm-up is long, because hundreds of nodes on shared cores cannot all compile during an
   * incident.
   */
  private static boolean warmUpUntilPowerOn(CompletableFuture<Boolean> powerOn) {
    initializeDrivers();
    WarmUp warmUp = new WarmUp(WarmUp.Length.LONG);
    while (!powerOn.isDone()) {
      if (!runWarmUpStep(warmUp)) {
        System.out.println("standby");
        powerOn.join();
        return false;
      }
    }
    warmUp.close();
    return true;
  }

  /** Any input is the power-on. Its end means that the launcher is gone, so the node exits. */
  private static void readLauncherInput(CompletableFuture<Boolean> powerOn) {
    try {
      while (System.in.read() >= 0) {
        powerOn.complete(true);
      }
    } catch (IOException exception) {
      Log.warn("cannot read standard input: " + exception.getMessage());
    }
    System.exit(0);
  }
}
