package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** The pacer of a driver that reports no queue length. */
final class RadioPacerTest {
  private static final int DATAGRAM_BYTES = 100;

  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice device = network.addGuards(1).get(0);
  private final LoadMonitor load = new LoadMonitor(device);
  private final RadioPacer pacer = new RadioPacer(device, load);

  @Test
  void sendsOneWindowForEachQueueDelayOfTheNeighbors() {
    assertThat(countSentFrames(TrafficClass.VOICE, 520_000)).isBetween(8, 16);
  }

  @Test
  void ignoresTheAccessDelayOfAJam() {
    assertThat(countSentFrames(TrafficClass.VOICE, 15_000)).isEqualTo(100);
  }

  @Test
  void leavesRoomForAlertsAndBeaconsBehindAFullWindowOfMedia() {
    countSentFrames(TrafficClass.BASE_VIDEO, 1_000_000);
    long nowUs = device.getTimeUs();

    assertThat(pacer.getWaitUs(TrafficClass.SIGNAL, nowUs)).isPositive();
    assertThat(pacer.getWaitUs(TrafficClass.ALERT, nowUs)).isZero();
    assertThat(pacer.getWaitUs(TrafficClass.BEACON, nowUs)).isZero();
  }

  @Test
  void recoversOnceTheQueuesHaveDrained() {
    countSentFrames(TrafficClass.VOICE, 1_000_000);

    assertThat(countSentFrames(TrafficClass.VOICE, 0)).isGreaterThan(80);
  }

  /** Offers 100 frames in a second, while the neighbors' frames arrive {@code delayUs} late. */
  private int countSentFrames(TrafficClass trafficClass, long delayUs) {
    int sentCount = 0;
    for (int step = 0; step < 100; step++) {
      network.runForMs(10);
      long nowUs = device.getTimeUs();
      load.getDriverWindow().onHeard(delayUs, nowUs);
      if (pacer.getWaitUs(trafficClass, nowUs) == 0) {
        pacer.onSent(trafficClass, DATAGRAM_BYTES, nowUs);
        sentCount++;
      }
    }
    return sentCount;
  }
}
