package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.testing.FaultyDisk;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request whose write has not finished. */
final class WriteAheadTest {
  private static final long HOUR_MS = 3_600_000;

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(SCREEN_ID);
  private final SessionClient handheld = chain.getClient(1);

  @BeforeEach
  void publishStaffList() throws Exception {
    chain.setStaff(List.of(new Person("S1", "Guard", List.of("north"))));
    chain.publishRoster();
  }

  @Test
  void keepsASignOutThatFollowsACrashDuringASignIn() throws Exception {
    handheld.getDisk().setStalled(true);
    handheld.getStaff().signIn(chain.getAuthority().deriveSignInCode("S1"));
    chain.runForMs(50);
    Map<String, byte[]> writtenFiles = Map.copyOf(handheld.getDevice().getFiles());
    handheld.getDevice().crash();
    handheld.getDisk().setStalled(false);
    handheld.getDevice().getFiles().clear();
    handheld.getDevice().getFiles().putAll(writtenFiles);
    handheld.getDevice().stepWallClock(-HOUR_MS);
    chain.setLinkAfter(1, false);
    handheld.restart();

    handheld.getStaff().signOut();
    chain.runForMs(200);
    handheld.restart();
    chain.setLinkAfter(1, true);
    chain.runForMs(8000);

    assertThat(handheld.getDirectory().findHolder(1)).isNull();
    assertThat(screen.getDirectory().findHolder(1)).isNull();
  }

  /** The crash interrupts each operation that records a repetition of the sign-in, in turn. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void keepsASignInOnAFullDiskIfACrashInterruptsItsNextVersion(int operationCount)
      throws Exception {
    handheld.getDisk().setFull(true);
    chain.signIn(1, "S1");
    handheld.getDisk().crashAfter(operationCount, FaultyDisk.Tear.EVERYTHING);
    chain.signIn(1, "S1");
    assertThat(handheld.getDisk().pollCrash()).isTrue();

    handheld.restart();
    chain.runForMs(12_000);

    assertThat(screen.getDirectory().getIdentity(1).staffId()).isEqualTo("S1");
    assertThat(handheld.getDirectory().getIdentity(1).staffId()).isEqualTo("S1");
  }

  @Test
  void floodsASignInWhileTheDiskStalls() throws Exception {
    handheld.getDisk().setStalled(true);
    handheld.getStaff().signIn(chain.getAuthority().deriveSignInCode("S1"));
    chain.runForMs(400);

    assertThat(screen.getDirectory().getIdentity(1).staffId()).isEqualTo("S1");
  }
}
