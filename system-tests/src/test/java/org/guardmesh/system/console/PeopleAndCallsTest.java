package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.node.enrollment.RosterFile;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Dispatches and confirmations follow people and levels, and both ends of a call agree. */
class PeopleAndCallsTest extends SharedVenueTestBase {
  private static final String CONFIRM = "#orders [data-action=confirm]";
  private static final String OPEN_ORDER_TEXT = "#orders [data-state=open] [data-slot=text]";

  @BeforeAll
  void publishStaffList() throws Exception {
    venue.changeRoster(
        authority ->
            authority.setStaff(
                Stream.of("Priya", "Quinn", "Rosa")
                    .map(
                        name ->
                            new VenueAuthority.StaffMember(
                                new Person(name, name, List.of("north")),
                                new SignInKey(name + "-code", authority.getRoster().getVenueId()),
                                false))
                    .toList()));
  }

  @AfterEach
  void signOutAndEndCalls() throws Exception {
    for (int deviceId : List.of(ANA, BEN, JOSE, CONTROL)) {
      SocketClient client = venue.nodes.connect(deviceId);
      client.call("sign_out");
      client.call("end_call");
    }
  }

  @Test
  void shouldMoveOrdersWithAPersonAndGiveTheNextHolderNone() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser first = openConsole(ANA);
    Browser spare = openConsole(BEN);
    signIn(first, "Priya");
    wall.waitForText("#roll-call", "Priya");
    venue.giveOrder("north", "Close the gates");
    first.click(CONFIRM);
    first.waitForText("#alerts", "Confirmed to command");
    venue.giveOrder("@" + ANA, "Go to gate 4");
    first.waitForTexts(OPEN_ORDER_TEXT, "Go to gate 4");

    signIn(spare, "Priya");
    spare.waitForTexts(OPEN_ORDER_TEXT, "Go to gate 4");
    signIn(first, "Quinn");
    first.waitForTexts(OPEN_ORDER_TEXT, "Close the gates");
    assertThat(first.getTexts("#orders li")).noneMatch(text -> text.contains("gate 4"));
    assertThat(first.getTexts("#alerts").get(0)).doesNotContain("gate 4", "Confirmed to command");
    wall.waitForText("#orders li:first-child", "To Priya");

    spare.click(CONFIRM);
    first.click(CONFIRM);
    wall.waitForText("#orders li:first-child", "All 1 confirmed");
    wall.click("#orders li:last-child [data-action=select]");
    wall.waitForTexts("#recipient-zones p", "Not confirmed: José", "Confirmed: Priya, Quinn");
  }

  @Test
  void shouldNameEveryoneWhomAnOrderToDevicesCounts() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser handheld = openConsole(BEN);
    venue.giveOrder("@" + ANA + "," + BEN, "Go to gate 5");
    handheld.click(CONFIRM);
    wall.waitForText("#orders", "1 of 2 not confirmed");

    signIn(handheld, "Quinn");

    wall.waitForText("#orders", "2 of 3 not confirmed");
    wall.waitForText("#orders", "To Ana, Quinn (earlier: Ben)");
  }

  @Test
  void shouldQualifyTheHolderOnATileWhileTheScreenIsCutOff() throws Exception {
    Browser wall = openConsole(CONTROL);
    signIn(openConsole(ANA), "Priya");
    venue.raiseEmergency(ANA, "fight");
    wall.waitForTexts("#tiles [data-slot=name]", "Priya · north");

    venue.nodes.getNetwork().setDisconnected(CONTROL, true);
    venue.call(ANA, "sign_in", "code", "Quinn-code");
    wall.waitForTexts("#tiles [data-slot=name]", "Last known: Priya · north");

    venue.nodes.getNetwork().setDisconnected(CONTROL, false);
    wall.waitForTexts("#tiles [data-slot=name]", "Quinn · north");
  }

  @Test
  void shouldLeaveAQueuedEmergencyToTheNextHoldersDecision() throws Exception {
    Browser handheld = openConsole(ANA);
    signIn(handheld, "Priya");
    String url = (String) handheld.evaluate("location.href");
    venue.nodes.stopNode(ANA);
    try {
      handheld.waitForText("#link-status", "Node not running");
      handheld.hold("#emergency");
      handheld.waitForText("#own-emergencies", "Not saved yet");
      handheld.openUrl("about:blank");
    } finally {
      venue.nodes.startNode(ANA);
    }
    venue.call(ANA, "sign_in", "code", "Quinn-code");

    handheld.openUrl(url);

    handheld.waitForText("#unsent", "ago by Priya");
    assertThat(handheld.evaluateLong("probe.tracks.length")).isZero();
    assertThat(handheld.getTexts("#own-emergencies li")).isEmpty();
  }

  @Test
  void shouldNotSendAQueuedConfirmationInTheNextHoldersName() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser handheld = openConsole(ANA);
    signIn(handheld, "Priya");
    venue.giveOrder("north", "Hold your position");
    handheld.waitForCount(CONFIRM, 1);
    venue.nodes.getNetwork().setDisconnected(ANA, true);
    handheld.click(CONFIRM);
    handheld.waitForCount(CONFIRM, 0);
    handheld.hold("#sign-out");
    signIn(handheld, "Quinn");
    handheld.reloadPage();
    venue.nodes.getNetwork().setDisconnected(ANA, false);

    wall.click("#orders [data-action=select]");
    wall.waitForTexts("#recipient-zones p", "Not confirmed: Quinn, Ben, José", "Confirmed: Priya");
    handheld.waitForTexts(OPEN_ORDER_TEXT, "Hold your position");
  }

  @Test
  void shouldShowAPersonTheirEmergencyAndAnOrdersEndOnASpare() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser first = openConsole(ANA);
    signIn(first, "Rosa");
    String order = venue.giveOrder("north", "Evacuate");
    first.click(CONFIRM);
    first.waitForText("#alerts", "Confirmed to command");
    venue.submit(CONTROL, "kind", "acknowledge", "subject", venue.raiseEmergency(ANA, "fight"));
    first.waitForText("#own-emergencies", "Acknowledged");
    venue.nodes.getNetwork().setDisconnected(ANA, true);
    venue.resolve(CONTROL, order);
    wall.waitForText("#emergencies", "The guard is out of contact");

    Browser spare = openConsole(BEN);
    signIn(spare, "Rosa");

    spare.waitForText("#orders [data-state=ended]", "Evacuate");
    spare.waitForText("#own-emergencies", "raised on another device");
    spare.waitForText("#own-emergencies", "Acknowledged by control");
    assertThat(spare.getTexts("#nearby li, #own-emergencies button")).isEmpty();
    wall.waitForTexts("#emergencies .progress", "Acknowledged by control");

    wall.click("#emergencies [data-action=select]");
    wall.press("#talk-back");
    spare.waitForText("#talk", "Speaking: control on emergency");
    wall.waitForText("#talk-back", "Speak now");
  }

  @Test
  void shouldQualifyAMissingAcknowledgementOnADisconnectedSpare() throws Exception {
    Browser first = openConsole(ANA);
    Browser spare = openConsole(BEN);
    signIn(first, "Priya");
    String alert = venue.raiseEmergency(ANA, "fight");
    spare.waitForText("#nearby", "Priya");
    signIn(spare, "Priya");
    spare.waitForText("#own-emergencies", "Not acknowledged");

    venue.nodes.getNetwork().setDisconnected(BEN, true);
    venue.submit(CONTROL, "kind", "acknowledge", "subject", alert);

    spare.waitForText("#own-emergencies", "Not acknowledged, as far as known");
  }

  @Test
  void shouldNotDispatchAPersonToTheirOwnReportAndShouldLabelDistancesByPost() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser spare = openConsole(BEN);
    Browser first = openConsole(ANA);
    signIn(first, "Priya");
    venue.submit(ANA, "text", "spill");
    venue.nodes.connect(JOSE).call("subscribe_alerts");
    spare.waitForText("#alerts li:first-child", "m if at post");

    signIn(spare, "Priya");
    wall.waitForText("#roll-call [data-guard='2']", "Priya");
    wall.waitForText("#roll-summary", "3 of 5 in contact");
    wall.click("#incidents [data-action=select]");

    wall.waitForTexts("#nearest [data-slot=name]", "José");
  }

  @Test
  void shouldNotLabelACallPrivateWhileTheEmergencyMicrophoneIsOpen() throws Exception {
    Browser handheld = openConsole(ANA);
    openConsole(BEN);
    handheld.hold("#emergency");
    handheld.waitForText("#live", "Mic open");
    venue.call(BEN, "start_call", "peer", ANA);

    handheld.click("#reply-call");

    handheld.waitForTexts("#call-status", "NOT PRIVATE: microphone on emergency");
    handheld.click("#stop");
    handheld.waitForTexts("#call-status", "Private call with Ben");
  }

  @Test
  void shouldNotRingForSpeechThatOutlastsItsCall() throws Exception {
    Browser caller = openConsole(ANA);
    Browser callee = openConsole(BEN);
    startCall(caller, "Ben");
    callee.click("#reply-call");
    caller.waitForText("#call-status", "Private call with Ben");
    // The caller's page does not learn of the end, as if the signal were lost.
    caller.evaluate("probe.dropRequests('get_status')");
    callee.click("#end-call");
    callee.waitForCount("#call", 0);

    caller.press("#talk");

    callee.waitForText("#talk", "Speaking: Ana on private call");
    callee.waitForHold();
    assertThat(callee.getTexts("#call")).isEmpty();
  }

  @Test
  void shouldNotShowAMissedCallToTheNextHolder() throws Exception {
    Browser handheld = openConsole(ANA);
    Browser caller = openConsole(JOSE);
    signIn(handheld, "Priya");
    startCall(caller, "Priya");
    handheld.waitForText("#call-status", "Private call from José");
    caller.click("#end-call");
    handheld.waitForText("#call-status", "Missed call from José");

    handheld.hold("#sign-out");
    signIn(handheld, "Quinn");

    handheld.waitForCount("#call", 0);
    handheld.waitForText("#talk", "on north");
  }

  @Test
  void shouldKeepACallAcrossAReloadAndEndItAtBothEnds() throws Exception {
    Browser caller = openConsole(ANA);
    Browser callee = openConsole(BEN);
    Browser third = openConsole(JOSE);
    startCall(caller, "Ben");
    callee.waitForText("#call-status", "Private call from Ana");
    assertTalkState(callee, "Not sent: reply or decline");
    callee.click("#reply-call");
    caller.reloadPage();
    caller.waitForText("#call-status", "Private call with Ben");
    caller.press("#talk");
    callee.waitForText("#talk", "Speaking: Ana on private call");
    caller.release();

    startCall(third, "Ben");
    third.waitForText("#call-status", "Ben is in another call");
    assertTalkState(third, "Not sent");
    callee.click("#end-call");
    caller.waitForText("#call-status", "Call with Ben ended");
    caller.reloadPage();
    assertTalkState(caller, "Not sent: the call has ended");
    caller.click("#end-call");
    caller.waitForText("#talk", "on north");

    third.click("#reply-call");
    callee.click("#reply-call");
    third.waitForText("#call-status", "Private call with Ben");
    venue.nodes.restartNode(BEN, "");
    third.waitForText("#call-status", "Call with Ben ended");
    callee.waitForText("#call-status", "Call with José ended");
    assertTalkState(callee, "Not sent: the call has ended");
  }

  @Test
  void shouldRankAGuardOnTheIncidentsLevelAheadOfOneAboveIt() throws Exception {
    Path roster =
        Files.writeString(
            directory.resolve("roster.csv"),
            """
        id,name,role,x_m,y_m,radio,talkgroups,level
        1,Ana,guard,-30,0,true,north; all,1
        2,Ben,guard,10,0,true,north; all,6
        3,José,guard,47,0,true,north; all,1
        """);
    venue.changeRoster(
        authority ->
            authority.enroll(
                RosterFile.read(roster).stream().map(RosterFile.Row::member).toList()));
    Browser wall = openConsole(CONTROL);
    Browser above = openConsole(BEN);
    above.waitForCount("#sign-in", 1);
    venue.nodes.connect(JOSE).call("subscribe_alerts");
    for (int guard : List.of(ANA, BEN, JOSE)) {
      Waits.waitUntil(
          "device " + guard + " has the roster",
          () ->
              venue.call(guard, "get_status").get("roster_version").asInt()
                  == venue.nodes.getAuthority().getRoster().getVersion());
    }
    venue.call(BEN, "set_position", "x_m", 1, "y_m", 0);
    venue.call(JOSE, "set_position", "x_m", 12, "y_m", 0);
    venue.submit(ANA, "emergency", true, "position", Map.of("x_m", 0, "y_m", 0));

    wall.click("#emergencies [data-action=select]");
    wall.waitForTexts("#nearest span", "José", "12 m", "Ben", "1 m, 5 levels up");
    wall.waitForText("#markers span", "Ana, level 1");
    wall.waitForText("#roll-call [data-guard='2']", "level 6");
    wall.waitUntilUncovered("#map-level");
    wall.waitForCondition(
        "[...document.querySelectorAll('aside h2')].every(title => title.scrollWidth <= title.clientWidth)");
    wall.click("#nearest li:last-child button");
    wall.hold("#send-order");
    above.waitForText("#orders", "Go to Ana in north, level 1");
    above.waitForText("#orders", "about 1\u00a0m, 5 levels down");
  }

  private static void signIn(Browser handheld, String name) {
    handheld.type("#sign-in-code", name + "-code");
    handheld.click("#sign-in button");
    handheld.waitForText("#holder-name", name);
  }

  private static void startCall(Browser handheld, String name) {
    handheld.type("#call-search", name);
    handheld.click("#callees button");
  }

  private static void assertTalkState(Browser page, String expected) {
    page.press("#talk");
    page.waitForText("#talk", expected);
    page.release();
  }
}
