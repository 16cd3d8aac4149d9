package org.guardmesh.system.console;

import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.EVE;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;

/** Whom the wall sends or moves, and which location it names. */
class WallDispatchTest extends VenueTestBase {
  private static final String FIRST_CODE = "2468-1357-9753";
  private static final String SECOND_CODE = "1357-2468-8642";

  @Test
  void shouldRankByPostAndOmitAnAbandonedHandheld() throws Exception {
    Browser wall = openConsole(CONTROL);
    publishStaff();
    for (int deviceId : List.of(ANA, JOSE, DEV)) {
      venue.nodes.connect(deviceId).call("subscribe_alerts");
    }
    signIn(JOSE, FIRST_CODE);
    // Dev is two hops from the sender, but has the post nearest to the reported position.
    venue.submit(BEN, "emergency", true, "position", Map.of("x_m", 75, "y_m", 0));
    wall.click("#emergencies [data-action=select]");
    wall.waitForTexts("#nearest [data-slot=name]", "Dev", "Holder S1", "Ana");
    wall.waitForText("#nearest", "15 m by post");

    signIn(ANA, FIRST_CODE);

    wall.waitForTexts("#nearest [data-slot=name]", "Dev", "Holder S1");
  }

  @Test
  void shouldMoveThePersonButSuspendTheDeviceAfterASignInOnASpare() throws Exception {
    Browser wall = openConsole(CONTROL);
    publishStaff();
    signIn(ANA, FIRST_CODE);
    wall.type("#guard-search", "Holder");
    wall.click("#roll-call [data-guard='1'] [data-action=manage]");
    wall.waitForText("#guard-title", "Holder S1");
    wall.type("#guard-zone", "car-park");
    signIn(BEN, FIRST_CODE);
    wall.waitForText("#guard-device", "nobody signed in");
    wall.waitForText("#roll-call [data-guard='2']", "Holder S1");

    wall.hold("#move-guard");
    wall.waitForText("#roll-call [data-guard='2']", "Holder S1 · car-park");
    wall.hold("#suspend-guard");
    wall.waitForTexts("#guard-device", "Ana · nobody signed in · suspended");
  }

  @Test
  void shouldNameTheLatestReportedLocation() throws Exception {
    Browser wall = openConsole(CONTROL);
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
  void shouldSearchLetteredGatesAndListTheLowestBatteryFirst() throws Exception {
    Browser wall = openConsole(CONTROL);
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

  private void publishStaff() throws Exception {
    venue.changeRoster(
        authority ->
            authority.setStaff(
                List.of(
                    createStaffMember(authority, "S1", FIRST_CODE),
                    createStaffMember(authority, "S2", SECOND_CODE))));
  }

  private static VenueAuthority.StaffMember createStaffMember(
      VenueAuthority authority, String staffId, String code) {
    Person person = new Person(staffId, "Holder " + staffId, List.of("south"));
    return new VenueAuthority.StaffMember(
        person, new SignInKey(code, authority.getRoster().getVenueId()), true);
  }

  private void signIn(int deviceId, String code) throws Exception {
    Waits.waitUntil(
        "device " + deviceId + " has the staff list",
        () -> venue.call(deviceId, "get_roster").path("staff_count").asInt() == 2);
    venue.call(deviceId, "sign_in", "code", code);
  }
}
