package org.guardmesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.guardmesh.emulator.TestVenues.LOSSLESS;
import static org.guardmesh.emulator.TestVenues.createGuard;
import static org.guardmesh.emulator.TestVenues.createGuardLine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The radio rules that the ns-3 calibration does not cover. */
class RadioTest {
  @Test
  void lossRisesLinearlyFromSeventyPercentOfTheRange() {
    Harness harness =
        new Harness(
            new RadioParameters(25, 25, 0.02, 0.5, 0, 0, 0, 13, true),
            List.of(
                createGuard(0, 0),
                createGuard(17, 0),
                createGuard(21.25, 0),
                createGuard(25, 0),
                createGuard(25.1, 0)));
    harness.repeat(20_000, 1000, () -> harness.broadcast(0));
    assertThat(harness.countDeliveries(1) / 20_000.0).isCloseTo(0.98, within(0.005));
    assertThat(harness.countDeliveries(2) / 20_000.0).isCloseTo(0.74, within(0.015));
    assertThat(harness.countDeliveries(3) / 20_000.0).isCloseTo(0.5, within(0.015));
    assertThat(harness.countDeliveries(4)).isZero();
  }

  @Test
  void wallBlocksHearingAndSensing() {
    List<Station> stations = List.of(createGuard(0, 0), createGuard(10, 0), createGuard(10, 15));
    Harness harness =
        new Harness(
            new Venue(
                stations,
                List.of(new Wall(5, -5, 5, 5)),
                LOSSLESS,
                Patrol.NONE,
                List.of(),
                List.of()),
            1);
    assertThat(harness.findHearers(0)).containsExactly(2);
    assertThat(harness.network.getChannelBusyUs(1)).isZero();
    assertThat(harness.network.getChannelBusyUs(2)).isEqualTo(80);
  }

  @Test
  void sensedFrameCollidesEvenIfItCannotBeDecoded() {
    Harness harness =
        new Harness(
            new RadioParameters(25, 40, 0, 0, 0, 0, 0, 13, true),
            List.of(createGuard(0, 0), createGuard(20, 0), createGuard(55, 0)));
    assertThat(harness.findHearers(2)).isEmpty();
    harness.broadcast(0);
    harness.advanceBy(40);
    assertThat(harness.findHearers(2)).isEmpty();
    assertThat(harness.findHearers(0)).containsExactly(1);
  }

  @Test
  void neighborsThatForwardAtOnceCollide() {
    Harness harness = new Harness(LOSSLESS, createGuardLine(3, 1));
    harness.advanceBy(1000);
    harness.repeat(
        100,
        1000,
        () -> {
          harness.broadcast(0);
          harness.advanceBy(0);
          harness.broadcast(1);
        });
    assertThat(harness.deliveries).isEmpty();
  }

  @Test
  void shadowingHasItsShareAndDurationInBothDirectionsAcrossMovement() {
    RadioParameters radio = new RadioParameters(25, 25, 0, 0, 200, 0.2, 0, 13, true);
    Harness harness =
        new Harness(
            new Venue(
                createGuardLine(2, 5), List.of(), radio, new Patrol(2, 3), List.of(), List.of()),
            1);
    int sampleCount = 200_000;
    int blockedCount = 0;
    int periodCount = 0;
    int disagreementCount = 0;
    boolean wasBlocked = false;
    for (int i = 0; i < sampleCount; i++) {
      boolean isBlocked = harness.findHearers(0).isEmpty();
      disagreementCount += isBlocked != harness.findHearers(1).isEmpty() ? 1 : 0;
      blockedCount += isBlocked ? 1 : 0;
      periodCount += isBlocked && !wasBlocked ? 1 : 0;
      wasBlocked = isBlocked;
      harness.advanceBy(8000);
    }
    assertThat((double) blockedCount / sampleCount).isCloseTo(0.2, within(0.02));
    assertThat(10.0 * blockedCount / periodCount).isCloseTo(200, within(25.0));
    assertThat(disagreementCount).isLessThan(periodCount / 2);
    assertThat(harness.network.getChannelBusyUs(1)).isEqualTo(2L * 80 * sampleCount);
  }

  @Test
  void oneWayPairsDecodeInExactlyOneDirection() {
    int count = 100;
    Harness harness =
        new Harness(
            new RadioParameters(25, 25, 0, 0, 0, 0, 0.2, 13, true), createGuardLine(count, 0.1));
    List<List<Integer>> hearers = IntStream.range(0, count).mapToObj(harness::findHearers).toList();
    int[] pairsByDirectionCount = new int[3];
    for (int first = 0; first < count; first++) {
      for (int second = 0; second < first; second++) {
        pairsByDirectionCount[
            (hearers.get(first).contains(second) ? 1 : 0)
                + (hearers.get(second).contains(first) ? 1 : 0)]++;
      }
    }
    assertThat(pairsByDirectionCount[0]).isZero();
    assertThat(pairsByDirectionCount[1] / 4950.0).isCloseTo(0.2, within(0.02));
  }

  @Test
  void unicastWithoutAcknowledgementTakesSevenAttemptsAndArrivesOnce() {
    Harness harness = new Harness(LOSSLESS, createGuardLine(3, 1));
    harness.network.addPartition(new int[] {1}, true);
    harness.send(0, LinkType.RADIO, 1, 1400);
    harness.advanceBy(100_000);
    assertThat(harness.deliveries).extracting(Harness.Delivery::receiver).containsExactly(1);
    assertThat(harness.network.getTransmitUs(0)).isEqualTo(7 * 512);
    assertThat(harness.network.getTransmitUs(1)).isEqualTo(7 * 28);
  }

  @Test
  void queueDropsItsTailPastSixtyFourFrames() {
    Harness harness = new Harness(LOSSLESS, createGuardLine(2, 1));
    harness.repeat(100, 0, () -> harness.broadcast(0));
    assertThat(harness.network.getQueueLength(0, AccessCategory.BE)).isEqualTo(64);
    harness.advanceBy(100_000);
    assertThat(harness.deliveries).hasSize(64);
  }

  @Test
  void jammingTakesItsShareFromASaturatedSenderAndCorruptsNothing() {
    Harness harness = new Harness(LOSSLESS, createGuardLine(2, 1));
    harness.network.jam(new Point(0, 0), 10, 0.8, 10_000_000);
    harness.repeat(10_000, 1000, () -> harness.send(0, LinkType.RADIO, Network.BROADCAST, 1400));
    long jamUs = harness.network.getChannelBusyUs(1) - harness.network.getMeshBusyUs(1);
    assertThat(jamUs / 1e7).isCloseTo(0.8, within(0.01));
    assertThat(harness.network.sampleAirtime().busyMean()).isBetween(0.1, 0.2);
    assertThat(harness.deliveries).hasSize((int) (harness.network.getTransmitUs(0) / 512));
  }

  @Test
  void pausedStationAcknowledgesAndBuffers256Datagrams() {
    Harness harness = new Harness(LOSSLESS, createGuardLine(2, 1));
    harness.network.setPowerState(1, PowerState.PAUSED);
    harness.repeat(300, 1000, () -> harness.send(0, LinkType.RADIO, 1, 100));
    assertThat(harness.deliveries).isEmpty();
    assertThat(harness.network.getTransmitUs(0)).isEqualTo(300 * 80);
    harness.network.setPowerState(1, PowerState.RUNNING);
    assertThat(harness.deliveries)
        .hasSize(256)
        .last()
        .extracting(Harness.Delivery::sentUs)
        .isEqualTo(255_000L);
  }

  @Test
  void powerLossDropsTheQueueAndTheFrameOnTheAir() {
    Harness harness = new Harness(LOSSLESS, createGuardLine(2, 1));
    harness.repeat(10, 10, () -> harness.broadcast(0));
    harness.network.setPowerState(0, PowerState.OFF);
    harness.network.setPowerState(0, PowerState.RUNNING);
    assertThat(harness.findHearers(0)).containsExactly(1);
  }

  @Test
  void signalsCanBeWithheld() {
    Harness harness =
        new Harness(new RadioParameters(25, 25, 0, 0, 0, 0, 0, 13, false), createGuardLine(1, 0));
    assertThat(harness.network.getChannelBusyUs(0)).isEqualTo(Network.UNAVAILABLE);
    assertThat(harness.network.getQueueLength(0, AccessCategory.VO)).isEqualTo(Network.UNAVAILABLE);
  }

  @Test
  void linksFollowPositionsThroughASurge() {
    List<Station> stations = createGuardLine(60, 4);
    Harness harness =
        new Harness(
            new Venue(stations, List.of(), LOSSLESS, new Patrol(1, 3), List.of(), List.of()), 1);
    harness.network.moveToward(
        IntStream.range(0, 30).toArray(), new Point(200, 10), 0.5, 12, 2_000_000);
    for (int i = 0; i < 150; i++) {
      harness.network.advanceTo(i * Mobility.STEP_US);
      int sender = i % stations.size();
      Point from = harness.network.getPosition(sender);
      List<Integer> expected = new ArrayList<>();
      for (int station = 0; station < stations.size(); station++) {
        Point to = harness.network.getPosition(station);
        if (station != sender && from.getDistanceM(to.xM(), to.yM()) <= 25) {
          expected.add(station);
        }
      }
      assertThat(harness.findHearers(sender)).isEqualTo(expected);
    }
    assertThat(harness.network.getPosition(0).getDistanceM(100, 5)).isLessThan(12 + 3);
    assertThat(harness.network.getPosition(59).getDistanceM(236, 0)).isBetween(0.01, 3.0);
  }

  @Test
  void componentsAreThoseOfTheHearingGraph() {
    SplittableRandom random = new SplittableRandom(3);
    List<Station> stations =
        Stream.generate(() -> createGuard(random.nextDouble(450), random.nextDouble(450)))
            .limit(600)
            .toList();
    Harness harness = new Harness(LOSSLESS, stations);
    List<List<Integer>> expected = new ArrayList<>();
    Set<Integer> visited = new HashSet<>();
    for (int root = 0; root < stations.size(); root++) {
      if (visited.add(root)) {
        List<Integer> members = new ArrayList<>(List.of(root));
        for (int i = 0; i < members.size(); i++) {
          harness.findHearers(members.get(i)).stream().filter(visited::add).forEach(members::add);
        }
        expected.add(members.stream().sorted().toList());
      }
    }
    expected.remove(Collections.max(expected, Comparator.comparingInt(List::size)));
    assertThat(harness.network.findMinorComponents()).hasSizeGreaterThan(3).isEqualTo(expected);
  }

  @Test
  void seedDeterminesEveryDelivery() {
    assertThat(runRandomTraffic(1))
        .isNotEmpty()
        .isEqualTo(runRandomTraffic(1))
        .isNotEqualTo(runRandomTraffic(2));
  }

  private static List<Harness.Delivery> runRandomTraffic(long seed) {
    Venue venue =
        new Venue(
            createGuardLine(30, 5),
            List.of(),
            RadioParameters.DEFAULTS,
            new Patrol(1, 3),
            List.of(),
            List.of());
    Harness harness = new Harness(venue, seed);
    SplittableRandom random = new SplittableRandom(7);
    harness.repeat(
        2000,
        300,
        () -> harness.send(random.nextInt(30), LinkType.RADIO, random.nextInt(-1, 3), 500));
    return harness.deliveries;
  }
}
