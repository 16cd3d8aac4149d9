package org.guardmesh.core.service.voice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.service.voice.Audience.Command.LISTENING;
import static org.guardmesh.core.service.voice.Audience.Command.NOT_LISTENING;
import static org.guardmesh.core.service.voice.Audience.Command.NOT_REACHED;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A talker two hops from a command post of two screens, and 16 bystanders beside that. */
final class SpeechOnDemandTest {
  private static final String CHANNEL = "emergency-1";
  private static final int FRAME_MS = 20;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> guards = network.addGuards(2);
  private final List<SessionClient> clients =
      Stream.of(guards, List.of(addScreen(3), addScreen(4)), addBystanders())
          .flatMap(List::stream)
          .map(SessionClient::new)
          .toList();
  private final SessionClient talker = clients.get(0);
  private final SessionClient neighbor = clients.get(1);
  private final SessionClient firstScreen = clients.get(2);
  private final SessionClient secondScreen = clients.get(3);
  private int frameCount;

  @BeforeEach
  void connectDevices() {
    network.connect(talker.getDevice(), neighbor.getDevice());
    network.connect(neighbor.getDevice(), firstScreen.getDevice());
    network.connect(neighbor.getDevice(), secondScreen.getDevice());
    clients
        .subList(4, clients.size())
        .forEach(guard -> network.connect(guard.getDevice(), firstScreen.getDevice()));
    runForMs(4000);
  }

  @Test
  void sendsNoSpeechThatNobodyPlays() throws Exception {
    pressTalk(CHANNEL, true);
    speakForMs(1000);
    long symbolCount = getCounter(talker, "media_symbols_forwarded");

    speakForMs(10_000);

    assertThat(getCounter(talker, "media_symbols_forwarded")).isEqualTo(symbolCount);
    assertThat(talker.getAudiences()).containsExactly(new Audience(NOT_LISTENING, false));
  }

  @Test
  void playsEveryFrameOfASelectedTalkgroup() throws Exception {
    select(secondScreen, CHANNEL);

    pressTalk(CHANNEL, false);
    speakForMs(8000);

    assertPlayedSince(secondScreen, 0);
    assertThat(talker.getAudiences()).containsExactly(new Audience(LISTENING, false));
  }

  @Test
  void playsTheFirstWordOfAnEmergencyWhoseChannelIsSelectedAfterTheGrant() throws Exception {
    pressTalk(CHANNEL, true);
    speakForMs(100);

    select(secondScreen, CHANNEL);
    speakForMs(3000);

    assertPlayedSince(secondScreen, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 2440, 2880, 7000})
  void goesLiveWithin300MsOfASelection(int delayMs) throws Exception {
    pressTalk(CHANNEL, true);
    speakForMs(delayMs);
    int selectedFrame = frameCount;

    select(secondScreen, CHANNEL);
    speakForMs(300);
    assertThat(secondScreen.getSpeech()).isNotEmpty();
    speakForMs(1500);

    assertPlayedSince(secondScreen, selectedFrame);
    assertThat(listCommandStates()).containsExactly(NOT_LISTENING, LISTENING);
  }

  @Test
  void repeatsASelectionWhoseFloodIsLost() throws Exception {
    pressTalk(CHANNEL, true);
    speakForMs(3000);

    setLinkToTalker(null);
    select(secondScreen, CHANNEL);
    speakForMs(200);
    assertThat(secondScreen.getSpeech()).isEmpty();
    setLinkToTalker(Link.CLEAN);
    speakForMs(300);

    assertThat(secondScreen.getSpeech()).isNotEmpty();
  }

  @Test
  void sendsSpeechOnceEveryDemandIsLost() throws Exception {
    pressTalk(CHANNEL, true);
    speakForMs(3000);

    neighbor
        .getNode()
        .getRouting()
        .getFlooder()
        .setFilter(VoiceDemand.TYPE, (medium, demand) -> false);
    select(secondScreen, CHANNEL);
    speakForMs(4300);
    int expiredFrame = frameCount;
    speakForMs(1000);

    assertPlayedSince(secondScreen, expiredFrame);
  }

  @Test
  void tellsATalkerThatCommandIsGone() throws Exception {
    select(secondScreen, CHANNEL);
    pressTalk(CHANNEL, true);
    speakForMs(3000);

    firstScreen.getDevice().crash();
    secondScreen.getDevice().crash();
    speakForMs(4400);

    assertThat(listCommandStates()).containsExactly(LISTENING, NOT_REACHED);
  }

  @Test
  void followsASelectionWhenTheAnnouncingScreenHasCrashed() throws Exception {
    pressTalk(CHANNEL, true);
    speakForMs(3000);

    firstScreen.getDevice().crash();
    select(secondScreen, CHANNEL);
    speakForMs(300);

    assertThat(secondScreen.getSpeech()).isNotEmpty();
  }

  @Test
  void servesASecondPostThroughTheLossOfTheFirst() throws Exception {
    network.connect(Medium.LAN, firstScreen.getDevice(), secondScreen.getDevice(), null);
    runForMs(5000);
    select(secondScreen, CHANNEL);
    pressTalk(CHANNEL, true);
    speakForMs(3000);

    firstScreen.getDevice().crash();
    speakForMs(8000);

    assertPlayedSince(secondScreen, 0);
    assertThat(listCommandStates()).containsExactly(LISTENING);
  }

  @Test
  void stopsAfterADeselection() throws Exception {
    select(secondScreen, CHANNEL);
    pressTalk(CHANNEL, true);
    speakForMs(3000);

    select(secondScreen);
    speakForMs(300);
    long symbolCount = getCounter(talker, "media_symbols_forwarded");
    speakForMs(2000);

    assertThat(getCounter(talker, "media_symbols_forwarded")).isEqualTo(symbolCount);
    assertThat(listCommandStates()).containsExactly(LISTENING, NOT_LISTENING);
  }

  @Test
  void servesAGuardWhileCommandDoesNotListen() throws Exception {
    select(neighbor, CHANNEL);

    pressTalk(CHANNEL, false);
    speakForMs(5000);

    assertPlayedSince(neighbor, 0);
    assertThat(talker.getAudiences()).containsExactly(new Audience(NOT_LISTENING, true));
  }

  @Test
  void sendsALoneTalkerToARecorderWithoutClaimingThatCommandListens() throws Exception {
    secondScreen.getSession().setMonitoring(true);

    pressTalk(CHANNEL, true);
    speakForMs(5000);

    assertPlayedSince(secondScreen, 0);
    assertThat(listCommandStates()).containsExactly(NOT_LISTENING);
  }

  @Test
  void sendsARecorderOnlyTheSelectedOfManyTalkers() throws Exception {
    secondScreen.getSession().setMonitoring(true);
    for (SessionClient guard : clients.subList(4, clients.size())) {
      guard.getSession().pressTalk("emergency-" + guard.getDevice().getMember().id(), true);
    }
    pressTalk(CHANNEL, true);
    speakForMs(1500);
    secondScreen.getSpeech().clear();

    speakForMs(2000);
    assertThat(secondScreen.getSpeech()).isEmpty();
    int selectedFrame = frameCount;
    select(firstScreen, CHANNEL);
    speakForMs(1000);

    assertPlayedSince(secondScreen, selectedFrame);
  }

  @Test
  void tellsATalkerWhoseSpeechArrivesTooLate() throws Exception {
    select(secondScreen, CHANNEL);
    pressTalk(CHANNEL, true);
    speakForMs(2000);

    network.setLink(
        Medium.RADIO, talker.getDevice(), neighbor.getDevice(), new Link(0, 450_000, 0));
    speakForMs(3000);

    assertThat(listCommandStates()).containsExactly(LISTENING, NOT_REACHED);
  }

  @Test
  void floodsNoDemandWhileNobodyTalks() {
    long floodCount = getCounter(firstScreen, "flood_originated");

    runForMs(10_000);

    assertThat(getCounter(firstScreen, "flood_originated")).isEqualTo(floodCount);
  }

  @Test
  void floodsOneDemandForAllScreensOfALan() throws Exception {
    select(secondScreen, CHANNEL);
    long floodCount = getCounter(secondScreen, "flood_originated");

    pressTalk(CHANNEL, true);
    speakForMs(10_000);

    assertThat(getCounter(secondScreen, "flood_originated")).isEqualTo(floodCount);
  }

  private List<TestDevice> addBystanders() {
    return IntStream.range(10, 26)
        .mapToObj(id -> network.addDevice(id, Role.GUARD, Medium.RADIO))
        .toList();
  }

  private TestDevice addScreen(int deviceId) {
    return network.addDevice(deviceId, Role.SCREEN, Medium.RADIO, Medium.LAN);
  }

  private void setLinkToTalker(Link link) {
    network.setLink(Medium.RADIO, neighbor.getDevice(), talker.getDevice(), link);
  }

  private static void select(SessionClient client, String... talkgroups) throws RefusedException {
    client.getSession().setTalkgroups(List.of(talkgroups));
  }

  private void pressTalk(String talkgroup, boolean isEmergency) throws RefusedException {
    talker.getSession().pressTalk(talkgroup, isEmergency);
    runForMs(140);
    assertThat(talker.getEvents()).containsExactly("granted " + talkgroup);
  }

  private void speakForMs(int durationMs) throws RefusedException {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += FRAME_MS) {
      byte[] payload = String.valueOf(frameCount).getBytes(StandardCharsets.UTF_8);
      talker
          .getSession()
          .sendVoice(
              CHANNEL, new VoiceFrame(frameCount++, talker.getDevice().getTimeUs(), payload));
      runForMs(FRAME_MS);
    }
  }

  private void runForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += FRAME_MS) {
      network.runForMs(FRAME_MS);
      clients.forEach(client -> client.getSessions().dispatchEvents());
    }
  }

  private void assertPlayedSince(SessionClient listener, int firstFrame) {
    runForMs(400);
    assertThat(listener.getSpeech())
        .endsWith(
            IntStream.range(firstFrame, frameCount)
                .mapToObj(number -> CHANNEL + ": " + number)
                .toArray(String[]::new));
  }

  private List<Audience.Command> listCommandStates() {
    return talker.getAudiences().stream().map(Audience::command).distinct().toList();
  }

  private static long getCounter(SessionClient client, String name) {
    return client.getNode().getCounters().getOrDefault(name, 0L);
  }
}
