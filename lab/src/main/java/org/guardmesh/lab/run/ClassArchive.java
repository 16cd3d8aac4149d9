package org.guardmesh.lab.run;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.node.NodeMain;

/**
 * Makes a class-data sharing archive for the nodes, which saves each of them start-up time and
 * memory. It records the classes that one node loads in a short run that uses every feature.
 */
final class ClassArchive {
  /** For fewer nodes, the training run takes longer than the archive saves. */
  private static final int MIN_NODE_COUNT = 32;

  /** The launcher names a directory that each build replaces. */
  private static final String CACHE_DIRECTORY_PROPERTY = "guardmesh.cache_directory";

  private static final int ARCHIVING_DEVICE_ID = 1;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TRAINING_SCENARIO =
      """
      name: training
      warmup_s: 3
      duration_s: 2
      events:
        - {at_s: 0, action: alert, devices: 1-3, text: Training}
        - {at_s: 0, action: publish, devices: 1-2, duration_s: 1.5}
        - {at_s: 0, action: watch, devices: 2-3, source: 1, duration_s: 1.5}
        - {at_s: 0, action: watch, devices: '1,3', source: 2, duration_s: 1.5}
        - {at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 0.7}
        - {at_s: 1, action: talk, devices: 2, talkgroup: all, duration_s: 0.7}
      """;

  private ClassArchive() {}

  /** Returns the JVM options with which {@code nodeCount} nodes share an archive, if that pays. */
  static List<String> prepare(int nodeCount, Path outputDirectory) throws IOException {
    String cacheDirectory = System.getProperty(CACHE_DIRECTORY_PROPERTY);
    return prepare(
        nodeCount,
        outputDirectory,
        cacheDirectory != null && Files.isWritable(Path.of(cacheDirectory))
            ? Path.of(cacheDirectory)
            : outputDirectory);
  }

  /** Does the same, and reuses an archive in {@code cacheDirectory} for any number of nodes. */
  static List<String> prepare(int nodeCount, Path outputDirectory, Path cacheDirectory)
      throws IOException {
    if (!isSupported()) {
      return List.of();
    }
    Path archive = cacheDirectory.resolve(computeFileName()).toAbsolutePath();
    if (!Files.exists(archive)) {
      if (nodeCount < MIN_NODE_COUNT) {
        return List.of();
      }
      // Concurrent runs, and those after a power loss, must never map a partial archive.
      Path partial = Path.of(archive + "." + UUID.randomUUID());
      runTraining(partial, outputDirectory.resolve("class-archive-training"));
      try (FileChannel file = FileChannel.open(partial)) {
        file.force(true);
      }
      Files.move(partial, archive, StandardCopyOption.ATOMIC_MOVE);
    }
    return List.of("-XX:SharedArchiveFile=" + archive);
  }

  /** An archive fits only one JVM build and one set of jars. */
  private static String computeFileName() {
    StringBuilder key = new StringBuilder(System.getProperty("java.home") + Runtime.version());
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      File file = new File(entry);
      key.append(entry).append(file.isFile() ? file.length() + "@" + file.lastModified() : "");
    }
    return "node-classes-" + Integer.toHexString(key.toString().hashCode()) + ".jsa";
  }

  private static void runTraining(Path archive, Path trainingDirectory) throws IOException {
    List<Device> devices =
        List.of(
            createDevice(2, Role.GUARD, 0),
            createDevice(ARCHIVING_DEVICE_ID, Role.GUARD, 15),
            createDevice(3, Role.SCREEN, 30));
    RunPlan plan =
        RunPlan.create(
            ScenarioReader.parseScenario(TRAINING_SCENARIO, devices, List.of()), Hosts.LOCAL);
    IntFunction<List<String>> jvmOptions =
        id ->
            id == ARCHIVING_DEVICE_ID ? List.of("-XX:ArchiveClassesAtExit=" + archive) : List.of();
    try (Cluster cluster =
        Cluster.launch(plan, trainingDirectory, RunOptions.DEFAULTS, event -> {}, jvmOptions)) {
      cluster.waitForEnd(TIMEOUT);
    }
    DeviceFiles.deleteTree(trainingDirectory);
  }

  /** The JVM archives classes from jars only, and a build may run its tests from directories. */
  static boolean isSupported() {
    return isInJar(NodeMain.class) && isInJar(MeshNode.class);
  }

  private static boolean isInJar(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation().getPath().endsWith(".jar");
  }

  private static Device createDevice(int id, Role role, double xM) {
    return new Device(id, "training-" + id, role, xM, 0, true, List.of("all"));
  }
}
