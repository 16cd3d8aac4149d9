package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.EVE;

import java.util.List;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sign-in, zone moves, suspension and private voice on the pages, three hops apart. */
final class StaffPagesTest extends VenueTestBase {
  private static final String CODE = "2468-1357-9753";
  private static final String ROW = "#roll-call [data-guard='" + EVE + "']";

  private Browser handheld;
  private Browser wall;

  @BeforeEach
  void openPages() throws Exception {
    handheld = openConsole(EVE);
    wall = openConsole(CONTROL);
    venue.changeRoster(
        authority -> {
          // First, so that no roster version has the talkgroup as a public one.
          authority.declareTalkgroup("supervisors", true);
          Person person = new Person("S1", "<b>Supervisor", List.of("supervisors", "south"));
          SignInKey key = new SignInKey(CODE, authority.getRoster().getVenueId());
          authority.setStaff(List.of(new VenueAuthority.StaffMember(person, key, true)));
        });
  }

  @Test
  void signInControlsTakeNoRoomFromAnOrder() throws Exception {
    handheld.setViewport(new Browser.Viewport(360, 640));
    venue.raiseEmergency(DEV, "fight");
    venue.giveOrder("all", "Evacuate the east stand now. Use the nearest exit.");
    handheld.waitForText("#nearby", "fight");
    handheld.waitForCount("#sign-in", 1);
    handheld.waitUntilUncovered("#orders [data-slot=origin]");

    venue.call(EVE, "sign_in", "code", CODE);

    handheld.waitForCount("#holder", 1);
    handheld.waitUntilUncovered("#orders [data-slot=origin]");
  }

  @Test
  @Gate
  void guardSignsInIsMovedAndIsSuspended() throws Exception {
    signIn("000000");
    handheld.waitForText("#sign-in-error", "Code not recognized");
    assertThat(listTalkgroups(handheld)).doesNotContain("supervisors");
    signIn(CODE);
    handheld.waitForText("#holder-name", "<b>Supervisor · south · Eve");
    assertThat(listTalkgroups(handheld)).contains("supervisors");
    sendReport(handheld, "before the move");
    wall.waitForText(ROW, "<b>Supervisor · south");
    assertThat(listTalkgroups(wall)).doesNotContain("supervisors");

    wall.type("#guard-search", "Supervisor");
    wall.waitForText(ROW, "battery 100%");
    wall.click(ROW + " [data-action=manage]");
    wall.type("#guard-zone", "north");
    wall.hold("#move-guard");
    handheld.waitForText("#talk", "on north");
    venue.giveOrder("North", "Evacuate");
    handheld.waitForText("#orders", "Evacuate");
    wall.waitForText("#incidents", "<b>Supervisor\nbefore the move\nsouth");

    wall.hold("#suspend-guard");
    handheld.waitForText("#suspended", "suspended. It cannot raise an emergency");
    handheld.waitForCount("#emergency", 0);
    wall.waitForText(ROW, "suspended");
    wall.hold("#reinstate-guard");
    handheld.waitForCount("#emergency", 1);

    venue.call(ANA, "sign_in", "code", CODE);
    handheld.waitForCount("#sign-in", 1);
    handheld.waitForText("#talk", "on car-park");
    assertThat(listTalkgroups(handheld)).doesNotContain("supervisors");
  }

  @Test
  @Gate
  void guardCallsTheWallWhichReplies() throws Exception {
    handheld.type("#call-search", "control");
    handheld.click("#callees button");
    handheld.waitForText("#talk", "on private call");
    handheld.press("#talk");
    wall.waitForText("#talkers", "Eve on private call");
    handheld.release();

    wall.waitForText("#call-status", "Private call from Eve");
    wall.click("#reply-call");
    wall.waitForText("#call-status", "Private call with Eve");
    wall.press("#talk");
    handheld.waitForText("#talk", "Speaking: control on private call");
    wall.release();

    stopNode(EVE, handheld);
    wall.waitForText("#call-status", "Eve is not reachable");
  }

  private void signIn(String code) {
    handheld.waitForCount("#sign-in", 1);
    handheld.type("#sign-in-code", code);
    handheld.click("#sign-in button");
  }

  private static String listTalkgroups(Browser page) {
    return String.valueOf(page.evaluate("document.getElementById('talkgroup').textContent"));
  }
}
