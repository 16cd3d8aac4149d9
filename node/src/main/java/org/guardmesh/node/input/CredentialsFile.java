package org.guardmesh.node.input;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.wire.MalformedException;

/** A device's credentials on disk. */
public final class CredentialsFile {
  private CredentialsFile() {}

  /** Reads and verifies {@code file}, or throws an {@link InputException} that names it. */
  public static Credentials read(Path file) {
    try {
      return Credentials.decode(Files.readAllBytes(file));
    } catch (IOException exception) {
      throw InputException.ofUnreadableFile(file, exception);
    } catch (MalformedException exception) {
      throw new InputException(file + ": invalid credentials: " + exception.getMessage());
    }
  }
}
