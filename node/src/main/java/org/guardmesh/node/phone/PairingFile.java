package org.guardmesh.node.phone;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.SecretFiles;

/**
 * The hash of the one paired phone's token. Commands write the file and the node reads it, so
 * pairing works while the node is stopped, and no API client can pair a phone.
 */
public record PairingFile(Path path) {
  private static final int TOKEN_BYTES = 16;
  private static final int HASH_LENGTH = 64;

  public static String createToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public static String hashToken(String token) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK lacks SHA-256", exception);
    }
  }

  /** Returns the hash of the paired phone's token, or "" if the file is missing or damaged. */
  public String readTokenHash() throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      String hash = new String(input.readNBytes(HASH_LENGTH), StandardCharsets.US_ASCII);
      return hash.matches("[0-9a-f]{" + HASH_LENGTH + "}") ? hash : "";
    } catch (NoSuchFileException exception) {
      return "";
    }
  }

  /** Makes {@code token} the only valid one, durably. The node may run as another user. */
  public void storeToken(String token) throws IOException {
    SecretFiles.replaceReadable(
        path, (hashToken(token) + "\n").getBytes(StandardCharsets.US_ASCII));
  }

  /** Invalidates the token durably, on a full disk too. Returns whether there was one. */
  public boolean deleteToken() throws IOException {
    boolean wasPaired = Files.deleteIfExists(path);
    DataDirectory.sync(Objects.requireNonNull(path.toAbsolutePath().getParent()));
    return wasPaired;
  }
}
