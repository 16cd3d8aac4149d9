package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.system.audio.ToneTalker;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The handheld page beside a client that takes the headset's part of the API. */
class HeadsetPageTest extends StaffVenueTestBase {
  private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();

  @AfterEach
  void stopRenewals() {
    renewals.shutdownNow();
  }

  private SocketClient attachHeadset() throws Exception {
    SocketClient headset = venue.nodes.connect(ANA);
    headset.call("attach_headset");
    var unused =
        renewals.scheduleAtFixedRate(
            () -> headset.sendText("{\"op\": \"attach_headset\"}"), 0, 200, TimeUnit.MILLISECONDS);
    return headset;
  }

  @Test
  void shouldPlayNothingThatAHeadsetPlaysAndResumeWhenItHangs() throws Exception {
    signIn(ANA, "Priya");
    attachHeadset();
    Browser handheld = openConnectedConsole(ANA);
    venue.raiseEmergency(BEN, "Fight");
    venue.giveOrder("north", "Close gate 4");
    try (ToneTalker talker = new ToneTalker(venue.nodes.connect(BEN), "north", false, 500)) {
      handheld.waitForText("#talk", "Speaking");
      handheld.waitForCondition("/EMERGENCY/.test(document.title) && /ORDER/.test(document.title)");
      assertThat(handheld.evaluateLong("probe.voiceFrameCount")).isZero();
      assertThat(handheld.evaluateNumbers("probe.toneFrequenciesHz")).isEmpty();

      renewals.shutdownNow();
      handheld.waitForCondition("probe.voiceFrameCount > 0");
      handheld.waitForCondition("probe.toneFrequenciesHz.includes(1040)");
      assertThat(handheld.evaluateNumbers("probe.toneFrequenciesHz")).doesNotContain(960);
    }
  }

  @Test
  void shouldTellAHeadsetTheChosenTalkgroup() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    SocketClient headset = attachHeadset();
    assertThat(headset.takeEvent("headset_update").get("talkgroup").asText()).isEmpty();

    handheld.waitForText("#talkgroup", "supervisors");
    handheld.type("#talkgroup", "supervisors");

    JsonNode update =
        headset.takeMessage(event -> event.path("talkgroup").asText().equals("supervisors"));
    assertThat(update.get("private").asBoolean()).isTrue();
  }
}
