package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentBody.Release;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;
import org.guardmesh.core.crypto.AssignmentBody.SignOut;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentBody.Suspension;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.AssignmentBody.ZoneChange;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.revocation.SecurityService;
import org.jspecify.annotations.Nullable;

/**
 * Signs people in and out, and lets a screen move guards and suspend devices. Each operation takes
 * effect on this node at once, needs no other device, and spreads as a signed {@link Assignment}. A
 * caller confirms it only after {@link #syncAssignments}.
 */
public final class StaffService {
  public static final int MAX_MOVE_COUNT = 200;

  /** A person whose last sign-in is older starts a new shift, in the zone of the staff list. */
  private static final long MAX_SHIFT_MS = 16 * 3_600_000L;

  private final NodeContext context;
  private final int deviceId;
  private final Keyring keyring;
  private final Directory directory;
  private final AssignmentTable table;
  private final AssignmentStore store;
  private final AssignmentReplicator replicator;

  /** Limits the guessing of codes at the page. */
  private final TokenBucket signInBudget = new TokenBucket(0.1, 10);

  private final TokenBucket commandBudget = new TokenBucket(20, 2 * MAX_MOVE_COUNT);

  /** The sign-in or sign-out to publish once if a peer has a higher version of this device's. */
  private @Nullable AssignmentBody intendedHolder;

  /**
   * Restores the assignments in {@code storages}, and joins their replication.
   *
   * @param storages the data directory, and then any further copies
   * @param alertAccessListener runs when this device may show alerts again
   */
  public StaffService(
      NodeContext context,
      LinkLayer link,
      RoutingService routing,
      SecurityService security,
      List<Storage> storages,
      RosterListener listener,
      Runnable alertAccessListener) {
    this.context = context;
    this.deviceId = context.getDeviceId();
    this.keyring = security.getKeyring();
    this.directory = keyring.getDirectory();
    this.table = directory.getAssignments();
    this.store = new AssignmentStore(context, directory, storages);
    this.replicator =
        new AssignmentReplicator(
            context, link, routing.getFlooder(), directory, store, this::onReceived);
    AssignmentRepair repair = new AssignmentRepair(context, link, table);
    repair.start();
    security.extendBootCheck(new BootSuspensionCheck(context, link, keyring, replicator));
    new SuspensionCatchUp(context, link, directory, storages.get(0), alertAccessListener).start();
    new SuspensionPusher(context, link, directory).start();
    new LossRecovery(context, link, routing.getRouter(), keyring, repair, store).start();
    if (store.isHolderUnknown()) {
      signOut();
    } else if (directory.isIncomplete() && table.find(deviceId, Slot.HOLDER) != null) {
      // A lost sign-in can have a higher version than the stored assignment. Repeating a stored
      // sign-in could undo a later sign-out after a rollback, so a conflict always signs out.
      intendedHolder = new SignOut();
    }
    directory.addChangeListener(
        new RosterNotifier(context, directory, listener)::onDirectoryChanged);
  }

  /**
   * Makes the person with {@code code} this device's holder, and ends their sign-in elsewhere.
   *
   * @throws RefusedException with the reason {@code unknown_code}, {@code suspended} or {@code
   *     rate_limit}
   */
  public void signIn(String code) throws RefusedException {
    directory.checkNotSuspended(deviceId);
    if (context.getConfig().role().isFixedRadio()) {
      throw new RefusedException("forbidden", "a repeater or wired radio has no holder");
    }
    if (!signInBudget.tryTake(1, context.getNowUs())) {
      throw new RefusedException("rate_limit", "too many sign-in attempts; retry in 10 s");
    }
    Roster roster = keyring.getRoster();
    SignInKey.Proof proof = createProof(code, roster);
    Person person = roster.findPerson(proof);
    if (person == null) {
      context.getCounters(StaffCounter.class).increment(StaffCounter.SIGN_IN_REFUSED_UNKNOWN_CODE);
      throw new RefusedException("unknown_code", "the code is not on this device's staff list");
    }
    long shiftStart = Math.max(getTransferVersion(person.staffId()), getWallTimeMs());
    SignIn newShift =
        new SignIn(proof, ZoneChange.NONE, shiftStart, roster.getListingVersion(proof));
    List<Assignment> previousSignIns = selectSignIns(table.getAssignments(), newShift);
    List<Assignment> assignments = new ArrayList<>();
    assignments.add(createSignIn(person, newShift, previousSignIns));
    for (Assignment previous : previousSignIns) {
      if (previous.deviceId() != deviceId) {
        assignments.add(createRelease(previous, proof));
      }
    }
    intendedHolder = assignments.get(0).body();
    replicator.publish(assignments);
  }

  /**
   * Ends the sign-in and any move. It is also published without a holder, since other nodes may
   * have a sign-in that a crash or a disk fault has removed here.
   */
  public void signOut() {
    boolean isRepeated =
        intendedHolder instanceof SignOut
            && table.findSignIn(deviceId) == null
            && table.getZoneChange(deviceId, null).equals(ZoneChange.NONE);
    if (!isRepeated && context.getConfig().role().isAttended()) {
      intendedHolder = new SignOut();
      replicator.publish(List.of(signCurrent(deviceId, 0, intendedHolder)));
    }
  }

  /** Writes the assignments now, and passes null to {@code completion} once a copy is durable. */
  public void syncAssignments(Storage.Completion completion) {
    store.sync(completion);
  }

  /**
   * Moves the holders of {@code guardIds} to the talkgroup {@code zoneName}. Screens only.
   *
   * @throws RefusedException with the reason {@code forbidden}, {@code invalid}, {@code
   *     unknown_talkgroup} or {@code rate_limit}
   */
  public void moveGuards(Set<Integer> guardIds, String zoneName) throws RefusedException {
    String zone = directory.resolveTalkgroup(zoneName);
    if (!directory.isZone(zone) || !keyring.getRoster().listTalkgroups().contains(zone)) {
      throw new RefusedException("invalid", "the talkgroup '" + zone + "' is not a zone");
    }
    checkCommand(guardIds);
    List<Assignment> assignments = new ArrayList<>();
    for (int guardId : guardIds) {
      String staffId = directory.getIdentity(guardId).staffId();
      long previousVersion =
          Math.max(table.getVersion(guardId, Slot.HOLDER), getTransferVersion(staffId));
      ZoneChange change = new ZoneChange(directory.getRosterZone(guardId), zone);
      assignments.add(signCurrent(guardId, previousVersion, new Transfer(staffId, change)));
    }
    replicator.publish(assignments);
  }

  /** Suspends or reinstates a guard's device. Screens only. */
  public void setSuspended(int guardId, boolean isSuspended) throws RefusedException {
    checkCommand(Set.of(guardId));
    replicator.publishSuspension(signCurrent(guardId, 0, new Suspension(isSuspended)));
  }

  /** The staff list may have come from a spreadsheet, which drops a number's leading zeros. */
  private SignInKey.Proof createProof(String code, Roster roster) {
    SignInKey.Proof proof = new SignInKey(code, roster.getVenueId()).createProof(deviceId);
    String strippedCode = SignInKey.stripLeadingZeros(code);
    return roster.findPerson(proof) != null || strippedCode.equals(SignInKey.normalizeCode(code))
        ? proof
        : new SignInKey(strippedCode, roster.getVenueId()).createProof(deviceId);
  }

  private void checkCommand(Set<Integer> guardIds) throws RefusedException {
    if (!keyring.isCommand(deviceId)) {
      throw new RefusedException("forbidden", "only a screen can move or suspend a guard");
    }
    if (guardIds.isEmpty() || guardIds.size() > MAX_MOVE_COUNT) {
      throw new RefusedException(
          "invalid", "expected 1 to " + MAX_MOVE_COUNT + " devices, found " + guardIds.size());
    }
    for (int guardId : guardIds) {
      directory.checkGuard(guardId);
    }
    if (!commandBudget.tryTake(guardIds.size(), context.getNowUs())) {
      throw new RefusedException("rate_limit", "too many moves and suspensions; retry in 10 s");
    }
  }

  /** A person who changes device during a shift keeps the zone that command moved them to. */
  private Assignment createSignIn(
      Person person, SignIn newShift, List<Assignment> previousSignIns) {
    long previousVersion = getTransferVersion(person.staffId());
    if (!previousSignIns.isEmpty()) {
      Assignment latest =
          Collections.max(previousSignIns, Comparator.comparingLong(Assignment::version));
      long transferVersion = Math.max(previousVersion, ((SignIn) latest.body()).transferVersion());
      previousVersion = Math.max(previousVersion, latest.version());
      if (getWallTimeMs() - latest.version() < MAX_SHIFT_MS) {
        ZoneChange change = table.getZoneChange(latest.deviceId(), person);
        return signCurrent(
            deviceId,
            previousVersion,
            new SignIn(newShift.proof(), change, transferVersion, newShift.listingVersion()));
      }
    }
    return signCurrent(deviceId, Math.max(previousVersion, newShift.transferVersion()), newShift);
  }

  /** The release has the version of the sign-in that it ends, so it ends no later one. */
  private Assignment createRelease(Assignment signIn, SignInKey.Proof proof) {
    return sign(signIn.deviceId(), signIn.version(), new Release(proof));
  }

  private void onReceived(List<Assignment> received) {
    AssignmentBody intended = intendedHolder;
    if (intended != null && received.contains(table.find(deviceId, Slot.HOLDER))) {
      // This device lost its disk, and its clock is behind its own earlier assignment.
      intendedHolder = null;
      replicator.publish(List.of(signCurrent(deviceId, 0, intended)));
    }
    SignIn own = table.findSignIn(deviceId);
    if (own == null) {
      return;
    }
    // The holder signed in on two devices that could not reach each other. The later one wins.
    for (Assignment other : selectSignIns(received, own)) {
      if (other.supersedes(table.find(deviceId, Slot.HOLDER))) {
        signOut();
        return;
      }
      if (other.deviceId() != deviceId) {
        replicator.publish(List.of(createRelease(other, own.proof())));
      }
    }
  }

  /**
   * Returns the sign-ins among {@code assignments} that are in force for the person of {@code
   * reference}.
   */
  private List<Assignment> selectSignIns(Collection<Assignment> assignments, SignIn reference) {
    List<Assignment> signIns = new ArrayList<>();
    for (Assignment assignment : assignments) {
      if (assignment.body() instanceof SignIn signIn
          && signIn.isOfSamePerson(reference)
          && signIn.equals(table.findSignIn(assignment.deviceId()))) {
        signIns.add(assignment);
      }
    }
    return signIns;
  }

  private long getTransferVersion(String staffId) {
    Assignment transfer = staffId.isEmpty() ? null : table.findTransfer(staffId);
    return transfer == null ? 0 : transfer.version();
  }

  /** Signs with the wall clock as the version, unless that is not above {@code previousVersion}. */
  private Assignment signCurrent(int subjectId, long previousVersion, AssignmentBody body) {
    return sign(subjectId, Math.max(previousVersion + 1, getWallTimeMs()), body);
  }

  private Assignment sign(int subjectId, long minimumVersion, AssignmentBody body) {
    long version = Math.max(minimumVersion, table.getReplacedVersion(subjectId, body) + 1);
    return Assignment.sign(keyring, subjectId, Math.min(version, Assignment.MAX_VERSION), body);
  }

  private long getWallTimeMs() {
    return context.getHost().getWallTimeMs();
  }
}
