package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Assignment;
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
import org.guardmesh.core.platform.CommandClock;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.revocation.SecurityService;

/**
 * Signs people in and out, and lets a screen move guards and suspend devices. Each operation takes
 * effect on this node at once, needs no other device, and spreads as a signed {@link Assignment}. A
 * caller confirms it only after {@link #syncAssignments}.
 */
public final class StaffService {
  public static final int MAX_MOVE_COUNT = 200;

  private final NodeContext context;
  private final int deviceId;
  private final Keyring keyring;
  private final Directory directory;
  private final AssignmentTable table;
  private final AssignmentStore store;
  private final AssignmentReplicator replicator;
  private final CommandHistory commands;
  private final AssignmentSigner signer;
  private final HolderService holder;
  private final BootSuspensionCheck bootCheck;

  /** Limits the guessing of codes at the page. */
  private final TokenBucket signInBudget = new TokenBucket(0.1, 10);

  private final TokenBucket commandBudget = new TokenBucket(20, 2 * MAX_MOVE_COUNT);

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
    CommandClock clock = new CommandClock(context);
    this.signer = new AssignmentSigner(keyring, clock);
    this.commands = new CommandHistory(context, keyring, clock, replicator);
    this.holder = new HolderService(context, keyring, clock, storages.get(0), store, replicator);
    AssignmentRepair repair =
        new AssignmentRepair(context, link, table, clock, this::onClockReading);
    repair.start();
    this.bootCheck =
        new BootSuspensionCheck(context, link, keyring, replicator, alertAccessListener);
    security.extendBootCheck(bootCheck);
    LossRecovery recovery =
        new LossRecovery(context, link, routing.getRouter(), keyring, repair, store);
    new SuspensionCatchUp(
            context,
            link,
            directory,
            storages.get(0),
            recovery::pollConfirmation,
            alertAccessListener)
        .start();
    new SuspensionPusher(context, link, directory).start();
    recovery.start();
    holder.start();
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
    if (!context.getConfig().role().isAttended()) {
      throw new RefusedException("forbidden", "only a guard's device or a screen has a holder");
    }
    if (directory.hasLostMembership()) {
      throw new RefusedException(
          "unknown_code",
          "this device has lost an update of its staff list; retry near another device");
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
    holder.signIn(person, proof);
  }

  /**
   * Ends the sign-in and any move. It is also published without a holder, since other nodes may
   * have a sign-in that a crash or a disk fault has removed here.
   *
   * @throws RefusedException with the reason {@code suspended}
   */
  public void signOut() throws RefusedException {
    directory.checkNotSuspended(deviceId);
    // Release 0.5.0 accepted a sign-in on a relay.
    if (context.getConfig().role().isAttended() || table.findSignIn(deviceId) != null) {
      holder.signOut();
    }
  }

  /** Returns whether the boot is still asking the devices in reach for missed assignments. */
  public boolean isBooting() {
    return bootCheck.isPending();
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
      long version =
          signer.selectVersion(
              table.getHolderVersion(guardId),
              table.getVersion(guardId, Slot.TRANSFER),
              table.getTransferVersion(staffId),
              directory.getMove(guardId, directory.findHolder(guardId)).version());
      ZoneChange change =
          new ZoneChange(directory.getRosterZone(guardId), zone, keyring.getRoster().getVersion());
      long endedVersion =
          table.findSignIn(guardId) == null ? table.getVersion(guardId, Slot.HOLDER) : 0;
      Transfer transfer = new Transfer(staffId, change, endedVersion);
      assignments.add(signer.sign(guardId, version, transfer));
    }
    replicator.publish(assignments);
    assignments.forEach(commands::add);
  }

  /** Suspends or reinstates a guard's device. Screens only. */
  public void setSuspended(int guardId, boolean isSuspended) throws RefusedException {
    checkCommand(Set.of(guardId));
    long replacedVersion = table.getVersion(guardId, Slot.SUSPENSION);
    Assignment suspension =
        signer.sign(
            guardId,
            signer.selectVersion(replacedVersion),
            new Suspension(isSuspended, isSuspended ? 0 : replacedVersion));
    replicator.publishSuspension(suspension);
    commands.add(suspension);
  }

  /** The staff list may have come from a spreadsheet, which drops a number's leading zeros. */
  private SignInKey.Proof createProof(String code, Roster roster) {
    SignInKey.Proof proof = new SignInKey(code, roster.getVenueId()).createProof(deviceId);
    String strippedCode = SignInKey.stripLeadingZeros(code);
    if (roster.findPerson(proof) != null || strippedCode.equals(SignInKey.normalizeCode(code))) {
      return proof;
    }
    SignInKey.Proof stripped =
        new SignInKey(strippedCode, roster.getVenueId()).createProof(deviceId);
    Person person = roster.findPerson(stripped);
    // A list of release 0.5.0 could give the two codes to different people.
    return person == null || roster.findRetiredOwner(proof, person.staffId()) != null
        ? proof
        : stripped;
  }

  private void checkCommand(Set<Integer> guardIds) throws RefusedException {
    keyring.getDirectory().checkNotObserver(deviceId, "move or suspend a guard");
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

  private void onReceived(List<Assignment> received) {
    holder.onReceived(received);
    received.forEach(commands::onReceived);
  }

  private void onClockReading() {
    holder.onClockReading();
    commands.onClockReading();
  }
}
