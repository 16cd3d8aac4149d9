package org.guardmesh.core.service.staff;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentBody.Move;
import org.guardmesh.core.crypto.AssignmentBody.Release;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;
import org.guardmesh.core.crypto.AssignmentBody.SignOut;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.AssignmentBody.ZoneChange;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.platform.CommandClock;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Makes this device's sign-ins and sign-outs. A request may be made out of reach, so it is amended
 * when the device learns what it lacked: command's time, the person's other sign-ins and their
 * move, or a later staff list.
 */
final class HolderService {
  /** Ends the exchange between two devices that were given the same bundle. */
  private static final int MAX_REPUBLICATION_COUNT = 4;

  /** Exceeds the pauses between the updates of one catch-up, which may restore a removed person. */
  private static final long REMOVAL_TIMEOUT_US = 10_000_000;

  private static final int MAX_REQUEST_COUNT = 64;
  private static final long MIN_SIGN_OUT_INTERVAL_US = 1_000_000;

  private final NodeContext context;
  private final int deviceId;
  private final Keyring keyring;
  private final Directory directory;
  private final AssignmentTable table;
  private final CommandClock clock;
  private final AssignmentSigner signer;
  private final AssignmentStore store;
  private final AssignmentReplicator replicator;
  private final ShiftAges shiftAges;

  /** The hash of the staff ID for which a later listing may renew the sign-in, or 0. */
  private final WatermarkFile renewalFile;

  /** This boot's sign-ins and sign-outs, newest first. */
  private final List<DatedRequest> requests = new ArrayList<>();

  /** What to publish if a peer has a sign-in or sign-out of this device above the known one. */
  private @Nullable AssignmentBody intendedHolder;

  private int rosterVersion;
  private int republicationCount;
  private long signOutUs = Timer.DISTANT_PAST_US;

  HolderService(
      NodeContext context,
      Keyring keyring,
      CommandClock clock,
      Storage storage,
      AssignmentStore store,
      AssignmentReplicator replicator) {
    this.context = context;
    this.deviceId = context.getDeviceId();
    this.keyring = keyring;
    this.directory = keyring.getDirectory();
    this.table = directory.getAssignments();
    this.clock = clock;
    this.signer = new AssignmentSigner(keyring, clock);
    this.store = store;
    this.replicator = replicator;
    this.shiftAges = new ShiftAges(context, clock);
    this.renewalFile = new WatermarkFile(storage, "staff-v1-renewable-");
  }

  /** Ensures that no earlier holder returns if the disk has lost the last sign-in or sign-out. */
  void start() {
    HolderMarker marker = store.getBootHolderMarker();
    boolean awaitsSignIn = store.isHolderUnknown() && store.hasLostOnlyASignIn();
    if (awaitsSignIn) {
      // This ends the stored holder, and the lost sign-in replaces it.
      publish(0, new SignOut());
    } else if (store.isHolderUnknown()) {
      signOut();
    } else if (marker.version() > table.getHolderVersion(deviceId)) {
      // Any version of the lost sign-in replaces this sign-out when another device supplies it.
      long version = marker.firstVersion() - (marker.isSignedIn() ? 1 : 0);
      if (version > table.getVersion(deviceId, Slot.HOLDER)) {
        publish(version, new SignOut());
      }
    }
    if (!awaitsSignIn && directory.isIncomplete() && table.find(deviceId, Slot.HOLDER) != null) {
      // A lost sign-in can have a higher version than the marker. Repeating a stored sign-in could
      // undo a later sign-out after a rollback, so a conflict always signs out.
      intendedHolder = new SignOut();
    }
    Timer listingTimer = context.createTimer(this::renewListing);
    Timer removalTimer = context.createTimer(this::finalizeRemoval);
    trackHolder(removalTimer);
    directory.addChangeListener(
        () -> {
          trackHolder(removalTimer);
          if (findOutdatedSignIn() != null) {
            listingTimer.scheduleNoLaterThan(context.getNowUs());
          }
        });
  }

  private void trackHolder(Timer removalTimer) {
    Person holder = directory.findHolder(deviceId);
    if (holder != null) {
      renewalFile.setVersionSum(hashStaffId(holder.staffId()));
    } else if (rosterVersion != keyring.getRoster().getVersion() && isHolderUnlisted()) {
      removalTimer.scheduleAt(context.getNowUs() + REMOVAL_TIMEOUT_US);
    }
    rosterVersion = keyring.getRoster().getVersion();
  }

  /** A list that follows a removal which has settled is later than the sign-in, by any clock. */
  private void finalizeRemoval() {
    if (isHolderUnlisted()) {
      renewalFile.setVersionSum(0);
    }
  }

  private boolean isHolderUnlisted() {
    SignIn own = table.findSignIn(deviceId);
    return own != null && keyring.getRoster().findPerson(own.proof()) == null;
  }

  /** A person who changes device during a shift keeps the zone that command moved them to. */
  void signIn(Person person, SignInKey.Proof proof) {
    long knownVersion =
        table.getAssignments().stream()
            .filter(assignment -> assignment.body().getSlot() == Slot.HOLDER)
            .mapToLong(Assignment::version)
            .reduce(0, Math::max);
    SignIn body =
        new SignIn(
            proof,
            ZoneChange.NONE,
            0,
            keyring.getRoster().getListingVersion(proof),
            knownVersion,
            Math.max(0, context.getHost().getWallTimeMs()),
            0,
            0);
    List<Assignment> previousSignIns = listSignIns(body);
    long version =
        signer.selectVersion(
            getReplacedVersion(),
            table.getReleasedVersion(deviceId, proof),
            table.getTransferVersion(person.staffId()),
            previousSignIns.stream()
                .mapToLong(previous -> table.getHolderVersion(previous.deviceId()))
                .reduce(0, Math::max));
    previousSignIns.removeIf(previous -> !isInForce(previous));
    boolean isNewShift =
        previousSignIns.isEmpty()
            || !shiftAges.isSameShift(previousSignIns.get(0), clock.getTimeMs());
    body = body.withMove(Move.NONE, version - 1);
    if (!isNewShift && previousSignIns.get(0).deviceId() == deviceId) {
      long startVersion = ((SignIn) previousSignIns.get(0).body()).startVersion();
      body =
          body.withStartVersion(
              startVersion == 0 ? previousSignIns.get(0).version() : startVersion);
    }
    List<Assignment> assignments = new ArrayList<>();
    assignments.add(
        signer.sign(
            deviceId,
            version,
            isNewShift ? body : inheritMove(body, person, previousSignIns.get(0))));
    for (Assignment previous : previousSignIns) {
      if (previous.deviceId() != deviceId) {
        assignments.add(createRelease(previous, proof, version));
      }
    }
    publishRequest(assignments);
  }

  void signOut() {
    boolean isRepeated =
        context.getNowUs() - signOutUs < MIN_SIGN_OUT_INTERVAL_US
            && intendedHolder instanceof SignOut
            && table.findSignIn(deviceId) == null
            && directory.getMove(deviceId, null).zoneChange().equals(ZoneChange.NONE);
    if (!isRepeated) {
      signOutUs = context.getNowUs();
      long version = signer.selectVersion(getReplacedVersion());
      publishRequest(List.of(signer.sign(deviceId, version, new SignOut())));
    }
  }

  /** Signs the requests again that this device's clock dated too early. */
  void onClockReading() {
    for (int index = 0; index < requests.size(); index++) {
      DatedRequest request = requests.get(index);
      Assignment assignment = request.assignment();
      if (request.isDatedTooEarly(clock) && !request.isExpired(clock)) {
        assignment = index == 0 ? correctLastRequest(request) : correctReplacedRequest(request);
      }
      correctReleases(request.assignment(), assignment);
      requests.set(index, DatedRequest.create(assignment, request.monotonicUs(), clock));
    }
    renewListing();
    resolveConflicts();
  }

  private Assignment correctLastRequest(DatedRequest request) {
    AssignmentBody body = Objects.requireNonNull(table.find(deviceId, Slot.HOLDER)).body();
    boolean isReleased = body instanceof SignIn && table.findSignIn(deviceId) == null;
    if (request.isFollowedBy(table.getVersion(deviceId, Slot.TRANSFER), clock)
        || (isReleased && request.isFollowedBy(table.getHolderVersion(deviceId), clock))) {
      return request.assignment();
    }
    long version = clock.toTimeMs(request.monotonicUs());
    if (body instanceof SignIn signIn
        && signIn.transferVersion() == request.assignment().version() - 1) {
      // The sign-in began a shift, to which no earlier move applies.
      Person person = keyring.getRoster().findPerson(signIn);
      if (person == null
          || !request.isFollowedBy(table.getTransferVersion(person.staffId()), clock)) {
        body = signIn.withMove(signIn.getMove(), version - 1);
      }
    }
    if (body instanceof SignIn signIn && signIn.startVersion() != 0) {
      body = signIn.withStartVersion(correctStartVersion(signIn.startVersion()));
    }
    Assignment corrected = signer.sign(deviceId, version, body);
    replicator.publish(List.of(corrected));
    return corrected;
  }

  /** Returns the date of the sign-in that the last request repeats, if this boot has made it. */
  private long correctStartVersion(long startVersion) {
    for (DatedRequest request : requests) {
      if (!(request.assignment().body() instanceof SignIn signIn)) {
        break;
      }
      if (signIn.startVersion() == 0) {
        return Math.max(startVersion, clock.toTimeMs(request.monotonicUs()));
      }
    }
    return startVersion;
  }

  private Assignment correctReplacedRequest(DatedRequest request) {
    long version =
        Math.min(
            clock.toTimeMs(request.monotonicUs()), table.getVersion(deviceId, Slot.HOLDER) - 1);
    Assignment corrected = Assignment.sign(keyring, deviceId, version, request.assignment().body());
    store.addToHistory(corrected);
    return corrected;
  }

  /**
   * Moves the end of each sign-in that {@code request} has released to its {@code corrected} date.
   */
  private void correctReleases(Assignment request, Assignment corrected) {
    if (corrected.version() <= request.version() || !(corrected.body() instanceof SignIn signIn)) {
      return;
    }
    for (Assignment previous : listSignIns(signIn)) {
      Assignment release = table.find(previous.deviceId(), Slot.RELEASE);
      if (previous.deviceId() != deviceId
          && release != null
          && release.signed().getSigner() == deviceId
          && release.body() instanceof Release body
          && body.proof().isOfSamePerson(signIn.proof())
          && body.endVersion() >= request.version()
          && body.endVersion()
              < Math.min(corrected.version(), request.version() + AssignmentSigner.VERSION_GAP)) {
        replicator.publish(List.of(createRelease(release, signIn.proof(), corrected.version())));
      }
    }
  }

  void onReceived(List<Assignment> received) {
    if (intendedHolder != null
        && received.contains(table.find(deviceId, Slot.HOLDER))
        && table.getVersion(deviceId, Slot.HOLDER) > store.getBootHolderMarker().version()
        && republicationCount++ < MAX_REPUBLICATION_COUNT) {
      // This device lost its disk, and its clock is behind its own earlier assignment.
      publish(0, intendedHolder);
    }
    received.forEach(shiftAges::recordArrival);
    received.forEach(this::dropEndedMove);
    if (received.stream().anyMatch(this::mayConflict)) {
      resolveConflicts();
    }
  }

  /**
   * Starts a new shift if {@code received} shows that the sign-in which this device's holder
   * continued had already ended.
   */
  private void dropEndedMove(Assignment received) {
    SignIn own = table.findSignIn(deviceId);
    Assignment release = table.find(received.deviceId(), Slot.RELEASE);
    if (own != null
        && received.body().getSlot() == Slot.HOLDER
        && !(received.body() instanceof SignIn other && other.isOfSamePerson(own))
        && release != null
        && release.signed().getSigner() == deviceId
        && release.body() instanceof Release body
        && body.proof().isOfSamePerson(own.proof())
        && isDatedAfter(received, release.version())
        && received.version() < body.endVersion()
        && own.transferVersion() < body.endVersion() - 1) {
      publish(0, own.withMove(Move.NONE, body.endVersion() - 1));
      continueShift();
    }
  }

  /**
   * Returns whether the clock that dated {@code change} was past {@code signInVersion}. A version
   * that was only raised above its predecessor does not tell when the request was made.
   */
  private boolean isDatedAfter(Assignment change, long signInVersion) {
    long timeMs = change.version();
    if (change.body() instanceof SignIn signIn) {
      timeMs = Math.min(timeMs, signIn.wallTimeMs());
    }
    long sinceTransferMs = timeMs - table.getVersion(change.deviceId(), Slot.TRANSFER);
    return timeMs - signInVersion > CommandClock.TOLERANCE_MS
        && (sinceTransferMs < 0 || sinceTransferMs > CommandClock.TOLERANCE_MS);
  }

  private boolean mayConflict(Assignment received) {
    if (received.body() instanceof SignIn signIn) {
      return store.listOwnSignIns().stream()
          .anyMatch(own -> signIn.isOfSamePerson((SignIn) own.body()));
    }
    if (received.body() instanceof Release release) {
      // It can replace a release with a later end, which covered another sign-in too.
      return store.listOwnSignIns().stream()
          .anyMatch(own -> ((SignIn) own.body()).proof().isOfSamePerson(release.proof()));
    }
    return received.body() instanceof Transfer transfer && transfer.staffId().isEmpty();
  }

  /** Of two sign-ins of one person on devices that could not reach each other, the later wins. */
  private void resolveConflicts() {
    for (Assignment own : store.listOwnSignIns()) {
      SignIn body = (SignIn) own.body();
      for (Assignment other : listSignIns(body)) {
        if (other.deviceId() == deviceId) {
          continue;
        }
        if (other.supersedes(own)) {
          if (isInForce(own)) {
            replicator.publish(
                List.of(createRelease(own, body.proof(), getEndVersion(own, other))));
          }
          releaseRepeatedSignIn(other, own);
        } else if (isInForce(other)
            // The other device cannot have raised its version above a sign-in that it saw replaced.
            && (isInForce(own) || ((SignIn) other.body()).knownVersion() < own.version())) {
          replicator.publish(
              List.of(createRelease(other, body.proof(), getEndVersion(other, own))));
        } else {
          lowerReleaseEnd(other.deviceId(), body.proof(), getEndVersion(other, own));
        }
      }
    }
    continueShift();
  }

  /**
   * Returns when the person left the {@code earlier} sign-in for the {@code later} one's device.
   */
  private static long getEndVersion(Assignment earlier, Assignment later) {
    long startVersion = ((SignIn) later.body()).startVersion();
    return startVersion > earlier.version() ? startVersion : later.version();
  }

  /**
   * Ends the sign-in that {@code repetition} repeats, if the person took this device in between,
   * with {@code own}. No table shows that once this device has another holder or none.
   */
  private void releaseRepeatedSignIn(Assignment repetition, Assignment own) {
    SignIn body = (SignIn) repetition.body();
    if (table.getVersion(repetition.deviceId(), Slot.RELEASE) < body.startVersion()
        && body.startVersion() < own.version()
        && own.version() < repetition.version()) {
      Release release = new Release(((SignIn) own.body()).proof(), own.version());
      replicator.publish(List.of(signer.sign(repetition.deviceId(), body.startVersion(), release)));
    }
  }

  /** Corrects a release by a device that the person took only after this one. */
  private void lowerReleaseEnd(int releasedId, SignInKey.Proof proof, long endVersion) {
    long version = table.getVersion(releasedId, Slot.RELEASE);
    if (version < endVersion
        && table.getReleasedVersion(releasedId, proof)
            > endVersion + AssignmentSigner.VERSION_GAP) {
      // At an equal version, the release with the lower end wins.
      Release release = new Release(proof, endVersion);
      replicator.publish(List.of(Assignment.sign(keyring, releasedId, version, release)));
    }
  }

  /** Takes over the move of each sign-in that lasted until the holder's shift began here. */
  private void continueShift() {
    SignIn own = table.findSignIn(deviceId);
    Person person = directory.findHolder(deviceId);
    if (own == null || person == null) {
      return;
    }
    SignIn amended = own;
    long departureVersion = table.getReleasedVersion(deviceId, own.proof());
    for (Assignment previous : listSignIns(own)) {
      if (previous.deviceId() != deviceId) {
        departureVersion = Math.max(departureVersion, previous.version());
      }
      if (previous.deviceId() != deviceId
          && table.getHolderVersion(previous.deviceId()) > amended.transferVersion()
          && shiftAges.isSameShift(previous, amended.transferVersion())) {
        amended = inheritMove(amended, person, previous);
      }
    }
    if (own.startVersion() != 0 && departureVersion > own.startVersion()) {
      // The holder had another device between the sign-in and its repetition.
      amended = amended.withStartVersion(store.findReturnVersion(own, departureVersion));
    }
    if (!amended.equals(own)) {
      publish(0, amended);
    }
  }

  private SignIn inheritMove(SignIn signIn, Person person, Assignment previous) {
    long transferVersion =
        Math.max(
            table.getTransferVersion(person.staffId()),
            ((SignIn) previous.body()).transferVersion());
    Move move = signIn.getMove();
    Move previousMove = directory.getMove(previous.deviceId(), person);
    ZoneChange inherited = previousMove.zoneChange();
    long personVersion = table.getTransferVersion(person.staffId());
    boolean isLater = previousMove.version() > Math.max(move.version(), personVersion);
    boolean hasNoMove =
        move.zoneChange().equals(ZoneChange.NONE) && personVersion <= signIn.transferVersion();
    if ((hasNoMove || isLater) && !inherited.equals(ZoneChange.NONE)) {
      // The move is in force in this roster, so no earlier change of this device's zone ends it.
      int version = Math.max(inherited.rosterVersion(), keyring.getRoster().getVersion());
      move =
          new Move(
              new ZoneChange(inherited.rosterZone(), inherited.zone(), version),
              previousMove.version());
    }
    return signIn.withMove(move, Math.min(signIn.transferVersion(), transferVersion));
  }

  /** Returns this device's sign-in if a dated staff list has listed its code anew. */
  private @Nullable SignIn findOutdatedSignIn() {
    SignIn own = table.findSignIn(deviceId);
    Roster roster = keyring.getRoster();
    return own != null
            && roster.getListingVersion(own.proof()) > own.listingVersion()
            && roster.getListingTimeMs(own.proof()) > 0
        ? own
        : null;
  }

  /**
   * Keeps a sign-in that followed the new listing of the same person by both this device's clock
   * and command's. Any other is released, so that no later clock step can revive it.
   */
  private void renewListing() {
    SignIn own = findOutdatedSignIn();
    if (own == null) {
      return;
    }
    Roster roster = keyring.getRoster();
    boolean isSamePerson = hashStaffId(getListedStaffId(own)) == renewalFile.getVersionSum();
    long commandTimeMs = clock.getCommandTimeMs();
    if (commandTimeMs == 0) {
      return;
    }
    long version = table.getVersion(deviceId, Slot.HOLDER);
    long ageMs = context.getHost().getWallTimeMs() - own.wallTimeMs();
    if (isSamePerson
        && ageMs >= 0
        && Math.min(own.wallTimeMs(), commandTimeMs - ageMs)
            > roster.getListingTimeMs(own.proof())) {
      SignIn renewed = own.withListingVersion(roster.getListingVersion(own.proof()));
      publish(0, renewed.withMove(Move.NONE, version - 1));
      resolveConflicts();
    } else {
      publish(version, new Release(own.proof(), version));
    }
  }

  /**
   * Returns a positive hash. It differs for any two IDs that differ in at most 4 adjacent bytes.
   */
  private static long hashStaffId(String staffId) {
    CRC32 checksum = new CRC32();
    checksum.update(staffId.getBytes(StandardCharsets.UTF_8));
    return checksum.getValue() + 1;
  }

  private String getListedStaffId(SignIn outdated) {
    return Objects.requireNonNull(keyring.getRoster().findPerson(outdated.proof())).staffId();
  }

  /** Returns the last sign-ins of devices by the person of {@code reference}, newest first. */
  private List<Assignment> listSignIns(SignIn reference) {
    List<Assignment> signIns = table.getAssignments();
    signIns.removeIf(
        other -> !(other.body() instanceof SignIn body && body.isOfSamePerson(reference)));
    signIns.sort(Comparator.comparingLong(Assignment::version).reversed());
    return signIns;
  }

  private boolean isInForce(Assignment signIn) {
    // The release of a later holder can arrive ahead of their sign-in, and replace this one's.
    Assignment release = table.find(signIn.deviceId(), Slot.RELEASE);
    boolean hasLaterHolder =
        release != null
            && release.version() > signIn.version()
            && ((Release) release.body()).endVersion() > 0;
    return !hasLaterHolder
        && table.getHolderVersion(signIn.deviceId()) == signIn.version()
        && table.findSignIn(signIn.deviceId()) != null;
  }

  /** Returns the version of the last holder change or move of this device, which a request ends. */
  private long getReplacedVersion() {
    long holderVersion =
        Math.max(table.getHolderVersion(deviceId), store.getBootHolderMarker().version());
    return Math.max(holderVersion, table.getVersion(deviceId, Slot.TRANSFER));
  }

  /** The release has the version of the sign-in that it ends, so it replaces no later release. */
  private Assignment createRelease(Assignment signIn, SignInKey.Proof proof, long endVersion) {
    return signer.sign(signIn.deviceId(), signIn.version(), new Release(proof, endVersion));
  }

  /** Publishes a sign-in or sign-out, which is the first of {@code assignments}. */
  private void publishRequest(List<Assignment> assignments) {
    intendedHolder = assignments.get(0).body();
    republicationCount = 0;
    shiftAges.recordArrival(assignments.get(0));
    requests.add(0, DatedRequest.create(assignments.get(0), context.getNowUs(), clock));
    if (requests.size() > MAX_REQUEST_COUNT) {
      requests.remove(MAX_REQUEST_COUNT);
    }
    replicator.publish(assignments);
  }

  private void publish(long minimumVersion, AssignmentBody body) {
    replicator.publish(List.of(signer.sign(deviceId, minimumVersion, body)));
  }
}
