package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.AssignmentBody.Move;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.AssignmentBody.ZoneChange;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.jspecify.annotations.Nullable;

/**
 * Who holds each device now, in which talkgroups, and with which permissions: the authority's
 * {@link Roster} with the devices' {@link AssignmentTable} applied.
 */
public final class Directory {
  private final AssignmentTable assignments = new AssignmentTable();
  private final List<Runnable> changeListeners = new ArrayList<>();
  private Roster roster;
  private int minimumMembershipVersion;
  private int minimumPolicyVersion;
  private boolean isIncomplete;
  private int presumedSuspendedId;
  private boolean isAwaitingSuspensions;

  Directory(Roster roster) {
    this.roster = roster;
  }

  public Roster getRoster() {
    return roster;
  }

  /** Returns the assignments. A caller that changes them calls {@link #notifyListeners}. */
  public AssignmentTable getAssignments() {
    return assignments;
  }

  /** Runs {@code listener} after each change of the roster or the assignments. */
  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  public void notifyListeners() {
    changeListeners.forEach(Runnable::run);
  }

  /** Records the versions that this node's roster had reached in an earlier boot. */
  public void requireVersions(int membershipVersion, int policyVersion) {
    minimumMembershipVersion = Math.max(minimumMembershipVersion, membershipVersion);
    minimumPolicyVersion = Math.max(minimumPolicyVersion, policyVersion);
  }

  /** Returns whether this node has lost an update that may have removed a person or a member. */
  public boolean hasLostMembership() {
    return roster.getMembershipVersion() < minimumMembershipVersion;
  }

  /** Returns whether this node has lost an update that may have restricted a talkgroup or video. */
  public boolean hasLostPolicy() {
    return roster.getPolicyVersion() < minimumPolicyVersion;
  }

  /** Returns whether this node has lost assignments or updates that decide a private audience. */
  public boolean isAudienceUnknown() {
    return isIncomplete() || hasLostMembership() || hasLostPolicy();
  }

  /** Returns whether {@code talkgroup} is or may be private, and its audience is unknown. */
  public boolean isAudienceUnknown(String talkgroup) {
    return roster.isPrivate(talkgroup)
        ? isAudienceUnknown()
        : hasLostPolicy() && !talkgroup.equals(Talkgroups.ALL) && !Talkgroups.isReserved(talkgroup);
  }

  /** Returns the person who is signed in on {@code deviceId}, if any. */
  public @Nullable Person findHolder(int deviceId) {
    SignIn signIn = assignments.findSignIn(deviceId);
    return signIn == null || hasLostMembership() ? null : roster.findPerson(signIn);
  }

  public Identity getIdentity(int deviceId) {
    String zone = roster.selectZone(getTalkgroups(deviceId));
    Person holder = findHolder(deviceId);
    if (holder != null) {
      return new Identity(holder.name(), zone, holder.staffId());
    }
    Member member = roster.findMember(deviceId);
    return new Identity(member == null ? "Device " + deviceId : member.name(), zone, "");
  }

  /**
   * Returns the person {@code staffId} if theirs is the last sign-in on {@code deviceId}, even
   * after they have moved to a spare. Otherwise returns {@link #getIdentity}.
   */
  public Identity getAuthor(int deviceId, String staffId) {
    Assignment last = assignments.find(deviceId, Slot.HOLDER);
    Person person =
        last != null && last.body() instanceof SignIn signIn ? roster.findPerson(signIn) : null;
    return person != null && person.staffId().equals(staffId)
        ? new Identity(person.name(), roster.selectZone(getTalkgroups(deviceId, person)), staffId)
        : getIdentity(deviceId);
  }

  /**
   * Returns the person {@code staffId}, who holds or held {@code deviceId}, or an identity without
   * a person if {@code staffId} is empty.
   *
   * @throws RefusedException with the reason {@code invalid} if the staff list lacks {@code
   *     staffId}
   */
  public Identity resolveIdentity(int deviceId, String staffId) throws RefusedException {
    Identity present = getIdentity(deviceId);
    if (present.staffId().equals(staffId)) {
      return present;
    }
    if (staffId.isEmpty()) {
      return new Identity("", "", "");
    }
    VenueChange.StaffEntry entry = roster.getStaff().findById(staffId);
    if (entry == null) {
      throw new RefusedException("invalid", "staff ID '" + staffId + "' is not on the staff list");
    }
    Person person = entry.person();
    return new Identity(
        person.name(), roster.selectZone(getRosterTalkgroups(deviceId, person)), staffId);
  }

  /** Returns the talkgroups that {@code deviceId} is a member of. */
  public List<String> getTalkgroups(int deviceId) {
    return getTalkgroups(deviceId, findHolder(deviceId));
  }

  private List<String> getTalkgroups(int deviceId, @Nullable Person holder) {
    List<String> talkgroups = getRosterTalkgroups(deviceId, holder);
    ZoneChange change = getMove(deviceId, holder).zoneChange();
    if (change.equals(ZoneChange.NONE)) {
      return talkgroups;
    }
    String zone = roster.findTalkgroup(change.zone());
    if (zone == null || !isZone(zone)) {
      return talkgroups;
    }
    List<String> movedTalkgroups = new ArrayList<>(talkgroups);
    movedTalkgroups.removeIf(
        name ->
            name.equals(zone)
                || (name.equals(change.rosterZone())
                    && isZone(name)
                    && !isScreenTalkgroup(deviceId, name)));
    movedTalkgroups.add(0, zone);
    return movedTalkgroups;
  }

  /**
   * Returns the move in force for {@code holder}, the person of the last sign-in on {@code
   * deviceId}, or for the device itself if {@code holder} is null.
   */
  public Move getMove(int deviceId, @Nullable Person holder) {
    Assignment deviceTransfer = assignments.find(deviceId, Slot.TRANSFER);
    ZoneChange deviceChange =
        deviceTransfer == null
            ? ZoneChange.NONE
            : discardIfLapsed(((Transfer) deviceTransfer.body()).zoneChange(), deviceId, null);
    long deviceVersion = assignments.getVersion(deviceId, Slot.TRANSFER);
    boolean followsHolderChange = deviceVersion > assignments.getHolderVersion(deviceId);
    Assignment last = assignments.find(deviceId, Slot.HOLDER);
    if (holder == null || last == null || !(last.body() instanceof SignIn signIn)) {
      return followsHolderChange ? new Move(deviceChange, deviceVersion) : Move.NONE;
    }
    ZoneChange change = signIn.zoneChange();
    long version = signIn.moveVersion();
    Assignment transfer = assignments.findTransfer(holder.staffId());
    if (transfer != null && transfer.version() > Math.max(signIn.transferVersion(), version)) {
      change = ((Transfer) transfer.body()).zoneChange();
      version = transfer.version();
    }
    long endedVersion =
        deviceTransfer == null ? 0 : ((Transfer) deviceTransfer.body()).endedVersion();
    // A sign-in that repeats one which the screen saw end is the person's return to the device.
    long startVersion =
        signIn.startVersion() > endedVersion ? signIn.startVersion() : last.version();
    // A screen that lacked the sign-in has moved the device while this person held it.
    if (endedVersion < startVersion
        && deviceVersion > Math.max(version, startVersion)
        && !deviceChange.equals(ZoneChange.NONE)
        && (assignments.findSignIn(deviceId) != null || !followsHolderChange)) {
      String rosterZone = roster.selectZone(getRosterTalkgroups(deviceId, holder));
      change = new ZoneChange(rosterZone, deviceChange.zone(), deviceChange.rosterVersion());
      version = deviceVersion;
    }
    return new Move(discardIfLapsed(change, deviceId, holder), version);
  }

  /** Returns {@code change}, unless the roster has given the guard another zone since. */
  private ZoneChange discardIfLapsed(ZoneChange change, int deviceId, @Nullable Person holder) {
    int zoneVersion = holder == null ? 0 : roster.getStaff().getZoneVersion(holder.staffId());
    boolean hasDeviceZone = holder == null || holder.talkgroups().stream().noneMatch(this::isZone);
    if (hasDeviceZone) {
      zoneVersion = Math.max(zoneVersion, roster.getZoneVersion(deviceId));
    }
    if (zoneVersion > change.rosterVersion()) {
      return ZoneChange.NONE;
    }
    String rosterZone = roster.selectZone(getRosterTalkgroups(deviceId, holder));
    // A spare may have another zone than the device that was moved. A move of release 0.5.0 has no
    // rosterVersion, so only its rosterZone shows that it has lapsed.
    boolean followsHolder = holder != null && hasDeviceZone && change.rosterVersion() > 0;
    return followsHolder || change.rosterZone().equals(rosterZone)
        ? new ZoneChange(rosterZone, change.zone(), change.rosterVersion())
        : ZoneChange.NONE;
  }

  /** Returns the zone that {@code deviceId} has unless command moves it. */
  public String getRosterZone(int deviceId) {
    return roster.selectZone(getRosterTalkgroups(deviceId, findHolder(deviceId)));
  }

  /** Returns whether {@code talkgroup} can be a guard's zone. */
  public boolean isZone(String talkgroup) {
    return roster.isZone(talkgroup);
  }

  public boolean isSuspended(int deviceId) {
    return assignments.isSuspended(deviceId) || (isIncomplete && deviceId == presumedSuspendedId);
  }

  /** Returns whether this node has lost assignments, so that it cannot know a private audience. */
  public boolean isIncomplete() {
    return isIncomplete;
  }

  /**
   * Records that this node has lost assignments.
   *
   * @param presumedSuspendedId a device that counts as suspended until {@link #markComplete}, or 0
   */
  public void markIncomplete(int presumedSuspendedId) {
    this.presumedSuspendedId = presumedSuspendedId;
    isIncomplete = true;
  }

  public void markComplete() {
    isIncomplete = false;
  }

  /** Sets whether a neighbor has announced suspensions that this node is still fetching. */
  public void setAwaitingSuspensions(boolean isAwaiting) {
    isAwaitingSuspensions = isAwaiting;
  }

  /** Returns false while {@code deviceId} is suspended, or may be about to learn that it is. */
  public boolean mayReadAlerts(int deviceId) {
    return !isAwaitingSuspensions && !isSuspended(deviceId);
  }

  /** Refuses a request with the reason {@code invalid} unless {@code deviceId} is a guard. */
  public void checkGuard(int deviceId) throws RefusedException {
    Member member = roster.findMember(deviceId);
    if (member == null || member.role() != Role.GUARD || roster.isRevoked(deviceId)) {
      throw new RefusedException("invalid", "device " + deviceId + " is not an enrolled guard");
    }
  }

  public boolean isObserver(int deviceId) {
    Member member = roster.findMember(deviceId);
    return member != null && member.isObserver();
  }

  /** Refuses {@code action} with the reason {@code forbidden} if the device is an observer. */
  public void checkNotObserver(int deviceId, String action) throws RefusedException {
    if (isObserver(deviceId)) {
      throw new RefusedException("forbidden", "an observer cannot " + action);
    }
  }

  /** Refuses a client's request with the reason {@code suspended} if its device is suspended. */
  public void checkNotSuspended(int deviceId) throws RefusedException {
    if (isSuspended(deviceId)) {
      throw new RefusedException("suspended", "command has suspended device " + deviceId);
    }
  }

  /**
   * Returns the venue's spelling of a talkgroup that a client names. The other methods expect it.
   *
   * @throws RefusedException with the reason {@code invalid} or {@code unknown_talkgroup}
   */
  public String resolveTalkgroup(String name) throws RefusedException {
    int length = name.getBytes(StandardCharsets.UTF_8).length;
    if (length == 0 || length > Member.MAX_TALKGROUP_BYTES) {
      throw new RefusedException(
          "invalid",
          "talkgroup has " + length + " bytes; it must have 1 to " + Member.MAX_TALKGROUP_BYTES);
    }
    String talkgroup = roster.findTalkgroup(name);
    if (talkgroup == null) {
      throw new RefusedException("unknown_talkgroup", "the venue has no talkgroup '" + name + "'");
    }
    return talkgroup;
  }

  /** Returns the label of {@code talkgroup}'s voice streams. */
  public String toLabel(String talkgroup) {
    return roster.getTalkgroups().toLabel(talkgroup);
  }

  /** Reverses {@link #toLabel}. */
  public String toTalkgroup(String label) {
    return roster.getTalkgroups().toName(label);
  }

  public boolean mayListen(int deviceId, String talkgroup) {
    if (roster.isRevoked(deviceId) || isSuspended(deviceId)) {
      return false;
    }
    return !roster.isPrivate(talkgroup)
        || roster.findCalleeId(talkgroup) == deviceId
        || getTalkgroups(deviceId).contains(talkgroup);
  }

  /** Returns whether {@code label} is still private, and {@code deviceId} is in its audience. */
  public boolean mayListenToPrivateLabel(int deviceId, String label) {
    String talkgroup = toTalkgroup(label);
    return roster.isPrivate(talkgroup) && mayListen(deviceId, talkgroup);
  }

  public boolean mayTalk(int deviceId, String talkgroup) {
    int calleeId = roster.findCalleeId(talkgroup);
    return roster.isPermitted(deviceId, talkgroup)
        && !isObserver(deviceId)
        && !isSuspended(deviceId)
        && calleeId != deviceId
        && mayListen(calleeId == 0 ? deviceId : calleeId, talkgroup);
  }

  public boolean mayWatch(int deviceId) {
    return roster.isPermitted(deviceId, Roster.VIDEO) && !isSuspended(deviceId);
  }

  /** Returns whether guards or screens may not watch video, so that sources encrypt it. */
  public boolean isVideoRestricted() {
    int viewerMask = 1 << Role.GUARD.ordinal() | 1 << Role.SCREEN.ordinal();
    return hasLostPolicy() || (roster.getRoleMask(Roster.VIDEO) & viewerMask) != viewerMask;
  }

  void setRoster(Roster next) {
    roster = next;
  }

  /** A screen keeps all its talkgroups, because it may be recording them. */
  private boolean isScreenTalkgroup(int deviceId, String talkgroup) {
    Member member = roster.findMember(deviceId);
    return member != null
        && member.role() == Role.SCREEN
        && member.talkgroups().contains(talkgroup);
  }

  /** A holder without a zone works at the device's post, but gets none of its private groups. */
  private List<String> getRosterTalkgroups(int deviceId, @Nullable Person holder) {
    Member member = roster.findMember(deviceId);
    if (member == null || holder == null) {
      return member == null ? List.of() : member.talkgroups();
    }
    boolean hasZone = holder.talkgroups().stream().anyMatch(this::isZone);
    Set<String> talkgroups = new LinkedHashSet<>(holder.talkgroups());
    for (String name : member.talkgroups()) {
      if (isScreenTalkgroup(deviceId, name)
          || name.equals(Talkgroups.ALL)
          || (!hasZone && isZone(name))) {
        talkgroups.add(name);
      }
    }
    return new ArrayList<>(talkgroups);
  }
}
