package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.AssignmentBody.ZoneChange;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that a device makes without another's assignments, roster or clock. */
final class ConcurrentRequestsTest {
  private static final Person FIRST = new Person("A1", "First guard", List.of("north"));
  private static final Person SECOND = new Person("A2", "Second guard", List.of("south"));
  private static final long WEEK_MS = 7 * 86_400_000L;

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(SCREEN_ID);
  private final SessionClient spare = chain.getClient(1);

  @BeforeEach
  void publishStaffList() throws Exception {
    publishStaff(FIRST, SECOND);
  }

  @Test
  void endsTheEarlierSignInAfterTheSpareHasSignedOutAndRestarted() throws Exception {
    moveToIsolatedSpare(0);
    spare.getStaff().signOut();
    chain.runForMs(200);
    spare.restart();

    reconnectSpare();

    assertIdentity(3, "", "all");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -120_000, -WEEK_MS})
  void keepsTheSignInAndTheMoveOnASpareThatLackedThem(long clockOffsetMs) throws Exception {
    moveToIsolatedSpare(clockOffsetMs);

    reconnectSpare();

    assertIdentity(1, "A1", "south");
    assertIdentity(3, "", "all");
  }

  /** After the restart, nothing tells how long ago the request was made. */
  @Test
  void keepsTheSignInOfASpareThatRestartedWithAnOldDate() throws Exception {
    moveToIsolatedSpare(-WEEK_MS);
    spare.restart();

    reconnectSpare();

    KnownIssues.expectFailure("known-11", () -> assertIdentity(1, "A1", "south"));
  }

  @Test
  void keepsASignInThatFollowsASignOutWithAFastClock() throws Exception {
    spare.getDevice().stepWallClock(WEEK_MS);
    chain.signIn(1, "A1");
    spare.getStaff().signOut();
    chain.runForMs(200);

    chain.signIn(3, "A1");
    chain.runForMs(3000);

    assertIdentity(3, "A1", "north");
  }

  @Test
  void keepsASignInThatFollowedTheListThatRestoredItsPerson() throws Exception {
    chain.setLinkAfter(1, false);
    publishStaff(SECOND);
    publishStaff(FIRST, SECOND);
    chain.signIn(1, "A1");
    spare.restart();

    reconnectSpare();

    assertIdentity(1, "A1", "north");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewsOnlyTheSamePersonAfterARestartBetweenTheListsAndCommandsTime(boolean isSamePerson)
      throws Exception {
    String code = chain.getAuthority().deriveSignInCode("A1");
    chain.setLinkAfter(1, false);
    publishStaff(SECOND);
    chain.setStaff(List.of(isSamePerson ? FIRST : SECOND), person -> code);
    chain.publishRoster();
    chain.setLinkAfter(2, false);
    chain.getClient(2).restart();
    spare.restart();
    chain.signIn(1, "A1");
    reconnectSpare();
    assertThat(spare.getDirectory().getRoster().getVersion())
        .isEqualTo(screen.getDirectory().getRoster().getVersion());

    spare.restart();
    chain.setLinkAfter(2, true);
    chain.runForMs(12_000);

    assertIdentity(1, isSamePerson ? "A1" : "", isSamePerson ? "north" : "all");
  }

  @Test
  void renewsASignInAfterARestartBetweenTheRemovalAndTheRestoration() throws Exception {
    chain.setLinkAfter(1, false);
    publishStaff(SECOND);
    List<VenueUpdate> removal = List.copyOf(chain.getAuthority().getRoster().getUpdates());
    publishStaff(FIRST, SECOND);
    chain.signIn(1, "A1");
    for (VenueUpdate update : removal) {
      spare.getNode().getSecurity().submitUpdate(update.toByteArray());
    }
    chain.runForMs(200);

    spare.restart();
    reconnectSpare();

    assertIdentity(1, "A1", "north");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, WEEK_MS, -WEEK_MS})
  void endsAnIsolatedSignInThatPrecededItsPersonsRemoval(long clockOffsetMs) throws Exception {
    chain.setLinkAfter(1, false);
    spare.getDevice().stepWallClock(clockOffsetMs);
    chain.signIn(1, "A1");
    publishStaff(SECOND);
    publishStaff(FIRST, SECOND);

    reconnectSpare();

    assertIdentity(1, "", "all");
  }

  @Test
  void endsASignInWhoseCodeAPreparedListGivesToAnotherPerson() throws Exception {
    String code = chain.getAuthority().deriveSignInCode("A1");
    chain.setStaff(List.of(SECOND), person -> code);
    chain.runForMs(2000);
    chain.signIn(1, "A1");

    chain.publishRoster();
    chain.runForMs(12_000);

    assertIdentity(1, "", "all");
  }

  @Test
  void revivesNoEndedSignInWhenTheAuthorityHasASlowClock() throws Exception {
    chain.signIn(1, "A1");
    publishStaff(SECOND);
    chain.runForMs(12_000);

    restoreFirstPersonWithASlowClock();
    chain.runForMs(12_000);

    assertIdentity(1, "", "all");
  }

  /** The handheld gets the same lists and dates as one whose sign-in followed both lists. */
  @Test
  void revivesNoIsolatedSignInWhenTheAuthorityHasASlowClock() throws Exception {
    chain.signIn(1, "A1");
    chain.setLinkAfter(1, false);
    publishStaff(SECOND);
    restoreFirstPersonWithASlowClock();

    reconnectSpare();

    KnownIssues.expectFailure("shift-6", () -> assertIdentity(1, "", "all"));
  }

  @Test
  void keepsTheSignInOfASpareThatFollowedOneWithAFastClock() throws Exception {
    chain.setLinkAfter(1, false);
    chain.getClient(3).getDevice().stepWallClock(120_000);
    chain.signIn(3, "A1");
    chain.runForMs(5000);
    chain.signIn(1, "A1");

    reconnectSpare();

    KnownIssues.expectFailure("known-11", () -> assertIdentity(1, "A1", "north"));
  }

  @Test
  void carriesAMoveToASpareAfterAScreenBrieflyHadAFutureDate() throws Exception {
    moveGuardBeforeAFutureDate();

    chain.signIn(1, "A1");
    chain.runForMs(12_000);

    assertIdentity(1, "A1", "south");
  }

  /** The spare has the same inputs as one whose own date is a week behind. */
  @Test
  void carriesAMoveToARestartedSpareAfterAScreenBrieflyHadAFutureDate() throws Exception {
    moveGuardBeforeAFutureDate();
    spare.restart();
    chain.runForMs(12_000);

    chain.signIn(1, "A1");
    chain.runForMs(12_000);

    KnownIssues.expectFailure("shift-4", () -> assertIdentity(1, "A1", "south"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesTheMoveOfAPersonWithoutAZoneToASpareOfAnotherZone(boolean isSpareIsolated)
      throws Exception {
    chain.enrollDevice(1, "device-1", "east", "all");
    chain.enrollDevice(3, "device-3", "north", "all");
    publishStaff(new Person("A1", FIRST.name(), List.of("all")), SECOND);
    chain.setLinkAfter(1, !isSpareIsolated);
    chain.signIn(3, "A1");
    screen.getStaff().moveGuards(Set.of(3), "south");
    chain.runForMs(2000);
    chain.signIn(1, "A1");

    reconnectSpare();

    assertIdentity(1, "A1", "south");
    assertThat(spare.getDirectory().getTalkgroups(1)).containsExactly("south", "all");
    chain.enrollDevice(1, "device-1", "north", "all");
    chain.publishRoster();
    assertIdentity(1, "A1", "north");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsAMoveOnlyIfAnIsolatedSignOutPrecededTheNextSignIn(boolean isSignOutFirst)
      throws Exception {
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.setLinkAfter(1, false);
    for (boolean isSignOut : List.of(isSignOutFirst, !isSignOutFirst)) {
      if (isSignOut) {
        spare.getStaff().signOut();
      } else {
        chain.signIn(3, "A1");
      }
      chain.runForMs(2000);
    }

    reconnectSpare();

    assertIdentity(3, "A1", isSignOutFirst ? "north" : "south");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAMoveWhenTheOldHandheldLaterChangesHolderWithAnOldDate(boolean hasNextHolder)
      throws Exception {
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.setLinkAfter(1, false);
    chain.signIn(3, "A1");
    spare.getDevice().stepWallClock(-WEEK_MS);
    spare.restart();
    if (hasNextHolder) {
      chain.signIn(1, "A2");
    } else {
      spare.getStaff().signOut();
    }
    chain.runForMs(200);
    spare.restart();

    reconnectSpare();

    assertIdentity(3, "A1", "south");
  }

  @Test
  void carriesTheMoveOfAPersonWithoutAZoneToASpareThatChangedZoneSince() throws Exception {
    publishStaff(new Person("A1", FIRST.name(), List.of("all")), SECOND);
    chain.signIn(3, "A1");
    screen.getStaff().moveGuards(Set.of(3), "south");
    chain.enrollDevice(1, "device-1", "east", "all");
    chain.publishRoster();

    chain.signIn(1, "A1");

    assertIdentity(1, "A1", "south");
  }

  @Test
  void endsAMoveWhenTheGuardReturnsToAnIsolatedHandheldAfterASignOut() throws Exception {
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.setLinkAfter(1, false);
    chain.signIn(3, "A1");
    chain.getClient(3).getStaff().signOut();
    chain.runForMs(2000);
    chain.signIn(1, "A1");

    reconnectSpare();

    KnownIssues.expectFailure("shift-2", () -> assertIdentity(1, "A1", "north"));
  }

  @Test
  void keepsAMoveThatFollowedTheSignInAfterAnIsolatedSignOut() throws Exception {
    chain.signIn(1, "A1");
    chain.setLinkAfter(1, false);
    spare.getStaff().signOut();
    chain.runForMs(2000);
    chain.signIn(3, "A1");
    screen.getStaff().moveGuards(Set.of(3), "south");

    reconnectSpare();

    assertIdentity(3, "A1", "south");
  }

  @Test
  void storesAMoveThatNamesTheHoldersPreviousDeviceAtOnce() throws Exception {
    chain.signIn(3, "A1");
    chain.setLinkAfter(1, false);
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(3), "south");
    chain.setLinkAfter(1, true);
    for (int step = 0;
        step < 600 && !spare.getDirectory().getTalkgroups(1).contains("south");
        step++) {
      chain.runForMs(20);
    }
    chain.runForMs(200);

    chain.setLinkAfter(1, false);
    spare.restart();

    assertThat(spare.getDirectory().getIdentity(1).zone()).isEqualTo("south");
  }

  @Test
  void restoresNoMoveWhenTheRosterReturnsToTheEarlierZone() throws Exception {
    publishZone("north");
    chain.signIn(3, "A1");
    screen.getStaff().moveGuards(Set.of(2, 3), "south");
    chain.runForMs(200);
    chain.setLinkAfter(1, false);

    publishZone("east");
    publishZone("north");
    reconnectSpare();

    assertIdentity(2, "", "north");
    assertIdentity(3, "A1", "north");
    screen.getStaff().moveGuards(Set.of(2, 3), "south");
    chain.runForMs(200);
    assertIdentity(2, "", "south");
    assertIdentity(3, "A1", "south");
  }

  @Test
  void endsAMoveAtASignOutWithASlowClock() throws Exception {
    spare.getDevice().stepWallClock(-120_000);
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(200);

    spare.getStaff().signOut();
    chain.runForMs(200);

    assertIdentity(1, "", "all");
  }

  @Test
  void movesAHolderWhoseSignInTheScreenLacked() throws Exception {
    chain.setLinkAfter(1, false);
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");

    reconnectSpare();

    assertIdentity(1, "A1", "south");
    chain.signIn(2, "A1");
    assertIdentity(2, "A1", "south");
    assertIdentity(1, "", "all");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -120_000, -WEEK_MS})
  void keepsTheMoveOfAnUnknownHolderWhoSignsInAgainOutOfReach(long clockOffsetMs) throws Exception {
    chain.setLinkAfter(1, false);
    spare.getDevice().stepWallClock(clockOffsetMs);
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.signIn(1, "A1");

    reconnectSpare();

    assertIdentity(1, "A1", "south");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -120_000, -WEEK_MS})
  void appliesNoEarlierMoveOfTheDeviceToARepeatedSignIn(long clockOffsetMs) throws Exception {
    chain.setLinkAfter(1, false);
    spare.getDevice().stepWallClock(clockOffsetMs);
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.signIn(1, "A1");
    chain.signIn(1, "A1");

    reconnectSpare();

    assertIdentity(1, "A1", "north");
  }

  @Test
  void appliesNoMoveOfTheDeviceThatItsHolderHadLeftBeforeARepeatedSignIn() throws Exception {
    chain.setLinkAfter(1, false);
    chain.signIn(1, "A1");
    chain.signIn(3, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.signIn(1, "A1");

    reconnectSpare();

    assertIdentity(1, "A1", "north");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "A1", "A2"})
  void movesAGuardWhoReturnedToAnIsolatedHandheld(String lastStaffId) throws Exception {
    chain.signIn(1, "A1");
    chain.setLinkAfter(1, false);
    useOtherHandheld(lastStaffId);
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");

    reconnectSpare();

    assertIdentity(1, "A1", "south");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "A1", "A2"})
  void keepsTheMoveOfAGuardWhoReturnedAndSignsInAgain(String lastStaffId) throws Exception {
    chain.signIn(1, "A1");
    chain.setLinkAfter(1, false);
    useOtherHandheld(lastStaffId);
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.signIn(1, "A1");

    reconnectSpare();

    assertIdentity(1, "A1", "south");
  }

  @Test
  void keepsTheMoveOfAGuardWhoReturnedAndSignsInAgainAfterARestart() throws Exception {
    chain.signIn(1, "A1");
    chain.setLinkAfter(1, false);
    useOtherHandheld("");
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    spare.restart();
    chain.signIn(1, "A1");

    reconnectSpare();

    assertIdentity(1, "A1", "south");
  }

  @ParameterizedTest
  @CsvSource({"'', true", "A1, true", "A2, true", "'', false", "A1, false", "A2, false"})
  void datesTheReturnOfAGuardAmongStoredRepetitions(String lastStaffId, boolean isMovedAfterReturn)
      throws Exception {
    chain.setLinkAfter(1, false);
    chain.signIn(1, "A1");
    chain.signIn(1, "A1");
    useOtherHandheld(lastStaffId);
    for (boolean hasReturned : List.of(false, true)) {
      if (hasReturned == isMovedAfterReturn) {
        screen.getStaff().moveGuards(Set.of(1), "south");
      }
      chain.runForMs(2000);
      chain.signIn(1, "A1");
      spare.restart();
      chain.runForMs(2000);
    }

    reconnectSpare();

    assertIdentity(1, "A1", isMovedAfterReturn ? "south" : "north");
  }

  /** The handheld cannot tell whether the guard signed out on the spare in between. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheMoveOfAnUnknownHolderWhoTookASpareAndReturned(boolean isSpareSignedOut)
      throws Exception {
    chain.setLinkAfter(1, false);
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    useOtherHandheld("A1");
    chain.signIn(1, "A1");
    if (isSpareSignedOut) {
      chain.getClient(3).getStaff().signOut();
    }

    reconnectSpare();

    assertThat(screen.getDirectory().getIdentity(1).staffId()).isEqualTo("A1");
    KnownIssues.expectFailure("assignment-9", () -> assertIdentity(1, "A1", "south"));
  }

  @Test
  void carriesTheMoveOfAGuardWhoReturnedToAnIsolatedHandheldToTheNextOne() throws Exception {
    chain.signIn(1, "A1");
    chain.setLinkAfter(1, false);
    useOtherHandheld("");
    chain.signIn(1, "A1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.signIn(2, "A1");

    reconnectSpare();

    assertIdentity(2, "A1", "south");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "A2"})
  void appliesNoMoveOfTheDeviceThatPrecededTheReturnOfAnUnknownHolder(String lastStaffId)
      throws Exception {
    chain.setLinkAfter(1, false);
    chain.signIn(1, "A1");
    useOtherHandheld(lastStaffId);
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(2000);
    chain.signIn(1, "A1");

    reconnectSpare();

    assertIdentity(1, "A1", "north");
  }

  @Test
  void refusesASignOutOnASuspendedDevice() throws Exception {
    chain.signIn(1, "A1");
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(200);

    assertRefused("suspended", () -> spare.getStaff().signOut());
  }

  @Test
  void refusesASignInOnARelay() {
    StaffService relay =
        new TestNetwork(1).addDevice(1, Role.RELAY, Medium.LAN).bootNode().getStaff();

    assertRefused("forbidden", () -> relay.signIn("123456"));
  }

  @Test
  void repairsTheTransfersOfADeviceThatHadManyHolders() {
    chain.setLinkAfter(2, false);
    for (int index = 0; index < 400; index++) {
      Assignment transfer =
          Assignment.sign(
              screen.getNode().getKeyring(),
              3,
              index + 1,
              new Transfer("P" + index, ZoneChange.NONE, 0));
      chain.getClient(2).getDirectory().getAssignments().merge(transfer);
      if (index > 0) {
        spare.getDirectory().getAssignments().merge(transfer);
      }
    }

    chain.runForMs(12_000);

    assertThat(spare.getDirectory().getAssignments().getSize()).isEqualTo(400);
  }

  private void moveToIsolatedSpare(long clockOffsetMs) throws Exception {
    chain.setLinkAfter(1, false);
    chain.signIn(3, "A1");
    screen.getStaff().moveGuards(Set.of(3), "south");
    chain.runForMs(2000);
    spare.getDevice().stepWallClock(clockOffsetMs);
    chain.signIn(1, "A1");
  }

  /**
   * Signs A1 in on device 3, and leaves it to {@code lastStaffId}, or signs out if that is empty.
   */
  private void useOtherHandheld(String lastStaffId) throws Exception {
    chain.runForMs(2000);
    chain.signIn(3, "A1");
    chain.runForMs(2000);
    if (lastStaffId.isEmpty()) {
      chain.getClient(3).getStaff().signOut();
    } else if (!lastStaffId.equals("A1")) {
      chain.signIn(3, lastStaffId);
    }
    chain.runForMs(2000);
  }

  private void moveGuardBeforeAFutureDate() throws Exception {
    chain.signIn(3, "A1");
    screen.getStaff().moveGuards(Set.of(3), "south");
    chain.runForMs(2000);
    chain.getClient(3).getDevice().pause();
    chain.setLinkAfter(2, false);
    chain.getNetwork().connect(chain.getClient(2).getDevice(), screen.getDevice());
    screen.getDevice().stepWallClock(WEEK_MS);
    chain.runForMs(12_000);
    screen.getDevice().stepWallClock(-WEEK_MS);
  }

  private void restoreFirstPersonWithASlowClock() throws Exception {
    // The list takes its date from the screen's device, whose node does not run in between.
    screen.getDevice().stepWallClock(-300_000);
    chain.setStaff(List.of(FIRST, SECOND));
    screen.getDevice().stepWallClock(300_000);
    chain.publishRoster();
  }

  private void publishZone(String zone) throws Exception {
    chain.enrollDevice(2, "device-2", zone, "all");
    publishStaff(new Person("A1", FIRST.name(), List.of(zone)), SECOND);
  }

  private void publishStaff(Person... staff) throws Exception {
    chain.setStaff(List.of(staff));
    chain.publishRoster();
  }

  private void reconnectSpare() {
    chain.setLinkAfter(1, true);
    chain.runForMs(12_000);
  }

  private void assertIdentity(int deviceId, String staffId, String zone) {
    for (SessionClient client : List.of(screen, spare)) {
      assertThat(client.getDirectory().getIdentity(deviceId))
          .extracting(Identity::staffId, Identity::zone)
          .containsExactly(staffId, zone);
    }
  }
}
