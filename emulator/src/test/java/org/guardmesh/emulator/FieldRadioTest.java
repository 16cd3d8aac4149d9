package org.guardmesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.guardmesh.emulator.TestVenues.createGuard;
import static org.guardmesh.emulator.TestVenues.createGuardLine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of the field profile that {@link FieldCalibrationTest} does not exercise. */
class FieldRadioTest {
  private static final FieldParameters STEADY = TestVenues.createField(0, 2, 0);

  @ParameterizedTest
  @CsvSource({"6, 248", "12, 136", "24, 80"})
  void onlyBroadcastsUseTheBroadcastRate(int broadcastMbps, int expectedUs) {
    Harness harness = new Harness(createRadio(broadcastMbps, 9, true), createGuardLine(2, 5));

    harness.findHearers(0);
    assertThat(harness.network.getTransmitUs(0)).isEqualTo(expectedUs);
    harness.send(0, LinkType.RADIO, 1, 100);
    harness.advanceBy(1000);
    assertThat(harness.network.getTransmitUs(0)).isEqualTo(expectedUs + 80);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-0.1, Double.NaN})
  void invalidShadowSigmaIsRejected(double sigmaDb) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new FieldParameters(13.606, 3.5, 20, 13, sigmaDb, 2, 0, 24, 9, true))
        .withMessage("shadowSigmaDb must be at least 0, but is " + sigmaDb);
  }

  @Test
  void broadcastsOfAllMarksShareOneQueue() {
    Harness harness = new Harness(STEADY, createGuardLine(2, 5));
    for (long index = 0; index < 80; index++) {
      AccessCategory mark = index < 40 ? AccessCategory.BK : AccessCategory.VO;
      harness.network.send(0, LinkType.RADIO, Network.BROADCAST, mark, index, 100);
    }

    assertThat(harness.network.getQueueLength(0, AccessCategory.VO)).isEqualTo(24);
    harness.advanceBy(100_000);
    assertThat(harness.deliveries).extracting(Harness.Delivery::sentUs).hasSize(64).isSorted();
    assertThat(harness.network.getQueueLength(0, AccessCategory.VO)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void everyClassContendsWithAifsn2AndWindow15(AccessCategory category) {
    Harness harness = new Harness(STEADY, createGuardLine(2, 5));

    harness.repeat(
        10_000, 100, () -> harness.network.send(0, LinkType.RADIO, 1, category, 0L, 100));

    double expectedCycleUs = 16 + (2 + 7.5) * 9 + 80 + 16 + 28;
    assertThat(1e6 / harness.deliveries.size()).isCloseTo(expectedCycleUs, within(2.0));
  }

  @Test
  void fullStationTableDropsNewSendersUntilAnEntryExpires() {
    Harness harness = new Harness(createRadio(24, 2, true), createGuardLine(4, 1));
    harness.findHearers(1);
    harness.findHearers(2);
    harness.advanceBy(59_000_000);

    assertThat(harness.findHearers(3)).doesNotContain(0);
    assertThat(harness.findHearers(1)).contains(0);
    harness.advanceBy(1_000_000);
    assertThat(harness.findHearers(3)).contains(0);
    assertThat(harness.findHearers(2)).doesNotContain(0);
  }

  @Test
  void signalStrengthHasAFixedErrorForEachReceiver() {
    List<Station> stations = new ArrayList<>(Collections.nCopies(200, createGuard(10, 0)));
    stations.set(0, createGuard(0, 0));
    Harness harness = new Harness(STEADY, stations);

    List<Integer> signalsDbm = readSignalsDbm(harness);

    assertThat(signalsDbm).containsOnly(-71, -70, -69, -68, -67, -66, -65);
    assertThat(readSignalsDbm(harness)).isEqualTo(signalsDbm);
  }

  @Test
  void idleRemoteRadiosAreNotEvaluated() {
    Harness harness = new Harness(STEADY, createGuardLine(4, 1));
    harness.network.setLocalStations(new int[] {1});

    assertThat(harness.findHearers(0)).containsExactly(1);
    assertThat(harness.findHearers(2)).containsExactly(1);
    assertThat(harness.network.getMeshBusyUs(3)).isZero();
  }

  @Test
  void remoteRadioDefersToAFrameThatBeganWhileItWasIdle() {
    Harness harness = new Harness(STEADY, createGuardLine(3, 1));
    harness.network.setLocalStations(new int[] {1});

    harness.send(0, LinkType.RADIO, Network.BROADCAST, 1400);
    harness.advanceBy(200);
    harness.broadcast(2);
    harness.advanceBy(2000);

    assertThat(harness.countDeliveries(1)).isEqualTo(2);
  }

  @Test
  void remoteAddresseeAcknowledges() {
    Harness harness = new Harness(STEADY, createGuardLine(2, 5));
    harness.network.setLocalStations(new int[] {0});

    harness.send(0, LinkType.RADIO, 1, 100);
    harness.advanceBy(100_000);

    assertThat(harness.network.getTransmitUs(0)).isEqualTo(80);
  }

  @Test
  void signalsFalseRemovesEverySignal() {
    Harness harness = new Harness(createRadio(24, 9, false), createGuardLine(2, 5));

    assertThat(readSignalsDbm(harness)).containsExactly(Receptions.NO_SIGNAL);
    assertThat(harness.network.getChannelBusyUs(0)).isEqualTo(Network.UNAVAILABLE);
    assertThat(harness.network.getQueueLength(0, AccessCategory.BE)).isEqualTo(Network.UNAVAILABLE);
  }

  @Test
  void busyTimeIsInterpolatedBetweenPastSamples() {
    Harness harness = new Harness(STEADY, createGuardLine(2, 5));
    List<Long> readingsUs = new ArrayList<>();

    harness.broadcast(0);
    harness.repeat(6, 25_000, () -> readingsUs.add(harness.network.getChannelBusyUs(1)));

    assertThat(readingsUs).containsExactly(0L, 0L, 0L, 40L, 80L, 80L);
  }

  /** Each frame arrives with -82.6 dBm, so 115 of them add up to -62 dBm. */
  @ParameterizedTest
  @CsvSource({"110, 0", "120, 80"})
  void undetectableFramesMakeTheChannelBusyByTheirTotal(int senderCount, long expectedBusyUs) {
    List<Station> stations = new ArrayList<>(Collections.nCopies(senderCount, createGuard(26, 0)));
    stations.add(createGuard(0, 0));
    Harness harness = new Harness(STEADY, stations);

    for (int sender = 0; sender < senderCount; sender++) {
      harness.broadcast(sender);
    }
    harness.advanceBy(1000);

    assertThat(harness.network.getMeshBusyUs(senderCount)).isEqualTo(expectedBusyUs);
  }

  @Test
  void pairUnderTheLinkThresholdStillCarriesFramesUnlessPartitioned() {
    Harness harness =
        new Harness(
            STEADY, List.of(createGuard(0, 0), createGuard(16.8, 0), createGuard(-16.9, 0)));

    assertThat(harness.network.findMinorComponents()).containsExactly(List.of(2));
    assertThat(harness.findHearers(0)).containsExactly(1, 2);
    harness.network.addPartition(new int[] {2}, false);
    assertThat(harness.findHearers(0)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.2, 2, 20})
  void shadowingChangesAsAGaussMarkovProcess(double lagS) {
    Shadowing shadowing = new Shadowing(5, 2);
    int lagStep = shadowing.getStep(Math.round(lagS * 1e6));

    double meanSquareDb =
        new SplittableRandom(1)
            .longs(100_000)
            .mapToDouble(pair -> shadowing.getGainDb(pair, 0) - shadowing.getGainDb(pair, lagStep))
            .map(changeDb -> changeDb * changeDb)
            .average()
            .orElseThrow();

    double expected = 2 * 25 * (1 - Math.exp(-lagS / 2));
    assertThat(meanSquareDb).isCloseTo(expected, within(0.05 * expected));
  }

  private static FieldParameters createRadio(int broadcastMbps, int maxStations, boolean signals) {
    return new FieldParameters(13.606, 3.5, 20, 13, 0, 2, 0, broadcastMbps, maxStations, signals);
  }

  private static List<Integer> readSignalsDbm(Harness harness) {
    harness.findHearers(0);
    return harness.deliveries.stream().map(Harness.Delivery::signalDbm).toList();
  }
}
