package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.system.testing.Polling;
import org.junit.jupiter.api.Test;

/**
 * What is open stays audible, and what is closed stays closed, across restarts and roster changes.
 */
class OpenStateTest extends VenueTestBase {
  private static final String HAS_ORDER_TONES =
      "probe.toneFrequenciesHz.join().includes('520,660')";
  private static final String HAS_END_TONES = "probe.toneFrequenciesHz.join().includes('1040,780')";

  @Test
  void shouldSoundAnOldOrderAfterAnOutageAndAReloadAndSignalItsEnd() throws Exception {
    Browser handheld = openConsole(ANA);
    stopNode(ANA, handheld);
    venue.nodes.getNetwork().setWallClockOffset(CONTROL, Duration.ofSeconds(-85));
    String order = venue.giveOrder("north", "Evacuate");
    venue.nodes.startNode(ANA);
    handheld.waitForCondition(HAS_ORDER_TONES);

    handheld.reloadPage();
    handheld.waitForCondition(HAS_ORDER_TONES);
    handheld.evaluate("probe.toneFrequenciesHz.length = 0");
    Polling.waitUntil(
        () ->
            assertThat(handheld.evaluate("probe.advanceClock(15000), " + HAS_ORDER_TONES))
                .isEqualTo(true));
    handheld.click("#orders [data-action=confirm]");
    handheld.waitForText("#alerts", "Confirmed to command");

    venue.resolve(BACKUP, order);
    handheld.waitForCondition(HAS_END_TONES);
    handheld.reloadPage();
    handheld.waitForText("#orders", "ORDER ENDED");
    handheld.click("#orders [data-action=dismiss]");
    handheld.reloadPage();
    handheld.waitForText("#alerts", "Ended by backup");
    assertThat(handheld.getTexts("#orders li")).isEmpty();
    assertThat(handheld.evaluateNumbers("probe.toneFrequenciesHz")).isEmpty();
  }

  @Test
  void shouldKeepTheEscalationAcrossAReloadAndARestart() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.raiseEmergency(DEV, "fire");
    wall.waitForText("#escalation", "Emergency in south");
    stopNode(CONTROL, wall);
    venue.nodes.getNetwork().setWallClockOffset(CONTROL, Duration.ofHours(3));
    venue.nodes.startNode(CONTROL);
    wall.reloadPage();
    wall.waitForText("#escalation[data-state=escalated]", "not acknowledged for 3 h");
    wall.waitForCondition("probe.toneFrequenciesHz.length > 0");
  }

  @Test
  void shouldShowAnEmergencyOnceOnAWallWhoseDiskFails() throws Exception {
    Browser wall = openConsole(CONTROL);
    Path store = venue.nodes.getConfigFile(CONTROL).resolveSibling("data/store");
    Path detachedStore = Files.move(store, store.resolveSibling("detached"));
    venue.raiseEmergency(BEN, "fire");
    wall.waitForText("#emergencies", "fire");
    wall.waitForText("#link-status", "Alerts cannot be saved");

    stopNode(CONTROL, wall);
    Files.move(detachedStore, store);
    venue.nodes.startNode(CONTROL);
    venue.submit(BEN, "text", "later report");
    wall.waitForText("#incidents", "later report");
    assertThat(wall.getTexts("#emergencies li, #incidents li")).hasSize(2);
  }

  @Test
  void shouldFollowAZoneMoveAndKeepEarlierRecordsAsTheyWere() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser handheld = openConsole(ANA);
    venue.submit(ANA, "text", "Spill");
    venue.giveOrder("north", "Close the gates");
    handheld.click("#orders [data-action=confirm]");
    wall.waitForText("#orders", "2 of 3 not confirmed");

    venue.changeRoster(
        authority -> authority.enroll(List.of(ZoneVenue.createMember(ANA, "Zoe", "south", -30))));
    handheld.waitForText("#device-name", "Zoe");
    handheld.waitForText("#talk", "on south");
    sendOrder(wall, "south", "Evacuate");
    handheld.waitForText("#orders", "Evacuate");
    wall.waitForText("#orders li:first-child", "2 of 2 not confirmed");

    wall.reloadPage();
    wall.waitForText("#incidents", "Spill");
    assertThat(wall.getTexts("#incidents").get(0)).contains("Ana", "north").doesNotContain("Zoe");
    wall.click("#orders li:nth-child(2) [data-action=select]");
    wall.waitForText("#recipient-zones", "north: 2 of 3 not confirmed");
    wall.waitForText("#recipient-zones", "Confirmed: Ana");
  }

  @Test
  void shouldKeepClosedWhatARevokedScreenClosed() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.resolve(BACKUP, venue.giveOrder("all", "Evacuate"));
    venue.resolve(BACKUP, venue.raiseEmergency(BEN, "fire"));
    wall.waitForText("#incidents", "Resolved by backup");

    venue.changeRoster(authority -> authority.revoke(List.of(BACKUP)));
    wall.reloadPage();
    wall.waitForText("#incidents", "Resolved by backup");
    assertThat(wall.getTexts("#emergencies li, #orders li")).isEmpty();
    Browser handheld = openConsole(ANA);
    handheld.waitForText("#alerts", "Resolved by backup");
    handheld.waitForText("#alerts", "Ended by backup");
    assertThat(handheld.getTexts("#nearby li, #orders li")).isEmpty();
  }

  @Test
  void shouldKeepAPinWhenAllScreensRestartAndSpreadAnUnpinWithTheCameraOff() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser backup = openConsole(BACKUP);
    SocketClient camera = venue.startCamera(BEN);
    venue.submit(BEN, "text", "Flare");
    wall.click(".feed [data-slot=pin]");
    backup.waitForCount(".feed.pinned", 1);

    camera.close();
    stopNode(CONTROL, wall);
    stopNode(BACKUP, backup);
    venue.nodes.startNode(CONTROL);
    venue.nodes.startNode(BACKUP);
    wall.reloadPage();
    backup.reloadPage();
    wall.waitForCount(".feed.pinned", 1);
    backup.click(".feed.pinned [data-slot=pin]");
    wall.waitForCount(".feed.pinned", 0);
  }

  @Test
  void shouldKeepAMissingGuardsLastPositionWhenAllScreensRestart() throws Exception {
    venue.call(JOSE, "set_position", "x_m", 40, "y_m", 5, "source", "gps");
    Browser wall = openConsole(CONTROL);
    wall.waitForText("#roll-call [data-guard='3']", "gps position");

    venue.nodes.stopNode(JOSE);
    venue.nodes.stopNode(BACKUP);
    stopNode(CONTROL, wall);
    venue.nodes.getNetwork().setRadioBlocked(CONTROL, true);
    venue.nodes.getNetwork().setWallClockOffset(CONTROL, Duration.ofHours(3));
    venue.nodes.startNode(CONTROL);
    wall.reloadPage();
    wall.waitForText("#roll-call [data-guard='3']", "out of contact for 3 h");
    wall.waitForText("#roll-call [data-guard='3']", "gps position, 3 h old");
  }

  @Test
  @SuppressWarnings("try") // The microphone runs for the duration of the block.
  void shouldKeepAPagesTalkgroupsWhenASecondPageOpens() throws Exception {
    Browser first = openConsole(CONTROL);
    first.click("#talkgroups li:last-child button");
    first.waitForText("#talkgroups [aria-pressed=true]", "south");
    Browser second = openConsole(CONTROL);
    try (MediaSource microphone = MediaSource.startMicrophone(venue.nodes.connect(DEV), "south")) {
      first.waitForText("#talkers", "Dev on south");
      assertThat(second.getTexts("#talkers").toString()).doesNotContain("Dev");
    }
  }
}
