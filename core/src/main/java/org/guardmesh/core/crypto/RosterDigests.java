package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.encoders.Hex;
import org.guardmesh.core.crypto.VenueChange.Ancestor;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Roster#getDigest digest} of each version that an authority has signed. They outlast
 * the checkpoints, so that a node of any version can be compared with the authority's history.
 */
final class RosterDigests {
  private static final int DIGEST_BYTES = 8;

  private static final int MAX_COMMAND_COUNT = 32;

  /** No digest has this version. It precedes the {@link #commandVersions} in the file. */
  private static final int SEPARATOR_VERSION = 0;

  private final Map<Integer, byte[]> digestsByVersion = new TreeMap<>();

  /**
   * The version after the first update of each recent command. Copies of an authority diverge
   * between commands, so both histories have such a version, with different digests.
   */
  private final NavigableSet<Integer> commandVersions = new TreeSet<>();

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

  void addCommand(int firstUpdateIndex) {
    commandVersions.add(firstUpdateIndex + 1);
    if (commandVersions.size() > MAX_COMMAND_COUNT) {
      commandVersions.pollFirst();
    }
  }

  List<Ancestor> listCommandAncestors() {
    return listAncestors(commandVersions);
  }

  @Nullable String findDigest(int version) {
    byte[] digest = digestsByVersion.get(version);
    return digest == null ? null : Hex.toHexString(digest);
  }

  /** Returns the digests that are known of {@code versions}, shortened for a checkpoint. */
  List<Ancestor> listAncestors(Collection<Integer> versions) {
    List<Ancestor> ancestors = new ArrayList<>();
    for (int version : versions) {
      byte[] digest = digestsByVersion.get(version);
      if (digest != null) {
        ancestors.add(new Ancestor(version, new WireReader(digest).readInt()));
      }
    }
    return ancestors;
  }

  void encode(WireWriter writer) {
    digestsByVersion.forEach(
        (version, digest) -> {
          writer.writeVarint(version);
          writer.writeBytes(digest);
        });
    writer.writeVarint(SEPARATOR_VERSION);
    commandVersions.forEach(writer::writeVarint);
  }

  /** Reads to the end of {@code reader}. The files of releases up to 0.5.0 have no digests. */
  void readDigests(WireReader reader) {
    while (reader.getRemaining() > 0) {
      int version = reader.readVarint(Integer.MAX_VALUE);
      if (version == SEPARATOR_VERSION) {
        break;
      }
      digestsByVersion.put(version, reader.readBytes(DIGEST_BYTES));
    }
    while (reader.getRemaining() > 0) {
      commandVersions.add(reader.readVarint(Integer.MAX_VALUE));
    }
  }
}
