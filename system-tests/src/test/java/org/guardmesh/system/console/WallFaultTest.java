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
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;

/** The wall's claims and the operator's choices through outages and clock steps. */
class WallFaultTest extends VenueTestBase {
  @Test
  void shouldEscalateAfterTheScreensClockStepsBack() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.raiseEmergency(ANA, "fight");
    wall.waitForText("#escalation", "not acknowledged");

    venue.nodes.getNetwork().setWallClockOffset(CONTROL, Duration.ofHours(-1));

    wall.waitForCount("#escalation[data-state=escalated]", 1);
    wall.waitForText("#emergencies", "Unanswered for");
    long toneCount = wall.evaluateLong("probe.toneFrequenciesHz.length");
    wall.waitForCondition("probe.toneFrequenciesHz.length > " + toneCount);
  }

  @Test
  void shouldMarkRecordsThatOnlyTheOtherScreenHas() throws Exception {
    Browser wall = openConsole(CONTROL);
    String alertId = venue.raiseEmergency(ANA, "fight");
    venue.giveOrder("north", "Evacuate");
    wall.waitForCount("#emergencies li, #orders li", 2);
    venue.nodes.getNetwork().setRadioBlocked(CONTROL, true);
    venue.nodes.getNetwork().setRadioBlocked(BACKUP, true);

    wall.hold("#orders [data-action=end]");
    venue.resolve(CONTROL, alertId);
    venue.giveOrder("south", "Close the gates");

    wall.waitForCount("#orders li", 2);
    wall.waitForText("#orders li:first-child", "Not delivered");
    wall.waitForText("#orders li:last-child", "Ended here. Not delivered");
    wall.waitForText("#incidents", "Resolved by control. Not delivered");
  }

  @Test
  void shouldKeepOpenedAndClosedFeedsThroughAnOutage() throws Exception {
    Browser wall = openConsole(CONTROL);
    for (int deviceId : List.of(ANA, BEN, JOSE)) {
      venue.startCamera(deviceId);
    }
    venue.submit(BEN, "text", "queue");
    wall.click(selectTile(BEN) + " [data-slot=close]");
    wall.waitForCount("#cameras li", 3);
    wall.click("#cameras button");
    wall.waitForCount(selectTile(ANA), 1);

    stopNode(CONTROL, wall);
    wall.evaluate("probe.advanceClock(60000)");
    wall.evaluate("probe.collectTexts('#tiles', 1500)"); // Spans a render.
    venue.nodes.startNode(CONTROL);

    wall.waitForText("#cameras", "Ben");
    wall.waitForCount(selectTile(ANA) + "[data-state=live]", 1);
    assertThat(wall.getTexts(".feed")).hasSize(1);
  }

  @Test
  void shouldReopenAClosedFeedWhoseCameraRestartsDuringAnOutage() throws Exception {
    Browser wall = openConsole(CONTROL);
    SocketClient camera = venue.startCamera(BEN);
    venue.submit(BEN, "text", "queue");
    wall.click(selectTile(BEN) + "[data-state=live] [data-slot=close]");
    wall.waitForText("#cameras", "Ben");

    stopNode(CONTROL, wall);
    camera.close();
    Waits.waitUntil("the camera is off", () -> venue.call(BEN, "get_feeds").get("feeds").isEmpty());
    venue.startCamera(BEN);
    venue.nodes.startNode(CONTROL);

    wall.waitForCount(selectTile(BEN) + "[data-state=live]", 1);
  }

  @Test
  void shouldQualifyWaitsAndSilencesAfterItsOwnOutage() throws Exception {
    Browser wall = openConsole(CONTROL);
    String contact = "#roll-call [data-guard='5'] [data-slot=contact]";
    wall.waitForText(contact, "ago");
    // A contact is stored within a second of its report.
    Waits.waitUntil(
        "the report is 2 s old", () -> wall.getTexts(contact).toString().matches(".*[2-9].*"));
    stopNode(CONTROL, wall);
    venue.nodes.stopNode(EVE);
    venue.raiseEmergency(ANA, "fight");
    Waits.waitUntil(
        "the outage exceeds the roll call's timeout",
        () -> venue.call(BACKUP, "get_contacts").findValuesAsText("in_contact").contains("false"));
    wall.evaluate(
        """
        new MutationObserver(() => {
          const text = document.querySelector(arguments[0])?.textContent;
          const isConnected = document.querySelector('#link-status').textContent === 'Connected';
          if (isConnected) window.firstSilenceText ??= text;
        }).observe(document.body, {subtree: true, childList: true})""",
        contact);

    venue.nodes.startNode(CONTROL);

    wall.waitForText("#escalation", "since receipt");
    wall.waitForText("#emergencies [data-slot=origin]", "dated");
    wall.waitForCondition("window.firstSilenceText !== undefined");
    assertThat(wall.evaluate("window.firstSilenceText")).asString().startsWith("last heard");
    wall.waitForText(contact, "out of contact for");
  }

  @Test
  void shouldNotLetAQueuedResolutionReplaceThePublishedOne() throws Exception {
    Browser wall = openConsole(CONTROL);
    String alertId = venue.submit(ANA, "text", "queue");
    wall.click("#incidents [data-action=select]");
    stopNode(CONTROL, wall);
    wall.click("#resolve");
    wall.waitForText("#unsent", "Resolution");
    wall.waitForHold();
    venue.resolve(BACKUP, alertId);

    venue.nodes.startNode(CONTROL);

    Waits.waitUntil("the screen has both resolutions", () -> venue.readKinds(CONTROL).size() == 3);
    venue.submit(ANA, "text", "later report");
    wall.waitForText("#incidents", "later report");
    wall.waitForText("#incidents", "Resolved by backup");
  }

  @Test
  void shouldShowTheEndOfAnOrderThatSoundedBetweenTwoRenders() throws Exception {
    Browser handheld = openConsole(BEN);
    handheld.waitForText("#link-status", "Command connected");
    // Holds back the order until its end arrives, and then delivers both events in one task.
    handheld.addStartupScript(
        """
        const {set} = Object.getOwnPropertyDescriptor(WebSocket.prototype, 'onmessage');
        const heldEvents = [];
        Object.defineProperty(WebSocket.prototype, 'onmessage', {
          set(listener) {
            set.call(this, listener && (event => {
              if (/"kind":"order"/.test(event.data)) return window.heldCount = heldEvents.push(event);
              if (/"kind":"resolve"/.test(event.data)) heldEvents.splice(0).forEach(listener);
              listener(event);
            }));
          }
        });""");
    handheld.reloadPage();
    handheld.waitForText("#link-status", "Command connected");

    String orderId = venue.giveOrder("north", "Evacuate");
    handheld.waitForCondition("window.heldCount > 0");
    venue.resolve(CONTROL, orderId);

    handheld.waitForText("#orders", "ORDER ENDED");
  }

  @Test
  void shouldUpdateTheMapCaptionUnderARestingPointer() throws Exception {
    Browser wall = openConsole(CONTROL);
    wall.waitForText("#roll-call [data-guard='5']", "ago");
    wall.waitForCondition(
        """
        (map => {
          const {x, y, width, height} = map.getBoundingClientRect();
          return Array.from({length: width}).some((_, offset) => {
            map.dispatchEvent(
              new PointerEvent('pointermove', {clientX: x + offset, clientY: y + height / 2}));
            const isOverGuard = document.querySelector('#map-caption').textContent.includes('Eve');
            window.hoverCount = isOverGuard ? window.hoverCount + 1 : 0;
            return window.hoverCount > 8;
          });
        })(document.querySelector('#map'))""");

    venue.nodes.stopNode(EVE);

    wall.waitForText("#map-caption", "Eve · car-park · out of contact for");
  }
}
