package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a subscription gets of the emergencies that were open when its node stopped. */
final class RestoredEmergencyTest {
  /** The history checker counts a witness only if it shows the alert this soon after the save. */
  private static final int MAX_SHOW_LAG_MS = 500;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices =
      List.of(
          network.addGuards(1).get(0),
          network.addDevice(2, Role.SCREEN, Medium.RADIO),
          network.addDevice(3, Role.GUARD, Medium.RADIO));
  private final List<TestDevice> neighbors =
      IntStream.range(4, 10)
          .mapToObj(deviceId -> network.addDevice(deviceId, Role.GUARD, Medium.RADIO))
          .collect(Collectors.toList());
  private final SessionClient guard = new SessionClient(devices.get(0));
  private final AlertClient screen = new AlertClient(devices.get(1));
  private final List<String> urgentTexts = new ArrayList<>();
  private final List<String> shownIds = new ArrayList<>();
  private String firstId;

  @BeforeEach
  void stopTheGuardWithTwoOpenEmergencies() throws Exception {
    network.connect(guard.getDevice(), screen.getDevice());
    network.runForMs(2000);
    firstId = screen.getAlerts().submitAlert(Draft.ofText("first", true));
    screen.getAlerts().submitAlert(Draft.ofText("second", true));
    network.runForMs(2000);
    guard.getDevice().crash();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void omitsAnEmergencyThatWasResolvedWhileTheNodeWasOff(int backlogCount) throws Exception {
    for (int index = 0; index < backlogCount; index++) {
      screen.send("x".repeat(700));
    }
    screen.send(AlertApi.Kind.RESOLVE, firstId);
    network.runForMs(60_000);
    restartAndSubscribeForOneSecond();
    assertThat(urgentTexts).containsExactly("second");
  }

  @Test
  void omitsAResolvedEmergencyAmongManyOpenOrders() throws Exception {
    guard.restart();
    submitOrders(100);
    String id = screen.getAlerts().submitAlert(Draft.ofText("resolved", true));
    submitOrders(100);
    network.runForMs(5000);
    guard.getDevice().crash();
    for (int index = 0; index < 4500; index++) {
      screen.send("x".repeat(700));
    }
    screen.send(AlertApi.Kind.RESOLVE, id);
    screen.send("after the resolution");
    network.runForMs(60_000);
    restartAndSubscribeForOneSecond();
    assertThat(urgentTexts).hasSize(202).doesNotContain("resolved");
  }

  @Test
  void omitsAResolvedEmergencyIfTheFirstNeighborWasOffToo() throws Exception {
    AlertClient neighbor = new AlertClient(devices.get(2));
    network.connect(neighbor.getDevice(), screen.getDevice());
    network.runForMs(3000);
    network.connect(Medium.RADIO, neighbor.getDevice(), screen.getDevice(), null);
    network.connect(neighbor.getDevice(), guard.getDevice());
    screen.send(AlertApi.Kind.RESOLVE, firstId);
    network.runForMs(2000);
    screen.getDevice().pause();
    restartAndSubscribe("");
    dispatchEventsForMs(400);
    screen.getDevice().resume();
    dispatchEventsForMs(600);
    assertThat(urgentTexts).containsExactly("second");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200})
  void omitsAResolvedEmergencyAmongNeighborsThatLackTheResolution(int screenDelayMs)
      throws Exception {
    AlertClient.bootAll(neighbors);
    neighbors.forEach(neighbor -> network.connect(neighbor, screen.getDevice()));
    sendBacklog(screen, 1500);
    network.runForMs(20_000);
    for (TestDevice neighbor : neighbors) {
      network.connect(Medium.RADIO, neighbor, screen.getDevice(), null);
      network.connect(neighbor, guard.getDevice());
    }
    sendBacklog(screen, 1500);
    screen.send(AlertApi.Kind.RESOLVE, firstId);
    screen.send("after the resolution");
    network.runForMs(60_000);
    network.connect(Medium.RADIO, guard.getDevice(), screen.getDevice(), null);
    restartAndSubscribe("");
    dispatchEventsForMs(screenDelayMs);
    network.connect(guard.getDevice(), screen.getDevice());
    dispatchEventsForMs(1000 - screenDelayMs);
    assertThat(urgentTexts).containsExactly("second");
  }

  @Test
  void omitsEmergenciesThatExpiredWhileTheNodeWasOff() throws Exception {
    AlertClient sender = new AlertClient(devices.get(2));
    network.connect(sender.getDevice(), screen.getDevice());
    // The second round's watermark has a predecessor that the guard lacks.
    for (int round = 0; round < 2; round++) {
      screen.send("expires");
      passHours(28);
    }
    assertThat(screen.listStoredTexts()).isEmpty();
    sendBacklog(sender, 990);
    sender.getAlerts().submitAlert(Draft.ofText("current", true));
    network.runForMs(60_000);
    restartAndSubscribeForOneSecond();
    assertThat(urgentTexts).containsExactly("current");
  }

  @Test
  void omitsAResolvedEmergencyIfTheEventLoopBlocksAfterItsFirstPoll() throws Exception {
    screen.send(AlertApi.Kind.RESOLVE, firstId);
    network.runForMs(2000);
    network.connect(Medium.RADIO, guard.getDevice(), screen.getDevice(), null);
    restartAndSubscribe("");
    dispatchEventsForMs(10);
    guard.getDevice().pause();
    network.runForMs(900);
    guard.getDevice().resume();
    network.connect(guard.getDevice(), screen.getDevice());
    dispatchEventsForMs(700);
    assertThat(urgentTexts).containsExactly("second");
  }

  @Test
  void deliversOpenEmergenciesWithoutANeighbor() {
    screen.getDevice().crash();
    restartAndSubscribeForOneSecond();
    assertThat(urgentTexts).containsExactly("first", "second");
  }

  @Test
  void omitsAResolvedEmergencyIfNoNeighborHearsTheNode() throws Exception {
    screen.send(AlertApi.Kind.RESOLVE, firstId);
    network.runForMs(3000);
    network.setLink(Medium.RADIO, guard.getDevice(), screen.getDevice(), null);
    restartAndSubscribeForOneSecond();
    assertThat(urgentTexts).containsExactly("second");
    assertThat(shownIds).contains(firstId);
  }

  @Test
  void omitsAResolvedEmergencyIfNoNeighborAnswersAtTheStart() throws Exception {
    screen.send(AlertApi.Kind.RESOLVE, firstId);
    network.runForMs(2000);
    screen.getDevice().pause();
    restartAndSubscribeForOneSecond();
    KnownIssues.expectFailure("disk-4", () -> assertThat(urgentTexts).doesNotContain("first"));
  }

  @Test
  void delaysNoSubscriptionThatHasReadTheOpenEmergencies() throws Exception {
    guard.restart();
    String cursor = guard.getNode().getAlerts().readAlerts("", 2).get(1).cursor();
    restartAndSubscribe(cursor);

    assertThat(measureShowLagMs()).isLessThanOrEqualTo(MAX_SHOW_LAG_MS);
  }

  @Test
  void showsANewAlertSoonAfterItsSyncBehindUnreadEmergencies() throws Exception {
    restartAndSubscribe("");

    int showLagMs = measureShowLagMs();

    KnownIssues.expectIntermittentFailure(
        "checker-1", () -> assertThat(showLagMs).isLessThanOrEqualTo(MAX_SHOW_LAG_MS));
  }

  /** Returns the time from the guard's sync of a new alert until its subscriber has it. */
  private int measureShowLagMs() throws Exception {
    String id = screen.send("new");
    for (int elapsedMs = 0;
        guard.getNode().getAlerts().readAlerts("", 3).size() < 3;
        elapsedMs += 10) {
      assertThat(elapsedMs).isLessThan(1000);
      dispatchEventsForMs(10);
    }
    int lagMs = 0;
    for (; !shownIds.contains(id); lagMs += 10) {
      assertThat(lagMs).isLessThan(1000);
      dispatchEventsForMs(10);
    }
    return lagMs;
  }

  private static void sendBacklog(AlertClient sender, int count) throws Exception {
    for (int index = 0; index < count; index++) {
      sender.send("x".repeat(700));
    }
  }

  private void passHours(int hourCount) {
    List<TestDevice> running = devices.subList(1, devices.size());
    for (int hour = 0; hour < hourCount; hour++) {
      network.runForMs(5000);
      running.forEach(TestDevice::pause);
      network.runForMs(3_600_000);
      running.forEach(TestDevice::resume);
    }
  }

  private void submitOrders(int count) throws Exception {
    for (int index = 0; index < count; index++) {
      screen.send(AlertApi.Kind.ORDER, "all");
    }
  }

  private void restartAndSubscribeForOneSecond() {
    restartAndSubscribe("");
    dispatchEventsForMs(1000);
  }

  private void restartAndSubscribe(String cursor) {
    guard.restart();
    // A process loads its log before it opens its sockets.
    guard.getDevice().pause();
    network.runForMs(2000);
    guard.getDevice().resume();
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onUrgentAlerts(List<AlertApi.Entry> entries) {
            entries.forEach(entry -> urgentTexts.add(entry.content().text()));
          }

          @Override
          public void onAlerts(List<AlertApi.Entry> entries, String nextCursor, boolean isCurrent) {
            entries.forEach(entry -> shownIds.add(entry.id()));
          }
        };
    guard.getSessions().open(listener).subscribeAlerts(cursor);
  }

  private void dispatchEventsForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      guard.getSessions().dispatchEvents();
      network.runForMs(10);
    }
  }
}
