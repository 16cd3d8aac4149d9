package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.EVE;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Command runs an incident through the pages, on real nodes. */
class IncidentTest extends VenueTestBase {
  private static final String SELECT = " [data-action=select]";

  @Test
  void shouldGroupOwnAndCloseWithoutHidingAnEmergencyFromAPartition() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser backup = openConsole(BACKUP);
    raiseAtGate(ANA);
    raiseAtGate(BEN);
    wall.waitForText("#emergencies", "2 emergencies · north");
    backup.waitForText("#emergencies", "2 emergencies · north");
    venue.nodes.getNetwork().setDisconnected(CONTROL, true);
    raiseAtGate(JOSE);

    wall.type("#operator", "Supervisor");
    wall.click("#emergencies [data-action=acknowledge]");
    wall.click("#emergencies" + SELECT);
    wall.click("#own-incident");
    wall.type("#incident-text", PageTestBase.MARKUP + "\n");
    wall.waitForText("#notes", PageTestBase.MARKUP);
    wall.type("#incident-text", "Gate opened");
    wall.hold("#close-incident");
    wall.waitForText("#incidents", "Outcome: Gate opened (Supervisor)");
    backup.click("#emergencies" + SELECT);
    backup.type("#incident-text", "Medics called\n");
    venue.nodes.getNetwork().setDisconnected(CONTROL, false);

    for (Browser screen : new Browser[] {wall, backup}) {
      screen.waitForText("#incident-summary", "1 not acknowledged");
      screen.waitForText(selectEmergency(JOSE), "Owner: Supervisor");
      screen.waitForText("#escalation", "not acknowledged");
      screen.waitForCount("#notes li", 3);
      screen.waitForText("#notes", "Gate opened");
    }
    assertThat(wall.getTexts("#notes [data-slot=text]"))
        .isEqualTo(backup.getTexts("#notes [data-slot=text]"));
  }

  @Test
  void shouldSplitOpenByHandAndMergeAcrossARestart() throws Exception {
    Browser wall = openConsole(CONTROL);
    raiseAtGate(ANA);
    raiseAtGate(BEN);
    wall.waitForText("#emergencies", "2 emergencies");
    wall.click("#emergencies" + SELECT);
    wall.hold("#members [data-sender='2'] [data-action=split]");
    wall.waitForCount("#emergencies li", 2);
    wall.click("#new-incident");
    wall.type("#incident-title", "Smoke on CCTV");
    wall.type("#incident-zone", "south");
    wall.click("#incident-form button");
    wall.waitForText(selectEmergency(CONTROL), "south");

    wall.type("#merge-target", "control");
    wall.hold("#merge-incident");

    wall.waitForText(selectEmergency(ANA), "Smoke on CCTV");
    stopNode(CONTROL, wall);
    venue.nodes.startNode(CONTROL);
    wall.reloadPage();
    wall.waitForTexts("#emergencies [data-slot=title]", "2 alerts · north", "Emergency · Ben");
  }

  @Test
  void shouldFollowADispatchFromItsAnswersToItsEnd() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser ana = openConsole(ANA);
    Browser ben = openConsole(BEN);
    venue.nodes.connect(DEV).call("subscribe_alerts");
    String alertId = venue.raiseEmergency(ANA, "fight");
    String otherId = venue.raiseEmergency(EVE, "fire");
    wall.click(selectEmergency(ANA) + SELECT);
    wall.waitForTexts("#nearest [data-slot=name]", "Ben", "Dev");
    wall.click("#nearest li:first-child button");
    wall.hold("#send-order");
    wall.waitForText(selectEmergency(ANA), "1 sent");

    ben.waitForHold();
    ben.waitForText("#orders [data-action=confirm]", "On my way");
    ben.click("#orders [data-action=confirm]");
    ana.waitForText("#own-emergencies", "Ben on the way");
    ben.click("#responses [data-action=arrive]");
    wall.waitForText("#responders", "Ben: on scene");

    wall.click(selectEmergency(EVE) + SELECT);
    wall.waitForText("#busy-guards", "Ben");
    wall.waitForTexts("#nearest [data-slot=name]", "Dev");
    wall.click("#dispatch-nearest");
    venue.submit(EVE, "kind", "resolve", "type", "false_alarm", "subject", otherId);
    wall.waitForText("#order-notice", "the incident of Eve has closed");
    assertThat(wall.evaluate("document.querySelector('#order-target').value")).isEqualTo("");

    venue.submit(ANA, "kind", "resolve", "type", "false_alarm", "subject", alertId);
    ben.waitForText("#orders", "Ended with its incident");
    ben.waitForCount("#responses li", 0);
    wall.waitForCount("#orders li", 0);
  }

  @Test
  void shouldJoinRespondersAndCommandInATalkgroupThroughAMergeAndARestart() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser ben = openConsole(BEN);
    Browser jose = openConsole(JOSE);
    String olderId = venue.submit(CONTROL, "type", "incident", "text", "Smoke");
    String alertId = venue.raiseEmergency(ANA, "fight");
    venue.submit(CONTROL, "kind", "order", "type", alertId, "subject", "@2,3", "text", "Go");
    ben.waitForHold();
    ben.click("#orders [data-action=confirm]");
    ben.waitForText("#talk", "on responders");
    jose.waitForText("#talk", "on north");
    assertHeard(ben, "#talk", "Ben", wall, jose);

    venue.submit(CONTROL, "kind", "incident", "type", "merge", "subject", alertId, "text", olderId);
    stopNode(JOSE, jose);
    venue.nodes.startNode(JOSE);
    jose.reloadPage();
    wall.waitForCount("#emergencies li", 1);
    wall.click("#emergencies" + SELECT);
    assertHeard(wall, "#talk-responders", "control", ben, jose);

    venue.resolveAll();
    ben.waitForText("#talk", "on north");
    jose.waitForCount("#talkgroup [value^=incident]", 0);
  }

  @Test
  void shouldLetAResponderInTroubleHearTheirOwnResponders() throws Exception {
    Browser ben = openConsole(BEN);
    Browser jose = openConsole(JOSE);
    String firstId = venue.raiseEmergency(ANA, "fight");
    venue.submit(CONTROL, "kind", "order", "type", firstId, "subject", "@2,4", "text", "Go");
    ben.waitForHold();
    ben.click("#orders [data-action=confirm]");
    ben.waitForText("#talk", "on responders");

    String secondId = venue.submit(BEN, "emergency", true, "position", Map.of("x_m", 60, "y_m", 0));
    venue.submit(JOSE, "kind", "incident", "type", "on_way", "subject", secondId);

    ben.waitForText("#own-emergencies", "José on the way");
    jose.waitForText("#talk", "on responders");
    jose.press("#talk");
    ben.waitForText("#talk", "José on responders");
  }

  private static void assertHeard(Browser talker, String button, String name, Browser... pages) {
    talker.press(button);
    talker.waitForText(button, "Speak now");
    for (Browser page : pages) {
      page.waitForText("footer", name + " on responders");
    }
    talker.release();
  }

  @Test
  void shouldShowARefusalAndWhoStillHasAnEndedOrder() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser ben = openConsole(BEN);
    wall.waitForText("#roll-summary", "1 of 5");
    String alertId = venue.raiseEmergency(ANA, "fight");
    String orderId =
        venue.submit(CONTROL, "kind", "order", "type", alertId, "subject", "@2", "text", "Go");
    ben.hold("#orders [data-action=decline]");
    wall.waitForText("#emergencies", "1 cannot go");
    wall.waitForText("#orders", "All 1 confirmed");

    venue.nodes.getNetwork().setDisconnected(BEN, true);
    wall.waitForHold();
    venue.resolve(CONTROL, orderId);

    wall.waitForText("#orders", "may still have it: Ben");
    venue.nodes.getNetwork().setDisconnected(BEN, false);
    wall.waitForCount("#orders li", 0);
  }

  @Test
  void shouldAnswerAnEmergencyWithoutCommand() throws Exception {
    Browser ana = openConsole(ANA);
    Browser ben = openConsole(BEN);
    venue.nodes.stopNode(CONTROL);
    venue.nodes.stopNode(BACKUP);
    ana.hold("#emergency");

    ben.click("#nearby [data-action=respond]");

    ana.waitForText("#own-emergencies", "Ben on the way");
    ben.waitForText("#responses", "Command does not know yet");
    ben.waitForText("#talk", "on responders");
    ben.press("#talk");
    ana.waitForText("#talk", "Ben on responders");
    ben.release();
    ben.hold("#responses [data-action=decline]");
    ana.waitForCount("#own-emergencies [data-slot=responders]", 0);
  }

  @Test
  void shouldTellAGuardWhoWasNotSentThatTheEmergencyIsClosed() throws Exception {
    Browser ben = openConsole(BEN);
    String alertId = venue.raiseEmergency(ANA, "fight");
    ben.click("#nearby [data-action=respond]");
    ben.waitForText("#responses", "On your way");

    venue.submit(ANA, "kind", "resolve", "type", "false_alarm", "subject", alertId);

    ben.waitForText("#notices", "Emergency of Ana is closed");
    ben.waitForText("#notices", "False alarm");
  }

  @Test
  void shouldShowTheNotesOfAnIncidentThatIsOlderThanFiftyClosedOnes() throws Exception {
    String alertId = venue.raiseEmergency(ANA, "fight");
    venue.submit(CONTROL, "kind", "incident", "type", "note", "subject", alertId, "text", "Knife");
    venue.submit(
        CONTROL, "kind", "incident", "type", "outcome", "subject", alertId, "text", "Over");
    Browser wall = openConsole(CONTROL);
    wall.waitForCount("#emergencies li", 1);
    for (int index = 0; index < 50; index++) {
      venue.submit(CONTROL, "type", "incident", "text", "door " + index);
    }
    venue.resolveAll();
    wall.reloadPage();

    wall.type("#search", "fight");
    wall.waitForCount("#incidents li", 1);
    wall.waitForText("#incidents", "Outcome: Over");
    wall.click("#incidents" + SELECT);

    wall.waitForText("#notes", "Knife");
  }

  @Test
  void shouldRecordANoteInsteadOfAnOutcomeWhileAnEmergencyStaysOpen() throws Exception {
    Browser wall = openConsole(CONTROL);
    raiseAtGate(ANA);
    wall.click("#emergencies [data-action=acknowledge]");
    raiseAtGate(BEN);
    wall.waitForText("#emergencies", "2 emergencies");
    wall.click("#emergencies" + SELECT);
    wall.waitForText("#close-incident", "resolve 1 acknowledged of 2");

    wall.type("#incident-text", "Ana is safe");
    wall.hold("#close-incident");

    wall.waitForText("#notes", "Ana is safe");
    assertThat(venue.call(CONTROL, "get_incidents").at("/incidents/0/outcome").isNull()).isTrue();
  }

  @Test
  void shouldFlagADeviceThatVanishesDuringAnIncident() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.call(ANA, "set_position", "x_m", -20, "y_m", 3, "source", "gps");
    wall.waitForText("#roll-call [data-guard='1']", "gps position");
    venue.raiseEmergency(ANA, "fight");
    wall.click("#emergencies" + SELECT);

    venue.nodes.stopNode(ANA);

    wall.waitForText("#emergencies", "1 guard not heard");
    wall.waitForText("#members", "Last: gps position");
  }

  @Test
  void shouldWarnAfterAFallAndRaiseAnEmergencyUnlessTheGuardCancels() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser ana = openConsole(ANA);
    simulateFall(ana);
    ana.click("#cancel-man-down");
    ana.waitForCount("#man-down", 0);

    simulateFall(ana);
    ana.reloadPage();
    ana.evaluate("probe.advanceClock(20000)");

    wall.waitForText("#emergencies", "Emergency: Man down · Ana");
    ana.waitForText("#live", "LIVE");
    assertThat(venue.readKinds(ANA)).containsExactly("alert");
  }

  @Test
  void shouldWarnOfStillnessOnlyOnceAfterTheDeviceWasCarried() throws Exception {
    Browser ana = openConsole(ANA);
    ana.addStartupScript(
        "window.battery = { level: 1 }; navigator.getBattery = async () => battery");
    ana.reloadPage();
    for (String z : List.of("null", "0", "9.8")) {
      assertThat(isWarnedAfterMotion(ana, 400, z)).as("z = %s", z).isFalse();
    }

    String walking = "9.8 + 3 * (index % 2)";
    isWarnedAfterMotion(ana, 10, walking);
    ana.evaluate("battery.charging = true");
    isWarnedAfterMotion(ana, 10, "9.8");
    ana.evaluate("battery.charging = false");
    assertThat(isWarnedAfterMotion(ana, 400, "9.8")).as("after a charger's power loss").isFalse();

    isWarnedAfterMotion(ana, 10, walking);
    assertThat(isWarnedAfterMotion(ana, 400, "9.8", 0)).as("on a desk").isFalse();

    isWarnedAfterMotion(ana, 10, walking);
    assertThat(isWarnedAfterMotion(ana, 400, "9.8")).isTrue();
    ana.evaluate("probe.advanceClock(20000)");
    ana.waitForText("#own-emergencies", "Delivered");
    venue.resolveAll();
    ana.waitForText("#notices", "Your emergency is closed");
    ana.evaluate("probe.advanceClock(5000)");
    assertThat(isWarnedAfterMotion(ana, 400, "9.8")).as("after a gap in the samples").isFalse();
  }

  private static boolean isWarnedAfterMotion(Browser handheld, int durationS, String z) {
    return isWarnedAfterMotion(handheld, durationS, z, 3);
  }

  /** Delivers one sample a second until a warning. {@code z} is an expression of its index. */
  private static boolean isWarnedAfterMotion(Browser handheld, int durationS, String z, int x) {
    return (Boolean)
        handheld.evaluate(
            """
        Array.from({ length: %d }, (_, index) => %s).some(z => {
          probe.advanceClock(1000);
          const accelerationIncludingGravity = { x: z && %d, y: z && 0, z };
          dispatchEvent(new DeviceMotionEvent('devicemotion', { accelerationIncludingGravity }));
          return sessionStorage.getItem('man-down')?.includes('stillness');
        })"""
                .formatted(durationS, z, x));
  }

  /** Delivers a drop, an impact and 12 s at rest, in steps of 0.5 s of the page's clock. */
  static void simulateFall(Browser handheld) {
    handheld.evaluate(
        """
        [9.8, 1, 35, ...Array(24).fill(9.8)].forEach(z => {
          probe.advanceClock(500);
          const accelerationIncludingGravity = { x: 0, y: 0, z };
          dispatchEvent(new DeviceMotionEvent('devicemotion', { accelerationIncludingGravity }));
        })""");
    handheld.waitForText("#man-down", "Fall detected");
  }

  private void raiseAtGate(int guard) throws Exception {
    venue.submit(guard, "emergency", true, "position", Map.of("x_m", guard, "y_m", 0));
  }
}
