package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.VirtualClock;
import org.guardmesh.lab.testing.TestVenue;
import org.guardmesh.node.net.EmulatorSignals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares replicas on several hosts with one model on one host, in virtual time. */
class NetworkReplicaTest {
  private static final String HEADER = "warmup_s: 0\nduration_s: 10\n";
  private static final long DURATION_US = 4_000_000;
  private static final long TRANSIT_US = 1_000;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    // Light load, heavy load, and saturation, with broadcasts and with unicasts.
    "5, false, radio: {sense_range_m: 25}",
    "40, false, radio: {sense_range_m: 25}",
    "150, false, radio: {sense_range_m: 25}",
    "40, false, radio: {sense_range_m: 40}",
    "5, false, profile: field",
    "40, false, profile: field",
    "20, true, profile: field",
    "100, false, profile: field",
    "20, true, radio: {sense_range_m: 25}",
    "100, true, radio: {sense_range_m: 25}"
  })
  void hostsDeliverAsMuchAsOneModel(int framesPerSecond, boolean isUnicast, String radioYaml)
      throws IOException {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(20, 10, 8)
            .parseScenario(HEADER + "patrol: {speed_mps: 1, radius_m: 3}\n" + radioYaml);
    List<Long> receptionCounts = new ArrayList<>();
    for (int hostCount : new int[] {1, 12}) {
      VirtualHosts hosts = new VirtualHosts(scenario, hostCount);
      SplittableRandom random = new SplittableRandom(1);
      for (int id = 1; id <= 200; id++) {
        for (long count = framesPerSecond * DURATION_US / 1_000_000; count > 0; count--) {
          int neighborId = id % 2 == 0 ? id - 1 : id + 1;
          hosts.submit(
              random.nextLong(DURATION_US), id, LinkType.RADIO, isUnicast ? neighborId : 0);
        }
      }
      receptionCounts.add((long) hosts.run().size());
    }
    assertThat(receptionCounts.get(0)).isGreaterThan(5_000);
    assertThat(receptionCounts.get(1)).isCloseTo(receptionCounts.get(0), withinPercentage(2));
  }

  @ParameterizedTest
  @CsvSource({"100, false", "40, true"})
  void hostsThatReplayDistantFramesDeliverAsMuchAsOneModel(int framesPerSecond, boolean isUnicast)
      throws IOException {
    Scenario scenario =
        new TestVenue().addGuardGrid(40, 5, 10).parseScenario(HEADER + "profile: field");
    List<Integer> receptionCounts = new ArrayList<>();
    for (int hostCount : new int[] {1, 10}) {
      VirtualHosts hosts = new VirtualHosts(scenario, hostCount);
      SplittableRandom random = new SplittableRandom(1);
      for (int id = 1; id <= 200; id++) {
        for (int count = 0; count < framesPerSecond * 2; count++) {
          int neighborId = id % 2 == 0 ? id - 1 : id + 1;
          hosts.submit(random.nextLong(2_000_000), id, LinkType.RADIO, isUnicast ? neighborId : 0);
        }
      }
      receptionCounts.add(hosts.run().size());
      assertThat(IntStream.of(hosts.airFrameCounts).sum() > 0).isEqualTo(hostCount > 1);
    }
    assertThat(receptionCounts.get(1)).isCloseTo(receptionCounts.get(0), withinPercentage(2));
  }

  @Test
  void aDistantHostGetsEachDataFrameAndAcknowledgementOnce() throws IOException {
    Scenario scenario =
        new TestVenue()
            .addGuard(0, 0)
            .addGuard(1, 0)
            .addGuard(150, 0)
            .parseScenario(HEADER + "profile: field");
    VirtualHosts hosts = new VirtualHosts(scenario, 3);
    for (long timeUs = 0; timeUs < 1_000_000; timeUs += 10_000) {
      hosts.submit(timeUs, 1, LinkType.RADIO, 2);
    }
    hosts.run();

    assertThat(hosts.forwardCounts).containsExactly(0, 100, 0);
    assertThat(hosts.airFrameCounts).containsExactly(0, 0, 200);
  }

  @Test
  void aFieldHostThatCannotSenseASenderGetsOnlyItsAirtime() throws IOException {
    Scenario scenario =
        new TestVenue()
            .addGuard(0, 0)
            .addGuard(10, 0)
            .addGuard(80, 0)
            .parseScenario(HEADER + "profile: field");
    VirtualHosts hosts = new VirtualHosts(scenario, 3);
    for (long timeUs = 0; timeUs < 1_000_000; timeUs += 10_000) {
      hosts.submit(timeUs, 1, LinkType.RADIO, 0);
    }
    hosts.run();

    assertThat(hosts.payloadCounts).containsExactly(0, 100, 0);
    assertThat(hosts.forwardCounts).containsExactly(0, 100, 100);
  }

  @Test
  void hostsAgreeOnWhenAPairIsShadowed() throws IOException {
    Scenario scenario =
        new TestVenue()
            .addGuard(0, 0)
            .addGuard(100, 0)
            .parseScenario(
                HEADER
                    + """
                    radio: {base_loss: 0, one_way_share: 0, shadow_share: 0.5}
                    events: [{at_s: 0, action: move, devices: 2, by_m: [-90, 0], duration_s: 1}]
                    """);
    VirtualHosts hosts = new VirtualHosts(scenario, 2);
    for (long timeUs = 1_500_000; timeUs < DURATION_US; timeUs += 10_000) {
      hosts.submit(timeUs, 1, LinkType.RADIO, 0);
      hosts.submit(timeUs + 3_000, 2, LinkType.RADIO, 0);
    }
    int[] countsByPeriod = new int[(int) (DURATION_US / 10_000)];
    hosts.run().forEach(reception -> countsByPeriod[(int) (reception.sendTimeUs() / 10_000)]++);

    assertThat(IntStream.of(countsByPeriod).filter(count -> count == 2).count())
        .isBetween(30L, 220L);
    assertThat(IntStream.of(countsByPeriod).filter(count -> count == 1).count()).isLessThan(10);
  }

  @Test
  void lanAndUplinkDatagramsArriveOnceOnAnyHost() throws IOException {
    Scenario scenario =
        new TestVenue()
            .addScreen(100, 0)
            .addScreen(200, 0)
            .addGuard(300, 0)
            .addRelay()
            .parseScenario(
                HEADER
                    + """
                    cells: [{name: all, x_m: 0, y_m: 0, radius_m: 500, up_kbps: 1000, down_kbps: 1000,
                             delay_ms: 20, jitter_ms: 0, buffer_ms: 1000, loss: 0}]
                    """);
    VirtualHosts hosts = new VirtualHosts(scenario, 4);
    hosts.submit(0, 2, LinkType.LAN, 0);
    hosts.submit(100_000, 3, LinkType.UPLINK, 4);
    hosts.submit(200_000, 4, LinkType.UPLINK, 3);

    assertThat(hosts.run())
        .containsExactlyInAnyOrder(
            new Reception(0, 1),
            new Reception(0, 4),
            new Reception(100_000, 4),
            new Reception(200_000, 3));
  }

  private record Reception(long sendTimeUs, int receiverId) {}

  /** One replica for each host, joined by a network with a delay of {@link #TRANSIT_US}. */
  private final class VirtualHosts implements NetworkReplica.Output {
    private final VirtualClock clock = new VirtualClock(0);
    private final List<NetworkReplica> replicas = new ArrayList<>();
    private final List<Reception> receptions = new ArrayList<>();
    private final Placement placement;

    private final int[] forwardCounts;
    private final int[] payloadCounts;
    private final int[] airFrameCounts;

    VirtualHosts(Scenario scenario, int hostCount) throws IOException {
      forwardCounts = new int[hostCount];
      payloadCounts = new int[hostCount];
      airFrameCounts = new int[hostCount];
      List<String> names = IntStream.range(0, hostCount).mapToObj(String::valueOf).toList();
      EmulatorSignals signals = new EmulatorSignals(directory.resolve("signals.bin"));
      placement = new Placement(RunPlan.create(scenario, new Hosts(names, 0, 0, false)));
      for (int index = 0; index < hostCount; index++) {
        RunPlan plan = RunPlan.create(scenario, new Hosts(names, index, 0, false));
        NetworkReplica replica = new NetworkReplica(plan, signals, event -> {}, this);
        scenario
            .devices()
            .forEach(device -> replica.setPowerState(device.id(), PowerState.RUNNING));
        replicas.add(replica);
      }
    }

    void submit(long timeUs, int senderId, LinkType linkType, int destinationId) {
      Submission submission =
          new Submission(
              timeUs, senderId, linkType, AccessCategory.VI, destinationId, 1000, new byte[1000]);
      NetworkReplica replica = replicas.get(placement.getHostIndex(placement.getStation(senderId)));
      clock.schedule(timeUs, () -> replica.submitLocal(submission));
    }

    List<Reception> run() {
      clock.schedulePeriodically(
          0, Arbiter.TICK_US, () -> replicas.forEach(each -> each.runUntil(clock.getTimeUs())));
      while (clock.getNextTaskUs() <= DURATION_US) {
        clock.setTimeUs(clock.getNextTaskUs());
        clock.runNextTask();
      }
      return receptions;
    }

    @Override
    public void forward(int hostIndex, Submission submission) {
      forwardCounts[hostIndex]++;
      payloadCounts[hostIndex] += submission.hasPayload() ? 1 : 0;
      clock.schedule(
          clock.getTimeUs() + TRANSIT_US, () -> replicas.get(hostIndex).submitRemote(submission));
    }

    @Override
    public void forwardAirFrame(int hostIndex, AirFrame frame) {
      airFrameCounts[hostIndex]++;
      clock.schedule(
          clock.getTimeUs() + TRANSIT_US, () -> replicas.get(hostIndex).submitAirFrame(frame));
    }

    @Override
    public void deliver(int shardIndex, Delivery delivery) {
      assertThat(delivery.datagram().payload()).hasSize(1000);
      for (int receiverId : delivery.receiverIds()) {
        receptions.add(new Reception(delivery.datagram().sendTimeUs(), receiverId));
      }
    }
  }
}
