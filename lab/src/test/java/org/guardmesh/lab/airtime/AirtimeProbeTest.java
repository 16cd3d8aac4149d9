package org.guardmesh.lab.airtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class AirtimeProbeTest {
  /** Guards 1 to 3 share a video. Guards 4 and 5 talk next to a screen, out of their range. */
  private static final Scenario SCENARIO =
      new TestVenue()
          .addGuardGrid(3, 1, 10)
          .addGuard(500, 0)
          .addGuard(510, 0)
          .addScreen(505, 5)
          .parseScenario(
              """
              seed: 1
              warmup_s: 5
              duration_s: 12
              profile: field
              patrol: {speed_mps: 1, radius_m: 2}
              events:
                - {at_s: 6, action: publish, devices: 1, duration_s: 6}
                - {at_s: 6, action: watch, devices: 2-3, source: 1, duration_s: 6}
                - {at_s: 1, action: talk, devices: 4, talkgroup: all, duration_s: 11}
                - {at_s: 1, action: ping, devices: 1, targets: 2, interval_s: 0.5, duration_s: 9}
              """);

  private static double sumShares(List<AirtimeSplit.Usage> rows, String trafficClassSuffix) {
    return rows.stream()
        .filter(row -> row.trafficClass().endsWith(trafficClassSuffix))
        .mapToDouble(AirtimeSplit.Usage::share)
        .sum();
  }

  @Test
  void accountsForTheEmulatorsAirtimeWithoutChangingTheHistory() {
    TestRun run = new TestRun(SCENARIO, MeshNode::new);
    AirtimeProbe probe = run.getSimulation().startAirtimeProbe();
    run.finish();
    AirtimeSplit split = probe.getSplit();

    assertThat(run.getHistory())
        .isEqualTo(new TestRun(SCENARIO, MeshNode::new).finish().getHistory());
    double transmitMs =
        run.getEvents(HistoryEvent.Airtime.class).stream()
            .mapToDouble(HistoryEvent.Airtime::transmitMs)
            .sum();
    assertThat(split.overall().stream().mapToDouble(AirtimeSplit.Usage::airtimeMs).sum())
        .isCloseTo(transmitMs, withinPercentage(2));
    assertThat(split.overall())
        .extracting(AirtimeSplit.Usage::message)
        .contains("link.Beacon", "routing.Packet/routing.Ping");
    assertThat(split.airtimeMsBySecond()).hasSize(12);

    AirtimeSplit.Hotspot bottleneck = requireNonNull(split.bottleneck());
    assertThat(bottleneck.device()).isBetween(1, 3);
    assertThat(bottleneck.startS()).isBetween(6, 7);
    assertThat(sumShares(bottleneck.usage(), "_video")).isGreaterThan(0.8);
    assertThat(sumShares(bottleneck.usage(), "voice")).isZero();
    AirtimeSplit.Hotspot command = requireNonNull(split.command());
    assertThat(command.device()).isEqualTo(6);
    assertThat(sumShares(command.usage(), "_video")).isZero();
    assertThat(sumShares(command.usage(), "voice")).isPositive();
  }
}
