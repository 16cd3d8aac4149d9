package org.guardmesh.core.api.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the guard 2 can replay. */
final class SpeechHistoryTest {
  private final StaffedChain chain = new StaffedChain();
  private final SessionClient guard = chain.getClient(2);
  private final SpeechHistory history =
      new SpeechHistory(guard.getSessions(), guard.getDirectory());

  @BeforeEach
  void enrollZonesAndStaff() throws Exception {
    chain.enrollDevice(1, "first", "north", "south", "medics", "east");
    chain.enrollDevice(2, "second", "north", "south", "medics");
    chain.getAuthority().declareTalkgroup("medics", true);
    chain.setStaff(
        List.of(
            new Person("p", "Priya", List.of("north")),
            new Person("q", "Quinn", List.of("north"))));
    chain.publishRoster();
  }

  @Test
  void keepsEveryFrameOfTheLastTenTransmissions() throws Exception {
    for (int index = 0; index < 12; index++) {
      chain.sendTalkSpurt(1, "north", "call " + index);
    }

    assertThat(listFirstPayloads())
        .isEqualTo(IntStream.range(0, 10).mapToObj(index -> "call " + (11 - index)).toList());
    HeardTransmission latest = history.listTransmissions().get(0);
    assertThat(latest.readFrames()).hasSize(50);
    assertThat(latest.getLastOffsetMs()).isBetween(950, 1010);
    assertThat(history.listTransmissions())
        .extracting(HeardTransmission::getId)
        .doesNotHaveDuplicates();
  }

  @Test
  void keepsSpeechThatArrivesWhileNoClientIsConnected() throws Exception {
    guard.getSession().close();

    chain.sendTalkSpurt(1, "north", "missed");

    assertThat(listFirstPayloads()).containsExactly("missed");
  }

  @Test
  void keepsNeitherAPrivateTalkgroupNorACall() throws Exception {
    chain.sendTalkSpurt(1, "medics", "diagnosis");
    chain.sendTalkSpurt(1, "call-2", "gossip");

    assertThat(guard.getSpeech()).contains("medics: diagnosis", "call-2: gossip");
    assertThat(listFirstPayloads()).isEmpty();
  }

  @Test
  void skipsAQueuedFrameOfATalkgroupThatHasJustBecomePublic() throws Exception {
    long captureUs = guard.getDevice().getTimeUs();
    chain.getAuthority().declareTalkgroup("medics", false);
    chain.publishRoster();

    history.onSpeech(new Speech(1, "medics", false, new VoiceFrame(0, captureUs, new byte[1])));
    chain.sendTalkSpurt(1, "medics", "public");

    assertThat(listFirstPayloads()).containsExactly("public");
  }

  @Test
  void skipsSpeechThatOnlyARecorderMonitorsButKeepsTheAllCall() throws Exception {
    guard.getSession().setMonitoring(true);
    chain.sendTalkSpurt(1, "east", "monitored");
    chain.getClient(SCREEN_ID).getSession().pressTalk("all", true);
    chain.runForMs(400);
    chain.sendVoiceFrames(SCREEN_ID, "all", "evacuate");

    assertThat(guard.getSpeech()).contains("east: monitored");
    assertThat(listFirstPayloads()).containsExactly("evacuate");
  }

  @Test
  void erasesATalkgroupThatBecomesPrivateOrIsRemoved() throws Exception {
    chain.sendTalkSpurt(1, "north", "north");
    chain.sendTalkSpurt(1, "south", "south");

    chain.getAuthority().declareTalkgroup("north", true);
    chain.publishRoster();
    assertThat(listFirstPayloads()).containsExactly("south");

    chain.enrollDevice(1, "first", "north");
    chain.enrollDevice(2, "second", "north");
    chain.publishRoster();
    assertThat(listFirstPayloads()).isEmpty();
  }

  @Test
  void erasesEverythingAtASignInAndAtASignOut() throws Exception {
    chain.sendTalkSpurt(1, "north", "before");
    chain.signIn(2, "p");
    chain.sendTalkSpurt(1, "north", "for Priya");
    assertThat(listFirstPayloads()).containsExactly("for Priya");

    guard.getStaff().signOut();

    assertThat(listFirstPayloads()).isEmpty();
  }

  @Test
  void erasesEverythingAtASuspension() throws Exception {
    chain.sendTalkSpurt(1, "north", "before");

    for (boolean isSuspended : new boolean[] {true, false}) {
      chain.getClient(SCREEN_ID).getStaff().setSuspended(2, isSuspended);
      assertThat(listFirstPayloads()).isEmpty();
    }
  }

  @Test
  void erasesEverythingAtARevocation() throws Exception {
    chain.sendTalkSpurt(1, "north", "before");

    chain.getAuthority().revoke(List.of(2));
    chain.publishRoster();

    assertThat(listFirstPayloads()).isEmpty();
  }

  @Test
  void namesThePersonWhoSpokeAfterTheirDeviceIsHandedOver() throws Exception {
    chain.signIn(1, "p");
    chain.sendTalkSpurt(1, "north", "hello");

    chain.signIn(1, "q");
    chain.runForMs(2000);

    assertThat(history.listTransmissions().get(0).getTalker().name()).isEqualTo("Priya");
  }

  @Test
  void keepsWholeTransmissionsAmongMoreTalkersThanItKeeps() {
    deliverFrames(SpeechHistory.MAX_OPEN_COUNT + 1, 50, 80);

    assertThat(history.listTransmissions())
        .hasSize(SpeechHistory.MAX_ENDED_COUNT)
        .allSatisfy(transmission -> assertThat(transmission.readFrames()).hasSize(50));
    assertThat(guard.getNode().getCounters()).containsEntry("replay_voice_dropped", 50L);
  }

  @Test
  void keepsAFullPressInOnePiece() {
    deliverFrames(1, 3000, 80);

    assertThat(listFrameCounts()).containsExactly(3000);
  }

  @Test
  void splitsSpeechAtTheSizeAndDurationLimitsWithoutLoss() {
    deliverFrames(1, 700, VoiceFrame.MAX_PAYLOAD_BYTES);
    deliverFrames(1, 4000, 1);

    assertThat(listFrameCounts()).containsExactly(899, 3101, 52, 648);
  }

  private void deliverFrames(int talkerCount, int frameCount, int payloadBytes) {
    for (int number = 0; number < frameCount; number++) {
      VoiceFrame frame =
          new VoiceFrame(number, guard.getDevice().getTimeUs(), new byte[payloadBytes]);
      for (int source = 1; source <= talkerCount; source++) {
        history.onSpeech(new Speech(source, "north", false, frame));
      }
      chain.runForMs(20);
    }
    chain.runForMs(1000);
  }

  private List<Integer> listFrameCounts() {
    return history.listTransmissions().stream().map(heard -> heard.readFrames().size()).toList();
  }

  private List<String> listFirstPayloads() {
    chain.runForMs(1000);
    return history.listTransmissions().stream()
        .map(heard -> new String(heard.readFrames().get(0).payload(), UTF_8))
        .toList();
  }
}
