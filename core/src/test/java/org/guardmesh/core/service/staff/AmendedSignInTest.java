package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import java.util.List;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A handheld with a slow clock loses its sign-in, of which a viewer has the first version. */
final class AmendedSignInTest {
  private static final Person GUARD = new Person("A1", "Guard", List.of("all"));

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient handheld = chain.getClient(1);
  private final SessionClient viewer = chain.getClient(2);
  private final SessionClient screen = chain.getClient(SCREEN_ID);

  @BeforeEach
  void signInWithoutCommandTime() throws Exception {
    chain.setStaff(List.of(GUARD));
    chain.publishRoster();
    chain.setLinkAfter(2, false);
    handheld.getDevice().stepWallClock(-120_000);
    handheld.restart();
    viewer.restart();
    chain.runForMs(5000);
    chain.signIn(1, "A1");
    chain.runForMs(3000);
    chain.setLinkAfter(1, false);
    assertThat(viewer.getDirectory().findHolder(1)).isEqualTo(GUARD);
  }

  @Test
  void keepsTheHolderAtAViewerThatHasTheLastVersion() {
    restartHandheldWithCorruptSnapshots();

    assertThat(viewer.getDirectory().findHolder(1)).isEqualTo(GUARD);
  }

  @Test
  void keepsTheHolderAtAViewerThatLacksTheAmendedVersion() {
    TestNetwork network = chain.getNetwork();
    network.connect(Medium.RADIO, handheld.getDevice(), screen.getDevice(), TestNetwork.Link.CLEAN);
    chain.runForMs(10_000);
    network.connect(Medium.RADIO, handheld.getDevice(), screen.getDevice(), null);
    assertThat(getHolderVersion(handheld)).isGreaterThan(getHolderVersion(viewer) + 1);

    restartHandheldWithCorruptSnapshots();

    KnownIssues.expectFailure(
        "assignment-2", () -> assertThat(viewer.getDirectory().findHolder(1)).isEqualTo(GUARD));
  }

  private static long getHolderVersion(SessionClient client) {
    return client.getDirectory().getAssignments().getHolderVersion(1);
  }

  /** Also reconnects the handheld to the viewer, and lets their assignments converge. */
  private void restartHandheldWithCorruptSnapshots() {
    handheld.getDevice().crash();
    handheld.getDevice().getFiles().entrySet().stream()
        .filter(file -> file.getKey().startsWith("assignments-v1-"))
        .forEach(file -> file.getValue()[file.getValue().length / 2] ^= 1);
    handheld.restart();
    chain.setLinkAfter(1, true);
    chain.runForMs(15_000);
  }
}
