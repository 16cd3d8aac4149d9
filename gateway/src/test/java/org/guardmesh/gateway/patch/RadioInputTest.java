package org.guardmesh.gateway.patch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.node.rtp.RtpPacket;
import org.junit.jupiter.api.Test;

class RadioInputTest {
  private final List<Long> captureTimesMs = new ArrayList<>();
  private final RadioInput input =
      new RadioInput(RadioCodec.PCMU, (samples, timeUs) -> captureTimesMs.add(timeUs / 1_000));

  private void receive(int sequence, int timestampMs, int durationMs, long arrivalMs) {
    input.onPacket(
        new RtpPacket(0, false, sequence, 8 * timestampMs, 1, new byte[8 * durationMs]),
        1_000 * arrivalMs);
  }

  @Test
  void datesFramesByThePacketWithTheLeastDelay() {
    receive(65_535, 0, 30, 1_030);
    receive(0, 30, 30, 1_150);
    receive(0, 30, 30, 1_151);

    assertThat(captureTimesMs).containsExactly(1_000L, 1_020L, 1_040L);
  }

  @Test
  void followsAContinuousStreamWhoseSenderLosesSamples() {
    for (int index = 0; index < 200; index++) {
      long arrivalMs = 1_020 + 30L * index;
      receive(index, 20 * index, 20, arrivalMs);

      assertThat(captureTimesMs.get(index)).isBetween(arrivalMs - 250, arrivalMs);
    }
  }

  @Test
  void acceptsATalkspurtWhoseTimestampsPausedOrRestarted() {
    receive(10, 0, 20, 1_020);
    receive(11, 20, 20, 5_020);
    receive(12, 40, 20, 5_040);
    receive(1, 0, 20, 9_020);
    receive(2, 20, 20, 9_040);

    assertThat(captureTimesMs).containsExactly(1_000L, 5_000L, 5_020L, 9_000L, 9_020L);
  }

  @Test
  void keepsOnlyTheFreshEndOfABacklog() {
    receive(0, 0, 20, 1_020);
    for (int sequence = 1; sequence <= 101; sequence++) {
      receive(sequence, 20 * sequence, 20, Math.max(3_020, 1_020 + 20 * sequence));
    }

    assertThat(captureTimesMs).hasSize(22).startsWith(1_000L, 2_620L).endsWith(3_020L);
  }
}
