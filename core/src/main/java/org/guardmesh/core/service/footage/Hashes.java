package org.guardmesh.core.service.footage;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32;
import org.guardmesh.core.wire.WireReader;

/** The hashes and checksums of footage and recordings. */
public final class Hashes {
  private Hashes() {}

  /** Returns the hash by which a recorder recognizes a frame that it received live. */
  public static long hashFrame(int source, long number, byte[] payload) {
    MessageDigest digest = createSha256();
    digest.update(ByteBuffer.allocate(12).putInt(source).putLong(number).array());
    return new WireReader(digest.digest(payload)).readLong();
  }

  public static int computeCrc32(byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, bytes.length);
    return (int) checksum.getValue();
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has SHA-256", exception);
    }
  }
}
