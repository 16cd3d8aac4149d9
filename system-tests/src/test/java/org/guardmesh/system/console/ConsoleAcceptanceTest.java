package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.guardmesh.system.testing.Polling;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

/** Both pages in Chromium, at the two ends of three radio hops of real node processes. */
class ConsoleAcceptanceTest extends ChainTestBase {
  private static final int MOVING_PICTURE_COUNT = 20;
  private static final int MIN_SPEECH_MATCHES = 12;

  @Test
  void shouldShowTheCameraThenItsBaseLayerWhenJammedThenAReasonWhenCutOff() {
    wall.evaluate("probe.recordPictures()");
    reportFightOnCamera();
    waitForMovingPictures("All layers");

    venue.startJamming(0.85);
    waitForMovingPictures("Base layer");

    venue.setBridgeInRange(false);
    wall.waitForText(".feed", "the camera is out of contact");
    assertThat(wall.evaluate("probe.isBlank()")).isEqualTo(true);
    handheld.waitForText("#link-status", "Command not reachable");

    venue.setBridgeInRange(true);
    waitForMovingPictures("");
    handheld.click("#stop");
    wall.waitForText(".feed", "the camera is off");
    handheld.waitForCondition("probe.tracks.every(track => track.readyState === 'ended')");
  }

  @Test
  @Gate
  void shouldCarrySpeechUntilCommandPreemptsIt() {
    wall.evaluate("probe.recordSpeaker()");
    handheld.press("#talk");
    handheld.waitForText("#talk", "Speak now");
    wall.waitForText("#talkers", "guard-1 on gate");

    double[] spoken = media.speechSamples();
    Polling.waitUntil(
        () -> {
          double[] heard = wall.evaluateNumbers("probe.speaker.samples.slice(-32000)");
          int matchCount = Waveforms.countMatches(spoken, heard);
          assertThat(matchCount).isGreaterThanOrEqualTo(MIN_SPEECH_MATCHES);
          // The same voice saying something else, here backwards, must not pass.
          double[] reversed =
              IntStream.range(0, spoken.length)
                  .mapToDouble(i -> spoken[spoken.length - 1 - i])
                  .toArray();
          assertThat(Waveforms.countMatches(reversed, heard)).isLessThan(matchCount / 3);
        });

    wall.press("#emergency-call");
    handheld.waitForText("#talk", "Preempted");
    handheld.waitForText("#talk", "Speaking: control on all");
    wall.release();
    handheld.release();
    handheld.waitForCondition("probe.tracks.every(track => track.readyState === 'ended')");
  }

  @Test
  @Gate
  void shouldTakeAnEmergencyToResolutionWhileNodesAreKilled() {
    venue.setBridgeInRange(false);
    handheld.waitForText("#link-status", "Command not reachable");
    handheld.press("#emergency");
    handheld.waitForText("#alerts", "Saved nearby, command not reached");
    handheld.release();
    handheld.waitForText("#live", "Camera on, command not reached");

    venue.killNode(ChainVenue.FORWARDER, null);
    restartNode(handheld, ChainVenue.SENDER);
    venue.setBridgeInRange(true);
    wall.waitForText("#emergencies", "Emergency · guard-1");
    handheld.waitForText("#alerts", "Delivered to command");
    wall.waitForText(".feed[data-state=live]", "guard-1");

    restartNode(wall, ChainVenue.SCREEN);
    wall.type("#operator", "Okafor");
    wall.click("#emergencies [data-action=select]");
    wall.click("#acknowledge");
    handheld.waitForText("#alerts", "Acknowledged by Okafor (control)");
    wall.waitForText("#detail", "Acknowledged by");
    wall.click("#resolve");
    handheld.waitForText("#alerts", "Resolved by Okafor (control)");
    wall.waitForText("#incident-summary", "0 open");
    assertThat(handheld.getTexts("#alerts li")).hasSize(1);
    assertThat(wall.getTexts("#incidents li")).hasSize(1);
    handheld.waitForCondition(
        "probe.tracks.find(track => track.kind === 'audio').readyState === 'ended'");
  }

  @Test
  @Gate
  void shouldDeliverConfirmAndEndAnOrder() {
    wall.waitForText("#roll-summary", "5 of 5 in contact");
    wall.type("#order-text", "Evacuate");
    wall.type("#order-target", "everyone");
    wall.press("#send-order");
    handheld.waitForText("#orders", "Evacuate");
    wall.release();
    handheld.click("#orders button");
    wall.waitForText("#orders", "4 of 5 not confirmed");

    wall.hold("#orders [data-action=end]");
    wall.waitForCount("#orders li", 0);
    handheld.waitForText("#orders", "Ended by control");
    handheld.click("#orders button");
    handheld.waitForText("#alerts", "Ended by control");
  }

  @Test
  void shouldPublishAv1OnRequestAndExplainARefusedToken() {
    handheld.evaluate("history.replaceState(null, '', '?codec=av1')");
    handheld.reloadPage();
    wall.evaluate("probe.recordPictures()");
    reportFightOnCamera();
    waitForMovingPictures("");
    assertThat(handheld.evaluate("probe.publishedCodec")).isEqualTo("av01.0.05M.08");

    handheld.evaluate("location.hash = 'token=wrong'");
    handheld.waitForText("#startup", "Token refused");
  }

  private void restartNode(Browser page, int deviceId) {
    long socketCount = page.evaluateLong("probe.socketCount");
    venue.killNode(deviceId, 1.0);
    page.waitForCondition("probe.socketCount > " + socketCount);
  }

  /**
   * Waits until the wall has shown consecutive pictures under {@code label} whose barcodes advance
   * as the camera file's do, each by less than the 45 frames after which a picture is blanked.
   */
  private void waitForMovingPictures(String label) {
    wall.evaluate("probe.pictures = []");
    String script =
        "probe.pictures.slice(-%d).filter(({label}) => label.includes('%s')).map(({index}) => index)"
            .formatted(MOVING_PICTURE_COUNT, label);
    Polling.waitUntil(
        () -> {
          double[] indexes = wall.evaluateNumbers(script);
          assertThat(indexes).as("pictures labelled '%s'", label).hasSize(MOVING_PICTURE_COUNT);
          for (int index = 1; index < indexes.length; index++) {
            int step = (int) (indexes[index] - indexes[index - 1]);
            assertThat(Math.floorMod(step, TestMedia.FRAME_COUNT)).isBetween(1, 44);
          }
        });
  }
}
