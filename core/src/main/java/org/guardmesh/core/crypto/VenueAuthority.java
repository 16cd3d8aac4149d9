package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.VenueChange.Enrollment;
import org.guardmesh.core.crypto.VenueChange.EpochStart;
import org.guardmesh.core.crypto.VenueChange.Permission;
import org.guardmesh.core.crypto.VenueChange.Revocation;
import org.guardmesh.core.crypto.VenueChange.StaffEntry;
import org.guardmesh.core.crypto.VenueChange.StaffRemoval;
import org.guardmesh.core.crypto.VenueChange.TalkgroupDeclaration;
import org.guardmesh.core.crypto.VenueChange.WrappedKey;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Enrolls and revokes a venue's devices. Every key derives from one secret seed, so the same seed
 * and calls give the same bytes. The authority takes no part in the running mesh.
 */
public final class VenueAuthority {
  /** The length from which a sign-in code can resist an offline search, if it is random. */
  public static final int LONG_CODE_LENGTH = 12;

  /** Without the characters that are easily confused: 0, 1, I and O. */
  private static final String CODE_ALPHABET = "23456789ABCDEFGHJKLMNPQRSTUVWXYZ";

  /**
   * A checkpoint replaces the updates once they are this much larger than it. A lower ratio makes
   * bundles smaller, and makes every device download the whole roster more often.
   */
  private static final double CHECKPOINT_RATIO = 1.8;

  /** A row of the staff list. {@code hasLongCode} refers to {@link #LONG_CODE_LENGTH}. */
  public record StaffMember(Person person, SignInKey key, boolean hasLongCode) {}

  private static final String MAGIC = "guardmesh authority 1";

  private final byte[] seed;
  private final SigningKey authorityKey;
  private final RosterDigests digests = new RosterDigests();
  private Roster roster;

  private VenueAuthority(byte[] seed) {
    this.seed = seed.clone();
    this.authorityKey = new SigningKey(KeyTree.deriveKey(seed, "authority", 0));
    this.roster = new Roster(authorityKey.getPublicKey());
  }

  /** Creates a venue without devices. A real venue's {@code seed} is 32 secret random bytes. */
  public static VenueAuthority create(byte[] seed) {
    VenueAuthority authority = new VenueAuthority(seed);
    authority.publish(authority.createEpoch(0, List.of()));
    return authority;
  }

  public Roster getRoster() {
    return roster;
  }

  /**
   * Returns the {@link Roster#getDigest digest} that the roster had at {@code version}, or null if
   * it has not reached that version, or a release up to 0.5.0 has replaced it with a checkpoint.
   */
  public @Nullable String findRosterDigest(int version) {
    return digests.findDigest(version);
  }

  /**
   * Adds new devices and updates the name, post and talkgroups of known ones.
   *
   * @throws IllegalArgumentException if {@link #checkEnrollment} rejects a member
   */
  public void enroll(List<Member> members) {
    List<VenueChange> changes = new ArrayList<>();
    for (Member member : members) {
      checkEnrollment(member);
      if (!isEnrolledAs(member)) {
        SigningKey key = new SigningKey(deriveSigningSecret(member.id()));
        Member previous = roster.findMember(member.id());
        int zoneVersion =
            previous == null
                ? 0
                : computeZoneVersion(
                    previous.talkgroups(), member.talkgroups(), roster.getZoneVersion(member.id()));
        changes.add(new Enrollment(member, key.getPublicKey(), zoneVersion));
      }
    }
    publishWithCheckpoint(changes);
  }

  /** Returns whether enrolling {@code member} would change nothing. */
  public boolean isEnrolledAs(Member member) {
    return member
        .withNameAndTalkgroups(member.name(), applySpellings(member.talkgroups()))
        .equals(roster.findMember(member.id()));
  }

  /** Replaces the staff list without a publication time. */
  public void setStaff(List<StaffMember> staff) {
    setStaff(staff, 0);
  }

  /**
   * Replaces the staff list. The staff IDs and the keys of {@code staff} are unique.
   *
   * @param wallTimeMs the publication time, which tells a device with an older list whether a
   *     sign-in preceded this one
   * @throws IllegalArgumentException if a member of a private talkgroup has a short code
   */
  public void setStaff(List<StaffMember> staff, long wallTimeMs) {
    Set<String> staffIds = new HashSet<>();
    List<VenueChange> additions = new ArrayList<>();
    for (StaffMember member : staff) {
      Person person = member.person();
      person = new Person(person.staffId(), person.name(), applySpellings(person.talkgroups()));
      byte[] publicKey = member.key().getPublicKey();
      StaffEntry previous = roster.getStaff().findByKey(publicKey);
      StaffEntry listed = roster.getStaff().findById(person.staffId());
      int zoneVersion =
          listed == null
              ? 0
              : computeZoneVersion(
                  listed.person().talkgroups(), person.talkgroups(), listed.zoneVersion());
      int listingVersion = roster.getVersion();
      long listingTimeMs = wallTimeMs;
      if (previous != null && previous.person().staffId().equals(person.staffId())) {
        listingVersion = previous.listingVersion();
        listingTimeMs = previous.listingTimeMs();
      }
      StaffEntry entry =
          new StaffEntry(
              person, publicKey, member.hasLongCode(), listingVersion, listingTimeMs, zoneVersion);
      checkCodeLength(entry, roster::isPrivate);
      staffIds.add(person.staffId());
      if (previous == null || !previous.person().equals(person)) {
        additions.add(entry);
      }
    }
    List<VenueChange> changes = new ArrayList<>();
    for (Person person : roster.listStaff()) {
      if (!staffIds.contains(person.staffId())) {
        changes.add(new StaffRemoval(person.staffId()));
      }
    }
    changes.addAll(additions);
    publishWithCheckpoint(changes);
  }

  /** Returns a sign-in code of 60 random bits, which is always the same for one staff ID. */
  public String deriveSignInCode(String staffId) {
    byte[] secret = KeyTree.deriveKey(seed, "sign-in code " + staffId.toUpperCase(Locale.ROOT), 0);
    StringBuilder code = new StringBuilder();
    for (int index = 0; index < LONG_CODE_LENGTH; index++) {
      code.append(index > 0 && index % 4 == 0 ? "-" : "");
      code.append(CODE_ALPHABET.charAt(Math.floorMod(secret[index], CODE_ALPHABET.length())));
    }
    return code.toString();
  }

  /**
   * Makes {@code talkgroup} exist even without members, and sets whether only its members can use
   * it.
   *
   * @throws IllegalArgumentException if it cannot be private, or a member has a short code
   */
  public void declareTalkgroup(String talkgroup, boolean isPrivate) {
    checkTalkgroupName(talkgroup);
    String name = applySpelling(talkgroup);
    if (isPrivate) {
      if (name.equals(Talkgroups.ALL) || Talkgroups.isReserved(name)) {
        throw new IllegalArgumentException("the talkgroup '" + name + "' cannot be made private");
      }
      roster.getStaff().getEntries().forEach(entry -> checkCodeLength(entry, name::equals));
    }
    if (roster.findTalkgroup(name) == null || roster.getTalkgroups().isPrivate(name) != isPrivate) {
      publish(List.of(new TalkgroupDeclaration(name, isPrivate)));
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if the member's ID is revoked or has another role. A
   * role is permanent because it decides whether the device's stored records are valid.
   */
  public void checkEnrollment(Member member) {
    if (roster.isRevoked(member.id())) {
      throw new IllegalArgumentException(
          "id " + member.id() + " is revoked; give the replacement device a new id");
    }
    Member previous = roster.findMember(member.id());
    if (previous != null && !previous.getRoleName().equals(member.getRoleName())) {
      throw new IllegalArgumentException(
          String.format(
              "id %d is enrolled as a %s; revoke it and use a new id for another role",
              member.id(), previous.getRoleName()));
    }
  }

  /** Excludes devices, and starts a new epoch whose key only the other devices can unwrap. */
  public void revoke(Collection<Integer> deviceIds) {
    List<VenueChange> changes = new ArrayList<>();
    Set<Integer> revokedIds = new TreeSet<>(roster.listRevokedIds());
    for (int deviceId : deviceIds) {
      checkEnrolled(deviceId);
      if (revokedIds.add(deviceId)) {
        changes.add(new Revocation(deviceId));
      }
    }
    if (!changes.isEmpty()) {
      changes.addAll(createEpoch(roster.getEpoch() + 1, revokedIds));
      publish(changes);
    }
  }

  /** Lets only {@code roles} watch video. */
  public void restrictWatching(Set<Role> roles) {
    setPermission(Roster.VIDEO, roles);
  }

  /** Lets only {@code roles} talk on {@code talkgroup}. */
  public void restrictTalking(String talkgroup, Set<Role> roles) {
    checkTalkgroupName(talkgroup);
    setPermission(applySpelling(talkgroup), roles);
  }

  /** Returns an enrolled device's credentials. All results share the current {@link Roster}. */
  public Credentials issueCredentials(int deviceId) {
    checkEnrolled(deviceId);
    return new Credentials(
        deviceId,
        deriveSigningSecret(deviceId),
        depth -> deriveTreeKey(KeyTree.getAncestor(deviceId, depth)),
        roster);
  }

  /** Returns the contents of the authority's file, which are secret. */
  public byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeVarint(seed.length);
    writer.writeBytes(seed);
    roster.encode(writer);
    digests.encode(writer);
    return KeyFile.wrap(MAGIC, writer.toByteArray());
  }

  /** Parses what {@link #encode} returned, or throws {@link MalformedException}. */
  public static VenueAuthority decode(byte[] bytes) {
    WireReader reader = KeyFile.unwrap(MAGIC, bytes);
    VenueAuthority authority =
        new VenueAuthority(reader.readBytes(reader.readVarint(reader.getRemaining())));
    authority.roster = Roster.decode(reader);
    authority.digests.readDigests(reader);
    authority.digests.addUpdates(authority.roster.getUpdates());
    return authority;
  }

  /** A move ends for good once the zone's version exceeds the roster version of the move. */
  private int computeZoneVersion(
      List<String> previousNames, List<String> names, int previousVersion) {
    return roster.selectZone(previousNames).equals(roster.selectZone(applySpellings(names)))
        ? previousVersion
        : roster.getVersion() + 1;
  }

  private void checkEnrolled(int deviceId) {
    if (roster.findMember(deviceId) == null) {
      throw new IllegalArgumentException("device " + deviceId + " is not enrolled");
    }
  }

  private static void checkTalkgroupName(String talkgroup) {
    if (Talkgroups.normalizeName(talkgroup).isEmpty()) {
      throw new IllegalArgumentException("talkgroup is empty");
    }
    Member.checkLength("talkgroup", talkgroup, Member.MAX_TALKGROUP_BYTES);
  }

  /** Every device holds the public keys, so it can find a short code by trying them all. */
  private static void checkCodeLength(StaffEntry entry, Predicate<String> isPrivate) {
    for (String talkgroup : entry.person().talkgroups()) {
      if (!entry.hasLongCode() && isPrivate.test(talkgroup)) {
        throw new IllegalArgumentException(
            String.format(
                Locale.ROOT,
                "staff_id %s is in the private talkgroup '%s', and needs a code of at least %d"
                    + " characters; leave the code empty to have one generated",
                entry.person().staffId(),
                talkgroup,
                LONG_CODE_LENGTH));
      }
    }
  }

  private List<String> applySpellings(List<String> names) {
    return names.stream().map(this::applySpelling).distinct().collect(Collectors.toList());
  }

  private String applySpelling(String name) {
    String spelling = roster.findTalkgroup(name);
    return spelling == null ? name : spelling;
  }

  /** Only bulk changes make a checkpoint, so that it never delays a revocation's own updates. */
  private void publishWithCheckpoint(List<VenueChange> changes) {
    if (changes.isEmpty()) {
      return;
    }
    publish(changes);
    List<VenueChange> checkpoint = roster.createCheckpoint();
    WireWriter writer = new WireWriter();
    checkpoint.forEach(change -> change.encode(writer));
    int updateBytes =
        roster.getUpdates().stream().mapToInt(update -> update.toByteArray().length).sum();
    if (updateBytes > CHECKPOINT_RATIO * Math.max(writer.getSize(), VenueUpdate.MAX_CHANGE_BYTES)) {
      checkpoint.addAll(1, digests.listCommandAncestors());
      publish(checkpoint);
    }
  }

  private void setPermission(String talkgroup, Set<Role> roles) {
    if (roles.stream().anyMatch(Role::isFixedRadio)) {
      throw new IllegalArgumentException("a repeater or wired_radio cannot watch or talk");
    }
    int roleMask = roles.stream().mapToInt(role -> 1 << role.ordinal()).sum();
    if (roleMask != roster.getRoleMask(talkgroup)) {
      publish(List.of(new Permission(talkgroup, roleMask)));
    }
  }

  private List<VenueChange> createEpoch(int epoch, Collection<Integer> revokedIds) {
    byte[] venueKey = KeyTree.deriveKey(seed, "venue key", epoch);
    List<VenueChange> changes = new ArrayList<>();
    for (int treeIndex : KeyTree.computeCover(revokedIds)) {
      byte[] wrappedKey = KeyTree.applyPad(deriveTreeKey(treeIndex), epoch, venueKey);
      changes.add(new WrappedKey(epoch, treeIndex, wrappedKey));
    }
    changes.add(new EpochStart(epoch));
    return changes;
  }

  /** Packs {@code changes} into as few updates as hold them, and applies those. */
  private void publish(List<VenueChange> changes) {
    List<VenueUpdate> updates = new ArrayList<>();
    int nextIndex = 0;
    while (nextIndex < changes.size()) {
      int index = roster.getVersion() + updates.size();
      WireWriter batch = new WireWriter();
      // A node of another history can be at any index of a checkpoint.
      if (!updates.isEmpty() && updates.get(0).isCheckpointStart()) {
        digests.addUpdates(updates);
        digests.listAncestors(List.of(index)).forEach(ancestor -> ancestor.encode(batch));
      }
      for (; nextIndex < changes.size(); nextIndex++) {
        int previousSize = batch.getSize();
        changes.get(nextIndex).encode(batch);
        if (batch.getSize() > VenueUpdate.MAX_CHANGE_BYTES) {
          batch.truncate(previousSize);
          break;
        }
      }
      updates.add(VenueUpdate.sign(authorityKey, index, batch.toByteArray()));
    }
    digests.addCommand(roster.getVersion());
    roster = roster.apply(updates);
    digests.addUpdates(roster.getUpdates());
  }

  private byte[] deriveSigningSecret(int deviceId) {
    return KeyTree.deriveKey(seed, "device", deviceId);
  }

  private byte[] deriveTreeKey(int treeIndex) {
    return KeyTree.deriveKey(seed, "tree", treeIndex);
  }
}
