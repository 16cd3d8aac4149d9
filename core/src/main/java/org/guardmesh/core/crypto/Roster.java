package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.VenueChange.Ancestor;
import org.guardmesh.core.crypto.VenueChange.CheckpointEnd;
import org.guardmesh.core.crypto.VenueChange.CheckpointStart;
import org.guardmesh.core.crypto.VenueChange.Enrollment;
import org.guardmesh.core.crypto.VenueChange.EpochStart;
import org.guardmesh.core.crypto.VenueChange.Permission;
import org.guardmesh.core.crypto.VenueChange.Revocation;
import org.guardmesh.core.crypto.VenueChange.StaffEntry;
import org.guardmesh.core.crypto.VenueChange.StaffRemoval;
import org.guardmesh.core.crypto.VenueChange.TalkgroupDeclaration;
import org.guardmesh.core.crypto.VenueChange.WrappedKey;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable version of the venue's devices, staff, revocations, permissions and wrapped keys.
 */
public final class Roster {
  /** The key in {@link #roleMasks} of the permission to watch; no talkgroup has an empty name. */
  static final String VIDEO = "";

  /** Excludes the fixed radios, which anyone in the venue can reach. */
  private static final int DEFAULT_ROLE_MASK =
      1 << Role.GUARD.ordinal() | 1 << Role.SCREEN.ordinal() | 1 << Role.RELAY.ordinal();

  private final byte[] authorityPublicKey;
  private final SignatureCache signatures;
  private final List<VenueUpdate> updates = new ArrayList<>();
  private final Map<Integer, Enrollment> enrollmentsById = new HashMap<>();
  private final KeyHistory keys = new KeyHistory();
  private final Set<Integer> revokedIds = keys.getRevokedIds();
  private final Map<String, Integer> roleMasks = new TreeMap<>();
  private final StaffList staff = new StaffList();
  private final Map<String, Boolean> isPrivateByDeclaredName = new TreeMap<>();

  /** The first spelling of each talkgroup since the checkpoint, which replaces later ones. */
  private final Map<String, String> spellings = new HashMap<>();

  private int membershipVersion;
  private int policyVersion;
  private int firstUpdateIndex;
  private boolean isInCheckpoint;
  private boolean isSecondHistory;

  /** Computed on demand. It is immutable, so the threads of a simulator may race to set it. */
  private @Nullable TalkgroupIndex talkgroups;

  /** Computed on demand, like {@link #talkgroups}. */
  private @Nullable String digest;

  Roster(byte[] authorityPublicKey) {
    this(authorityPublicKey, new SignatureCache());
  }

  private Roster(byte[] authorityPublicKey, SignatureCache signatures) {
    this.authorityPublicKey = authorityPublicKey;
    this.signatures = signatures;
  }

  /** Returns the number of updates that this roster reflects. */
  public int getVersion() {
    return firstUpdateIndex + updates.size();
  }

  /** Returns the updates that bring a roster of {@code version} up to this one. */
  public List<VenueUpdate> getUpdatesFrom(int version) {
    return getUpdates().subList(Math.max(0, version - firstUpdateIndex), updates.size());
  }

  /** Returns the index of the update that starts the last checkpoint, or 0. */
  public int getFirstUpdateIndex() {
    return firstUpdateIndex;
  }

  /** Returns the updates from the last checkpoint on, in order. */
  public List<VenueUpdate> getUpdates() {
    return Collections.unmodifiableList(updates);
  }

  /** Returns the number of times that the venue key has changed. */
  public int getEpoch() {
    return keys.getEpoch();
  }

  /** Returns the version after the last update that enrolled a device or changed the staff. */
  public int getMembershipVersion() {
    return membershipVersion;
  }

  /** Returns the version after the last update that set a permission or a talkgroup's privacy. */
  public int getPolicyVersion() {
    return policyVersion;
  }

  /** Returns the updates that {@link #applyKeyUpdates} needs on a roster of {@code version}. */
  public List<VenueUpdate> listKeyUpdates(int version) {
    return keys.listUpdates(version);
  }

  /** Returns the key updates that follow the start of {@code epoch}, whatever their indexes. */
  public List<VenueUpdate> listKeyUpdatesAfterEpoch(int epoch) {
    return keys.listUpdatesAfterEpoch(epoch);
  }

  /** Returns whether this roster lacks a part of the key change in the verified {@code update}. */
  public boolean lacksKeyChange(VenueUpdate update) {
    return keys.lacksChange(update);
  }

  /**
   * Returns whether {@link #getUpdates} omit the current key change, although its index is below
   * {@link #getVersion}. Two copies of the authority have then signed different histories.
   */
  public boolean isSecondHistory() {
    return isSecondHistory;
  }

  /** Returns a hash of {@link #getUpdates}, which distinguishes two histories of one length. */
  public String getDigest() {
    String result = digest;
    if (result == null) {
      result = RosterDigests.computeDigest(updates);
      digest = result;
    }
    return result;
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
    for (Enrollment enrollment : listEnrollments()) {
      if (!isRevoked(enrollment.member().id())) {
        members.add(enrollment.member());
      }
    }
    return members;
  }

  /** Returns the staff list, in order of staff ID. */
  public List<Person> listStaff() {
    return staff.getEntries().stream().map(StaffEntry::person).collect(Collectors.toList());
  }

  /** Returns the staff IDs whose codes have no listing time, as those of releases up to 0.5.0. */
  public Set<String> listUndatedStaffIds() {
    return staff.getEntries().stream()
        .filter(entry -> entry.listingTimeMs() == 0)
        .map(entry -> entry.person().staffId())
        .collect(Collectors.toSet());
  }

  /** Returns the person whose code made {@code proof}, if they are on the staff list. */
  public @Nullable Person findPerson(SignInKey.Proof proof) {
    StaffEntry entry = staff.findByKey(proof.publicKey());
    return entry == null ? null : entry.person();
  }

  /**
   * Returns who had the code of {@code proof} while {@code staffId} had their present one, if that
   * code was retired since the last checkpoint.
   */
  public @Nullable Person findRetiredOwner(SignInKey.Proof proof, String staffId) {
    StaffEntry listed = staff.findById(staffId);
    StaffEntry retired = listed == null ? null : staff.findRetiredEntry(proof.publicKey(), listed);
    return retired == null ? null : retired.person();
  }

  /** Returns whether a code without a listing time was retired since the last checkpoint. */
  public boolean hasUndatedRetiredCode() {
    return staff.hasUndatedRetirement();
  }

  /** Returns the person of {@code signIn}, unless they have left the staff list since. */
  public @Nullable Person findPerson(AssignmentBody.SignIn signIn) {
    return getListingVersion(signIn.proof()) == signIn.listingVersion()
        ? findPerson(signIn.proof())
        : null;
  }

  /** Returns the version since which the person of {@code proof} is listed, or -1 if unlisted. */
  public int getListingVersion(SignInKey.Proof proof) {
    StaffEntry entry = staff.findByKey(proof.publicKey());
    return entry == null ? -1 : entry.listingVersion();
  }

  /** Returns the authority's wall clock at {@link #getListingVersion}, or 0 if it is unknown. */
  public long getListingTimeMs(SignInKey.Proof proof) {
    StaffEntry entry = staff.findByKey(proof.publicKey());
    return entry == null ? 0 : entry.listingTimeMs();
  }

  /** Returns the version that last changed the zone of {@code deviceId}, or 0. */
  int getZoneVersion(int deviceId) {
    Enrollment enrollment = findEnrollment(deviceId);
    return enrollment == null ? 0 : enrollment.zoneVersion();
  }

  /** Returns whether {@code talkgroup} can be a guard's zone. */
  boolean isZone(String talkgroup) {
    return !talkgroup.equals(Talkgroups.ALL) && !isPrivate(talkgroup);
  }

  /** Returns the first zone among {@code names}, or {@link Talkgroups#ALL}. */
  String selectZone(List<String> names) {
    for (String name : names) {
      if (isZone(name)) {
        return name;
      }
    }
    return Talkgroups.ALL;
  }

  /** Returns the talkgroups that have a member or were declared, in alphabetical order. */
  public List<String> listTalkgroups() {
    return getTalkgroups().listNames();
  }

  /**
   * Returns the venue's spelling of {@code name}, or null if no such talkgroup exists. {@link
   * Talkgroups#ALL}, each incident's talkgroup, and each enrolled device's call and emergency
   * channel always exist.
   */
  public @Nullable String findTalkgroup(String name) {
    String normalizedName = Talkgroups.normalizeName(name);
    String listedName = getTalkgroups().findName(normalizedName);
    if (listedName != null) {
      return listedName;
    }
    boolean isBuiltIn =
        normalizedName.equals(Talkgroups.ALL)
            || Talkgroups.isIncidentName(normalizedName)
            || findMember(Talkgroups.parseDeviceId(normalizedName)) != null;
    return isBuiltIn ? normalizedName : null;
  }

  /** Returns whether {@code talkgroup} is a private talkgroup or a one-to-one call. */
  public boolean isPrivate(String talkgroup) {
    return getTalkgroups().isPrivate(talkgroup) || findCalleeId(talkgroup) != 0;
  }

  /** Returns whether a checkpoint has started and its last update is still missing. */
  public boolean isInCheckpoint() {
    return isInCheckpoint;
  }

  public boolean isRevoked(int deviceId) {
    // Runs for each datagram. The first test avoids boxing in a venue without revocations.
    return !revokedIds.isEmpty() && revokedIds.contains(deviceId);
  }

  /** Returns the revoked device IDs, ascending. */
  public List<Integer> listRevokedIds() {
    return new ArrayList<>(revokedIds);
  }

  /**
   * Returns the roster after {@code newUpdates}.
   *
   * @throws MalformedException if an update is out of order or the authority did not sign it
   */
  public Roster apply(List<VenueUpdate> newUpdates) {
    Roster next = createCopy();
    for (VenueUpdate update : newUpdates) {
      if (!update.isApplicableTo(next.getVersion())) {
        throw new MalformedException(
            "expected venue update " + next.getVersion() + ", found " + update.getIndex());
      }
      if (!isAuthentic(update)) {
        throw new MalformedException(
            "venue update " + update.getIndex() + " is not signed by venue " + getVenueId());
      }
      if (update.isCheckpointStart()) {
        next.updates.clear();
        next.firstUpdateIndex = update.getIndex();
      }
      List<VenueChange> changes = update.decodeChanges();
      next.updates.add(update);
      next.keys.applyUpdate(update, changes);
      changes.forEach(change -> next.applyChange(change, update));
    }
    return next;
  }

  /**
   * Returns a roster of the same version with the revocations and the later epoch of {@code
   * keyUpdates}, or this roster if they lack a revocation or a wrapped key of that epoch.
   */
  public Roster applyKeyUpdates(Collection<VenueUpdate> keyUpdates) {
    if (keyUpdates.stream().noneMatch(update -> update.findStartedEpoch() > getEpoch())) {
      return this;
    }
    Roster next = createCopy();
    for (VenueUpdate update : keyUpdates) {
      if (isAuthentic(update)) {
        next.isSecondHistory |=
            !isInCheckpoint && update.getIndex() < getVersion() && lacksKeyChange(update);
        next.keys.applyUpdate(update, update.decodeChanges());
      }
    }
    return next.keys.isComplete() ? next : this;
  }

  /** Returns whether {@code update} starts a checkpoint of a history without a known revocation. */
  public boolean isContradictedBy(VenueUpdate update) {
    return update.isCheckpointStart() && keys.omitsRevocation(update);
  }

  /** Returns whether the verified {@code update} names an ancestor that this history lacks. */
  public boolean isOfOtherHistory(VenueUpdate update) {
    List<Ancestor> ancestors = update.listAncestors();
    if (ancestors.isEmpty()) {
      return false;
    }
    RosterDigests digests = new RosterDigests();
    digests.addUpdates(updates);
    List<Ancestor> ownAncestors = updates.get(0).listAncestors();
    return ancestors.stream()
        .anyMatch(
            ancestor ->
                Stream.concat(
                        ownAncestors.stream(),
                        digests.listAncestors(List.of(ancestor.version())).stream())
                    .anyMatch(own -> own.version() == ancestor.version() && !own.equals(ancestor)));
  }

  private Roster createCopy() {
    Roster next = new Roster(authorityPublicKey, signatures);
    next.updates.addAll(updates);
    next.enrollmentsById.putAll(enrollmentsById);
    next.keys.copyFrom(keys);
    next.roleMasks.putAll(roleMasks);
    next.staff.copyFrom(staff);
    next.isPrivateByDeclaredName.putAll(isPrivateByDeclaredName);
    next.spellings.putAll(spellings);
    next.membershipVersion = membershipVersion;
    next.policyVersion = policyVersion;
    next.isInCheckpoint = isInCheckpoint;
    next.isSecondHistory = isSecondHistory;
    next.firstUpdateIndex = firstUpdateIndex;
    return next;
  }

  public boolean isAuthentic(VenueUpdate update) {
    return signatures.verify(update.getSigned(), VenueUpdate.PURPOSE, authorityPublicKey);
  }

  boolean verify(String purpose, Signed signed) {
    byte[] publicKey = findPublicKey(signed.getSigner());
    return publicKey != null && signatures.verify(signed, purpose, publicKey);
  }

  boolean verify(SignInKey.Proof proof, int deviceId) {
    return proof.verify(deviceId, signatures);
  }

  byte[] getAuthorityPublicKey() {
    return authorityPublicKey;
  }

  StaffList getStaff() {
    return staff;
  }

  TalkgroupIndex getTalkgroups() {
    TalkgroupIndex index = talkgroups;
    if (index == null) {
      Set<String> names = new LinkedHashSet<>();
      listMembers().forEach(member -> names.addAll(member.talkgroups()));
      listStaff().forEach(person -> names.addAll(person.talkgroups()));
      index = new TalkgroupIndex(names, isPrivateByDeclaredName);
      talkgroups = index;
    }
    return index;
  }

  /** Returns the device that {@code talkgroup} calls, or 0. An enrolled talkgroup is no call. */
  int findCalleeId(String talkgroup) {
    int calleeId = Talkgroups.parseCalleeId(talkgroup);
    return calleeId != 0 && getTalkgroups().findName(talkgroup) == null ? calleeId : 0;
  }

  /** Returns the changes of a checkpoint. The key comes first: a device needs it to rejoin. */
  List<VenueChange> createCheckpoint() {
    List<VenueChange> changes = new ArrayList<>();
    changes.add(new CheckpointStart());
    revokedIds.forEach(deviceId -> changes.add(new Revocation(deviceId)));
    isPrivateByDeclaredName.forEach(
        (name, isPrivate) -> changes.add(new TalkgroupDeclaration(name, isPrivate)));
    roleMasks.forEach((talkgroup, roleMask) -> changes.add(new Permission(talkgroup, roleMask)));
    keys.getWrappedKeys().stream().filter(key -> key.epoch() == getEpoch()).forEach(changes::add);
    changes.add(new EpochStart(getEpoch()));
    changes.addAll(listEnrollments());
    changes.addAll(staff.getEntries());
    changes.add(new CheckpointEnd());
    return changes;
  }

  byte @Nullable [] findPublicKey(int deviceId) {
    Enrollment enrollment = findEnrollment(deviceId);
    return enrollment == null ? null : enrollment.publicKey();
  }

  /** Returns the key of {@code keyEpoch} as wrapped for {@code deviceId}, unless it is excluded. */
  @Nullable WrappedKey findWrappedKey(int keyEpoch, int deviceId) {
    for (WrappedKey key : keys.getWrappedKeys()) {
      if (key.epoch() == keyEpoch
          && KeyTree.getAncestor(deviceId, KeyTree.getDepth(key.treeIndex())) == key.treeIndex()) {
        return key;
      }
    }
    return null;
  }

  int getRoleMask(String talkgroup) {
    return roleMasks.getOrDefault(talkgroup, DEFAULT_ROLE_MASK);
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
    return enrollmentsById.get(deviceId);
  }

  private List<Enrollment> listEnrollments() {
    List<Enrollment> enrollments = new ArrayList<>(enrollmentsById.values());
    enrollments.sort(Comparator.comparingInt(enrollment -> enrollment.member().id()));
    return enrollments;
  }

  private void applyChange(VenueChange change, VenueUpdate update) {
    if (change instanceof Permission || change instanceof TalkgroupDeclaration) {
      policyVersion = getVersion();
    } else if (!change.isKeyChange() && !(change instanceof Ancestor)) {
      membershipVersion = getVersion();
    }
    if (change instanceof Enrollment enrollment) {
      Member member = enrollment.member();
      member = member.withNameAndTalkgroups(member.name(), unifySpellings(member.talkgroups()));
      enrollmentsById.put(
          member.id(), new Enrollment(member, enrollment.publicKey(), enrollment.zoneVersion()));
    } else if (change instanceof Permission permission) {
      roleMasks.put(unifySpelling(permission.talkgroup()), permission.roleMask());
    } else if (change instanceof StaffEntry entry) {
      Person person = entry.person();
      person = new Person(person.staffId(), person.name(), unifySpellings(person.talkgroups()));
      staff.put(
          new StaffEntry(
              person,
              entry.publicKey(),
              entry.hasLongCode(),
              entry.listingVersion(),
              entry.listingTimeMs(),
              entry.zoneVersion()),
          update.getIndex());
    } else if (change instanceof StaffRemoval removal) {
      staff.remove(removal.staffId());
    } else if (change instanceof TalkgroupDeclaration declaration) {
      isPrivateByDeclaredName.put(unifySpelling(declaration.name()), declaration.isPrivate());
    } else if (change instanceof EpochStart start) {
      isSecondHistory &= start.epoch() < getEpoch();
    } else if (change instanceof CheckpointStart) {
      spellings.clear();
      staff.startCheckpoint();
      isInCheckpoint = true;
    } else if (change instanceof CheckpointEnd) {
      staff.endCheckpoint();
      keys.endCheckpoint(firstUpdateIndex);
      isInCheckpoint = false;
    }
  }

  private List<String> unifySpellings(List<String> names) {
    Set<String> unifiedNames = new LinkedHashSet<>();
    for (String name : names) {
      unifiedNames.add(unifySpelling(name));
    }
    return new ArrayList<>(unifiedNames);
  }

  private String unifySpelling(String name) {
    String spelling = spellings.get(name);
    if (spelling != null) {
      return spelling;
    }
    return spellings.computeIfAbsent(
        Talkgroups.normalizeName(name), key -> key.equals(Talkgroups.ALL) ? key : name);
  }
}
