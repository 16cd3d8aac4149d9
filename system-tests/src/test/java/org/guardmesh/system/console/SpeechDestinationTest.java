package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;

import java.util.List;
import org.guardmesh.node.testing.SocketClient;
import org.junit.jupiter.api.Test;

/**
 * Speech goes where the user chose, or nowhere, and a page says "Speak now" only if it is heard.
 */
class SpeechDestinationTest extends StaffVenueTestBase {
  private static final String LIST_OVERFLOWING_WARNINGS =
      """
      import("/ui/talk-button.js").then(({ REFUSAL_LABELS }) =>
        [...document.querySelectorAll(".talk")].flatMap((button) =>
          Object.values(REFUSAL_LABELS).filter((label) => {
            button.dataset.state = "refused";
            button.firstElementChild.textContent = label;
            return button.scrollHeight > button.clientHeight || button.scrollWidth > button.clientWidth;
          }).map((label) => `${button.id}: ${label}`)))""";

  private static final String MICROPHONE = "#live [data-slot=microphone]";

  @Test
  void shouldKeepAHandheldsPrivateTalkgroupThroughACallAMoveAndASignOut() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    assertChoiceOutlastsCallAndReload(handheld, ANA);

    venue.call(CONTROL, "move_guards", "devices", List.of(ANA), "zone", "south");
    handheld.waitForText("#holder-name", "south");
    assertThat(getSelection(handheld)).isEqualTo("supervisors");

    venue.call(ANA, "sign_out");
    handheld.waitForCount("#sign-in", 1);
    handheld.press("#talk");
    handheld.waitForText("#talk", "Not sent: choose another talkgroup");
    handheld.release();
    assertThat(handheld.evaluateLong("probe.tracks.length")).isZero();

    signIn(ANA, "Quinn");
    handheld.waitForText("#talk", "on north");
  }

  @Test
  void shouldKeepAPrivateTalkgroupWhenTheNewerOfTwoEmergenciesIsResolved() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    venue.raiseEmergency(ANA, "first");
    String secondId = venue.raiseEmergency(ANA, "second");
    handheld.waitForText("#alerts", "second");
    handheld.waitForText("#talk", "on emergency");
    handheld.type("#talkgroup", "supervisors");
    handheld.waitForText("#talk", "on supervisors");

    venue.resolve(CONTROL, secondId);
    handheld.waitForText("#alerts", "Resolved");

    handheld.press("#talk");
    handheld.waitForText("#talk", "on supervisors");
    assertThat(getSelection(handheld)).isEqualTo("supervisors");
  }

  @Test
  void shouldKeepAPrivateTalkgroupThatIsChosenWhileAnEmergencyIsUnsent() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    handheld.waitForText("#talkgroup", "supervisors");
    stopNode(ANA, handheld);
    handheld.hold("#emergency");
    handheld.waitForText("body", "Not saved yet");
    handheld.click("#stop");
    handheld.type("#talkgroup", "supervisors");
    handheld.waitForText("#talk", "on supervisors");

    venue.nodes.startNode(ANA);
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.waitForText("#talkgroup", "emergency");

    assertThat(getSelection(handheld)).isEqualTo("supervisors");
  }

  @Test
  void shouldKeepAPrivateTalkgroupThatIsChosenWhileAnEmergencyIsOnlyCached() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    venue.raiseEmergency(ANA, "fight");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.waitForText("#talkgroup", "supervisors");
    stopNode(ANA, handheld);
    handheld.reloadPage();
    handheld.waitForCount("#own-emergencies li", 1);
    handheld.type("#talkgroup", "supervisors");
    handheld.waitForText("#talk", "on supervisors");

    venue.nodes.startNode(ANA);
    handheld.waitForText("#talkgroup", "emergency");

    assertThat(getSelection(handheld)).isEqualTo("supervisors");
  }

  @Test
  void shouldKeepTheWallsPrivateTalkgroupAndRefuseItOnceItIsPublic() throws Exception {
    signIn(CONTROL, "Priya");
    Browser wall = openConnectedConsole(CONTROL);
    assertChoiceOutlastsCallAndReload(wall, CONTROL);

    venue.changeRoster(authority -> authority.declareTalkgroup("supervisors", false));

    wall.press("#talk");
    wall.waitForText("#talk", "Not sent: the talkgroup became public");
  }

  @Test
  void shouldStopSpeechOnTheChannelOfAResolvedEmergency() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    talkDuringOpenMicrophone(handheld);

    venue.resolveAll();

    handheld.waitForText("#talk", "Not sent: the emergency has ended");
    handheld.waitForCount(MICROPHONE, 0);
  }

  @Test
  void shouldKeepTheMicrophoneWhenTheTalkButtonTakesOver() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    talkDuringOpenMicrophone(handheld);
    long trackCount = handheld.evaluateLong("probe.tracks.length");

    handheld.waitForCount(MICROPHONE, 0);

    handheld.waitForText("#talk", "Speak now");
    assertThat(handheld.evaluateLong("probe.tracks.length")).isEqualTo(trackCount);
  }

  @Test
  void shouldCountTheOpenMicrophonesTimeOnlyWithTheFloor() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    Browser handheld = openConnectedConsole(ANA);
    wall.press("#emergency-call");
    handheld.waitForText("#talk", "Speaking: control");
    handheld.hold("#emergency");
    handheld.waitForText(MICROPHONE, "Busy: wait");

    // Longer than the open microphone's 10 s.
    handheld.evaluate("new Promise(resolve => setTimeout(resolve, 12000))");
    wall.release();

    wall.waitForText("#talkers", "Ana on emergency");
  }

  @Test
  void shouldSayWhetherCommandListensToAnEmergency() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    venue.raiseEmergency(ANA, "help");
    handheld.waitForText("#talk", "on emergency");
    handheld.press("#talk");
    handheld.waitForText("#talk", "Command is not listening: recording");

    Browser wall = openConnectedConsole(CONTROL);

    wall.waitForText("#talkers", "Ana on emergency");
    handheld.waitForText("#talk", "Speak now");
  }

  @Test
  void shouldFitEveryWarningIntoItsTalkButton() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    Browser wall = openConnectedConsole(CONTROL);
    handheld.setViewport(new Browser.Viewport(360, 640));
    wall.setViewport(Browser.LAPTOP);
    venue.raiseEmergency(ANA, "help");
    wall.click("#emergencies [data-action=select]");
    wall.waitForCount("#talk-back", 1);

    for (Browser page : List.of(handheld, wall)) {
      assertThat((List<?>) page.evaluate(LIST_OVERFLOWING_WARNINGS)).isEmpty();
    }
  }

  @Test
  void shouldReopenTheMicrophoneAtTheTimeLimit() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    handheld.evaluate(
        """
        void (send => WebSocket.prototype.send = function (message) {
          if (/"op":"talk"/.test(message)) (window.talkSockets ??= []).push(this);
          send.call(this, message);
        })(WebSocket.prototype.send)""");
    handheld.hold("#emergency");

    handheld.waitForCondition("window.talkSockets?.length === 1");

    // The node reports this once repeated holds have kept the microphone open for 60 s.
    handheld.evaluate(
        """
        void talkSockets[0].onmessage({data: JSON.stringify(
          {event: 'talk_refused', talkgroup: 'emergency-%d', reason: 'time_limit'})})"""
            .formatted(ANA));

    handheld.waitForCondition("talkSockets.length === 2");
    handheld.waitForCount(MICROPHONE, 0);
  }

  @Test
  void shouldTakeTheFloorOnceAnotherSocketOfTheDeviceHasClosed() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    try (SocketClient staleSocket = venue.nodes.connect(ANA)) {
      staleSocket.call("talk", "talkgroup", "north");
      handheld.press("#talk");
      handheld.waitForText("#talk", "Busy: wait");
    }

    handheld.waitForText("#talk", "Speak now");
  }

  @Test
  void shouldWarnTheWallWhenTheLastGuardLeavesTheTalkgroup() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    venue.nodes.connect(DEV).call("subscribe_alerts");
    wall.type("#talkgroup", "south");
    wall.waitForText("#roll-summary", "1 of 5 in contact");
    wall.press("#talk");
    wall.waitForText("#talk", "Speak now");

    venue.call(CONTROL, "move_guards", "devices", List.of(DEV), "zone", "north");

    wall.waitForText("#talk", "No member is in contact");
  }

  private void assertChoiceOutlastsCallAndReload(Browser page, int deviceId) throws Exception {
    page.waitForText("#talkgroup", "supervisors");
    page.type("#talkgroup", "supervisors");
    venue.nodes.connect(BEN).call("subscribe_alerts");
    venue.call(BEN, "start_call", "peer", deviceId);
    page.click("#end-call");
    page.waitForCount("#call", 0);
    assertThat(getSelection(page)).isEqualTo("supervisors");
    page.reloadPage();
    assertThat(getSelection(page)).isEqualTo("supervisors");
  }

  private void talkDuringOpenMicrophone(Browser handheld) throws Exception {
    venue.nodes.connect(CONTROL).call("set_talkgroups", "talkgroups", List.of("emergency-" + ANA));
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.waitForText("#live", "LIVE");
    handheld.press("#talk");
    handheld.waitForText("#talk", "Speak now");
  }

  private static Object getSelection(Browser page) {
    return page.evaluate("document.getElementById('talkgroup').value");
  }
}
