package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.guardmesh.lab.history.HistoryEvent.Components;
import org.guardmesh.lab.history.HistoryEvent.PreviewShow;
import org.guardmesh.lab.history.HistoryEvent.SelectedVoicePlay;
import org.guardmesh.lab.history.HistoryEvent.StaffReply;
import org.guardmesh.lab.history.HistoryEvent.StaffRequest;
import org.guardmesh.lab.history.HistoryEvent.StaffView;
import org.guardmesh.lab.history.HistoryEvent.VoicePlay;
import org.junit.jupiter.api.Test;

class StaffPromisesTest {
  private static final String SUSPENSION =
      "events: [{at_s: 1, action: set_suspended, devices: 5, guard: 3}]";

  @Test
  void onlyADurableSignInMustLast() {
    assertThat(createLostSignIn(StaffReply.DURABLE).listBrokenPromises())
        .containsExactly(Promise.ASSIGNMENT_UNDONE);
    assertThat(createLostSignIn(StaffReply.NOT_DURABLE).listBrokenPromises()).isEmpty();
  }

  @Test
  void lostSignInMustLastOnOtherDevices() {
    TestHistory history =
        createLostSignIn(StaffReply.NOT_DURABLE)
            .add(createHolderView(1100, 2, "A"), createHolderView(3100, 2, ""));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ASSIGNMENT_UNDONE);
  }

  @Test
  void holderMustNotReturnAfterASignOutThatWasNotDurable() {
    TestHistory history =
        createRequest(
                "events: [{at_s: 1, action: sign_out, devices: 1}]", 1, StaffReply.NOT_DURABLE)
            .add(createHolderView(0, 1, "A"), createHolderView(1000, 1, ""));

    assertThat(history.listBrokenPromises()).isEmpty();
    assertThat(history.add(createHolderView(3000, 1, "A")).listBrokenPromises())
        .containsExactly(Promise.ASSIGNMENT_UNDONE);
  }

  @Test
  void moveMustLast() {
    TestHistory history =
        createRequest(
                "events: [{at_s: 1, action: move_guards, devices: 5, guards: 3, zone: ops}]",
                5,
                StaffReply.DURABLE)
            .add(new StaffView(1000, 5, Map.of(), Map.of(3, "ops"), List.of(), false));

    assertThat(history.listBrokenPromises()).isEmpty();
    history.add(new StaffView(3000, 5, Map.of(), Map.of(3, ""), List.of(), false));
    assertThat(history.listBrokenPromises()).containsExactly(Promise.ASSIGNMENT_UNDONE);
  }

  @Test
  void deviceMustKeepASuspensionEvenWhileItAwaitsAssignments() {
    for (boolean isAwaiting : List.of(true, false)) {
      TestHistory history =
          createSuspension()
              .add(
                  createSuspensionView(1010, 2),
                  new StaffView(3000, 2, Map.of(), Map.of(), List.of(), isAwaiting),
                  createSuspensionView(4000, 2));

      assertThat(history.listBrokenPromises()).containsExactly(Promise.ASSIGNMENT_UNDONE);
    }
  }

  @Test
  void onlyConnectedDevicesMustAgree() {
    TestHistory history =
        new TestHistory().add(createHolderView(0, 1, "A"), createHolderView(0, 2, ""));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ASSIGNMENT_DIVERGED);
    assertThat(history.add(new Components(9000, List.of(List.of(2)))).listBrokenPromises())
        .isEmpty();
  }

  @Test
  void suspendedDeviceMustNotShowALaterAlertEvenIfItCannotReachAnInformedDevice() {
    TestHistory history = createLaterAlert().showAlert(4050, "a", 3);

    assertThat(history.listBrokenPromises()).containsExactly(Promise.SUSPENSION_LEAK);
    assertThat(history.add(new Components(500, List.of(List.of(3)))).listBrokenPromises())
        .containsExactly(Promise.SUSPENSION_LEAK);
  }

  @Test
  void deviceThatOnlyOverhearsMustStillWait() {
    TestHistory history =
        createLaterAlert().add(new Components(500, List.of(List.of(3)))).showAlert(2050, "a", 3);

    assertThat(history.listBrokenPromises()).containsExactly(Promise.SUSPENSION_LEAK);
  }

  @Test
  void deviceThatKnowsItsSuspensionMustShowNoPreview() {
    TestHistory history =
        createSuspension().add(createSuspensionView(1010, 3), new PreviewShow(2000, 3, 1, 0));

    assertThat(history.listBrokenPromises()).contains(Promise.SUSPENSION_LEAK);
  }

  @Test
  void deviceThatKnowsItsSuspensionMustPlayNoSelectedTalkgroup() {
    TestHistory history =
        createSuspension().add(createSuspensionView(1010, 3), new SelectedVoicePlay(2000, 3, 1, 0));

    assertThat(history.listBrokenPromises()).contains(Promise.SUSPENSION_LEAK);
  }

  @Test
  void suspendedDeviceHelpsToSaveAnAlertOnlyIfItIsConnected() {
    TestHistory history =
        createSuspension()
            .add(createSuspensionView(1010, 3))
            .saveAlert(2000, "a")
            .showAlert(2050, "a", 2)
            .showAlert(6000, "a", 4, 5);

    assertThat(history.listBrokenPromises()).isEmpty();
    assertThat(history.add(new Components(1500, List.of(List.of(3)))).listBrokenPromises())
        .containsExactly(Promise.ALERT_SAVED_EARLY);
  }

  @Test
  void laterSuspensionDoesNotExcuseAnEarlySave() {
    TestHistory history = createSuspension().saveAlert(100, "a").showAlert(900, "a", 2, 3, 4, 5);

    assertThat(history.listBrokenPromises()).containsExactly(Promise.ALERT_SAVED_EARLY);
  }

  @Test
  void guardHearsAZoneOnlyWhileItIsInIt() {
    assertThat(playAfterZones(3, "", "ops", "ops")).doesNotContain(Promise.MEDIA_LEAK);
    assertThat(playAfterZones(3, "", "ops", "")).contains(Promise.MEDIA_LEAK);
    assertThat(playAfterZones(2, "ops", "west", "west")).contains(Promise.MEDIA_LEAK);
  }

  @Test
  void deviceThatKnowsItsSuspensionMustShowNothingAndMissesNoAlert() {
    TestHistory history =
        createSuspension()
            .add(createSuspensionView(1010, 3))
            .saveAlert(2000, "a")
            .showAlert(2050, "a", 2, 4, 5);

    assertThat(history.listBrokenPromises()).isEmpty();
    assertThat(history.check().metrics()).containsEntry("alert_reach_max_ms", 50.0);
    assertThat(history.showAlert(2050, "a", 3).listBrokenPromises())
        .containsExactly(Promise.SUSPENSION_LEAK);
  }

  @Test
  void partitionExcusesNoLeak() {
    for (int partitionMs : List.of(500, 2500)) {
      TestHistory history =
          createLaterAlert()
              .add(
                  new Components(partitionMs, List.of(List.of(3))), new Components(3900, List.of()))
              .showAlert(4010, "a", 3);

      assertThat(history.listBrokenPromises()).containsExactly(Promise.SUSPENSION_LEAK);
    }
  }

  /** Gives {@code device} the next of {@code zones} each second, and then plays "ops" on it. */
  private static List<Promise> playAfterZones(int device, String... zones) {
    TestHistory history = new TestHistory().speak(1, 5000).add(new VoicePlay(5050, device, 1, 0));
    for (int index = 0; index < zones.length; index++) {
      Map<Integer, String> zonesById = Map.of(device, zones[index]);
      history.add(new StaffView(1000 * index, device, Map.of(), zonesById, List.of(), false));
    }
    return history.listBrokenPromises();
  }

  /** Sends an alert from a device that knows of the suspension, and shows it on the others. */
  private static TestHistory createLaterAlert() {
    return createSuspension()
        .add(createSuspensionView(1010, 1))
        .saveAlert(2000, "a")
        .showAlert(2050, "a", 2, 4, 5);
  }

  private static TestHistory createLostSignIn(String outcome) {
    return createRequest(
            "events: [{at_s: 1, action: sign_in, devices: 1, staff_id: A}]", 1, outcome)
        .add(createHolderView(1000, 1, "A"), createHolderView(3000, 1, ""));
  }

  private static TestHistory createSuspension() {
    return createRequest(SUSPENSION, 5, StaffReply.DURABLE).add(createSuspensionView(1000, 5));
  }

  private static TestHistory createRequest(String yaml, int device, String outcome) {
    return new TestHistory(yaml)
        .add(new StaffRequest(1000, device, 0), new StaffReply(1005, device, 0, outcome));
  }

  /** Returns the view in which {@code staffId}, unless it is empty, holds device 1. */
  private static StaffView createHolderView(double timeMs, int device, String staffId) {
    Map<Integer, String> holders = staffId.isEmpty() ? Map.of() : Map.of(1, staffId);
    return new StaffView(timeMs, device, holders, Map.of(), List.of(), false);
  }

  private static StaffView createSuspensionView(double timeMs, int device) {
    return new StaffView(timeMs, device, Map.of(), Map.of(), List.of(3), false);
  }
}
