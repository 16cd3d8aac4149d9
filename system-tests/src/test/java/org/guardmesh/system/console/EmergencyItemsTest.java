package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.EVE;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.time.Duration;
import java.util.List;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.system.testing.Polling;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

/** Every emergency is an item of its own, with its own row, feed, marker, channel and outcome. */
class EmergencyItemsTest extends VenueTestBase {
  @Test
  void shouldShowThreeEmergenciesOfOneZoneSeparatelyOnBothScreens() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser backup = openConsole(BACKUP);
    String falseAlarm = venue.raiseEmergency(ANA, "pressed by mistake");
    venue.submit(ANA, "kind", "resolve", "type", "false_alarm", "subject", falseAlarm);
    for (int guard : List.of(ANA, BEN, JOSE)) {
      venue.startCamera(guard);
      venue.raiseEmergency(guard, guard == BEN ? "stabbing" : "fight");
    }
    for (Browser screen : List.of(wall, backup)) {
      screen.waitForCount(".feed.emergency[data-state=live]", 3);
      screen.waitForCount("#emergencies li", 3);
      assertThat(screen.getTexts("#markers span")).containsExactlyInAnyOrder("Ana", "Ben", "José");
    }

    wall.click(selectEmergency(BEN) + " [data-action=select]");
    wall.hold("#resolve");
    backup.waitForText("#incidents [data-sender='2']", "Resolved by control");
    backup.waitForText("#incidents [data-sender='1']", "False alarm");
    backup.waitForCount(".feed", 2);
    backup.waitForText("#escalation", "2 emergencies not acknowledged");

    wall.waitForText("#acknowledge-zone", "acknowledge 2 emergencies in north");
    wall.press("#acknowledge-zone");
    venue.raiseEmergency(BEN, "raised during the hold");
    wall.waitForHold();
    wall.release();
    backup.waitForText("#incident-summary", "3 open, 1 not acknowledged");
  }

  @Test
  @Gate
  void shouldOpenAFeedForASecondEmergencyAndForACameraThatReturns() throws Exception {
    Browser wall = openConsole(CONTROL);
    SocketClient camera = venue.startCamera(BEN);
    venue.raiseEmergency(BEN, "first");
    wall.waitForCount(".feed[data-state=live]", 1);
    wall.click("#emergencies [data-action=acknowledge]");
    wall.click(".feed [data-slot=close]:enabled");
    wall.waitForText("#cameras", "Ben");

    camera.close();
    wall.waitForCount("#unshown-emergencies", 0);
    venue.startCamera(BEN);
    wall.click(".feed[data-state=live] [data-slot=close]");
    wall.waitForCount(".feed", 0);

    venue.raiseEmergency(BEN, "second");
    wall.click(".feed[data-state=live] [data-slot=enlarge]");
    wall.waitForCount(".enlarged", 1);
    venue.raiseEmergency(EVE, "elsewhere");
    wall.waitForCount(selectTile(EVE), 1);
    wall.waitUntilUncovered(selectTile(EVE));
  }

  @Test
  void shouldSearchSingleAlertsAndHideNoEmergency() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.nodes.getNetwork().setWallClockOffset(JOSE, Duration.ofDays(-800));
    venue.submit(ANA, "text", "Queue at gate 14");
    venue.submit(JOSE, "text", "Lost child at gate 4");
    venue.submit(BEN, "text", "Spill");
    venue.raiseEmergency(BEN, "stabbing");
    wall.waitForCount("#incidents li", 3);
    for (String query : List.of("gate 4", "jose", "lost child")) {
      wall.replaceText("#search", query);
      assertThat(wall.getTexts("#incidents li"))
          .singleElement()
          .asString()
          .contains("José", "Lost child at gate 4")
          .containsPattern(
              "received \\w+ \\d+, \\d\\d:.* dated \\w+ \\d+, \\d{4}, .* by its sender");
    }

    venue.raiseEmergency(EVE, "car fire");
    wall.waitForCount("#emergencies li", 2);
    wall.click("#incidents [data-action=select]");
    wall.click("#resolve");
    wall.waitForText("#incidents", "Resolved by control");
    wall.waitForText("#incident-summary", "4 open, 4 not acknowledged");
  }

  @Test
  void shouldHearTwoEmergenciesOfOneZoneAtOnceAndTalkBackToOne() throws Exception {
    Browser wall = openConsole(CONTROL);
    List<Browser> handhelds = List.of(openConsole(ANA), openConsole(BEN));
    wall.waitForText("#link-status", "Connected");
    for (Browser handheld : handhelds) {
      handheld.hold("#emergency");
      handheld.waitForText("#live", "Mic open");
      // The talk button keeps the same channel open after the 10 s.
      handheld.waitForCondition(
          "document.querySelector('#talkgroup').value.startsWith('emergency')");
      handheld.press("#talk");
    }
    Polling.waitUntil(
        () ->
            assertThat(wall.getTexts("#talkers").toString())
                .contains("Ana on emergency", "Ben on emergency"));

    wall.click(selectEmergency(ANA) + " [data-action=select]");
    wall.press("#talk-back");
    handhelds.get(0).waitForText("#talk", "Preempted");
    handhelds.get(0).waitForText("#talk", "control on emergency");
    handhelds.get(1).waitForText("#talk", "Speak now");
  }
}
