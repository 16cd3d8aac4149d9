package org.guardmesh.core.service.voice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** An emergency call from the far end of a chain, whose hops take 1.5 ms. */
final class VoiceRangeTest {
  private static final String CHANNEL = "emergency-1";
  private static final int FRAME_MS = 20;
  private static final int FRAME_COUNT = 250;

  private final TestNetwork network = new TestNetwork(1);
  private SessionClient talker;
  private SessionClient screen;

  @Test
  void playsSpeechFromEightyHopsAway() throws RefusedException {
    speakAlongChain(80);

    assertThat(screen.getSpeech()).hasSizeGreaterThan(FRAME_COUNT * 95 / 100);
    assertThat(talker.getAudiences())
        .last()
        .extracting(Audience::command)
        .isEqualTo(Audience.Command.LISTENING);
  }

  @Test
  void tellsATalkerWhoIsBeyondTheRange() throws RefusedException {
    speakAlongChain(140);

    assertThat(screen.getSpeech()).isEmpty();
    assertThat(talker.getAudiences())
        .extracting(Audience::command)
        .containsExactly(Audience.Command.NOT_REACHED);
  }

  private void speakAlongChain(int hopCount) throws RefusedException {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(hopCount));
    devices.add(network.addDevice(hopCount + 1, Role.SCREEN, Medium.RADIO));
    for (int index = 0; index < hopCount; index++) {
      network.connect(
          Medium.RADIO,
          devices.get(index),
          devices.get(index + 1),
          new TestNetwork.Link(0, 1500, 0));
    }
    talker = new SessionClient(devices.get(0));
    screen = new SessionClient(devices.get(hopCount));
    devices.subList(1, hopCount).forEach(TestDevice::bootNode);
    network.runForMs(30_000);
    screen.getSession().setTalkgroups(List.of(CHANNEL));
    talker.getSession().pressTalk(CHANNEL, true);
    runForMs(140);
    for (int number = 0; number < FRAME_COUNT; number++) {
      talker
          .getSession()
          .sendVoice(
              CHANNEL, new VoiceFrame(number, talker.getDevice().getTimeUs(), new byte[] {1}));
      runForMs(FRAME_MS);
    }
    runForMs(400);
  }

  private void runForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
      network.runForMs(5);
      talker.getSessions().dispatchEvents();
      screen.getSessions().dispatchEvents();
    }
  }
}
