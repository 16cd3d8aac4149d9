package org.guardmesh.node.enrollment;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.SecretFiles;

/**
 * The administrator's copy of the venue authority. It is locked while open, because two commands at
 * once would sign different updates with the same index.
 */
public final class VenueDirectory implements AutoCloseable {
  private static final String AUTHORITY_FILE = "authority.key";
  private static final String LOCK_FILE = "lock";
  private static final int SEED_BYTES = 32;

  private final Path authorityFile;
  private final FileChannel lock;
  private final VenueAuthority authority;

  private VenueDirectory(Path directory, boolean isNew) throws IOException {
    authorityFile = directory.resolve(AUTHORITY_FILE);
    lock =
        FileChannel.open(
            directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      lock.lock();
      authority = isNew ? createAuthority(authorityFile) : readAuthority(authorityFile);
    } catch (IOException | InputException failure) {
      lock.close();
      throw failure;
    }
  }

  /** Creates a venue in {@code directory}, which must not hold one. */
  public static VenueDirectory create(Path directory) throws IOException {
    SecretFiles.createDirectories(directory);
    return new VenueDirectory(directory, true);
  }

  /** Stores a disposable {@code authority} in {@code directory}, in place of any other. */
  public static void writeAuthority(Path directory, VenueAuthority authority) throws IOException {
    SecretFiles.createDirectories(directory);
    SecretFiles.replace(directory.resolve(AUTHORITY_FILE), authority.encode(), true);
  }

  public static VenueDirectory open(Path directory) throws IOException {
    if (Files.notExists(directory.resolve(AUTHORITY_FILE))) {
      throw new InputException(
          directory + " holds no venue; run 'guardmesh venue init', or name one with --venue");
    }
    return new VenueDirectory(directory, false);
  }

  public VenueAuthority getAuthority() {
    return authority;
  }

  public Path getAuthorityFile() {
    return authorityFile;
  }

  /**
   * Stores the authority's changes. Call it before anything that they produced leaves the process.
   */
  public void save() throws IOException {
    SecretFiles.replace(authorityFile.toRealPath(), authority.encode(), true);
  }

  /** Releases the lock. A repeated call does nothing. */
  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static VenueAuthority createAuthority(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new InputException(
          file + " already exists, and replacing it would orphan every enrolled device");
    }
    byte[] seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    VenueAuthority authority = VenueAuthority.create(seed);
    SecretFiles.replace(file, authority.encode(), true);
    return authority;
  }

  private static VenueAuthority readAuthority(Path file) throws IOException {
    try {
      return VenueAuthority.decode(Files.readAllBytes(file));
    } catch (MalformedException malformed) {
      throw new InputException(file + ": invalid venue authority: " + malformed.getMessage());
    }
  }
}
