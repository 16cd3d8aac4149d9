package org.guardmesh.lab.run;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.lab.scenario.Disk;

/** One device's directory: its configuration, credentials, log and disk. */
record DeviceFiles(Path directory) {
  private static final String DATA_NAME = "data";
  private static final String SNAPSHOT_NAME = "data-at-time-0";

  static DeviceFiles of(Path outputDirectory, int deviceId) {
    return new DeviceFiles(outputDirectory.resolve("devices").resolve(String.valueOf(deviceId)));
  }

  Path getLogFile() {
    return directory.resolve("node.log");
  }

  void initialize(Credentials credentials, boolean keepsDisk) throws IOException {
    Path data = directory.resolve(DATA_NAME);
    if (!keepsDisk) {
      deleteTree(data);
      deleteTree(directory.resolve("updates"));
    } else if (!Files.isDirectory(data)) {
      throw new IOException(
          data
              + " does not exist, so there is no disk to keep; --keep-disks needs the devices, hosts and watch events of the earlier run");
    }
    deleteTree(directory.resolve(SNAPSHOT_NAME));
    Files.createDirectories(directory);
    Files.deleteIfExists(getLogFile());
    Files.write(directory.resolve("credentials.bin"), credentials.encode());
  }

  Path writeConfig(Map<String, Object> settings) throws IOException {
    return Files.write(
        directory.resolve("node.conf"),
        settings.entrySet().stream()
            .map(entry -> entry.getKey() + " = " + entry.getValue())
            .toList());
  }

  /** Copies the disk. Its files are append-only, so a copy of a running node's is a valid state. */
  void takeSnapshot() throws IOException {
    copyTree(directory.resolve(DATA_NAME), directory.resolve(SNAPSHOT_NAME));
  }

  /** Prepares the disk of a device whose process has ended. */
  void restoreDisk(Disk disk) throws IOException {
    if (disk != Disk.KEEP) {
      deleteTree(directory.resolve(DATA_NAME));
    }
    if (disk == Disk.OLD) {
      copyTree(directory.resolve(SNAPSHOT_NAME), directory.resolve(DATA_NAME));
    }
  }

  static void deleteTree(Path root) throws IOException {
    for (Path path : listTree(root, Comparator.reverseOrder())) {
      Files.delete(path);
    }
  }

  /** Skips what a running node deletes or renames during the copy. */
  private static void copyTree(Path source, Path target) throws IOException {
    try {
      Files.copy(source, target);
      if (Files.isDirectory(target)) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(source)) {
          for (Path entry : entries) {
            copyTree(entry, target.resolve(source.relativize(entry)));
          }
        }
      }
    } catch (NoSuchFileException removed) {
      // The node's disk no longer has it either.
    }
  }

  private static List<Path> listTree(Path root, Comparator<Path> order) throws IOException {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted(order).toList();
    }
  }
}
