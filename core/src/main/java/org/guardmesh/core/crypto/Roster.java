package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.VenueChange.Enrollment;
import org.guardmesh.core.crypto.VenueChange.EpochStart;
import org.guardmesh.core.crypto.VenueChange.Permission;
import org.guardmesh.core.crypto.VenueChange.Revocation;
import org.guardmesh.core.crypto.VenueChange.WrappedKey;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** An immutable version of the venue's devices, revocations, permissions and wrapped keys. */
public final class Roster {
  /** The key in {@link #roleMasks} of the permission to watch; no talkgroup has an empty name. */
  static final String VIDEO = "";

  static final int ALL_ROLES = (1 << Role.values().length) - 1;

  private final byte[] authorityPublicKey;
  private final SignatureCache signatures;
  private final List<VenueUpdate> updates = new ArrayList<>();
  private final List<@Nullable Enrollment> enrollmentsById = new ArrayList<>();
  private final BitSet revokedIds = new BitSet();
  private final Map<String, Integer> roleMasks = new TreeMap<>();
  private final List<WrappedKey> wrappedKeys = new ArrayList<>();
  private int epoch;

  Roster(byte[] authorityPublicKey) {
    this(authorityPublicKey, new SignatureCache());
  }

  private Roster(byte[] authorityPublicKey, SignatureCache signatures) {
    this.authorityPublicKey = authorityPublicKey;
    this.signatures = signatures;
  }

  /** Returns the number of updates that this roster reflects. */
  public int getVersion() {
    return updates.size();
  }

  /** Returns the updates in order. */
  public List<VenueUpdate> getUpdates() {
    return Collections.unmodifiableList(updates);
  }

  /** Returns the number of times that the venue key has changed. */
  public int getEpoch() {
    return epoch;
  }

  /** Returns a short identifier of the venue, derived from the authority's public key. */
  public String getVenueId() {
    return String.format("%016x", new WireReader(authorityPublicKey).readLong());
  }

  /** Returns a device's entry, even if it is revoked, or null if it was never enrolled. */
  public @Nullable Member findMember(int deviceId) {
    Enrollment enrollment = findEnrollment(deviceId);
    return enrollment == null ? null : enrollment.member();
  }

  /** Returns the devices that are not revoked, in ID order. */
  public List<Member> listMembers() {
    List<Member> members = new ArrayList<>();
    for (Enrollment enrollment : enrollmentsById) {
      if (enrollment != null && !isRevoked(enrollment.member().id())) {
        members.add(enrollment.member());
      }
    }
    return members;
  }

  public boolean isRevoked(int deviceId) {
    return revokedIds.get(deviceId);
  }

  /** Returns the revoked device IDs, ascending. */
  public List<Integer> listRevokedIds() {
    return revokedIds.stream().boxed().collect(Collectors.toList());
  }

  /**
   * Returns the roster after {@code newUpdates}.
   *
   * @throws MalformedException if an update is out of order or the authority did not sign it
   */
  public Roster apply(List<VenueUpdate> newUpdates) {
    Roster next = new Roster(authorityPublicKey, signatures);
    next.updates.addAll(updates);
    next.enrollmentsById.addAll(enrollmentsById);
    next.revokedIds.or(revokedIds);
    next.roleMasks.putAll(roleMasks);
    next.wrappedKeys.addAll(wrappedKeys);
    next.epoch = epoch;
    for (VenueUpdate update : newUpdates) {
      if (update.getIndex() != next.getVersion()) {
        throw new MalformedException(
            "expected venue update " + next.getVersion() + ", found " + update.getIndex());
      }
      if (!isAuthentic(update)) {
        throw new MalformedException(
            "venue update " + update.getIndex() + " is not signed by venue " + getVenueId());
      }
      update.decodeChanges().forEach(next::applyChange);
      next.updates.add(update);
    }
    return next;
  }

  public boolean isAuthentic(VenueUpdate update) {
    return signatures.verify(update.getSigned(), VenueUpdate.PURPOSE, authorityPublicKey);
  }

  boolean verify(String purpose, Signed signed) {
    byte[] publicKey = findPublicKey(signed.getSigner());
    return publicKey != null && signatures.verify(signed, purpose, publicKey);
  }

  byte @Nullable [] findPublicKey(int deviceId) {
    Enrollment enrollment = findEnrollment(deviceId);
    return enrollment == null ? null : enrollment.publicKey();
  }

  /** Returns the key of {@code keyEpoch} as wrapped for {@code deviceId}, unless it is excluded. */
  @Nullable WrappedKey findWrappedKey(int keyEpoch, int deviceId) {
    for (WrappedKey key : wrappedKeys) {
      if (key.epoch() == keyEpoch
          && KeyTree.getAncestor(deviceId, KeyTree.getDepth(key.treeIndex())) == key.treeIndex()) {
        return key;
      }
    }
    return null;
  }

  int getRoleMask(String talkgroup) {
    return roleMasks.getOrDefault(talkgroup, ALL_ROLES);
  }

  boolean isPermitted(int deviceId, String talkgroup) {
    Member member = findMember(deviceId);
    return member != null
        && !isRevoked(deviceId)
        && (getRoleMask(talkgroup) & (1 << member.role().ordinal())) != 0;
  }

  void encode(WireWriter writer) {
    writer.writeBytes(authorityPublicKey);
    writer.writeVarint(updates.size());
    updates.forEach(update -> update.encode(writer));
  }

  static Roster decode(WireReader reader) {
    Roster empty = new Roster(reader.readBytes(SigningKey.KEY_BYTES));
    List<VenueUpdate> updates = new ArrayList<>();
    for (int remaining = reader.readVarint(Integer.MAX_VALUE); remaining > 0; remaining--) {
      updates.add(VenueUpdate.decode(reader));
    }
    return empty.apply(updates);
  }

  private @Nullable Enrollment findEnrollment(int deviceId) {
    return deviceId >= 0 && deviceId < enrollmentsById.size()
        ? enrollmentsById.get(deviceId)
        : null;
  }

  private void applyChange(VenueChange change) {
    if (change instanceof Enrollment enrollment) {
      while (enrollmentsById.size() <= enrollment.member().id()) {
        enrollmentsById.add(null);
      }
      enrollmentsById.set(enrollment.member().id(), enrollment);
    } else if (change instanceof Revocation revocation) {
      revokedIds.set(revocation.deviceId());
    } else if (change instanceof WrappedKey key) {
      wrappedKeys.add(key);
    } else if (change instanceof EpochStart start) {
      epoch = start.epoch();
    } else if (change instanceof Permission permission) {
      roleMasks.put(permission.talkgroup(), permission.roleMask());
    }
  }
}
