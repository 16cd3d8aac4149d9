package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.staff.SuspensionCatchUp.Watermark;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A handheld that was suspended while it was away. */
final class SuspensionCatchUpTest {
  private static final int ALERT_COUNT = 20;

  private enum Absence {
    SWITCHED_OFF,
    ERASED,
    PARTITIONED,
    PARTITIONED_WITH_A_NEIGHBOR
  }

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(SCREEN_ID);
  private final SessionClient handheld = chain.getClient(1);

  @ParameterizedTest
  @EnumSource
  void showsNoLaterAlertUntilItIsReinstated(Absence absence) throws Exception {
    int cutAfterId = absence == Absence.PARTITIONED_WITH_A_NEIGHBOR ? 2 : 1;
    chain.setLinkAfter(cutAfterId, false);
    screen.getStaff().setSuspended(1, true);
    sendAlerts();
    chain.runForMs(10_000);

    chain.setLinkAfter(cutAfterId, true);
    if (absence == Absence.ERASED) {
      handheld.getDevice().getFiles().clear();
    }
    if (absence == Absence.ERASED || absence == Absence.SWITCHED_OFF) {
      handheld.restart();
    }
    for (int elapsedMs = 0; elapsedMs < 5000; elapsedMs++) {
      chain.getNetwork().runForMs(1);
      assertThat(readAlerts(handheld)).as("after %d ms", elapsedMs).isEmpty();
    }

    assertThat(readAlerts(chain.getClient(2))).hasSize(ALERT_COUNT);
    screen.getStaff().setSuspended(1, false);
    chain.runForMs(200);
    assertThat(readAlerts(handheld)).hasSize(ALERT_COUNT);
  }

  @Test
  void takesAFloodedSuspensionFromAnUnverifiedNeighbor() throws Exception {
    chain.setLinkAfter(1, false);
    chain
        .getNetwork()
        .setLink(Medium.RADIO, screen.getDevice(), handheld.getDevice(), TestNetwork.Link.CLEAN);
    chain.runForMs(5000);

    screen.getStaff().setSuspended(4, true);
    chain.getNetwork().runForMs(20);

    assertThat(handheld.getDirectory().isSuspended(4)).isTrue();
  }

  @Test
  void learnsOfASuspensionFromBeaconsIfItMissedTheFloodAndCannotFetch() throws Exception {
    chain.setLinkAfter(1, false);
    screen.getStaff().setSuspended(4, true);
    chain.runForMs(400);

    chain
        .getNetwork()
        .setLink(
            Medium.RADIO,
            chain.getClient(2).getDevice(),
            handheld.getDevice(),
            TestNetwork.Link.CLEAN);
    chain.runForMs(400);

    assertThat(handheld.getDirectory().isSuspended(4)).isTrue();
  }

  @Test
  void knowsItsSuspensionAndItsHoldersReleaseWhenTheKeyCheckEnds() throws Exception {
    chain.setStaff(List.of(new Person("A1", "First guard", List.of("north"))));
    chain.publishRoster();
    chain.signIn(1, "A1");
    handheld.getDevice().crash();
    screen.getStaff().setSuspended(1, true);
    chain.signIn(3, "A1");

    handheld.restart();
    chain.getNetwork().runForMs(151);

    assertThat(handheld.getNode().getLink().isPassive()).isFalse();
    assertThat(handheld.getDirectory().isSuspended(1)).isTrue();
    assertThat(handheld.getDirectory().findHolder(1)).isNull();
  }

  @Test
  void learnsOfItsSuspensionFromTheFirstBeaconsWithoutAnyAlert() throws Exception {
    chain.setLinkAfter(1, false);
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(10_000);

    // The handheld's requests are not needed: the neighbor only has to hear it once.
    chain.setLinkAfter(1, true);
    while (chain.getClient(2).getNode().getLink().findNeighbor(Medium.RADIO, 1) == null) {
      chain.getNetwork().runForMs(1);
    }
    chain
        .getNetwork()
        .setLink(Medium.RADIO, handheld.getDevice(), chain.getClient(2).getDevice(), null);
    chain.runForMs(1000);

    assertThat(handheld.getDirectory().isSuspended(1)).isTrue();
  }

  @Test
  void showsAlertsAfterATimeoutIfTheSuspensionsCannotBeFetched() throws Exception {
    SessionClient neighbor = chain.getClient(2);
    chain.setLinkAfter(1, false);
    screen.getStaff().setSuspended(3, true);
    chain.runForMs(200);
    chain
        .getNetwork()
        .setLink(Medium.RADIO, neighbor.getDevice(), handheld.getDevice(), TestNetwork.Link.CLEAN);

    neighbor.getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("Fight", true));
    chain.runForMs(2100);

    assertThat(readAlerts(handheld)).hasSize(1);
  }

  @Test
  void learnsOfItsSuspensionOverAOneWayLink() throws Exception {
    SessionClient first = chain.getClient(4);
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    screen.getStaff().setSuspended(3, true);
    chain.runForMs(10_000);
    chain
        .getNetwork()
        .setLink(Medium.RADIO, screen.getDevice(), first.getDevice(), TestNetwork.Link.CLEAN);

    screen.getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("Fight", true));
    chain.runForMs(4000);

    assertThat(readAlerts(chain.getClient(2))).hasSize(1);
    assertThat(readAlerts(chain.getClient(3))).isEmpty();
    assertThat(readAlerts(handheld)).isEmpty();
    chain.runForMs(20_000);
    assertThat(readAlerts(handheld)).isEmpty();
    assertThat(handheld.getDirectory().isSuspended(1)).isTrue();
  }

  @Test
  void showsNoAlertAfterItsNeighborsHaveTimedOut() throws Exception {
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    sendAlertOverABriefOneWayLink();

    assertThat(handheld.getDirectory().isSuspended(1)).isFalse();
    assertThat(readAlerts(chain.getClient(2))).hasSize(1);
    assertThat(readAlerts(handheld)).isEmpty();

    // The suspension is lost with the only disk that has it.
    screen.getDevice().getFiles().clear();
    screen.restart();
    chain.setLinkAfter(4, true);
    chain.runForMs(80_000);
    assertThat(readAlerts(handheld)).hasSize(1);
  }

  @Test
  void showsANeighborsAlertUnlessItKnowsItsSuspension() throws Exception {
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    sendAlertOverABriefOneWayLink();

    String id =
        chain.getClient(2).getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("Near", false));
    chain.runForMs(6000);

    assertThat(chain.getClient(2).getNode().getAlerts().getAlertStatus(id))
        .isEqualTo(AlertApi.Status.SAVED);
    boolean isShown = readAlerts(handheld).stream().anyMatch(entry -> entry.id().equals(id));
    boolean isSuspended = handheld.getDirectory().isSuspended(1);
    KnownIssues.expectFailure("listed-1", () -> assertThat(isShown || isSuspended).isTrue());
  }

  @Test
  void getsItsSuspensionWithTheNextAlertAfterItsNeighborsHaveTimedOut() throws Exception {
    SessionClient first = chain.getClient(4);
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    sendAlertOverABriefOneWayLink();
    assertThat(first.getNode().getCounters()).containsEntry("suspension_catch_up_timeouts", 1L);

    chain.setLinkAfter(4, true);
    while (!isVerifiedBy(first, SCREEN_ID)) {
      chain.getNetwork().runForMs(1);
    }
    screen.getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("Second", false));
    chain.runForMs(20);
    assertThat(readAlerts(first)).hasSize(2);
    chain.runForMs(120);

    assertThat(handheld.getDirectory().isSuspended(1)).isTrue();
  }

  private static boolean isVerifiedBy(SessionClient client, int neighborId) {
    Neighbor neighbor = client.getNode().getLink().findNeighbor(Medium.RADIO, neighborId);
    return neighbor != null && neighbor.isVerified();
  }

  /** The watermark lists only the devices that were suspended last. */
  @Test
  void showsNoAlertAfterItsNeighborsHaveTimedOutAndFourLaterSuspensions() throws Exception {
    List<Integer> laterIds = List.of(11, 12, 13, 14);
    Position post = handheld.getDevice().getMember().post();
    chain
        .getAuthority()
        .enroll(
            laterIds.stream()
                .map(id -> new Member(id, "spare", Role.GUARD, post, List.of("all")))
                .toList());
    chain.publishRoster();
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    for (int guardId : laterIds) {
      chain.runForMs(100);
      screen.getStaff().setSuspended(guardId, true);
    }
    sendAlertOverABriefOneWayLink();

    assertThat(readAlerts(chain.getClient(2))).hasSize(1);
    KnownIssues.expectFailure("known-6", () -> assertThat(readAlerts(handheld)).isEmpty());
  }

  @Test
  void getsTheWatermarkInTheDatagramOfAFullBundle() throws Exception {
    for (int textLength = 1; textLength <= 20; textLength++) {
      StaffedChain lossyChain = new StaffedChain();
      SessionClient sender = lossyChain.getClient(2);
      SessionClient suspended = lossyChain.getClient(1);
      lossyChain.setLinkAfter(1, false);
      for (int guardId : List.of(1, 3, 4)) {
        lossyChain.getClient(SCREEN_ID).getStaff().setSuspended(guardId, true);
      }
      lossyChain.runForMs(200);
      TestNetwork network = lossyChain.getNetwork();
      // The link loses every small datagram.
      network.setObserver(
          sent ->
              network.setLink(
                  Medium.RADIO,
                  sender.getDevice(),
                  suspended.getDevice(),
                  sent.bytes().length > 1000 ? TestNetwork.Link.CLEAN : null));
      for (int index = 0; index < ALERT_COUNT; index++) {
        sender
            .getNode()
            .getAlerts()
            .submitAlert(AlertApi.Draft.ofText("a".repeat(textLength), false));
      }
      for (int elapsedMs = 0; elapsedMs < 200; elapsedMs++) {
        network.runForMs(1);
        assertThat(readAlerts(suspended)).as("text length %d", textLength).isEmpty();
      }
    }
  }

  @Test
  void keepsHoldingAlertsBackAfterARestart() throws Exception {
    SessionClient neighbor = chain.getClient(2);
    chain.setLinkAfter(1, false);
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(10_000);
    chain
        .getNetwork()
        .setLink(Medium.RADIO, neighbor.getDevice(), handheld.getDevice(), TestNetwork.Link.CLEAN);
    neighbor.getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("Fight", true));
    chain.runForMs(200);

    chain.setLinkAfter(1, false);
    handheld.restart();

    assertThat(readAlerts(handheld)).isEmpty();
    chain.runForMs(20_000);
    assertThat(readAlerts(handheld)).isEmpty();
  }

  @Test
  void passesASuspensionDownAChainOfWaitingDevicesAtOnce() throws Exception {
    SessionClient first = chain.getClient(4);
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(10_000);
    chain
        .getNetwork()
        .setLink(Medium.RADIO, screen.getDevice(), first.getDevice(), TestNetwork.Link.CLEAN);
    sendAlerts();
    chain.runForMs(500);

    chain.setLinkAfter(4, true);
    for (int elapsedMs = 0; elapsedMs < 1000 && !first.getDirectory().isSuspended(1); elapsedMs++) {
      chain.getNetwork().runForMs(1);
    }
    chain.getNetwork().runForMs(20);

    assertThat(handheld.getDirectory().isSuspended(1)).isTrue();
  }

  @Test
  void getsAMissedSuspensionWithTheNextOne() throws Exception {
    chain.setLinkAfter(4, false);
    screen.getStaff().setSuspended(1, true);
    chain.runForMs(1000);

    chain.setLinkAfter(4, true);
    screen.getStaff().setSuspended(3, true);
    for (int elapsedMs = 0;
        elapsedMs < 5000 && !handheld.getDirectory().isSuspended(3);
        elapsedMs++) {
      chain.getNetwork().runForMs(1);
    }

    assertThat(handheld.getDirectory().isSuspended(1)).isTrue();
  }

  @Test
  void requiresAnEarlierSuspensionThatALaterOneHidesInTheSum() throws Exception {
    screen.getStaff().setSuspended(3, true);
    chain.runForMs(200);
    AssignmentTable table = handheld.getDirectory().getAssignments();
    long version = table.getSuspensionVersionSum();

    assertThat(new Watermark(version - 5, 1, version - 5, Map.of()).getRequiredSum(table, 1))
        .isEqualTo(2 * version - 5);
    assertThat(new Watermark(version - 5, 3, version - 5, Map.of()).getRequiredSum(table, 1))
        .isLessThan(version);
    assertThat(new Watermark(version, 3, version, Map.of(1, 5L)).getRequiredSum(table, 1))
        .isEqualTo(version + 5);
  }

  @Test
  void deliversNoAlertToASubscriberBeforeTheKeyCheckEnds() throws Exception {
    sendAlerts();
    chain.runForMs(2000);
    handheld.getDevice().crash();
    screen.getStaff().setSuspended(1, true);
    chain.getNetwork().runForMs(5000);
    List<AlertApi.Entry> delivered = new ArrayList<>();

    handheld.restart();
    handheld
        .getSessions()
        .open(
            new SessionListener() {
              @Override
              public void onAlerts(List<AlertApi.Entry> entries, String cursor, boolean isCurrent) {
                delivered.addAll(entries);
              }
            })
        .subscribeAlerts("");
    chain.runForMs(1000);

    assertThat(delivered).isEmpty();
    screen.getStaff().setSuspended(1, false);
    chain.runForMs(3000);
    assertThat(delivered).hasSize(ALERT_COUNT);
  }

  private void sendAlertOverABriefOneWayLink() throws RefusedException {
    chain.runForMs(10_000);
    chain
        .getNetwork()
        .setLink(
            Medium.RADIO,
            screen.getDevice(),
            chain.getClient(4).getDevice(),
            TestNetwork.Link.CLEAN);
    screen.getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("First", false));
    chain.runForMs(100);
    chain.setLinkAfter(4, false);
    chain.runForMs(30_000);
  }

  private void sendAlerts() throws RefusedException {
    for (int index = 0; index < ALERT_COUNT; index++) {
      screen.getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("Alert " + index, false));
    }
  }

  private static List<AlertApi.Entry> readAlerts(SessionClient client) {
    return client.getNode().getAlerts().readAlerts("", 100);
  }
}
