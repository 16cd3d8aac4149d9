package org.guardmesh.system.console;

import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A guard is told what others have changed, and a camera does not outlast its reason. */
class HandheldNoticeTest extends StaffVenueTestBase {
  @Test
  void shouldStopTheCameraWhenAnotherClientOrCommandClosesTheEmergency() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    venue.submit(ANA, "kind", "resolve", "type", "false_alarm", "subject", goLive(handheld));
    handheld.waitForCount("#live, #notices li", 0);

    venue.resolve(CONTROL, goLive(handheld));

    handheld.waitForText("#notices", "Resolved by control. Camera and microphone are off");
    handheld.waitForCount("#live", 0);
    handheld.hold("#emergency");
    handheld.waitForCount("#notices li", 0);
  }

  @Test
  void shouldAnnounceAMoveASpareAndASuspendedCallee() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    handheld.click("#toggle-camera");
    handheld.waitForText("#live", "LIVE");
    venue.call(CONTROL, "set_suspended", "device", JOSE, "suspended", true);

    venue.call(CONTROL, "move_guards", "devices", List.of(ANA), "zone", "south");
    handheld.waitForText("#notices", "Your zone is now south");
    handheld.waitForText("#live", "LIVE");

    signIn(BEN, "Priya");
    handheld.waitForText("#notices", "Priya has signed in on Ben");
    handheld.waitForCount("#live", 0);
    handheld.click("#notices button");

    handheld.type("#call-search", "jose");
    handheld.click("#callees button");
    handheld.waitForText("#call", "command has suspended the device of José");
  }

  /** Returns the ID of the emergency. */
  private String goLive(Browser handheld) throws Exception {
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.waitForText("#live", "LIVE");
    List<String> ids = venue.call(ANA, "read_alerts").findValuesAsText("id");
    return ids.get(ids.size() - 1);
  }
}
