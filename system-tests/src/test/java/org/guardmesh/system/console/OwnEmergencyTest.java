package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import java.util.List;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

/** Every hold reaches command, and the guard's row says what command knows. */
class OwnEmergencyTest extends StaffVenueTestBase {
  private static final String CANCEL = "#own-emergencies [data-action=cancel]";

  @Test
  void shouldDeliverAHoldThatFollowsAnUnseenResolution() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    Browser handheld = openConnectedConsole(ANA);
    String alert = deliverEmergency(handheld);
    wall.waitForCount(selectEmergency(ANA), 1);
    venue.nodes.getNetwork().setDisconnected(ANA, true);
    venue.resolve(CONTROL, alert);
    wall.waitForCount(selectEmergency(ANA), 0);

    handheld.hold("#emergency");

    handheld.waitForText("#own-emergencies", "Not delivered yet");
    assertThat(handheld.getTexts("#own-emergencies li")).hasSize(1);
    venue.nodes.getNetwork().setDisconnected(ANA, false);
    wall.waitForCount(selectEmergency(ANA), 1);
    handheld.waitForTexts("#own-emergencies .progress", "Delivered to command");
  }

  @Test
  void shouldAlarmForAHoldAfterAResolutionOnAPartitionedScreen() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    Browser handheld = openConnectedConsole(ANA);
    String alert = deliverEmergency(handheld);
    wall.waitForCount(selectEmergency(ANA), 1);
    resolveInPartition(alert, wall);

    holdBesideTheOtherScreen(handheld);
    venue.nodes.getNetwork().setDisconnected(CONTROL, false);

    assertThatSecondHoldAlarms(wall, handheld);
  }

  @Test
  void shouldAlarmForAHoldAfterAResolutionOnARestartingScreen() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    Browser handheld = openConnectedConsole(ANA);
    String alert = deliverEmergency(handheld);
    wall.waitForCount(selectEmergency(ANA), 1);
    resolveInPartition(alert, wall);
    stopNode(CONTROL, wall);

    holdBesideTheOtherScreen(handheld);
    venue.nodes.getNetwork().setDisconnected(CONTROL, false);
    venue.nodes.startNode(CONTROL);

    assertThatSecondHoldAlarms(wall, handheld);
  }

  @Test
  @Gate
  void shouldKeepARepeatedHoldAcrossAReloadWhileTheNodeIsDown() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    Browser handheld = openConnectedConsole(ANA);
    String alert = deliverEmergency(handheld);
    wall.waitForCount(selectEmergency(ANA), 1);
    stopNode(ANA, handheld);
    venue.resolve(CONTROL, alert);
    wall.waitForCount(selectEmergency(ANA), 0);

    handheld.hold("#emergency");
    handheld.reloadPage();
    venue.nodes.startNode(ANA);

    wall.waitForCount(selectEmergency(ANA), 1);
  }

  @Test
  void shouldRaiseAHoldersOwnEmergencyBesideOneFromBeforeTheSignIn() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    deliverEmergency(handheld);
    signIn(ANA, "Quinn");
    handheld.waitForText("#holder-name", "Quinn");

    handheld.hold("#emergency");

    handheld.waitForText("#alerts [data-slot=origin]", "Quinn");
    handheld.waitForText("#own-emergencies li:last-child", "before sign-in");
  }

  @Test
  void shouldShowAnEmergencyAndItsCancellationAfterReloadsWithoutTheNode() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    deliverEmergency(handheld);
    stopNode(ANA, handheld);

    handheld.reloadPage();
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Not saved yet");
    handheld.hold(CANCEL);
    handheld.reloadPage();

    handheld.waitForText("#own-emergencies", "Cancelling: command does not know yet");
    venue.nodes.startNode(ANA);
    handheld.waitForTexts("#alerts .progress", "False alarm");
    handheld.waitForCount("#own-emergencies li", 0);
  }

  @Test
  void shouldNotShowACancelledDraftAgainInTheNextOutage() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    holdEmergencyAsNodeFails(handheld);
    handheld.hold(CANCEL);
    handheld.waitForText("#own-emergencies", "the node may already have sent it");
    venue.nodes.startNode(ANA);
    handheld.waitForCount("#own-emergencies li", 0);

    stopNode(ANA, handheld);

    assertThat(handheld.getTexts("#own-emergencies li")).isEmpty();
  }

  @Test
  void shouldNotSendInTheNextHoldersNameAfterAnUnnoticedFailure() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    queueEmergencyAndClosePage(handheld);
    signIn(ANA, "Quinn");

    venue.openConsole(handheld, ANA);

    handheld.waitForText("#unsent", "ago by Priya");
    assertThat(venue.readKinds(ANA)).isEmpty();
  }

  @Test
  void shouldNotSendAnOldDraftUnaskedAfterAnUnnoticedFailure() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    queueEmergencyAndClosePage(handheld);
    handheld.addStartupScript("window.probe?.advanceClock(3 * 3600000)");

    venue.openConsole(handheld, ANA);

    handheld.waitForText("#unsent", "May not have been sent");
    assertThat(venue.readKinds(ANA)).isEmpty();
    handheld.hold("#unsent [data-action=renew]");
    handheld.waitForText("#own-emergencies", "Delivered to command");
  }

  @Test
  void shouldNameTheAuthorOfAQueuedEmergencyWhoHasLeftTheDevice() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    queueEmergencyAndClosePage(handheld);
    signIn(BEN, "Priya");
    Waits.waitUntil(
        "the device is released",
        () -> venue.call(ANA, "get_status").get("staff_id").asText().isEmpty());

    venue.openConsole(handheld, ANA);

    handheld.waitForText("#alerts", "Written by Priya");
    venue.submit(ANA, "text", "not by the last holder", "author_staff_id", "Quinn");
    handheld.waitForCount("#alerts li", 2);
    Waits.waitUntil("the log has both", () -> venue.readKinds(ANA).size() == 2);
    assertThat(venue.call(ANA, "read_alerts").findValuesAsText("sender_staff_id"))
        .containsExactly("Priya", "");
    openConsole(BEN).waitForText("#own-emergencies", "raised on another device");
  }

  @Test
  void shouldResumeAnEmergencysCameraThatWasOnBeforeTheSignIn() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    handheld.click("#toggle-camera");
    handheld.waitForText("#live", "LIVE");
    signIn(ANA, "Priya");
    handheld.waitForText("#holder-name", "Priya");
    deliverEmergency(handheld);

    handheld.reloadPage();

    handheld.waitForText("#live", "LIVE");
  }

  private void resolveInPartition(String alert, Browser wall) throws Exception {
    venue.nodes.getNetwork().setDisconnected(CONTROL, true);
    venue.submit(CONTROL, "kind", "acknowledge", "subject", alert);
    venue.resolve(CONTROL, alert);
    wall.waitForCount(selectEmergency(ANA), 0);
  }

  /** The handheld is up to date with a screen on which its first emergency is unanswered. */
  private void holdBesideTheOtherScreen(Browser handheld) throws Exception {
    handheld.waitForCount("#header[data-state=ok]", 1);
    handheld.hold("#emergency");
    Waits.waitUntil(
        "the other screen has both holds and no response",
        () -> venue.readKinds(BACKUP).equals(List.of("alert", "alert")));
  }

  private static void assertThatSecondHoldAlarms(Browser wall, Browser handheld) {
    wall.waitForText("#escalation", "not acknowledged");
    wall.waitForText("#incident-summary", "1 not acknowledged");
    handheld.waitForText("#alerts .progress", "Resolved by control");
    handheld.waitForTexts("#own-emergencies .progress", "Delivered to command");
  }

  /** Returns the ID of the emergency. */
  private String deliverEmergency(Browser handheld) throws Exception {
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    return venue.call(ANA, "read_alerts").get("alerts").get(0).get("id").asText();
  }

  /** The page sends the alert on an open socket, and the node never reads it. */
  private void holdEmergencyAsNodeFails(Browser handheld) throws Exception {
    handheld.evaluate("probe.dropRequests('submit_alert')");
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Not saved yet");
    stopNode(ANA, handheld);
  }

  private void queueEmergencyAndClosePage(Browser handheld) throws Exception {
    holdEmergencyAsNodeFails(handheld);
    handheld.closePage();
    venue.nodes.startNode(ANA);
  }
}
