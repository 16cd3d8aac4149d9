package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sign-in, zone moves and suspension in a running mesh. */
final class StaffServiceTest {
  private static final Person FIRST = new Person("A1", "First guard", List.of("north"));
  private static final Person SECOND = new Person("A2", "Second guard", List.of("south"));

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(SCREEN_ID);
  private final SessionClient handheld = chain.getClient(1);

  @BeforeEach
  void publishStaffList() throws Exception {
    chain.enrollDevice(4, "device-4", "east", "all");
    chain.setStaff(List.of(FIRST, SECOND));
    chain.publishRoster();
  }

  @Test
  void answersFetchesWhileSummaryRequestsExceedItsBudget() throws Exception {
    chain.signIn(3, "A1");
    chain.runForMs(5000);
    handheld.getDevice().crash();
    LinkLayer link = handheld.getDevice().bootLinkStack().link();
    AssignmentTable emptyTable = new StaffedChain().getClient(1).getDirectory().getAssignments();
    List<AssignmentBatch> batches = new ArrayList<>();
    link.registerReplaySafe(AssignmentBatch.TYPE, (sender, batch) -> batches.add(batch));
    link.registerReplaySafe(
        BucketSummary.TYPE,
        (sender, summary) ->
            link.unicast(
                sender,
                TrafficClass.BULK,
                BucketFetch.create(emptyTable, summary, 0),
                Long.MAX_VALUE));

    for (int second = 0; second < 3; second++) {
      batches.clear();
      for (int request = 0; request < 100; request++) {
        link.broadcast(
            Medium.RADIO, TrafficClass.BULK, new AssignmentDigest(0, 0, true, 0), Long.MAX_VALUE);
        chain.getNetwork().runForMs(10);
      }
    }

    assertThat(batches).hasSizeGreaterThan(5);
  }

  @Test
  void announcesItsDigestInEveryBeaconWhileANeighborDiffers() throws Exception {
    chain.signIn(3, "A1");
    chain.runForMs(5000);
    handheld.getDevice().crash();
    LinkLayer link = handheld.getDevice().bootLinkStack().link();
    List<AssignmentDigest> digests = new ArrayList<>();
    link.registerReplaySafe(AssignmentDigest.TYPE, (sender, digest) -> digests.add(digest));
    link.addBeaconSource((medium, beacon) -> beacon.add(new AssignmentDigest(1, 1, false, 0)));

    chain.getNetwork().runForMs(3000);

    assertThat(digests).hasSizeGreaterThan(7);
  }

  @Test
  void signsInWithCommandOutOfReachAndTellsItLater() throws Exception {
    chain.setLinkAfter(1, false);
    String code = chain.getAuthority().deriveSignInCode("A1");

    handheld.getStaff().signIn(code.toLowerCase(Locale.ROOT).replace('-', ' '));
    chain.runForMs(20);
    handheld.restart();
    chain.runForMs(20_000);

    assertThat(handheld.getNode().getVoice().getTalkgroups()).containsExactly("north", "all");
    assertThat(getIdentityAtCommand(1).name()).isEqualTo("device-1");
    chain.setLinkAfter(1, true);
    chain.runForMs(5000);
    assertThat(getIdentityAtCommand(1)).isEqualTo(new Identity("First guard", "north", "A1"));
  }

  @Test
  void refusesAnUnknownCodeAndThenLimitsGuessing() {
    for (int attempt = 0; attempt < 10; attempt++) {
      assertRefused("unknown_code", () -> handheld.getStaff().signIn("000000"));
    }
    assertRefused("rate_limit", () -> handheld.getStaff().signIn("000000"));
  }

  @Test
  void movesAGuardAndTheirZoneToASpareWhileTheOldHandheldIsOff() throws Exception {
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "EAST");
    chain.runForMs(200);
    assertThat(handheld.getNode().getVoice().getTalkgroups()).containsOnly("east", "all");
    handheld.getDevice().crash();

    chain.signIn(2, "A1");

    assertThat(getIdentityAtCommand(2)).isEqualTo(new Identity("First guard", "east", "A1"));
    assertThat(getIdentityAtCommand(1).staffId()).isEmpty();
    chain.getClient(2).getStaff().signOut();
    handheld.restart();
    chain.runForMs(5000);
    assertThat(handheld.getDirectory().findHolder(1)).isNull();
    assertThat(getIdentityAtCommand(1).staffId()).isEmpty();
  }

  @Test
  void keepsTheTalkgroupsOfAScreenWhoseHolderWasMoved() throws Exception {
    chain.enrollDevice(SCREEN_ID, "screen", "north", "south", "all");
    chain.publishRoster();
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(200);

    chain.signIn(SCREEN_ID, "A1");

    assertThat(screen.getDirectory().getTalkgroups(SCREEN_ID))
        .containsExactly("south", "north", "all");
    chain.signIn(2, "A1");
    assertThat(screen.getDirectory().getTalkgroups(2)).contains("south").doesNotContain("north");
  }

  @Test
  void endsAMoveWithTheShiftOrWhenTheRosterNamesAnotherZone() throws Exception {
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1, 4), "south");
    chain.runForMs(200);
    assertThat(chain.getClient(4).getDirectory().getTalkgroups(4)).containsExactly("south", "all");

    handheld.getStaff().signOut();
    chain.signIn(1, "A1");
    chain.enrollDevice(4, "device-4", "west", "all");
    chain.publishRoster();

    assertThat(getIdentityAtCommand(1).zone()).isEqualTo("north");
    assertThat(getIdentityAtCommand(4).zone()).isEqualTo("west");
  }

  @Test
  void keepsTheLaterOfTwoSignInsMadeOnEitherSideOfAPartition() throws Exception {
    chain.setLinkAfter(2, false);
    chain.signIn(4, "A1");
    chain.signIn(1, "A1");
    chain.runForMs(5000);

    chain.setLinkAfter(2, true);
    chain.runForMs(8000);

    assertThat(getIdentityAtCommand(1).staffId()).isEqualTo("A1");
    assertThat(getIdentityAtCommand(4).staffId()).isEmpty();
  }

  @Test
  void keepsANewSignInOfADeviceThatLostItsDiskAndItsClock() throws Exception {
    chain.signIn(1, "A1");
    handheld.getDevice().getFiles().keySet().removeIf(name -> name.startsWith("assignments"));
    handheld.getDevice().stepWallClock(-86_400_000);
    handheld.restart();

    chain.signIn(1, "A2");
    chain.runForMs(8000);

    assertThat(getIdentityAtCommand(1).staffId()).isEqualTo("A2");
    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(SECOND);
  }

  @Test
  void endsTheSignInOfAPersonWhoLeavesTheStaffList() throws Exception {
    chain.signIn(1, "A1");

    chain.setStaff(List.of(SECOND));
    chain.publishRoster();

    assertThat(getIdentityAtCommand(1).name()).isEqualTo("device-1");
    assertRefused("unknown_code", () -> chain.signIn(1, "A1"));
  }

  @Test
  void restoresNoSignInWhenAPersonOrACodeReturnsToTheStaffList() throws Exception {
    Person unaffected = new Person("A3", "Third guard", List.of("north"));
    chain.setStaff(List.of(FIRST, SECOND, unaffected));
    chain.publishRoster();
    chain.signIn(1, "A1");
    chain.signIn(2, "A2");
    chain.signIn(3, "A3");
    screen.getStaff().moveGuards(Set.of(2), "east");
    chain.setStaff(List.of(unaffected));
    chain.publishRoster();

    Person renamed = new Person("A3", "Renamed guard", List.of("north"));
    Person newHire = new Person("A9", "New hire", List.of("south"));
    chain.setStaff(
        List.of(FIRST, newHire, renamed),
        person -> chain.getAuthority().deriveSignInCode(person.staffId().replace("A9", "A2")));
    chain.publishRoster();

    assertThat(handheld.getDirectory().findHolder(1)).isNull();
    assertThat(getIdentityAtCommand(1).staffId()).isEmpty();
    assertThat(getIdentityAtCommand(2).staffId()).isEmpty();
    assertThat(getIdentityAtCommand(3).name()).isEqualTo("Renamed guard");
    chain.signIn(4, "A2");
    assertThat(getIdentityAtCommand(4)).isEqualTo(new Identity("New hire", "south", "A9"));
  }

  @Test
  void keepsAPersonsMoveWhenTheNextHolderOfTheirOldDeviceIsMoved() throws Exception {
    chain.signIn(2, "A1");
    chain.setLinkAfter(1, false);
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(2), "south");
    chain.setLinkAfter(1, true);
    chain.runForMs(8000);
    assertThat(getIdentityAtCommand(1).zone()).isEqualTo("south");

    chain.signIn(2, "A2");
    screen.getStaff().moveGuards(Set.of(2), "east");
    chain.runForMs(200);

    assertThat(getIdentityAtCommand(2).zone()).isEqualTo("east");
    assertThat(getIdentityAtCommand(1).zone()).isEqualTo("south");
    assertThat(handheld.getDirectory().getIdentity(1).zone()).isEqualTo("south");
  }

  @Test
  void acceptsABadgeWhoseLeadingZerosASpreadsheetDropped() throws Exception {
    chain.setStaff(
        List.of(FIRST, SECOND), person -> person.equals(FIRST) ? "12345678" : "0012345679");
    chain.publishRoster();

    handheld.getStaff().signIn("0012345678");
    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(FIRST);
    handheld.getStaff().signIn("0012345679");
    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsABadgeThatALaterListHasWithoutItsLeadingZeros(boolean isReassigned) throws Exception {
    Person owner = isReassigned ? SECOND : FIRST;
    chain.setStaff(List.of(FIRST), person -> "012345678");
    chain.setStaff(List.of(owner), person -> "12345678");
    chain.publishRoster();

    handheld.getStaff().signIn("012345678");

    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(owner);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARemovedCodeThatDiffersFromAListedOneOnlyInLeadingZeros(boolean isOwnerKept)
      throws Exception {
    retireCodeWithLeadingZero(isOwnerKept ? List.of(FIRST, SECOND) : List.of(FIRST));
    chain.publishRoster();
    handheld.restart();

    assertRefused("unknown_code", () -> handheld.getStaff().signIn("012345678"));
    handheld.getStaff().signIn("0012345678");
    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(FIRST);
  }

  /** The checkpoint is the same as that of a venue whose list has lost the badge's zero. */
  @Test
  void refusesSuchARemovedCodeAfterACheckpoint() throws Exception {
    retireCodeWithLeadingZero(List.of(FIRST));
    for (int index = 0; chain.getAuthority().getRoster().getFirstUpdateIndex() == 0; index++) {
      chain.enrollDevice(4, "device-" + index, "all");
    }
    chain.publishRoster();

    Throwable refusal = catchThrowable(() -> handheld.getStaff().signIn("012345678"));

    KnownIssues.expectFailure(
        "authority-8", () -> assertThat(refusal).isInstanceOf(RefusedException.class));
  }

  /** Release 0.5.0 published such lists, which {@code venue staff} refuses. */
  private void retireCodeWithLeadingZero(List<Person> remainingStaff) {
    chain.setStaff(
        List.of(FIRST, SECOND), person -> person.equals(FIRST) ? "12345678" : "012345678");
    chain.setStaff(remainingStaff, person -> person.equals(FIRST) ? "12345678" : "87654321");
  }

  @Test
  void silencesASuspendedDeviceAcrossRestartsUntilItIsReinstated() throws Exception {
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(200);
    handheld.restart();
    assertRefused("suspended", () -> chain.signIn(1, "A1"));
    assertRefused("suspended", () -> handheld.getSession().startPublishing("vp8"));
    chain.runForMs(4000);
    chain.sendTalkSpurt(SCREEN_ID, "all", "while suspended");
    chain.sendTalkSpurt(1, "all", "from a finder");
    assertThat(screen.getSpeech()).isEmpty();

    screen.getStaff().setSuspended(1, false);
    chain.runForMs(200);
    chain.sendTalkSpurt(SCREEN_ID, "all", "reinstated");

    assertThat(handheld.getSpeech()).hasSize(50).containsOnly("all: reinstated");
  }

  @Test
  void letsOnlyAScreenMoveOrSuspendAndOnlyAGuard() {
    assertRefused("forbidden", () -> handheld.getStaff().setSuspended(2, true));
    assertRefused("forbidden", () -> handheld.getStaff().moveGuards(Set.of(1), "east"));
    assertRefused("invalid", () -> screen.getStaff().setSuspended(SCREEN_ID, true));
    assertRefused("invalid", () -> screen.getStaff().moveGuards(Set.of(1, 99), "east"));
    assertRefused("invalid", () -> screen.getStaff().moveGuards(Set.of(1), "call-2"));
    assertRefused("unknown_talkgroup", () -> screen.getStaff().moveGuards(Set.of(1), "roof"));
    assertThat(screen.getDirectory().getAssignments().getAssignments()).isEmpty();
  }

  @Test
  void dropsAssignmentsThatTheirSignerMayNotMake() throws Exception {
    chain.signIn(1, "A1");
    MeshNode modified = chain.getClient(4).getNode();
    Keyring keyring = modified.getKeyring();
    AssignmentBody copiedSignIn = keyring.getDirectory().getAssignments().findSignIn(1);
    List<Assignment> invalid =
        List.of(
            Assignment.sign(keyring, 4, Assignment.MAX_VERSION, copiedSignIn),
            Assignment.sign(keyring, 1, Assignment.MAX_VERSION, new AssignmentBody.SignOut()),
            Assignment.sign(keyring, 1, 1, new AssignmentBody.Suspension(true, 0)));

    modified.getRouting().getFlooder().flood(TrafficClass.CONTROL, new AssignmentBatch(invalid), 1);
    chain.runForMs(200);

    assertThat(screen.getNode().getCounters()).containsEntry("assignment_dropped_invalid", 3L);
    assertThat(screen.getDirectory().getAssignments().getAssignments()).hasSize(1);
  }

  @Test
  void bringsAnEmptyDiskUpToTheAssignmentsOfALargeVenue() throws Exception {
    List<Integer> guardIds = IntStream.range(1000, 2000).boxed().toList();
    chain
        .getAuthority()
        .enroll(
            guardIds.stream()
                .map(id -> new Member(id, "guard", Role.GUARD, new Position(0, 0), List.of()))
                .toList());
    chain.publishRoster();
    for (int start = 0; start < guardIds.size(); start += 200) {
      chain.runForMs(10_000);
      screen.getStaff().moveGuards(Set.copyOf(guardIds.subList(start, start + 200)), "east");
    }

    handheld.getDevice().getFiles().clear();
    handheld.restart();
    chain.runForMs(15_000);

    assertThat(handheld.getDirectory().getAssignments().getAssignments()).hasSize(1000);
  }

  private Identity getIdentityAtCommand(int deviceId) {
    return screen.getDirectory().getIdentity(deviceId);
  }
}
