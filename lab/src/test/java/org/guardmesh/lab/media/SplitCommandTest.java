package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** Screens that the radio mesh joins, but no LAN. */
class SplitCommandTest {
  /** Guards 1 to 20 in a corridor, screens 21 and 22 at its ends, and screen 23 without a radio. */
  private final TestVenue corridor =
      new TestVenue()
          .addGuardGrid(10, 2, 12)
          .addScreen(-12, 6)
          .addScreen(120, 6)
          .addDevice(Role.SCREEN, 120, 6, false);

  @Test
  void everyScreenGetsVideoAndVoiceFromBothEndsOfTheCorridor() {
    simulateWithoutLan(
            21,
            """
            warmup_s: 8
            duration_s: 8
            events:
              - {at_s: 0, action: publish, devices: '2,9', duration_s: 8}
              - {at_s: 0, action: watch, devices: 21-23, source: 2, duration_s: 8}
              - {at_s: 0, action: watch, devices: 21-23, source: 9, duration_s: 8}
              - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 3}
              - {at_s: 5, action: talk, devices: 10, talkgroup: all, duration_s: 2}
            require:
              video_join_max_ms: {max: 1000}
              video_live_share: {min: 0.99}
              voice_share: {min: 0.98}
            """)
        .assertPassed();
  }

  @Test
  void screenThatWatchesNothingDoesNotStarveAnother() {
    simulateWithoutLan(
            21,
            """
            warmup_s: 8
            duration_s: 6
            events:
              - {at_s: 0, action: publish, devices: 2, duration_s: 6}
              - {at_s: 0, action: watch, devices: 23, source: 2, duration_s: 6}
            require: {video_join_max_ms: {max: 1000}, video_live_share: {min: 0.99}}
            """)
        .assertPassed();
  }

  @Test
  void restartsAndPausesOfScreensOnOneLanBuildNoTree() {
    TestRun run =
        corridor.simulate(
            """
            warmup_s: 8
            duration_s: 12
            events:
              - {at_s: 0, action: publish, devices: 5, duration_s: 12}
              - {at_s: 0, action: watch, devices: 21-23, source: 5, duration_s: 12}
              - {at_s: 1, action: crash, devices: 21, down_s: 3}
              - {at_s: 6, action: pause, devices: 22, duration_s: 3}
            """);

    run.assertPassed();
    assertThat(run.getCounter("media_joins_sent")).isZero();
  }

  private TestRun simulateWithoutLan(int screenId, String yaml) {
    return new TestRun(
            corridor.parseScenario(yaml),
            (config, credentials, host, storage, listener, entropy) ->
                new ForwardingProtocol(
                    new MeshNode(config, credentials, host, storage, listener, entropy)) {
                  @Override
                  public void onDatagram(
                      Medium medium, long address, Datagram datagram, int signalDbm) {
                    // The address of a simulated device is its index.
                    if (medium != Medium.LAN
                        || (config.deviceId() != screenId && address != screenId - 1)) {
                      super.onDatagram(medium, address, datagram, signalDbm);
                    }
                  }
                })
        .finish();
  }
}
