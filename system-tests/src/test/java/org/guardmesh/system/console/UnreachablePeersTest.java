package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.VenueTestBase.selectEmergency;
import static org.guardmesh.system.console.VenueTestBase.selectTile;
import static org.guardmesh.system.console.VenueTestBase.sendOrder;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.EVE;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

/** With a guard or the other screen out of reach, a page says what it cannot know. */
class UnreachablePeersTest extends SharedVenueTestBase {
  @Test
  @Gate
  void shouldGiveNoAllClearWhileCutOffOrDownOrOnAnEmptyDisk() throws Exception {
    Browser wall = openConsole(BACKUP);
    Browser handheld = openConsole(EVE);
    venue.nodes.getNetwork().setDisconnected(BACKUP, true);
    venue.nodes.getNetwork().setDisconnected(EVE, true);
    venue.raiseEmergency(ANA, "unseen fight");
    assertNoAllClear(wall);
    handheld.waitForText("#content", "Not up to date");

    venue.nodes.stopNode(BACKUP);
    try {
      wall.reloadPage();
      wall.waitForText("#link-status", "Node not running");
      assertNoAllClear(wall);
      Path dataDirectory = venue.nodes.getConfigFile(BACKUP).resolveSibling("data");
      Files.move(dataDirectory, dataDirectory.resolveSibling("lost"));
    } finally {
      venue.nodes.startNode(BACKUP);
    }
    wall.waitForText("#link-status", "Out of contact");
    assertNoAllClear(wall);

    venue.nodes.getNetwork().setDisconnected(BACKUP, false);
    venue.nodes.getNetwork().setDisconnected(EVE, false);
    wall.waitForText("#incident-summary", "1 open, 1 not acknowledged");
  }

  @Test
  void shouldMarkWhatACutOffScreenHasNotDelivered() throws Exception {
    Browser wall = openConsole(BACKUP);
    venue.raiseEmergency(ANA, "fight");
    venue.raiseEmergency(BEN, "fire");
    venue.giveOrder("north", "Close the gates");
    wall.waitForCount("#emergencies li, #orders li", 3);
    venue.nodes.getNetwork().setDisconnected(BACKUP, true);

    wall.click(selectEmergency(ANA) + " [data-action=acknowledge]");
    wall.waitForText(selectEmergency(ANA), "Acknowledged");
    wall.click(selectTile(BEN) + " [data-slot=pin]");
    wall.hold("#orders [data-action=end]");
    sendOrder(wall, "south", "Evacuate");
    wall.click(selectEmergency(BEN) + " [data-action=select]");
    wall.hold("#resolve");
    wall.waitForText("#detail", "Resolved by backup. Not delivered");
    wall.reloadPage();
    wall.waitForText(selectEmergency(ANA), "Acknowledged by backup. Not delivered");
    wall.waitForText("#orders li:first-child", "Not delivered");
    wall.waitForText("#orders li:last-child", "Ended here. Not delivered");
    wall.waitForText("#pin-notice", "not delivered");
    wall.waitForText("#incident-notice", "3 responses not delivered");

    venue.nodes.getNetwork().setDisconnected(BACKUP, false);
    wall.waitForTexts(selectEmergency(ANA) + " .progress", "Acknowledged by backup");
    wall.waitForCount("#pin-notice, #orders [data-slot=delivery]", 0);
    venue.call(BACKUP, "set_pinned", "source", BEN, "pinned", false);
  }

  @Test
  void shouldWarnWhileTalkingToAGuardWhoCannotHear() throws Exception {
    Browser wall = openConsole(CONTROL);
    openConsole(ANA);
    venue.raiseEmergency(ANA, "fight");
    wall.click("#emergencies [data-action=select]");
    wall.press("#talk-back");
    wall.waitForText("#talk-back", "Speak now");
    venue.nodes.getNetwork().setDisconnected(ANA, true);
    wall.waitForText("#talk-back", "may not be heard");
    wall.release();

    wall.type("#talkgroup", "south");
    wall.press("#talk");
    wall.waitForText("#talk", "No member is in contact");
  }

  @Test
  void shouldNameWhoIsNotHeardWhileTheScreenItselfIsInSync() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.nodes.connect(EVE).call("subscribe_alerts");
    venue.submit(CONTROL, "kind", "acknowledge", "subject", venue.raiseEmergency(EVE, "fall"));
    wall.click(selectEmergency(EVE) + " [data-action=select]");
    wall.click("#watch");
    wall.waitForText("#roll-summary", "1 of 5 in contact");
    wall.waitForTexts("#incident-summary", "1 open, 0 not acknowledged");
    venue.nodes.getNetwork().setDisconnected(BACKUP, true);
    venue.nodes.getNetwork().setDisconnected(EVE, true);
    wall.click(selectTile(EVE) + " [data-slot=pin]");

    wall.waitForText("#roll-call [data-guard='5']", "last heard");
    assertThat(wall.getTexts("#roll-summary")).containsExactly("0 of 5 in contact");
    wall.waitForText(selectEmergency(EVE), "The guard is out of contact");
    wall.waitForTexts("#incident-notice", "May be incomplete: backup, 1 guard not heard");
    wall.waitForText("#incident-summary", "1 open known");
    wall.waitForTexts("#order-summary", "0 open known");
    wall.waitForText("#pin-notice", "not yet known to have reached backup");

    venue.nodes.getNetwork().setDisconnected(BACKUP, false);
    venue.nodes.getNetwork().setDisconnected(EVE, false);
    wall.waitForCount("#pin-notice, #incident-notice", 0);
    venue.call(CONTROL, "set_pinned", "source", EVE, "pinned", false);
  }

  @Test
  void shouldNoticeLostRadiosBeforeRollCallWhileTheLanKeepsTheScreenInSync() throws Exception {
    Browser wall = openConsole(BACKUP);
    venue.giveOrder("north", "Close the gates");
    wall.waitForCount("#orders li", 1);
    venue.nodes.getNetwork().setRadioBlocked(BACKUP, true);
    // Longer than the interval of roll call: the guards still answer through the other screen.
    assertThat(wall.evaluate("probe.collectTexts('#link-status', 8000)"))
        .isEqualTo(List.of("Connected"));

    venue.nodes.getNetwork().setRadioBlocked(CONTROL, true);
    wall.hold("#orders [data-action=end]");

    wall.waitForTexts("#link-status", "Not up to date: no guard answers");
    wall.press("#emergency-call");
    wall.waitForText("#emergency-call", "May not be heard");
    wall.waitForText("#orders", "Ended here. Not delivered");
    venue.nodes.getNetwork().setRadioBlocked(CONTROL, false);
    wall.waitForCount("#orders li", 0);
  }

  @Test
  void shouldNotClaimWhatAnUnreachableScreenHasLeftUndone() throws Exception {
    Browser wall = openConsole(BACKUP);
    openConsole(CONTROL);
    String alert = venue.raiseEmergency(ANA, "fight");
    wall.waitForCount("#emergencies li", 1);
    wall.press("#talk");
    wall.waitForText("#talk", "Speak now");

    venue.nodes.getNetwork().setDisconnected(CONTROL, true);
    venue.submit(CONTROL, "kind", "acknowledge", "subject", alert);

    wall.waitForText("#emergencies", "as far as known");
    wall.waitForText("#escalation", "as far as known");
    wall.waitForText("#talk", "No member is in contact");
    assertThat(wall.getTexts("#roll-call [data-slot=contact]"))
        .hasSize(5)
        .allMatch(text -> text.endsWith("s ago"));
  }

  @Test
  void shouldWarnOnEveryTalkgroupInAnIslandOfGuards() throws Exception {
    Browser handheld = openConsole(EVE);
    venue.nodes.getNetwork().setDisconnected(JOSE, true);
    handheld.type("#talkgroup", "north");

    handheld.press("#talk");

    handheld.waitForText("#talk", "Only nearby guards may hear");
  }

  @Test
  void shouldWarnThatASuspendedDeviceGetsNeitherSpeechNorAnAcknowledgement() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.raiseEmergency(ANA, "fight");
    wall.click("#emergencies [data-action=select]");
    venue.call(CONTROL, "set_suspended", "device", ANA);
    try {
      wall.click("#acknowledge");
      wall.waitForText("#emergencies", "The guard's device is suspended");
      wall.press("#talk-back");
      wall.waitForText("#talk-back", "Not heard: the device is suspended");
    } finally {
      venue.call(CONTROL, "set_suspended", "device", ANA, "suspended", false);
    }
  }

  @Test
  void shouldClearDisconnectionTextsOnceTheNodeRunsAgain() throws Exception {
    Browser wall = openConsole(BACKUP);
    venue.raiseEmergency(ANA, "fight");
    wall.click("#emergencies [data-action=select]");
    venue.nodes.stopNode(BACKUP);
    try {
      wall.waitForText(selectTile(ANA), "node is not running");
      // Longer than the refresh interval of the nearest guards, so that one request fails.
      wall.evaluate("new Promise(resolve => setTimeout(resolve, 3500))");
      wall.evaluate("['watch', 'get_nearest_guards'].forEach(probe.dropRequests)");
    } finally {
      venue.nodes.startNode(BACKUP);
    }

    wall.waitForTexts("#link-status", "Connected");
    assertThat(wall.getTexts("#tiles, #dispatch"))
        .hasSize(2)
        .noneMatch(text -> text.contains("node is not"));
  }

  @Test
  void shouldMarkStaffChangesUntilTheDeviceReports() throws Exception {
    Browser wall = openConsole(BACKUP);
    String row = "#roll-call [data-guard='" + ANA + "']";
    venue.submit(BACKUP, "kind", "acknowledge", "subject", venue.raiseEmergency(ANA, "fight"));
    wall.waitForTexts("#emergencies .progress", "Acknowledged by backup");
    venue.nodes.getNetwork().setDisconnected(BACKUP, true);
    wall.type("#guard-search", "Ana");
    wall.click(row + " [data-action=manage]");
    try {
      wall.hold("#suspend-guard");
      wall.waitForText(row, "suspended");
      wall.reloadPage();
      wall.waitForText(row, "Change may not have arrived");
      wall.waitForText("#emergencies", "is suspended. Change may not have arrived");

      venue.nodes.getNetwork().setDisconnected(BACKUP, false);
      wall.waitForCondition("!document.body.innerText.includes('may not have arrived')");
    } finally {
      venue.call(BACKUP, "set_suspended", "device", ANA, "suspended", false);
      venue.nodes.getNetwork().setDisconnected(BACKUP, false);
      Waits.waitUntil(
          "the device is reinstated",
          () -> !venue.call(ANA, "get_roster").findValuesAsText("suspended").contains("true"));
    }
  }

  @Test
  void shouldSayThatADelayedEmergencyIsTimedFromItsReceipt() throws Exception {
    Browser wall = openConsole(CONTROL);

    venue.submit(BEN, "emergency", true, "age_ms", 30_000);

    wall.waitForText("#escalation", "s since receipt");
  }

  @Test
  void shouldNotPreferAnOlderPositionBetweenPolls() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.call(BEN, "set_position", "x_m", 10, "y_m", 0, "level", 5);
    wall.waitForHold();
    venue.submit(BEN, "emergency", true, "position", Map.of("x_m", 10, "y_m", 0, "level", 2));
    wall.waitForText("#roll-call", "level 5");
    wall.waitForText("#markers", "level 2");

    assertThat(wall.evaluate("probe.collectTexts('#markers', 4000)").toString())
        .doesNotContain("level 5");
  }

  private static void assertNoAllClear(Browser wall) {
    wall.waitForText("#incident-panel", "Not up to date");
    for (String summary : List.of("#order-summary", "#roll-summary", "#load-summary")) {
      wall.waitForTexts(summary, "not up to date");
    }
    wall.waitForText("#recorder-status", "unknown");
    assertThat(wall.getTexts("body").get(0))
        .doesNotContain("0 open", "No alerts", "No feed is open");
  }
}
