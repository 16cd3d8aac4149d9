package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.SeedSweep.KnownMiss;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** Repeaters and wired radios. */
class FixedRadioTest {
  /** Traffic in both directions between guard 1, screen 7 and guard 8. */
  private static final String WORKLOAD =
      """
      warmup_s: 8
      duration_s: 8
      events:
        - {at_s: 0, action: alert, devices: '1,8', text: Fight}
        - {at_s: 0, action: publish, devices: '1,8', duration_s: 8}
        - {at_s: 0, action: watch, devices: '7,8', source: 1, duration_s: 8}
        - {at_s: 1, action: watch, devices: 1, source: 8, duration_s: 7}
        - {at_s: 1, action: talk, devices: 1, talkgroup: all, duration_s: 2}
        - {at_s: 4, action: talk, devices: 7, talkgroup: all, duration_s: 2}
      require:
        connected_share: {min: 1}
        video_join_max_ms: {max: 1000}
        video_live_share: {min: 0.98}
        voice_share: {min: 0.98}
      """;

  /** Guards 1 to 6, out of range of screen 7 and guard 8. */
  private final TestVenue islands =
      new TestVenue().addGuardGrid(3, 2, 12).addScreen(70, 6).addGuard(82, 6);

  @Test
  void repeatersJoinAnIslandToCommand() {
    createRepeaterSweep()
        .assertLimits(
            12,
            3,
            new KnownMiss("row-40", "video_live_share", 0.8, 1),
            new KnownMiss("row-40", "voice_share", 0.8, 1));
  }

  @Test
  @SeedSearch
  void measureLossesThroughRepeaters() {
    createRepeaterSweep().printMissRate("row-40", 100, "video_live_share", "voice_share");
  }

  private SeedSweep createRepeaterSweep() {
    islands.addDevice(Role.REPEATER, 39, 6, true).addDevice(Role.REPEATER, 54, 6, true);
    return new SeedSweep(islands.parseScenario(WORKLOAD), MeshNode::new);
  }

  @Test
  void wiredRadioJoinsAnIslandToCommandWithoutItsAuthority() {
    TestRun run = islands.addDevice(Role.WIRED_RADIO, 30, 6, true).simulate(WORKLOAD);

    run.assertPassed();
    assertThat(run.getNode(9).getCommandGradient().isCommand()).isTrue();
    assertThat(run.getNode(1).getKeyring().isCommand(9)).isFalse();
    assertThat(run.getNode(1).getKeyring().mayWatch(9)).isFalse();
    assertThat(run.getNode(1).getKeyring().mayTalk(9, "all")).isFalse();
    assertThat(run.getNode(7).getPresence().getContacts()).hasSize(9);
  }

  @Test
  void fixedRadiosNeitherSaveAlertsNorReplaceACrashedScreen() {
    TestVenue venue =
        new TestVenue()
            .addGuard(0, 0)
            .addDevice(Role.SCREEN, 500, 0, false)
            .addDevice(Role.WIRED_RADIO, 10, 0, true)
            .addDevice(Role.WIRED_RADIO, 0, 10, true)
            .addDevice(Role.REPEATER, 5, 5, true);
    String yaml =
        """
        warmup_s: 5
        duration_s: 16
        events:
          - {at_s: 0, action: crash, devices: 2, down_s: 10}
          - {at_s: 0.1, action: alert, devices: 1, text: Fight}
        """;
    TestRun run = new TestRun(venue.parseScenario(yaml), MeshNode::new).runUntil(9);

    assertThat(run.getEvents(HistoryEvent.AlertSaved.class)).isEmpty();
    assertThat(run.getNode(1).getCommandGradient().hasMeshPath()).isFalse();
    assertThat(run.finish().getEvents(HistoryEvent.AlertSaved.class)).hasSize(1);
  }

  @Test
  void feedReturnsToTheMeshWhenAWiredRadioLosesItsCable() {
    TestVenue corridor =
        new TestVenue()
            .addGuardGrid(10, 2, 12)
            .addScreen(120, 6)
            .addDevice(Role.WIRED_RADIO, -12, 6, true);
    String yaml =
        """
        warmup_s: 8
        duration_s: 10
        events:
          - {at_s: 0, action: publish, devices: 2, duration_s: 10}
          - {at_s: 0, action: watch, devices: 21, source: 2, duration_s: 10}
        require: {video_live_share: {min: 0.85}}
        """;
    AtomicBoolean isCableCut = new AtomicBoolean();
    TestRun run =
        new TestRun(
            corridor.parseScenario(yaml),
            (config, credentials, host, storage, listener, entropy) ->
                new ForwardingProtocol(
                    new MeshNode(config, credentials, host, storage, listener, entropy)) {
                  @Override
                  public void onDatagram(
                      Medium medium, long address, Datagram datagram, int signalDbm) {
                    if (medium != Medium.LAN || !isCableCut.get()) {
                      super.onDatagram(medium, address, datagram, signalDbm);
                    }
                  }
                });

    run.runUntil(3);
    assertThat(getSentBytes(run, 9)).isLessThan(getSentBytes(run, 2) / 5);
    isCableCut.set(true);

    run.finish().assertPassed();
  }

  private static long getSentBytes(TestRun run, int deviceId) {
    return run.getSimulation().findNode(deviceId).getCounters().get("bytes_sent");
  }
}
