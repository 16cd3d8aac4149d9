package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.guardmesh.system.testing.Polling;
import org.guardmesh.system.testing.Programs;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandheldPageTest extends PageTestBase {
  private static final int GUARD = 1;
  private static final int NEARBY_GUARD = 2;
  private static final int DISTANT_GUARD = 2400;

  HandheldPageTest() {
    super(GUARD, Browser.PHONE);
  }

  @Test
  void shouldShowTheWholeZoneOfEachNearbyEmergency() {
    node.addEntry(NEARBY_GUARD, "emergency", true);
    node.addEntry(NEARBY_GUARD + 1, "emergency", true, "text", "Two men are fighting");
    node.openIn(page);
    page.waitForText("#nearby li:first-child [data-slot=origin]", "1 of 2 · zone-1");
    page.waitForCondition(
        "[...document.querySelectorAll('#nearby [data-slot=origin]')]"
            + ".every(origin => origin.scrollWidth <= origin.clientWidth)");
  }

  @Test
  void shouldRevealAPhotoThatIsOpenedFromAScrolledList() {
    node.addEntry(NEARBY_GUARD, "subject", "photo:" + "0".repeat(32));
    for (int index = 0; index < 8; index++) {
      node.addEntry(NEARBY_GUARD, "text", "Queue");
    }
    node.openIn(page);
    page.click("#alerts [data-action=photo]");
    page.waitForText("#photo", "Photo by");
    page.waitUntilUncovered("#photo canvas");
  }

  @Test
  void shouldRaiseAnEmergencyWithoutACameraAndReportEachState() {
    node.openIn(page);
    page.press("#emergency");
    assertThat(waitForRequest("submit_alert", 1)).containsEntry("emergency", true);
    page.release();
    page.waitForText("#live", "No video");
    page.waitForText("#alerts", "Sending");

    node.sendEvent("alert_status", "id", StubNode.formatId(GUARD, 0), "status", "saved");
    page.waitForText("#alerts", "Saved nearby, command not reached");
    node.sendEvent("alert_status", "id", StubNode.formatId(GUARD, 0), "status", "delivered");
    page.waitForText("#alerts", "Delivered to command");
    node.addEntry(
        StubNode.SCREEN_ID,
        "kind",
        "acknowledge",
        "subject",
        StubNode.formatId(GUARD, 0),
        "text",
        "Okafor");
    page.waitForText("#alerts", "Acknowledged by Okafor (screen-1)");

    page.hold("#own-emergencies [data-action=cancel]");
    assertThat(waitForRequest("submit_alert", 2))
        .containsAllEntriesOf(
            Map.of(
                "kind", "resolve", "type", "false_alarm", "subject", StubNode.formatId(GUARD, 0)));
    page.waitForText("#own-emergencies", "command does not know yet");
    page.waitForCount("#own-emergencies [data-action=cancel]", 0);
    node.sendEvent("alert_status", "id", StubNode.formatId(GUARD, 2), "status", "delivered");
    page.waitForText("#alerts .progress", "False alarm");
    assertThat(
            node.getRequests("submit_alert").stream()
                .map(request -> request.get("request_id"))
                .distinct())
        .hasSize(2);
  }

  @Test
  void shouldSoundOnlyForOpenNearbyEmergenciesAndOwnOrders() {
    String resolved = node.addEntry(NEARBY_GUARD, "emergency", true, "text", "backlog");
    node.addEntry(StubNode.SCREEN_ID, "kind", "resolve", "subject", resolved);
    node.openIn(page);
    page.waitForText("#alerts", "backlog");
    node.addEntry(NEARBY_GUARD, "text", "routine");
    node.addEntry(StubNode.SCREEN_ID, "kind", "order", "subject", "zone-9", "text", "other zone");
    node.addEntry(DISTANT_GUARD, "emergency", true, "text", MARKUP);
    page.waitForText("#alerts", MARKUP);
    assertThat(page.getTexts("#alerts li")).hasSize(3);
    assertThat(getToneCount()).isZero();

    node.addEntry(NEARBY_GUARD, "emergency", true, "text", "nearby");
    page.waitForText("#nearby", "nearby");
    assertThat(page.getTexts("#alerts li")).hasSize(3);
    long emergencyToneCount = getToneCount();
    assertThat(emergencyToneCount).isPositive();
    String order =
        node.addEntry(StubNode.SCREEN_ID, "kind", "order", "subject", "zone-1", "text", "Go");
    page.click("#orders button");
    assertThat(getToneCount()).isGreaterThan(emergencyToneCount);
    assertThat(waitForRequest("submit_alert", 1)).containsEntry("subject", order);
    page.waitForCount("#orders li", 0);
    assertThat(page.evaluateLong("probe.tracks.length")).isZero();
  }

  @Test
  void shouldListAnOrderOnceAndOfferDistantReportsAndOnlyLiveCameras() {
    node.addEntry(DISTANT_GUARD, "text", "distant");
    node.addEntry(NEARBY_GUARD, "text", "queue");
    node.addEntry(StubNode.SCREEN_ID, "kind", "order", "subject", "all", "text", "Go");
    node.openIn(page);
    page.waitForText("#orders", "Go");
    page.waitForTexts("#alerts [data-slot=text]", "queue");
    page.waitForCount("#alerts [data-slot=watch]", 0);

    node.startCamera(NEARBY_GUARD);
    page.waitForCount("#alerts [data-slot=watch]", 1);
    page.click("#toggle-distant");

    page.waitForTexts("#alerts [data-slot=text]", "queue", "distant");
  }

  @Test
  void shouldKeepAnAlertWrittenWhileTheNodeIsDown() {
    node.openIn(page);
    node.setStatusField("command_reachable", false);
    page.waitForText("#link-status", "Command not reachable");
    node.setRunning(false);
    page.waitForText("#link-status", "Node not running");
    page.click("#toggle-report");
    page.type("#report-text", "row 14");
    page.click("#report [value=medical]");
    page.waitForText("#unsent", "Medical: row 14");

    node.setRunning(true);
    page.waitForText("#alerts", "row 14");
    page.reloadPage();
    page.waitForText("#alerts", "row 14");
    assertThat(page.getTexts("#alerts li")).hasSize(1);
  }

  @Test
  @Gate
  void shouldBlankLateVideoAndShowEachRefusal() {
    node.startCamera(NEARBY_GUARD);
    node.addEntry(NEARBY_GUARD);
    node.openIn(page);
    page.click("#alerts [data-slot=watch]");
    page.waitForCondition("!probe.isBlank()");

    node.setVideoAgeMs(1501);
    page.waitForText("#feed", "delayed or lost");
    assertThat(page.evaluate("probe.isBlank()")).isEqualTo(true);
    node.setVideoAgeMs(0);
    page.waitForCondition("!probe.isBlank()");

    node.stopCamera(NEARBY_GUARD, "no_airtime");
    page.waitForText("#feed", "the radio is overloaded");
    assertThat(page.evaluate("probe.isBlank()")).isEqualTo(true);
  }

  @Test
  void shouldPlayABodyCamerasH264(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("keyframe.h264");
    Programs.runProgram(
        "ffmpeg",
        "-f",
        "lavfi",
        "-i",
        "testsrc2",
        "-frames",
        "1",
        "-tune",
        "zerolatency",
        file.toString());
    byte[] keyframe = Files.readAllBytes(file);
    node.addEntry(NEARBY_GUARD, "emergency", true);
    node.openIn(page);
    page.click("#nearby [data-action=watch]");
    page.waitForText("#feed", "the camera is off");

    node.sendEvent("video_codec", "source", NEARBY_GUARD, "codec", "h264");
    Polling.waitUntil(
        () -> {
          node.sendKeyframe(NEARBY_GUARD, keyframe);
          assertThat(page.evaluate("probe.isBlank()")).isEqualTo(false);
        });
    String aspectRatio = "(c => (c.width / c.height).toFixed(1))(document.querySelector('canvas'))";
    assertThat(page.evaluate(aspectRatio)).isEqualTo("1.3");
  }

  @Test
  void shouldDropLateVoiceAndNameTheSpeaker() {
    node.openIn(page);
    int[] frameCount = {0};
    Polling.waitUntil(
        () -> {
          node.sendVoice(NEARBY_GUARD, "zone-1", frameCount[0]++, 401);
          assertThat(page.getTexts("#talk").get(0)).contains("Speaking: guard-2 on zone-1");
          assertThat(frameCount[0]).isGreaterThan(10);
        });
    assertThat(page.evaluateLong("probe.voiceFrameCount")).isZero();

    Polling.waitUntil(
        () -> {
          node.sendVoice(NEARBY_GUARD, "zone-1", frameCount[0]++, 0);
          assertThat(page.evaluateLong("probe.voiceFrameCount")).isPositive();
        });
  }

  @Test
  void shouldReleaseTheFloorWithoutAMicrophone() {
    node.openIn(page);
    page.press("#talk");
    page.waitForText("#talk", "Microphone unavailable");
    assertThat(waitForRequest("end_talk", 1)).containsEntry("talkgroup", "zone-1");
    page.release();
    page.waitForText("#talk", "Hold to talk");
  }
}
