package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistoryEvent.AlertSend;
import org.guardmesh.lab.history.HistoryEvent.AlertShow;
import org.guardmesh.lab.history.HistoryEvent.Components;
import org.guardmesh.lab.history.HistoryEvent.Crash;
import org.guardmesh.lab.history.HistoryEvent.Restart;
import org.guardmesh.lab.scenario.Disk;
import org.junit.jupiter.api.Test;

class AlertPromisesTest {
  private static TestHistory createDeliveredAlert(String... yamlLines) {
    return new TestHistory(yamlLines).saveAlert(100, "a").showAlert(150, "a", 2, 3, 4, 5);
  }

  @Test
  void measuresSaveAndReachTimes() {
    CheckResult result = createDeliveredAlert().check();

    assertThat(result.isPassed()).isTrue();
    assertThat(result.metrics())
        .containsEntry("alert_saved_p99_ms", 20.0)
        .containsEntry("alert_reach_p50_ms", 50.0);
  }

  @Test
  void savingNeedsTwoGuardsOrOneScreen() {
    TestHistory oneGuard =
        new TestHistory()
            .saveAlert(100, "a")
            .showAlert(150, "a", 2, 6)
            .showAlert(900, "a", 3, 4, 5);
    TestHistory oneScreen =
        new TestHistory().saveAlert(100, "a").showAlert(150, "a", 5).showAlert(900, "a", 2, 3, 4);

    assertThat(oneGuard.listBrokenPromises()).containsExactly(Promise.ALERT_SAVED_EARLY);
    assertThat(oneScreen.listBrokenPromises()).isEmpty();
  }

  @Test
  void replicaThatCrashesBeforeShowingCountsIfItShowsAfterRestart() {
    TestHistory history =
        new TestHistory("events: [{at_s: 0.2, action: crash, devices: 5, down_s: 3}]")
            .saveAlert(100, "a")
            .add(new Crash(200, 5, Disk.KEEP), new Restart(3200, 5))
            .showAlert(900, "a", 2, 3, 4);

    assertThat(history.listBrokenPromises()).contains(Promise.ALERT_SAVED_EARLY);
    assertThat(history.showAlert(3300, "a", 5).listBrokenPromises()).isEmpty();
  }

  @Test
  void unsavedAlertIsExcusedOnlyWithoutQuorum() {
    TestHistory history = new TestHistory().add(new AlertSend(100, 1, "a", false));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_NOT_SAVED);
    assertThat(history.add(new Components(4000, List.of(List.of(1, 2)))).listBrokenPromises())
        .isEmpty();
  }

  @Test
  void missedAlertIsExcusedOnlyWithoutConnectedHolder() {
    TestHistory history = new TestHistory().saveAlert(100, "a").showAlert(150, "a", 2, 3, 5);

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_MISSED);
    assertThat(history.check().metrics().get("alert_reach_max_ms")).isInfinite();
    assertThat(history.add(new Components(4000, List.of(List.of(4)))).listBrokenPromises())
        .isEmpty();
  }

  @Test
  void crashedDeviceHoldsAnAlertEvenIfItsDiskWasFull() {
    assertThat(
            List.of(
                restartHolderAndJoinDevice4(0, 2, 1000),
                restartHolderAndJoinDevice4(0, 2, 2100),
                restartHolderAndJoinDevice4(0.16, 2, 1000),
                restartHolderAndJoinDevice4(0, 0.9, 1000),
                restartHolderAndJoinDevice4(0, 2, 7100)))
        .allSatisfy(
            history ->
                assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_MISSED));
  }

  /** Device 3 shows an alert, restarts at 2 s, and is the only peer of 4 from {@code joinMs}. */
  private static TestHistory restartHolderAndJoinDevice4(
      double fullAtS, double fullDurationS, double joinMs) {
    return new TestHistory(
            "events: [{action: fill_disk, devices: 3,",
            "  at_s: " + fullAtS + ", duration_s: " + fullDurationS + "},",
            "  {at_s: 1, action: crash, devices: 3, down_s: 1}]")
        .add(new Components(0, List.of(List.of(4))))
        .saveAlert(100, "a")
        .showAlert(150, "a", 2, 3, 5)
        .add(new Crash(1000, 3, Disk.KEEP), new Restart(2000, 3))
        .add(new Components(joinMs, List.of(List.of(3, 4))));
  }

  @Test
  void copyOnAFullDiskDoesNotSaveAnAlert() {
    assertThat(restartOnlyReplica(0).listBrokenPromises()).contains(Promise.ALERT_SAVED_EARLY);
  }

  @Test
  void copyThatSavedAnAlertSurvivesACrashEvenIfTheDiskFillsBeforeTheShow() {
    assertThat(restartOnlyReplica(0.13).listBrokenPromises()).containsExactly(Promise.ALERT_MISSED);
  }

  /** Only screen 5 shows a saved alert. It restarts at 2 s, and the sender stays down. */
  private static TestHistory restartOnlyReplica(double fullAtS) {
    return new TestHistory(
            "events: [{action: fill_disk, devices: 5, at_s: " + fullAtS + ", duration_s: 2},",
            "  {at_s: 1, action: crash, devices: 1},",
            "  {at_s: 1, action: crash, devices: 5, down_s: 1}]")
        .saveAlert(100, "a")
        .showAlert(150, "a", 5)
        .add(new Crash(1000, 1, Disk.KEEP), new Crash(1000, 5, Disk.KEEP), new Restart(2000, 5));
  }

  @Test
  void unreportedAlertOnQuorumMustStillBeDelivered() {
    TestHistory history =
        new TestHistory("events: [{at_s: 1, action: crash, devices: 1}]")
            .add(new AlertSend(100, 1, "a", false), new Crash(1000, 1, Disk.KEEP))
            .showAlert(150, "a", 2, 3);

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_MISSED);
  }

  @Test
  void lostDiskMustShowAlertAgain() {
    TestHistory history =
        createDeliveredAlert(
                "events: [{at_s: 1, action: crash, devices: 4, down_s: 1, disk: empty}]")
            .add(new Crash(1000, 4, Disk.EMPTY), new Restart(2000, 4));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_MISSED);
    assertThat(history.showAlert(2500, "a", 4).listBrokenPromises()).isEmpty();
  }

  @Test
  void reportsDuplicateAndUnsentAlerts() {
    assertThat(createDeliveredAlert().showAlert(300, "a", 3).listBrokenPromises())
        .containsExactly(Promise.ALERT_DUPLICATE);
    assertThat(createDeliveredAlert().showAlert(300, "b", 3).listBrokenPromises())
        .containsExactly(Promise.CORRUPT);
  }

  @Test
  void reportsChangedId() {
    TestHistory history =
        new TestHistory()
            .saveAlert(100, "a")
            .showAlert(150, "a", 2, 3, 5)
            .add(new AlertShow(150, 4, "a", "other", false));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_ID);
  }

  @Test
  void lateMarkDoesNotExcuseReorderingWithoutDiskLoss() {
    TestHistory history =
        new TestHistory()
            .saveAlert(100, "a")
            .saveAlert(200, "b")
            .showAlert(150, "a", 2, 3, 5)
            .showAlert(250, "b", 2, 3, 4, 5)
            .add(new AlertShow(300, 4, "a", "id-a", true));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_ORDER);
  }

  @Test
  void alertUnknownToSenderMayFollowLaterOneIfMarkedLate() {
    assertThat(showForgottenAlert(true).listBrokenPromises()).isEmpty();
    assertThat(showForgottenAlert(false).listBrokenPromises()).containsExactly(Promise.ALERT_ORDER);
  }

  @Test
  void lateMarkDoesNotExcuseACrashOnAFullDisk() {
    for (int fullDevice : List.of(1, 2)) {
      TestHistory history =
          new TestHistory(
                  "events: [{at_s: 0.5, action: fill_disk, devices: "
                      + fullDevice
                      + ", duration_s: 1},",
                  "  {at_s: 1, action: crash, devices: 1, down_s: 1}]")
              .add(
                  new AlertSend(900, 1, "a", false),
                  new Crash(1000, 1, Disk.KEEP),
                  new Restart(2000, 1))
              .saveAlert(2100, "b")
              .showAlert(2150, "b", 2, 3, 4, 5)
              .add(new AlertShow(2500, 4, "a", "id-a", true));

      assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_ORDER);
    }
  }

  @Test
  void lateMarkExcusesNeitherAPauseNorACrashLongAfterTheDiskWasFreed() {
    for (HistoryEvent stop :
        List.of(new HistoryEvent.Pause(1000, 1), new Crash(3500, 1, Disk.KEEP))) {
      TestHistory history =
          new TestHistory("events: [{at_s: 0.5, action: fill_disk, devices: 1, duration_s: 1}]")
              .add(new AlertSend(900, 1, "a", false), stop)
              .add(stop instanceof Crash ? new Restart(4000, 1) : new HistoryEvent.Resume(4000, 1))
              .saveAlert(4100, "b")
              .showAlert(4150, "b", 2, 3, 4, 5)
              .add(new AlertShow(4500, 4, "a", "id-a", true));

      assertThat(history.listBrokenPromises()).contains(Promise.ALERT_ORDER);
    }
  }

  private static TestHistory showForgottenAlert(boolean isLate) {
    return createDeliveredAlert(
            "events: [{at_s: 1, action: crash, devices: 1, down_s: 1, disk: old}]")
        .add(new Crash(1000, 1, Disk.OLD), new Restart(2000, 1))
        .saveAlert(2100, "b")
        .showAlert(2150, "b", 2, 3, 4, 5)
        .add(new AlertShow(2500, 1, "a", "id-a", isLate));
  }
}
