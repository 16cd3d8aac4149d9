package org.guardmesh.core.crypto;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.encoders.Hex;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Roster#getDigest digest} of each version that an authority has signed. They outlast
 * the checkpoints, so that a node of any version can be compared with the authority's history.
 */
final class RosterDigests {
  private static final int DIGEST_BYTES = 8;

  private final Map<Integer, byte[]> digestsByVersion = new TreeMap<>();

  static String computeDigest(List<VenueUpdate> updates) {
    return Hex.toHexString(new RosterDigests().addUpdates(updates));
  }

  /** Records the digest after each of a roster's {@code updates}, and returns the last. */
  byte[] addUpdates(List<VenueUpdate> updates) {
    byte[] digest = new byte[DIGEST_BYTES];
    for (VenueUpdate update : updates) {
      byte[] input = Arrays.concatenate(digest, update.getSigned().getSignature());
      digest = Arrays.copyOf(KeyTree.deriveKey(input, "roster digest", 0), DIGEST_BYTES);
      digestsByVersion.put(update.getIndex() + 1, digest);
    }
    return digest;
  }

  @Nullable String findDigest(int version) {
    byte[] digest = digestsByVersion.get(version);
    return digest == null ? null : Hex.toHexString(digest);
  }

  void encode(WireWriter writer) {
    digestsByVersion.forEach(
        (version, digest) -> {
          writer.writeVarint(version);
          writer.writeBytes(digest);
        });
  }

  /** Reads to the end of {@code reader}. The files of releases up to 0.5.0 have no digests. */
  void readDigests(WireReader reader) {
    while (reader.getRemaining() > 0) {
      digestsByVersion.put(reader.readVarint(Integer.MAX_VALUE), reader.readBytes(DIGEST_BYTES));
    }
  }
}
