package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.VenueTestBase.selectTile;
import static org.guardmesh.system.console.VenueTestBase.sendOrder;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.system.testing.Polling;
import org.junit.jupiter.api.Test;

/** What is open is heard and seen, devices recover, and a touch does only what the user meant. */
class AttentionTest extends SharedVenueTestBase {
  private static final String CONFIRM = "#orders [data-action=confirm]";

  @Test
  void shouldSoundAndChangeTheTitleWithoutThePagesTimers() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser handheld = openConsole(DEV);
    wall.evaluate("probe.stopTimers()");
    handheld.evaluate("probe.stopTimers()");

    venue.raiseEmergency(ANA, "fight");
    venue.giveOrder("south", "Evacuate");

    wall.waitForCondition(
        "probe.toneFrequenciesHz.includes(960) && document.title.startsWith('EMERGENCY')");
    handheld.waitForCondition(
        "probe.toneFrequenciesHz.includes(520) && document.title.startsWith('ORDER')");
    wall.evaluate("probe.toneFrequenciesHz.length = 0");
    wall.waitForCondition("probe.toneFrequenciesHz.includes(960)");
  }

  @Test
  void shouldNotCancelAnEmergencyByAScroll() throws Exception {
    Browser handheld = openConsole(ANA);
    venue.raiseEmergency(ANA, "fight");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.click("#own-emergencies button");

    handheld.swipeUpFrom("#own-emergencies button");

    assertThat(handheld.evaluate("probe.lastPress.defaultPrevented")).isEqualTo(false);
    venue.submit(ANA, "text", "after the scroll");
    handheld.waitForText("#alerts", "after the scroll");
    assertThat(handheld.getTexts("#own-emergencies li"))
        .singleElement()
        .asString()
        .contains("Delivered to command");
  }

  @Test
  void shouldConfirmOnlyAnOrderWhoseWholeTextWasInView() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.setViewport(SMALL_PHONE);
    String order =
        venue.giveOrder("north", "Evacuate now. Use the nearest exit. ".repeat(6) + "Not gate 4.");
    handheld.waitForText(CONFIRM, "Read more");
    Polling.waitUntil(
        () -> {
          if (!handheld.getTexts(CONFIRM).contains("Confirm")) {
            handheld.tap(CONFIRM);
          }
          assertThat(handheld.getTexts(CONFIRM)).containsExactly("Confirm");
        });
    assertThat(
            venue
                .nodes
                .connect(ANA)
                .call("get_alert_status", "id", "confirm-" + order)
                .has("error"))
        .isTrue();
    handheld.click(CONFIRM);
    handheld.waitForText("#alerts li:first-child", "Confirmed to command");
  }

  @Test
  void shouldListEachUnsentOrderWithItsRecipients() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.nodes.stopNode(CONTROL);
    try {
      wall.waitForText("#link-status", "Node not running");
      sendOrder(wall, "north", "Evacuate");
      sendOrder(wall, "south", "Evacuate");
      wall.waitForTexts("#unsent strong", "Order to north: Evacuate", "Order to south: Evacuate");
      wall.click("#unsent [data-action=discard]");
    } finally {
      venue.nodes.startNode(CONTROL);
    }
    wall.waitForText("#orders", "To south");
    assertThat(wall.getTexts("#orders li")).hasSize(1);
  }

  @Test
  void shouldResumeTheMicrophoneAndTheCameraDuringAnEmergency() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser handheld = openConsole(ANA);
    handheld.evaluate("probe.missingDevices = ['audio', 'video']");
    handheld.hold("#emergency");
    handheld.waitForText("#live", "Microphone unavailable");
    // The failure outlasts the 10 s for which an emergency opens the microphone.
    handheld.evaluate("probe.advanceClock(20000)");
    handheld.waitForHold();
    handheld.evaluate("probe.advanceClock(-20000)");

    handheld.evaluate("probe.missingDevices = []");
    wall.waitForText("#talkers", "Ana on emergency");
    wall.waitForCount(selectTile(ANA) + "[data-state=live]", 1);

    handheld.press("#talk");
    handheld.waitForText("#talk", "Speak now");
    handheld.evaluate("probe.tracks.splice(0).forEach(track => track.stop())");
    handheld.waitForCondition("probe.tracks.some(({kind}) => kind === 'audio')");
    handheld.waitForText("#talk", "Speak now");

    handheld.evaluate("probe.isMicrophoneMuted = true");
    handheld.waitForText("#talk", "Microphone unavailable");
    handheld.evaluate("probe.isMicrophoneMuted = false");
    handheld.waitForText("#talk", "Speak now");
  }

  @Test
  void shouldCountWhatIsOutOfViewOnALaptop() throws Exception {
    Browser wall = openConsole(CONTROL);
    SocketClient camera = venue.startCamera(BEN);
    for (int index = 0; index < 16; index++) {
      // Emergencies that are this far apart are an incident each.
      Map<String, ?> position = Map.of("x_m", 200 * index, "y_m", 0);
      String id =
          venue.submit(BEN, "emergency", true, "text", "case " + index, "position", position);
      venue.submit(CONTROL, "kind", "acknowledge", "subject", id);
    }
    for (int index = 0; index < 3; index++) {
      venue.submit(ANA, "text", "spill");
      venue.giveOrder("north", "Order " + index);
    }
    wall.waitForText("#incident-summary", "19 open, 3 not");
    wall.evaluate("document.querySelector('#emergencies').scrollTop = 9999");
    wall.type("#search", "case 7");
    wall.waitForText("#emergencies li:first-child", "case 7");
    wall.waitUntilUncovered("#emergencies li");

    wall.replaceText("#search", " ");
    wall.click("#emergencies [data-action=select]");
    wall.waitForCount("#detail", 1);
    wall.waitForText(
        "#incident-cue",
        (16 - countRowsInView(wall, "#emergencies li"))
            + " incidents, "
            + (3 - countRowsInView(wall, "#incidents li:not([data-state=resolved])"))
            + " open reports");
    wall.waitForText("#order-cue", "2 orders");
    wall.click(".feed [data-slot=close]:enabled");
    wall.click("#enlarge-map");
    wall.waitForCount("#map-panel.enlarged", 1);
    wall.waitUntilUncovered("#unshown-emergencies");
    camera.close();
  }

  @Test
  void shouldKeepTheBannerReadableInAFullHeader() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.raiseEmergency(ANA, "fight");
    venue.call(BEN, "start_call", "peer", CONTROL);
    wall.waitForCount("#escalation, #call", 2);
    venue.nodes.getNetwork().setDisconnected(CONTROL, true);
    wall.waitForText("#escalation", "as far as known");

    wall.waitForCondition(
        "[...document.querySelectorAll('#header > *, #call-status')].every(part => part.scrollWidth <= part.clientWidth + 1)");
    assertThat(wall.evaluateLong("document.querySelector('#header').offsetHeight")).isLessThan(130);
    venue.call(BEN, "end_call");
    venue.call(CONTROL, "end_call");
  }

  @Test
  void shouldShowAFeedWithItsCaptionBesideAnOrderOnASmallPhone() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.setViewport(SMALL_PHONE);
    venue.raiseEmergency(BEN, "fight");
    venue.giveOrder("north", "Close the gates");
    handheld.waitForCount("#orders li", 1);

    handheld.click("#nearby button");

    handheld.waitUntilUncovered("#feed figcaption");
    handheld.waitUntilUncovered("#close-feed");
  }

  /** Counts the rows whose upper three quarters are in view. */
  private static long countRowsInView(Browser page, String selector) {
    return page.evaluateLong(
        "[...document.querySelectorAll('%s')].filter(row => (({x, y, width, height}) => row.contains(document.elementFromPoint(x + width / 2, y + height * 0.75)))(row.getBoundingClientRect())).length"
            .formatted(selector));
  }

  @Test
  void shouldCountAndRevealWhatIsOutOfViewOnASmallPhone() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.setViewport(SMALL_PHONE);
    handheld.hold("#emergency");
    venue.raiseEmergency(BEN, "fight");
    handheld.click("#nearby button");
    venue.giveOrder("north", "Close the gates");
    venue.giveOrder("north", "Hold your position");

    handheld.waitForText("#overflow-cue", "order");
    Set<String> hiddenSelectors =
        new HashSet<>(
            List.of(
                "#own-emergencies li",
                "#orders li:first-child button",
                "#orders li:last-child button",
                "#nearby li",
                "#feed figcaption"));
    Polling.waitUntil(
        () -> {
          handheld.click("#overflow-cue");
          hiddenSelectors.removeIf(
              selector ->
                  handheld.evaluate("probe.isUncovered(arguments[0])", selector).equals(true));
          assertThat(hiddenSelectors).isEmpty();
        });
    handheld.waitUntilUncovered("#emergency");
    handheld.waitUntilUncovered("#talk");
  }
}
