package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Writes files and directories that only their owner can read. */
public final class SecretFiles {
  private SecretFiles() {}

  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /**
   * Replaces {@code file} atomically, with mode 0600.
   *
   * @param isDurable whether the new contents must survive a power loss
   */
  public static void replace(Path file, byte[] bytes, boolean isDurable) throws IOException {
    replace(file, bytes, isDurable, "rw-------");
  }

  /** Replaces {@code file}, which holds no secret, atomically and durably, with mode 0644. */
  public static void replaceReadable(Path file, byte[] bytes) throws IOException {
    replace(file, bytes, true, "rw-r--r--");
  }

  private static void replace(Path file, byte[] bytes, boolean isDurable, String permissions)
      throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporary =
        Files.createTempFile(
            directory,
            ".partial-",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.write(temporary, bytes);
      Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString(permissions));
      if (isDurable) {
        DataDirectory.sync(temporary);
      }
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      if (isDurable) {
        DataDirectory.sync(directory);
      }
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
