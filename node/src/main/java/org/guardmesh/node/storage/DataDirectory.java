package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.Executor;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** A node's data directory, which one process at a time holds. */
public final class DataDirectory implements AutoCloseable {
  private static final String LOCK_FILE = "lock";
  private static final String TOKEN_FILE = "api-token";
  private static final String API_PORT_FILE = "api-port";
  private static final int TOKEN_BYTES = 24;

  private final Path path;
  private @Nullable FileChannel lockChannel;
  private boolean isLockExclusive;

  private DataDirectory(Path path) {
    this.path = path;
  }

  /**
   * Creates the directory if necessary and locks it. The lock ends with the process. On a read-only
   * disk it is a shared one, and the first write after the disk's recovery makes it exclusive.
   */
  public static DataDirectory open(Path path) throws IOException {
    createDirectory(path.toAbsolutePath());
    DataDirectory directory = new DataDirectory(path);
    boolean isLocked;
    try {
      isLocked = directory.tryLock(true);
    } catch (IOException unwritable) {
      if (unwritable instanceof AccessDeniedException || !Files.exists(path.resolve(LOCK_FILE))) {
        throw unwritable;
      }
      isLocked = directory.tryLock(false);
    }
    if (!isLocked) {
      throw directory.createInUseException();
    }
    return directory;
  }

  private IOException createInUseException() {
    return new IOException("data directory " + path + " is in use by another node process");
  }

  private synchronized void requireExclusiveLock() throws IOException {
    if (!isLockExclusive && !tryLock(true)) {
      throw createInUseException();
    }
  }

  private synchronized boolean tryLock(boolean isExclusive) throws IOException {
    Path file = path.resolve(LOCK_FILE);
    FileChannel channel =
        isExclusive
            ? FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)
            : FileChannel.open(file);
    close();
    lockChannel = channel;
    boolean isLocked;
    try {
      isLocked = channel.tryLock(0, Long.MAX_VALUE, !isExclusive) != null;
    } catch (OverlappingFileLockException exception) {
      isLocked = false;
    }
    if (!isLocked) {
      close();
    }
    isLockExclusive = isLocked && isExclusive;
    return isLocked;
  }

  /** Returns the token that a node generated in {@code dataDirectory}, or null before that. */
  public static @Nullable String findToken(Path dataDirectory) throws IOException {
    String token = readShortFile(dataDirectory.resolve(TOKEN_FILE));
    return token.matches("[0-9a-f]{" + 2 * TOKEN_BYTES + "}") ? token : null;
  }

  /** Returns the API token, generating one if the file is missing or damaged. */
  public String loadToken() throws IOException {
    String token = findToken(path);
    if (token != null) {
      return token;
    }
    byte[] randomBytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(randomBytes);
    token = HexFormat.of().formatHex(randomBytes);
    // A temporary file is readable by its owner only.
    Path temporaryFile = Files.createTempFile(path, TOKEN_FILE, null);
    Files.writeString(temporaryFile, token + "\n");
    sync(temporaryFile);
    Files.move(temporaryFile, path.resolve(TOKEN_FILE), StandardCopyOption.ATOMIC_MOVE);
    sync(path);
    return token;
  }

  /** Records a port that the system chose, so that the command-line tools can find the node. */
  public void writeApiPort(int port) {
    try {
      Files.writeString(path.resolve(API_PORT_FILE), port + "\n");
    } catch (IOException exception) {
      Log.warn("cannot record API port " + port + ": " + IoErrors.describe(exception));
    }
  }

  /** Returns the port that {@link #writeApiPort} recorded in {@code dataDirectory}, or 0. */
  public static int findApiPort(Path dataDirectory) throws IOException {
    String text = readShortFile(dataDirectory.resolve(API_PORT_FILE));
    return text.matches("\\d{1,5}") ? Integer.parseInt(text) : 0;
  }

  private static String readShortFile(Path file) throws IOException {
    return Files.notExists(file)
        ? ""
        : new String(Files.readAllBytes(file), StandardCharsets.US_ASCII).strip();
  }

  /** Opens the protocol's files. {@code completionExecutor} runs the completions of writes. */
  public FileStorage openStorage(Executor completionExecutor) throws IOException {
    return new FileStorage(path.resolve("store"), completionExecutor, this::requireExclusiveLock);
  }

  /** Creates a private directory and its parents, and syncs each new directory entry. */
  public static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      sync(parent);
    }
  }

  public static void sync(Path fileOrDirectory) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrDirectory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (lockChannel != null) {
      lockChannel.close();
    }
  }
}
