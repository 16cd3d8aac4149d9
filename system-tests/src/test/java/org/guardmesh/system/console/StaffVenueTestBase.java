package org.guardmesh.system.console;

import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.BeforeEach;

/** A {@link VenueTestBase} with a staff list: Priya and Quinn, in a private talkgroup. */
abstract class StaffVenueTestBase extends VenueTestBase {
  @BeforeEach
  void publishStaffList() throws Exception {
    venue.changeRoster(
        authority -> {
          authority.setStaff(
              Stream.of("Priya", "Quinn")
                  .map(
                      name ->
                          new VenueAuthority.StaffMember(
                              new Person(name, name, List.of("north", "supervisors")),
                              new SignInKey(name + "-code", authority.getRoster().getVenueId()),
                              true))
                  .toList());
          authority.declareTalkgroup("supervisors", true);
        });
  }

  /** Opens a page, and waits until it is up to date and can reload without its node. */
  Browser openConnectedConsole(int deviceId) throws IOException {
    Browser page = openConsole(deviceId);
    page.waitForCount("#header[data-state=ok]", 1);
    page.waitForCondition(
        "navigator.serviceWorker.ready.then(() => caches.match(location.href)).then(Boolean)");
    return page;
  }

  void signIn(int deviceId, String name) throws Exception {
    Waits.waitUntil(
        "device " + deviceId + " has the roster",
        () ->
            venue.call(deviceId, "get_status").get("roster_version").asInt()
                == venue.nodes.getAuthority().getRoster().getVersion());
    venue.call(deviceId, "sign_in", "code", name + "-code");
    for (int observerId : List.of(BEN, CONTROL)) {
      Waits.waitUntil(
          "device " + observerId + " knows of the sign-in",
          () -> venue.call(observerId, "get_roster").findValuesAsText("staff_id").contains(name));
    }
  }
}
