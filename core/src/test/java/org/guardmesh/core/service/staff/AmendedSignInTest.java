package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A handheld with a slow clock loses its sign-in, of which a viewer has the first version. */
final class AmendedSignInTest {
  private static final Person GUARD = new Person("A1", "Guard", List.of("all"));
  private static final Person NEXT_GUARD = new Person("A2", "Next guard", List.of("all"));

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient handheld = chain.getClient(1);
  private final SessionClient viewer = chain.getClient(2);
  private final SessionClient screen = chain.getClient(SCREEN_ID);

  @BeforeEach
  void signInWithoutCommandTime() throws Exception {
    chain.setStaff(List.of(GUARD, NEXT_GUARD));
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
    amendSignIn();

    restartHandheldWithCorruptSnapshots();

    assertThat(viewer.getDirectory().findHolder(1)).isEqualTo(GUARD);
    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(GUARD);
  }

  @Test
  void keepsTheHolderAtAViewerThatLacksARepeatedSignIn() throws Exception {
    chain.signIn(1, "A1");

    restartHandheldWithCorruptSnapshots();

    assertThat(viewer.getDirectory().findHolder(1)).isEqualTo(GUARD);
  }

  @Test
  void keepsTheStoredHolderIfAFullDiskLosesTheAmendedVersion() {
    handheld.getDisk().setFull(true);
    amendSignIn();

    handheld.restart();
    chain.runForMs(3000);

    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(GUARD);
  }

  @Test
  void salvagesNoEarlierHolderWhoseDateWasCorrected() throws Exception {
    chain.signIn(1, "A2");
    chain.setLinkAfter(1, true);
    chain.runForMs(12_000);
    chain.setLinkAfter(1, false);
    amendSignIn();

    // The holder's sign-in precedes the replaced one in the snapshot.
    restartHandheldWithCorruptByte(length -> length / 4);

    assertThat(viewer.getDirectory().findHolder(1)).isEqualTo(NEXT_GUARD);
    assertThat(handheld.getDirectory().findHolder(1)).isEqualTo(NEXT_GUARD);
  }

  @Test
  void keepsASignOutWhenTheLostAmendedVersionArrives() throws Exception {
    amendSignIn();
    restartHandheldWithCorruptSnapshots();

    handheld.getStaff().signOut();
    chain.setLinkAfter(2, true);
    chain.runForMs(15_000);

    assertThat(handheld.getDirectory().findHolder(1)).isNull();
    assertThat(screen.getDirectory().findHolder(1)).isNull();
  }

  /** Gives the handheld command's time, out of the viewer's reach. */
  private void amendSignIn() {
    TestNetwork network = chain.getNetwork();
    network.connect(Medium.RADIO, handheld.getDevice(), screen.getDevice(), TestNetwork.Link.CLEAN);
    chain.runForMs(10_000);
    network.connect(Medium.RADIO, handheld.getDevice(), screen.getDevice(), null);
    assertThat(getHolderVersion(handheld)).isGreaterThan(getHolderVersion(viewer) + 1);
  }

  private static long getHolderVersion(SessionClient client) {
    return client.getDirectory().getAssignments().getHolderVersion(1);
  }

  private void restartHandheldWithCorruptSnapshots() {
    restartHandheldWithCorruptByte(length -> length / 2);
  }

  /** Also reconnects the handheld to the viewer, and lets their assignments converge. */
  private void restartHandheldWithCorruptByte(IntUnaryOperator offsetFunction) {
    handheld.getDevice().crash();
    handheld.getDevice().getFiles().entrySet().stream()
        .filter(file -> file.getKey().startsWith("assignments-v1-"))
        .forEach(file -> file.getValue()[offsetFunction.applyAsInt(file.getValue().length)] ^= 1);
    handheld.restart();
    chain.setLinkAfter(1, true);
    chain.runForMs(15_000);
  }
}
