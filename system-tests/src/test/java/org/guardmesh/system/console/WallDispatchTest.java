package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.EVE;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.util.List;
import java.util.Map;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** Whom the wall sends or moves, and which location it names. */
class WallDispatchTest extends StaffVenueTestBase {
  @Test
  void shouldRankByPostAndOmitAnAbandonedHandheld() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    for (int deviceId : List.of(ANA, JOSE, DEV)) {
      venue.nodes.connect(deviceId).call("subscribe_alerts");
    }
    signIn(JOSE, "Priya");
    // Dev is two hops from the sender, but has the post nearest to the reported position.
    venue.submit(BEN, "emergency", true, "position", Map.of("x_m", 75, "y_m", 0));
    wall.click("#emergencies [data-action=select]");
    wall.waitForTexts("#nearest [data-slot=name]", "Dev", "Priya", "Ana");
    wall.waitForText("#nearest", "15 m if at post");

    signIn(ANA, "Priya");

    wall.waitForTexts("#nearest [data-slot=name]", "Dev", "Priya");
  }

  @Test
  void shouldIgnoreTheHopsToAReporterWhoHasLeftTheIncident() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    for (int deviceId : List.of(BEN, JOSE, DEV)) {
      venue.nodes.connect(deviceId).call("subscribe_alerts");
    }
    venue.call(ANA, "set_position", "x_m", 500, "y_m", 0, "age_ms", 60_000);
    Waits.waitUntil(
        "command has the older position",
        () ->
            venue.call(CONTROL, "get_contacts").findValues("x_m").stream()
                .anyMatch(x -> x.asInt() == 500));
    venue.submit(ANA, "text", "fight", "position", Map.of("x_m", 1000, "y_m", 0, "age_ms", 30_000));
    wall.click("#incidents [data-action=select]");
    wall.waitForText("#nearest", "radio hop");

    venue.call(ANA, "set_position", "x_m", 0, "y_m", 0);

    wall.waitForTexts(
        "#nearest [data-slot=distance]",
        "910 m if at post",
        "953 m if at post",
        "990 m if at post");
  }

  @Test
  void shouldIgnoreTheHopsToAReporterWhoHasLeftWithoutANewPosition() throws Exception {
    venue.nodes.connect(BEN).call("subscribe_alerts");
    Browser wall = openConnectedConsole(CONTROL);
    venue.submit(ANA, "text", "fight", "position", Map.of("x_m", 1000, "y_m", 0));
    wall.click("#incidents [data-action=select]");
    wall.waitForText("#nearest", "radio hop");

    KnownIssues.expectFailure(
        "wall-14",
        () ->
            assertThat(wall.getTexts("#nearest [data-slot=distance]"))
                .containsExactly("990 m if at post"));
  }

  @Test
  void shouldCountHopsFromTheSpareOfAnEmergencysAuthor() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    for (int deviceId : List.of(JOSE, DEV)) {
      venue.nodes.connect(deviceId).call("subscribe_alerts");
    }
    signIn(ANA, "Priya");
    venue.submit(
        ANA, "emergency", true, "position", Map.of("x_m", 1000, "y_m", 0, "age_ms", 30_000));
    signIn(EVE, "Priya");
    wall.waitForText("#roll-call [data-guard='5']", "Priya");
    wall.click("#emergencies [data-action=select]");
    // The alert's position is still in use, and José lies between Ana's handheld and Dev.
    wall.waitForTexts("#nearest [data-slot=name]", "José", "Dev");

    venue.call(EVE, "set_position", "x_m", 1000, "y_m", 0);

    wall.waitForText("#nearest", "Dev\n1 radio hop");
  }

  @Test
  void shouldMoveThePersonButSuspendTheDeviceAfterASignInOnASpare() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    signIn(ANA, "Priya");
    wall.waitForText("#roll-call", "Priya");
    wall.type("#guard-search", "Priya");
    wall.waitForCount("#roll-call li", 1);
    wall.click("#roll-call [data-guard='1'] [data-action=manage]");
    wall.waitForText("#guard-title", "Priya");
    wall.type("#guard-zone", "car-park");
    signIn(BEN, "Priya");
    wall.waitForText("#guard-device", "nobody signed in");
    wall.waitForText("#roll-call [data-guard='2']", "Priya");

    wall.hold("#move-guard");
    wall.waitForText("#roll-call [data-guard='2']", "Priya · car-park");
    wall.hold("#suspend-guard");
    wall.waitForTexts("#guard-device", "Ana · nobody signed in · suspended");
  }

  @Test
  void shouldAddressAQueuedOrderToThePersonThatTheOperatorChose() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    signIn(ANA, "Priya");
    wall.waitForText("#roll-call", "Priya");
    wall.type("#guard-search", "Priya");
    wall.waitForCount("#roll-call li", 1);
    wall.click("#roll-call [data-action=order]");
    wall.type("#order-text", "Go to gate 4");
    // Delays the request, as the socket of a paused node does.
    wall.evaluate(
        """
        void (send => WebSocket.prototype.send = function (message) {
          if (/submit_alert/.test(message)) window.sendDelayed = () => send.call(this, message);
          else send.call(this, message);
        })(WebSocket.prototype.send)""");
    wall.hold("#send-order");
    signIn(BEN, "Priya");
    signIn(ANA, "Quinn");

    wall.evaluate("sendDelayed()");

    wall.waitForText("#orders", "Go to gate 4");
    var staffIds = venue.call(CONTROL, "read_alerts").findValuesAsText("staff_id");
    assertThat(staffIds).containsExactly("Priya");
  }

  @Test
  void shouldNameTheLatestReportedLocation() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    venue.nodes.connect(DEV).call("subscribe_alerts");
    venue.submit(BEN, "emergency", true, "position", Map.of("x_m", 10, "y_m", 0, "level", 1));
    wall.waitForText("#emergencies", "north, level 1");
    wall.click("#emergencies [data-action=select]");

    Waits.waitUntil(
        "the map follows the guard",
        () -> {
          venue.call(BEN, "set_position", "x_m", 85, "y_m", 0, "level", 3);
          return wall.getTexts("#markers span").contains("Ben, level 3");
        });

    String expected = "75 m from post (assigned to north), level 3";
    wall.waitForText("#emergencies", expected);
    wall.click("#nearest [data-action=order]");
    wall.hold("#send-order");
    wall.waitForText("#orders", "Go to Ben " + expected);
  }

  @Test
  void shouldGiveTheDistanceToAnOrdersDestinationAtAnyAge() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    Map<String, Integer> position = Map.of("x_m", 200, "y_m", 0, "age_ms", 300_000);

    venue.submit(CONTROL, "kind", "order", "subject", "@" + ANA, "position", position);

    handheld.waitForText("#orders", "about 230");
  }

  @Test
  void shouldSearchLetteredGatesAndListTheLowestBatteryFirst() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    for (int deviceId = ANA; deviceId <= EVE; deviceId++) {
      venue.nodes.connect(deviceId).call("subscribe_alerts");
    }
    venue.call(ANA, "set_battery", "percent", 20);
    venue.call(BEN, "set_battery", "percent", 7);
    for (String text : List.of("Lost child at Gate A", "Broken seat at Gate B")) {
      venue.submit(ANA, "text", text);
    }
    wall.waitForCount("#incidents li", 2);

    wall.type("#search", "Gate A");

    wall.waitForTexts("#incidents [data-slot=text]", "Lost child at Gate A");
    wall.waitForText("#roll-summary", "5 of 5");
    wall.waitForTexts("#roll-call [data-slot=battery].warning", "battery 7%", "battery 20%");
  }
}
