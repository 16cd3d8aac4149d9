package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sign-outs and suspensions across a disk fault and a restart. */
final class AssignmentDurabilityTest {
  private static final String GROUP = "supervisors";

  private enum DiskFault {
    FULL,
    OUT_OF_INODES,
    FLIPPED_BIT
  }

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(SCREEN_ID);
  private final SessionClient handheld = chain.getClient(1);
  private final SessionClient talker = chain.getClient(2);

  @BeforeEach
  void signInSupervisor() throws Exception {
    List.of(2, SCREEN_ID).forEach(id -> chain.enrollDevice(id, "supervisor", GROUP, "all"));
    chain.getAuthority().declareTalkgroup(GROUP, true);
    chain.setStaff(List.of(new Person("S1", "Supervisor", List.of(GROUP))));
    chain.publishRoster();
    chain.signIn(1, "S1");
  }

  @ParameterizedTest
  @EnumSource
  void keepsAnIsolatedSignOut(DiskFault fault) throws Exception {
    chain.setLinkAfter(1, false);
    startFault(handheld, fault);
    handheld.getStaff().signOut();
    restartAfterFault(handheld, fault);

    assertThat(handheld.getDirectory().findHolder(1)).isNull();
    chain.setLinkAfter(1, true);
    chain.runForMs(8000);
    chain.sendTalkSpurt(2, GROUP, "secret");
    assertThat(handheld.getSpeech()).isEmpty();
    assertThat(screen.getSpeech()).hasSize(50);
    assertThat(screen.getDirectory().findHolder(1)).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void givesNoKeyToASuspendedMemberAndTalksAgainOnceCommandIsInReach(DiskFault fault)
      throws Exception {
    chain.setLinkAfter(1, false);
    startFault(talker, fault);
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(200);
    chain.setLinkAfter(2, false);
    restartAfterFault(talker, fault);
    // A second boot must not take the rewritten snapshot for a complete one.
    chain.runForMs(1000);
    talker.restart();
    chain.setLinkAfter(1, true);
    chain.runForMs(15_000);

    chain.sendTalkSpurt(2, GROUP, "secret");
    assertThat(handheld.getSpeech()).isEmpty();
    assertThat(talker.getEvents()).contains("awaiting_assignments " + GROUP);

    chain.setLinkAfter(2, true);
    chain.runForMs(10_000);
    talker.restart();
    chain.runForMs(3000);
    chain.sendTalkSpurt(2, GROUP, "secret");
    assertThat(handheld.getSpeech()).isEmpty();
    assertThat(screen.getSpeech()).hasSize(50);
  }

  @ParameterizedTest
  @EnumSource
  void staysSuspendedWithoutNeighborsUntilReinstated(DiskFault fault) throws Exception {
    startFault(handheld, fault);
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(200);
    chain.setLinkAfter(1, false);
    restartAfterFault(handheld, fault);

    assertRefused("suspended", () -> chain.signIn(1, "S1"));
    screen.getStaff().setSuspended(1, false);
    chain.setLinkAfter(1, true);
    chain.runForMs(10_000);
    assertThat(handheld.getDirectory().isSuspended(1)).isFalse();
  }

  @Test
  void spreadsASuspensionThatAnIsolatedScreenMadeOnAFullDisk() throws Exception {
    chain.setLinkAfter(4, false);
    startFault(screen, DiskFault.FULL);
    screen.getStaff().setSuspended(1, true);
    restartAfterFault(screen, DiskFault.FULL);
    chain.setLinkAfter(4, true);
    chain.runForMs(20_000);

    assertThat(handheld.getDirectory().isSuspended(1)).isTrue();
    chain.sendTalkSpurt(SCREEN_ID, GROUP, "secret");
    assertThat(talker.getSpeech()).hasSize(50);
    assertThat(screen.getDevice().getFiles().keySet())
        .filteredOn(name -> name.contains("suspension"))
        .hasSize(1);
    screen.getStaff().setSuspended(1, false);
    chain.runForMs(200);
    assertThat(screen.getDevice().getFiles().keySet())
        .noneMatch(name -> name.contains("suspension"));
  }

  @Test
  void keepsTheHolderIfTheDiskRecoversBeforeTheRestart() throws Exception {
    handheld.getDisk().setFull(true);
    chain.signIn(1, "S1");
    handheld.getDisk().setFull(false);
    chain.runForMs(6000);
    handheld.restart();
    chain.runForMs(3000);

    chain.sendTalkSpurt(1, GROUP, "secret");

    assertThat(talker.getSpeech()).hasSize(50);
  }

  @Test
  void signsOutAHolderThatOnlyOtherDevicesStillKnow() throws Exception {
    chain.setLinkAfter(1, false);
    handheld.getDevice().getFiles().keySet().removeIf(name -> name.startsWith("assignments-"));
    handheld.restart();
    assertThat(handheld.getDirectory().findHolder(1)).isNull();

    handheld.getStaff().signOut();
    chain.setLinkAfter(1, true);
    chain.runForMs(15_000);

    assertThat(handheld.getDirectory().findHolder(1)).isNull();
    assertThat(screen.getDirectory().findHolder(1)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLastRequestAfterABackwardClockStepAndASecondRestart(boolean hasNewHolder)
      throws Exception {
    Person newHolder = new Person("S2", "Guard", List.of("all"));
    chain.setStaff(List.of(handheld.getDirectory().findHolder(1), newHolder));
    chain.publishRoster();
    chain.setLinkAfter(1, false);
    handheld.getDevice().stepWallClock(-60_000);
    restartAfterFault(handheld, DiskFault.FLIPPED_BIT);
    if (hasNewHolder) {
      chain.signIn(1, "S2");
    } else {
      handheld.getStaff().signOut();
    }
    chain.runForMs(1000);
    handheld.restart();
    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(hasNewHolder ? newHolder : null);
    assertThat(screen.getDirectory().findHolder(1).staffId()).isEqualTo("S1");

    chain.setLinkAfter(1, true);
    chain.runForMs(15_000);

    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(hasNewHolder ? newHolder : null);
    assertThat(screen.getDirectory().findHolder(1)).isEqualTo(hasNewHolder ? newHolder : null);
  }

  @Test
  void keepsACorruptSignInAfterABackwardClockStepAndASecondRestart() {
    chain.setLinkAfter(1, false);
    handheld.getDevice().stepWallClock(-60_000);
    restartAfterFault(handheld, DiskFault.FLIPPED_BIT);
    chain.runForMs(1000);
    handheld.restart();

    chain.setLinkAfter(1, true);
    chain.runForMs(15_000);

    assertThat(List.of(handheld, screen))
        .extracting(client -> client.getDirectory().getIdentity(1).staffId())
        .containsOnly("S1");
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FLIPPED_BIT"})
  void recoversASignInAndItsMoveFromOtherDevices(DiskFault fault) throws Exception {
    chain.enrollDevice(4, "device-4", "south", "all");
    chain.publishRoster();
    startFault(handheld, fault);
    chain.signIn(1, "S1");
    screen.getStaff().moveGuards(Set.of(1), "south");
    restartAfterFault(handheld, fault);
    chain.runForMs(8000);

    assertThat(
            List.of(screen.getDirectory().getIdentity(1), handheld.getDirectory().getIdentity(1)))
        .containsOnly(new Identity("Supervisor", "south", "S1"));
  }

  @Test
  void recoversASignInThatNotEvenAnEmptyFileRecorded() throws Exception {
    startFault(handheld, DiskFault.OUT_OF_INODES);
    chain.signIn(1, "S1");
    restartAfterFault(handheld, DiskFault.OUT_OF_INODES);
    chain.runForMs(12_000);

    assertThat(screen.getDirectory().findHolder(1)).isNotNull();
  }

  @Test
  void recoversARepeatedSignInThatNotEvenAnEmptyFileRecorded() throws Exception {
    signInNextHolderTwice();
    restartAfterFault(handheld, DiskFault.OUT_OF_INODES);
    chain.runForMs(12_000);

    assertThat(screen.getDirectory().getIdentity(1).staffId()).isEqualTo("S2");
    assertThat(handheld.getDirectory().getIdentity(1).staffId()).isEqualTo("S2");
  }

  @Test
  void restoresNoHolderWhomAnUnrecordedRepeatedSignInReplaced() throws Exception {
    signInNextHolderTwice();
    chain.setLinkAfter(1, false);
    chain.signIn(1, "S1");
    chain.signIn(1, "S1");
    restartAfterFault(handheld, DiskFault.OUT_OF_INODES);
    chain.setLinkAfter(1, true);
    chain.runForMs(12_000);

    assertThat(screen.getDirectory().findHolder(1)).isNull();
    assertThat(handheld.getDirectory().findHolder(1)).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void restoresNoEarlierHolderWhenALaterSignInIsLost(DiskFault fault) throws Exception {
    chain.setStaff(
        List.of(handheld.getDirectory().findHolder(1), new Person("S2", "Guard", List.of("all"))));
    chain.publishRoster();
    chain.setLinkAfter(1, false);
    startFault(handheld, fault);
    handheld.getStaff().signOut();
    chain.signIn(1, "S2");
    restartAfterFault(handheld, fault);
    chain.setLinkAfter(1, true);

    for (int step = 0; step < 400; step++) {
      assertThat(handheld.getDirectory().getIdentity(1).staffId()).isNotEqualTo("S1");
      chain.runForMs(20);
    }
    assertThat(screen.getDirectory().getIdentity(1).staffId()).isNotEqualTo("S1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresNoHolderWhoseUnrecordedSignInAnIsolatedRequestEnded(boolean hasNextHolder)
      throws Exception {
    chain.setStaff(
        List.of(handheld.getDirectory().findHolder(1), new Person("S2", "Guard", List.of("all"))));
    chain.publishRoster();
    startFault(handheld, DiskFault.OUT_OF_INODES);
    chain.signIn(1, "S2");
    chain.setLinkAfter(1, false);
    if (hasNextHolder) {
      chain.signIn(1, "S1");
    } else {
      handheld.getStaff().signOut();
    }
    restartAfterFault(handheld, DiskFault.OUT_OF_INODES);
    chain.setLinkAfter(1, true);
    chain.runForMs(12_000);

    assertThat(screen.getDirectory().findHolder(1)).isNull();
    assertThat(handheld.getDirectory().findHolder(1)).isNull();
  }

  @Test
  void recoversAnIsolatedSignInAfterAReadErrorAtBoot() {
    chain.setLinkAfter(1, false);
    handheld.getDisk().setUnreadable(name -> name.startsWith("assignments-"));
    handheld.restart();
    chain.runForMs(3000);

    handheld.getDisk().setUnreadable(name -> false);
    chain.runForMs(3000);

    assertThat(handheld.getDirectory().getIdentity(1).staffId()).isEqualTo("S1");
  }

  @Test
  void losesOnlyTheCorruptMoveOfAnIsolatedScreen() throws Exception {
    chain.getAuthority().declareTalkgroup("south", false);
    chain.publishRoster();
    chain.setLinkAfter(4, false);
    Set<Integer> guardIds = Set.of(2, 3, 4);
    screen.getStaff().moveGuards(guardIds, "south");

    restartAfterFault(screen, DiskFault.FLIPPED_BIT);

    assertThat(guardIds)
        .filteredOn(id -> screen.getDirectory().getTalkgroups(id).contains("south"))
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void keepsACorruptMoveThatOnlyAnIsolatedScreenKnows() throws Exception {
    chain.getAuthority().declareTalkgroup("south", false);
    chain.publishRoster();
    chain.setLinkAfter(4, false);
    screen.getStaff().moveGuards(Set.of(1), "south");
    chain.runForMs(200);
    screen.getDevice().crash();
    // A person's move is the snapshot's last assignment, and ends in its signature.
    screen.getDevice().getFiles().entrySet().stream()
        .filter(file -> file.getKey().startsWith("assignments-v1-"))
        .forEach(file -> file.getValue()[file.getValue().length - 10] ^= 1);

    screen.restart();
    chain.setLinkAfter(4, true);
    chain.runForMs(20_000);

    KnownIssues.expectFailure(
        "known-5", () -> assertThat(screen.getDirectory().getTalkgroups(1)).contains("south"));
  }

  @Test
  void keepsASuspensionThatOnlyACorruptScreenKnows() throws Exception {
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    restartAfterFault(screen, DiskFault.FLIPPED_BIT);
    chain.setLinkAfter(4, true);
    chain.runForMs(20_000);

    chain.sendTalkSpurt(SCREEN_ID, GROUP, "secret");

    assertThat(talker.getSpeech()).hasSize(50);
    assertThat(handheld.getSpeech()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FLIPPED_BIT"})
  void acceptsAReinstatementWhileItAwaitsAssignments(DiskFault fault) throws Exception {
    startFault(handheld, fault);
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(200);
    chain.setLinkAfter(1, false);
    restartAfterFault(handheld, fault);
    screen.getStaff().setSuspended(1, false);
    chain.runForMs(200);

    chain.setLinkAfter(4, false);
    chain.setLinkAfter(1, true);
    chain.runForMs(12_000);

    assertThat(handheld.getDirectory().isIncomplete()).isTrue();
    assertThat(handheld.getDirectory().isSuspended(1)).isFalse();
  }

  /** The disk is the same as after a crash before the sign-out, which must keep the holder. */
  @Test
  void keepsAnIsolatedSignOutThatLeftNoTraceOnTheDisk() throws Exception {
    chain.setLinkAfter(1, false);
    Map<String, byte[]> readOnlyFiles = Map.copyOf(handheld.getDevice().getFiles());
    handheld.getStaff().signOut();
    chain.runForMs(200);
    handheld.getDevice().crash();
    handheld.getDevice().getFiles().clear();
    handheld.getDevice().getFiles().putAll(readOnlyFiles);
    handheld.restart();

    KnownIssues.expectFailure(
        "core-8", () -> assertThat(handheld.getDirectory().findHolder(1)).isNull());
  }

  @Test
  void confirmsASignOutOnlyOnceNoOlderSnapshotCanReplaceACorruptOne() throws Exception {
    List<Long> snapshotCounts = new ArrayList<>();

    handheld.getStaff().signOut();
    handheld
        .getStaff()
        .syncAssignments(
            failure ->
                snapshotCounts.add(
                    handheld.getDevice().getFiles().keySet().stream()
                        .filter(name -> name.startsWith("assignments-v1-"))
                        .count()));
    chain.runForMs(200);

    assertThat(snapshotCounts).containsExactly(1L);
  }

  @Test
  void recoversAsSoonAsTheScreenThatHadALossTooHasSettled() throws Exception {
    screen.getStaff().setSuspended(3, true);
    restartAfterFault(handheld, DiskFault.FLIPPED_BIT);
    restartAfterFault(screen, DiskFault.FLIPPED_BIT);
    chain.runForMs(9000);
    assertThat(handheld.getDirectory().isIncomplete()).isTrue();

    for (int step = 0; step < 30 && screen.getDirectory().isIncomplete(); step++) {
      chain.runForMs(100);
    }
    chain.runForMs(100);

    assertThat(handheld.getDirectory().isIncomplete()).isFalse();
  }

  @Test
  void keepsTheMoveOfADeviceThatNeverHadAHolderAfterACorruption() throws Exception {
    chain.enrollDevice(4, "device-4", "south", "all");
    chain.publishRoster();
    screen.getStaff().moveGuards(Set.of(3), "south");
    chain.runForMs(200);
    restartAfterFault(chain.getClient(3), DiskFault.FLIPPED_BIT);
    chain.runForMs(10_000);

    assertThat(screen.getDirectory().getTalkgroups(3)).contains("south");
    assertThat(chain.getClient(3).getDirectory().getTalkgroups(3)).contains("south");
  }

  private void signInNextHolderTwice() throws Exception {
    chain.setStaff(
        List.of(handheld.getDirectory().findHolder(1), new Person("S2", "Guard", List.of("all"))));
    chain.publishRoster();
    startFault(handheld, DiskFault.OUT_OF_INODES);
    chain.signIn(1, "S2");
    chain.signIn(1, "S2");
  }

  private static void startFault(SessionClient client, DiskFault fault) {
    client.getDisk().setFull(fault == DiskFault.FULL);
    client.getDisk().setOutOfInodes(fault == DiskFault.OUT_OF_INODES);
  }

  private void restartAfterFault(SessionClient client, DiskFault fault) {
    chain.runForMs(100);
    client.getDevice().crash();
    client.getDisk().setFull(false);
    client.getDisk().setOutOfInodes(false);
    client
        .getDevice()
        .getFiles()
        .forEach(
            (name, bytes) -> {
              if (fault == DiskFault.FLIPPED_BIT && name.startsWith("assignments-v1-")) {
                bytes[bytes.length / 2] ^= 1;
              }
            });
    client.restart();
  }
}
