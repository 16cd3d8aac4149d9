package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.LongFunction;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.clip.DemoClip;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

/** The Replay button of both pages, and its API. Its timing is tested in replayer.test.js. */
class ReplayTest extends StaffVenueTestBase {
  private static final int FRAME_MS = 20;
  private static final String PLAYING_ROW = "#transmissions [data-state=playing]";

  private final DemoClip clip = DemoClip.load();

  @Test
  void shouldReplayAfterAReloadYieldToLiveSpeechAndForgetAtASignOut() throws Exception {
    signIn(ANA, "Priya");
    signIn(BEN, "Quinn");
    sendSpeech(BEN, "north", 12_000, clip::getSpeechFrame);
    sendSpeech(BEN, "supervisors", 500, clip::getSpeechFrame);
    Browser handheld = openConnectedConsole(ANA);
    handheld.reloadPage();
    handheld.waitForCount("#header[data-state=ok]", 1);

    handheld.click("#toggle-replay");
    handheld.waitForText(PLAYING_ROW, "REPLAY, not live");
    assertThat(handheld.getTexts("#transmissions [data-slot=name]")).containsOnly("Quinn");
    assertThat(handheld.getTexts("#transmissions [data-slot=talkgroup]")).containsOnly("north");

    handheld.evaluate("void (window.texts = probe.collectTexts('#transmissions', 3000))");
    sendSpeech(CONTROL, "north", 1500, clip::getSpeechFrame);
    assertThat(handheld.evaluate("texts").toString()).contains("Replay paused for live speech");
    handheld.waitForText(PLAYING_ROW, "Quinn");

    venue.call(ANA, "sign_out");
    handheld.waitForText("#replay", "Nothing to replay");
    handheld.waitForText("#toggle-replay", "Close replay");
  }

  @Test
  @Gate
  void shouldMakeAReplayAudibleOnTheWallDespiteAnInvalidPacket() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    byte[] invalidPacket = {(byte) 0xff, (byte) 0xff};
    sendSpeech(
        BEN, "command", 4000, number -> number == 5 ? invalidPacket : clip.getSpeechFrame(number));
    wall.waitForCondition("!document.getElementById('talkers').textContent");
    wall.evaluate("probe.recordSpeaker()");

    wall.click("#toggle-replay");

    wall.waitForText(PLAYING_ROW, "Ben");
    // The cue is 1,120 of the 4,000 samples of each second.
    wall.waitForCondition("probe.speaker.samples.filter(s => Math.abs(s) > 0.01).length > 3000");
    wall.click("#toggle-replay");
    wall.waitForCount("#replay", 0);
  }

  @Test
  void shouldGiveAClientTheFramesThatItsNodeHeard() throws Exception {
    signIn(BEN, "Quinn");
    sendSpeech(BEN, "north", 2000, number -> new byte[] {(byte) number});
    Waits.waitUntil(
        "the transmission has ended",
        () -> !venue.call(ANA, "get_transmissions").get("transmissions").isEmpty());

    JsonNode summary = venue.call(ANA, "get_transmissions").get("transmissions").get(0);
    assertThat(summary.get("source_staff_id").asText()).isEqualTo("Quinn");
    long id = summary.get("id").asLong();
    assertThat(venue.call(ANA, "get_transmission", "id", id).findValuesAsText("payload"))
        .doesNotHaveDuplicates()
        .isNotEmpty();
    try (SocketClient client = venue.nodes.connect(ANA)) {
      assertThat(client.call("get_transmission", "id", id + 1).at("/error/reason").asText())
          .isEqualTo("not_found");
    }
  }

  private void sendSpeech(
      int deviceId, String talkgroup, int durationMs, LongFunction<byte[]> payloadFunction)
      throws Exception {
    try (SocketClient client = venue.nodes.connect(deviceId)) {
      client.call("talk", "talkgroup", talkgroup);
      client.takeEvent("talk_granted");
      for (long number = 0; number < durationMs / FRAME_MS; number++) {
        VoiceFrame frame =
            new VoiceFrame(number, client.getDeviceTimeUs(), payloadFunction.apply(number));
        client.sendBinary(MediaFrames.encodeVoice(0, talkgroup, frame));
        Thread.sleep(FRAME_MS);
      }
    }
  }
}
