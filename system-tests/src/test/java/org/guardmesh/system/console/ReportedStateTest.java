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
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

/** A page claims only what has happened. */
class ReportedStateTest extends VenueTestBase {
  @Test
  @Gate
  void shouldSayThatNothingHasReachedCommandWhileOutOfRange() throws Exception {
    Browser handheld = openConsole(ANA);
    venue.giveOrder("north", "Evacuate");
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.waitForText("#orders", "Evacuate");
    handheld.waitForText("#live", "LIVE");

    venue.nodes.getNetwork().setRadioBlocked(ANA, true);
    handheld.waitForText("#live", "Camera on, nobody in range");
    handheld.hold("#emergency");
    handheld.waitForText("#live", "Not heard: nobody is in range");
    handheld.press("#talk");
    handheld.waitForText("#talk", "Not heard: nobody is in range");
    handheld.release();
    handheld.click("#orders [data-action=confirm]");
    handheld.hold("#own-emergencies button");
    handheld.reloadPage();
    handheld.waitForText("#own-emergencies", "Cancelling: command does not know yet");
    handheld.waitForText("#alerts", "Confirming: command does not know yet");

    venue.nodes.getNetwork().setRadioBlocked(ANA, false);
    handheld.waitForText("#alerts", "Confirmed to command");
    handheld.waitForText("#alerts .progress", "False alarm");
    handheld.waitForCount("#own-emergencies li", 0);
  }

  @Test
  void shouldCountOnlyOpenPagesAndWarnWhenNoGuardIsReached() throws Exception {
    openConsole(ANA);
    Browser wall = openConsole(CONTROL);
    wall.waitForText("#roll-call [data-guard='2']", "no page open");
    wall.waitForText("#roll-summary", "1 of 5 in contact");
    wall.waitForText("#header[data-state=ok]", "Connected");

    venue.nodes.getNetwork().setRadioBlocked(CONTROL, true);
    venue.nodes.getNetwork().setRadioBlocked(BACKUP, true);
    wall.waitForText("#header[data-state=down]", "No guard is reached");
    wall.press("#emergency-call");
    wall.waitForText("#emergency-call", "nobody is in range");
  }

  @Test
  void shouldReloadWithTheNodeDownAndCancelAQueuedEmergency() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.waitForCondition(
        "navigator.serviceWorker.ready.then(() => caches.match(location.href)).then(Boolean)");
    stopNode(ANA, handheld);
    handheld.reloadPage();
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Not saved yet: the node is not running");
    assertThat(handheld.getTexts("#live").get(0))
        .contains("node not running")
        .doesNotContain("LIVE", "Mic open");

    handheld.hold("#own-emergencies button");
    handheld.waitForCount("#own-emergencies li, #live", 0);
    sendReport(handheld, "row 14");
    handheld.evaluate("probe.advanceClock(11 * 60000)");
    venue.nodes.startNode(ANA);
    handheld.waitForText("#alerts", "Delivered to command");
    assertThat(handheld.getTexts("#alerts li"))
        .singleElement()
        .asString()
        .contains("row 14", "dated");
    assertThat(venue.readKinds(ANA)).containsExactly("alert");
  }

  @Test
  void shouldCancelADiscardedReportThatTheNodeHadAccepted() throws Exception {
    Browser handheld = openConsole(ANA);
    Browser wall = openConsole(CONTROL);
    // The node accepts the report, but the page gets no reply, as if the node had paused.
    handheld.evaluate("probe.dropRepliesAfter('submit_alert')");
    sendReport(handheld, "row 14");
    wall.waitForText("#incidents", "row 14");
    stopNode(ANA, handheld);
    handheld.click("#unsent [data-action=discard]");
    handheld.waitForText("#unsent", "Cancelling: the node may already have sent it");

    venue.nodes.startNode(ANA);
    handheld.reloadPage();
    wall.waitForText("#incidents", "False alarm");
    handheld.waitForCount("#unsent li", 0);
  }

  @Test
  void shouldSendNoOrderThatWasDiscardedOrHasWaitedTooLong() throws Exception {
    Browser wall = openConsole(CONTROL);
    stopNode(CONTROL, wall);
    sendOrder(wall, "south", "Discarded");
    wall.click("#unsent [data-action=discard]");
    sendOrder(wall, "north", "Evacuate");
    wall.evaluate("probe.advanceClock(11 * 60000)");
    venue.nodes.startNode(CONTROL);
    wall.waitForText("#incident-summary", "0 not acknowledged");
    wall.waitForText("#unsent", "Not sent: written 11 min ago");
    assertThat(venue.readKinds(CONTROL)).isEmpty();

    wall.hold("#unsent [data-action=renew]");
    wall.waitForText("#orders", "Evacuate");
    assertThat(venue.readKinds(CONTROL)).containsExactly("order");
  }

  @Test
  void shouldShowADeliveredReportAsDeliveredAfterALostDisk() throws Exception {
    Browser handheld = openConsole(ANA);
    sendReport(handheld, "row 14");
    handheld.waitForText("#alerts", "Delivered to command");
    stopNode(ANA, handheld);
    Path dataDirectory = venue.nodes.getConfigFile(ANA).resolveSibling("data");
    Files.move(dataDirectory, dataDirectory.resolveSibling("lost"));
    venue.nodes.startNode(ANA);
    venue.openConsole(handheld, ANA);
    handheld.waitForText("#alerts", "Delivered to command");
  }

  @Test
  void shouldKeepAnEmergencysVideoThroughARotationAnInterruptionAndAReload() throws Exception {
    Browser handheld = openConsole(ANA);
    Browser wall = openConsole(CONTROL);
    String isPortrait =
        "(canvas => canvas && canvas.height > canvas.width)(document.querySelector('.feed[data-state=live] canvas')) === ";
    handheld.evaluate("probe.rotateCamera(0)");
    handheld.hold("#emergency");
    wall.waitForCondition(isPortrait + false);
    handheld.evaluate("probe.rotateCamera(90)");
    wall.waitForCondition(isPortrait + true);
    assertThat(handheld.evaluateLong("probe.tracks.filter(({kind}) => kind === 'video').length"))
        .as("camera starts")
        .isOne();

    // The system can end the tracks of a page in the background.
    handheld.evaluate("probe.tracks.forEach(track => track.stop()), probe.rotateCamera(0)");
    handheld.waitForCondition("probe.toneFrequenciesHz.includes(220)");
    wall.waitForCondition(isPortrait + false);

    handheld.evaluate("probe.rotateCamera(90)");
    wall.waitForCondition(isPortrait + true);
    handheld.reloadPage();
    handheld.waitForText("#live", "LIVE");
    wall.waitForCondition(isPortrait + false);
  }

  @Test
  void shouldMapAnEmergencyAtItsPositionAndMarkStaleAndDistantOnes() throws Exception {
    venue.call(ANA, "set_position", "x_m", 11, "y_m", 0, "source", "gps");
    venue.call(DEV, "set_position", "x_m", 80, "y_m", 0, "age_ms", Duration.ofHours(3).toMillis());
    venue.call(JOSE, "set_position", "x_m", 5000, "y_m", 0);
    Browser wall = openConsole(CONTROL);
    for (int guard : List.of(ANA, BEN, JOSE)) {
      venue.raiseEmergency(guard, "fight");
    }
    wall.waitForText("#markers li:not(.approximate) span", "Ana");
    wall.waitForText("#markers .approximate span", "Ben");
    String getX =
        "[...document.querySelectorAll('#markers button')].find(({ariaLabel}) => ariaLabel === '%s').getBoundingClientRect().x";
    // Ana is 1 m east of Ben's post, and 41 m from her own.
    assertThat(wall.evaluateLong(getX.formatted("Ana") + " - " + getX.formatted("Ben")))
        .isBetween(1L, 3L);
    wall.waitForText("#markers .outside span", "José, 48");
    wall.waitForText("#map-outside", "1 guard off the map");

    wall.type("#guard-search", "dev");
    wall.waitForText("#markers .approximate[data-state=guard] span", "Dev, 3 h ago");
    wall.waitForText("#map-scale", "20 m");
    wall.click("#zoom-in");
    wall.click("#zoom-in");
    wall.waitForText("#map-scale", "10 m");
  }
}
