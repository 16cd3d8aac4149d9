package org.guardmesh.system.audio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.node.testing.LocalNodes.SCREEN_ID;
import static org.guardmesh.system.audio.HeadsetProcess.TALK_KEY;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Programs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A headset process on guard 1 of three whole nodes, with no page open. */
class HeadsetTest {
  private static final int SPEECH_HZ = 1_800;
  private static final int EMERGENCY_HZ = 720;
  private static final int ORDER_HZ = 1_040;
  private static final int NOTICE_HZ = 990;
  private static final int SENT_HZ = 880;
  private static final int CALL_HZ = 840;
  private static final int GRANTED_HZ = 1_200;
  private static final int BUSY_HZ = 330;
  private static final int PREEMPTED_HZ = 600;

  private final List<Executable> cleanups = new ArrayList<>();
  @TempDir Path directory;
  private LocalNodes nodes;
  private PulseAudio pulse;
  private Recording ear;
  private HeadsetProcess headset;
  private SocketClient screen;

  @BeforeEach
  void startHeadset() throws Exception {
    pulse = new PulseAudio(directory.resolve("pulse"));
    cleanups.add(pulse::close);
    nodes = new LocalNodes(directory);
    cleanups.add(nodes::close);
    ear = pulse.record(PulseAudio.EAR);
    headset = startHeadset(1, PulseAudio.EAR);
    screen = nodes.connect(SCREEN_ID);
    screen.call("listen");
  }

  private HeadsetProcess startHeadset(int deviceId, String sink) throws Exception {
    HeadsetProcess started = new HeadsetProcess(nodes.getConfigFile(deviceId), pulse, sink);
    cleanups.add(0, started::close);
    started.waitForState("playing");
    return started;
  }

  @AfterEach
  void stopEverything() {
    Assertions.assertAll(cleanups);
  }

  @Test
  @Tag("gate")
  void carriesSpeechBetweenTwoHeadsetsAndSoundsTheFloor() throws Throwable {
    HeadsetProcess other = startHeadset(2, PulseAudio.UNUSED);
    Path tone = directory.resolve("tone.wav");
    String source = "aevalsrc=0.3*sin(2*PI*" + SPEECH_HZ + "*t):d=120:s=8000";
    Programs.runProgram("ffmpeg", "-f", "lavfi", "-i", source, tone.toString());
    pulse.speak(tone);

    other.setKey(TALK_KEY, true);
    Waits.waitUntil("a second of speech has played", () -> ear.measureToneMs(0, SPEECH_HZ) > 1_000);
    ear.expectTone(BUSY_HZ, () -> headset.setKey(TALK_KEY, true));
    ear.expectTone(GRANTED_HZ, () -> other.setKey(TALK_KEY, false));
    ear.expectTone(PREEMPTED_HZ, () -> screen.call("talk", "talkgroup", "all", "emergency", true));
  }

  @Test
  void playsTheAllCallAndTheChannelOfANearbyEmergency() throws Throwable {
    ear.expectTone(EMERGENCY_HZ, () -> submit(nodes.connect(2), "emergency", true));
    try (ToneTalker guard = new ToneTalker(nodes.connect(2), "emergency-2", true, SPEECH_HZ)) {
      ear.expectTone(SPEECH_HZ, () -> {});
    }
    try (ToneTalker command = new ToneTalker(screen, "all", true, 1_400)) {
      ear.expectTone(1_400, () -> {});
    }
  }

  @Test
  void anEmergencyPressOutlastsRestartsOfTheNodeAndTheHeadset() throws Throwable {
    nodes.stopNode(1);
    ear.expectTone(BUSY_HZ, headset::pressEmergencyKey);
    Waits.waitUntil("the press is on disk", () -> countStoredPresses() == 1);
    long pressedByMs = System.currentTimeMillis();
    headset.kill();
    headset.start();
    Thread.sleep(2_000);
    ear.expectTone(SENT_HZ, () -> nodes.startNode(1));

    Waits.waitUntil("the press is saved", () -> countStoredPresses() == 0);
    Waits.waitUntil("command has the alert", () -> !readAlerts().isEmpty());
    assertThat(readAlerts()).hasSize(1);
    assertThat(readAlerts().at("/0/emergency").asBoolean()).isTrue();
    assertThat(readAlerts().at("/0/created_at_ms").asLong()).isLessThan(pressedByMs + 500);
  }

  @Test
  void aPressOnAnIsolatedDeviceMakesOneAlertDespiteARestart() throws Throwable {
    nodes.stopNode(2);
    nodes.stopNode(SCREEN_ID);
    ear.expectTone(BUSY_HZ, headset::pressEmergencyKey);
    nodes.restartNode(1, "");
    headset.waitForState("playing");
    assertThat(countStoredPresses()).isOne();
    nodes.startNode(SCREEN_ID);
    screen = nodes.connect(SCREEN_ID);

    Waits.waitUntil("command has the alert", () -> !readAlerts().isEmpty());
    submit(screen, "kind", "resolve", "subject", readAlerts().at("/0/id").asText());
    Waits.waitUntil("the press is forgotten", () -> countStoredPresses() == 0);
    assertThat(readAlerts().findValuesAsText("kind")).containsExactly("alert", "resolve");
  }

  @Test
  void anEmergencyOpensTheMicrophoneForTenSecondsAndTakesTheTalkKey() throws Throwable {
    screen.call("set_talkgroups", "talkgroups", List.of("emergency-1"));
    ear.expectTone(SENT_HZ, headset::pressEmergencyKey);
    Waits.waitUntil("command hears the guard", () -> screen.getVoiceFrames().size() > 50);
    String id = readAlerts().at("/0/id").asText();
    ear.expectTone(NOTICE_HZ, () -> submit(screen, "kind", "acknowledge", "subject", id));

    int frameCount = waitForSilence(screen);
    assertThat(frameCount).isLessThanOrEqualTo(500);
    headset.setKey(TALK_KEY, true);
    Waits.waitUntil("the key talks to command", () -> screen.getVoiceFrames().size() > frameCount);
  }

  @Test
  void anAlarmSoundsOnceAndAnOrderSoundsAfterARestartOfTheNode() throws Throwable {
    ear.expectTone(EMERGENCY_HZ, () -> submit(nodes.connect(2), "emergency", true));
    Thread.sleep(2_000);
    int startIndex = ear.getSampleCount();
    nodes.stopNode(1);
    ear.expectTone(
        ORDER_HZ,
        () -> {
          submit(screen, "kind", "order", "subject", "north", "text", "Close gate 4");
          nodes.startNode(1);
        });
    assertThat(ear.measureToneMs(startIndex, EMERGENCY_HZ)).isZero();
  }

  @Test
  void theTalkKeyRepliesToAPrivateCallAndSendsNothingAtItsEnd() throws Throwable {
    SocketClient caller = nodes.connect(2);
    caller.call("listen");
    caller.call("subscribe_alerts");
    ear.expectTone(CALL_HZ, () -> caller.call("start_call", "peer", 1));
    headset.setKey(TALK_KEY, true);
    Waits.waitUntil("the caller hears the reply", () -> caller.getVoiceFrames().size() > 10);
    ear.expectTone(560, () -> caller.call("end_call"));
    headset.setKey(TALK_KEY, false);

    ear.expectTone(BUSY_HZ, () -> headset.setKey(TALK_KEY, true));
    assertThat(screen.getVoiceFrames()).isEmpty();
    headset.setKey(TALK_KEY, false);
    headset.setKey(TALK_KEY, true);
    Waits.waitUntil("the next press is on the zone", () -> !screen.getVoiceFrames().isEmpty());
  }

  @Test
  void aSuspendedDeviceKeepsNoEmergencyPress() throws Throwable {
    screen.call("set_suspended", "device", 1);
    SocketClient guard = nodes.connect(1);
    Waits.waitUntil(
        "it is suspended", () -> guard.call("get_status").at("/result/suspended").asBoolean());
    ear.expectTone(BUSY_HZ, () -> headset.setKey(TALK_KEY, true));
    Thread.sleep(1_000);

    ear.expectTone(BUSY_HZ, headset::pressEmergencyKey);
    assertThat(countStoredPresses()).isZero();
  }

  @Test
  void rollCallCountsAHeadsetOnlyWhileItCanPlay() throws Throwable {
    waitForContact(true);
    pulse.stopDaemon();
    headset.waitForState("silent");
    waitForContact(false);
    headset.pressEmergencyKey();
    Waits.waitUntil("the key works without audio", () -> readAlerts().size() == 1);
    submit(nodes.connect(2), "emergency", true);

    headset.sendSignal("STOP");
    pulse.startDaemon();
    ear = pulse.record(PulseAudio.EAR);
    ear.expectTone(EMERGENCY_HZ, () -> headset.sendSignal("CONT"));
    headset.sendSignal("STOP");
    headset.waitForState("silent");
    headset.kill();
    headset.waitForState("null");
  }

  @Test
  void doctorNamesAMissingKeyAndASecondHeadsetIsRefused() throws Exception {
    Process second = headset.createBuilder("headset").redirectErrorStream(true).start();
    assertThat(second.inputReader().lines()).anyMatch(line -> line.contains("by another process"));
    assertThat(second.waitFor()).isEqualTo(2);

    Files.delete(nodes.getConfigFile(1).resolveSibling("keys"));
    List<String> lines =
        headset.createBuilder("doctor", "--headset").start().inputReader().lines().toList();
    assertThat(lines)
        .anyMatch(line -> line.matches("fail +talk_key .*keys.*"))
        .anyMatch(line -> line.matches("ok +speaker .*"))
        .anyMatch(line -> line.matches("ok +microphone .*"));
  }

  private void waitForContact(boolean isExpected) throws Exception {
    Waits.waitUntil(
        "roll call has page_open " + isExpected,
        () ->
            screen
                .call("get_contacts")
                .at("/result/contacts")
                .valueStream()
                .anyMatch(
                    row ->
                        row.get("id").asInt() == 1
                            && row.get("page_open").asBoolean() == isExpected));
  }

  /** Returns how many voice frames {@code listener} has when two seconds have brought none. */
  private static int waitForSilence(SocketClient listener) throws Exception {
    Waits.waitUntil(
        "the speech ends",
        () -> {
          int frameCount = listener.getVoiceFrames().size();
          Thread.sleep(2_000);
          return listener.getVoiceFrames().size() == frameCount;
        });
    return listener.getVoiceFrames().size();
  }

  private long countStoredPresses() throws Exception {
    try (Stream<Path> files = Files.list(nodes.getConfigFile(1).resolveSibling("headset-state"))) {
      return files.filter(file -> file.getFileName().toString().startsWith("press-")).count();
    }
  }

  private JsonNode readAlerts() throws Exception {
    return screen.call("read_alerts").at("/result/alerts");
  }

  private static void submit(SocketClient client, Object... namesAndValues) throws Exception {
    JsonNode reply = client.call("submit_alert", namesAndValues);
    assertThat(reply.has("result")).as("%s", reply).isTrue();
  }
}
