package org.guardmesh.core.service.alert.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.FlowState;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TestLoad;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reach and the limit of a suspension, on a jammed chain of three devices. */
final class MediaPreemptionTest {

  private static final int LAGGING_ID = 99;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(3);
  private final List<LinkLayer> links = new ArrayList<>();
  private final List<RadioAirtime> airtimes = new ArrayList<>();
  private final List<MediaPreemption> preemptions = new ArrayList<>();

  @BeforeEach
  void bootChain() {
    network.connect(devices.get(0), devices.get(1));
    network.connect(devices.get(1), devices.get(2));
    for (TestDevice device : devices) {
      device.reportBusyPercent(73);
      TestDevice.LinkStack stack = device.bootLinkStack();
      links.add(stack.link());
      RadioAirtime airtime = new RadioAirtime(stack.context(), stack.link());
      airtimes.add(airtime);
      preemptions.add(createPreemption(stack, airtime));
    }
    network.runForMs(3000);
  }

  @Test
  void suspendsNothingForADeviceThatCatchesUp() {
    Neighbor neighbor = links.get(0).getNeighbors().get(0);
    for (int lagCount : new int[] {40, 20, 2}) {
      preemptions.get(0).onNeighborOverdue(neighbor, lagCount);
      network.runForMs(150);
      assertThat(airtimes).noneMatch(airtime -> isSuspended(airtime, FlowClass.BASE));
    }
  }

  @Test
  void suspendsMediaAtTheFirstReportInASevereJam() {
    devices.get(0).reportJamming();
    network.runForMs(3000);
    preemptions.get(0).onNeighborOverdue(links.get(0).getNeighbors().get(0), 1);

    assertThat(isVoiceSuspended(airtimes.get(0))).isTrue();
  }

  @Test
  void pausesOnlyRoutineVideoFirstAndStopsNothing() {
    reportTwice(
        400, () -> preemptions.get(0).onOverdue(LAGGING_ID, 1, LagTracker.LinkState.GOOD, true));
    network.runForMs(100);

    assertThat(airtimes)
        .map(airtime -> getState(airtime, FlowClass.BASE).phase())
        .containsExactly(FlowState.Phase.PAUSED, FlowState.Phase.PAUSED, FlowState.Phase.PENDING);
    assertThat(airtimes).noneMatch(airtime -> isSuspended(airtime, FlowClass.EMERGENCY_BASE));
  }

  @Test
  void suspendsMediaForOneHopAndNeverAlerts() {
    reportTwice(
        800, () -> preemptions.get(0).onOverdue(LAGGING_ID, 1, LagTracker.LinkState.GOOD, true));
    network.runForMs(100);

    assertThat(airtimes)
        .map(MediaPreemptionTest::isVoiceSuspended)
        .containsExactly(true, true, false);
    assertThat(links.get(1).isSuspended(TrafficClass.BULK, Bundle.TYPE.code())).isFalse();
    assertThat(isSuspended(airtimes.get(0), FlowClass.EMERGENCY_VOICE)).isTrue();
    network.runForMs(700);
    assertThat(airtimes).noneMatch(MediaPreemptionTest::isVoiceSuspended);
    assertThat(isSuspended(airtimes.get(1), FlowClass.BASE)).isTrue();
    network.runForMs(1100);
    assertThat(airtimes).noneMatch(airtime -> isSuspended(airtime, FlowClass.BASE));
  }

  @Test
  void suspendsMediaOnceANeighborHasBeenAheadForTheOverdueTime() {
    Neighbor holder = links.get(0).getNeighbors().get(0);
    MediaPreemption preemption = preemptions.get(0);
    preemption.onNeighborAhead(holder, 10, 11);
    network.runForMs(600);
    preemption.onNeighborAhead(holder, 11, 12);
    network.runForMs(600);
    preemption.onNeighborAhead(holder, 11, 12);
    assertThat(isVoiceSuspended(airtimes.get(0))).as("two short lags").isFalse();

    network.runForMs(200);
    reportTwice(800, () -> preemption.onNeighborAhead(holder, 11, 12));
    assertThat(isVoiceSuspended(airtimes.get(0))).isTrue();
  }

  @Test
  void suspendsMediaForAnOverdueNeighborAndForAStalledRepair() {
    reportTwice(
        800,
        () -> {
          preemptions.get(0).onNeighborOverdue(links.get(0).getNeighbors().get(0), 1);
          preemptions.get(2).onRepairStalled(links.get(2).getNeighbors().get(0), 1);
        });

    assertThat(airtimes)
        .map(MediaPreemptionTest::isVoiceSuspended)
        .containsExactly(true, false, true);
  }

  @Test
  void sendsNoNoticeForALongBacklog() {
    reportTwice(
        800,
        () -> preemptions.get(0).onOverdue(LAGGING_ID, 10_000, LagTracker.LinkState.GOOD, true));
    network.runForMs(100);

    assertThat(isVoiceSuspended(airtimes.get(1))).isFalse();
  }

  @Test
  void limitsTheSuspensionsThatALagWithoutEndCauses() {
    int suspendedMs = 0;
    for (int timeMs = 0; timeMs < 120_000; timeMs += 100) {
      preemptions.get(0).onOverdue(LAGGING_ID, 1, LagTracker.LinkState.GOOD, true);
      network.runForMs(100);
      suspendedMs += isVoiceSuspended(airtimes.get(1)) ? 100 : 0;
    }

    assertThat(suspendedMs).isBetween(10_000, 30_000);
  }

  @ParameterizedTest
  @CsvSource({"30, 1900, false", "30, 2300, true", "50, 800, true"})
  void lagMustLastLongerUnderALightLoad(int busyPercent, int lagMs, boolean isSuspensionExpected) {
    assertThat(isVideoSuspendedAfterLag(busyPercent, 60, lagMs, false))
        .isEqualTo(isSuspensionExpected);
  }

  @ParameterizedTest
  @CsvSource({"11, 500, false", "11, 800, true", "12, 500, false", "12, 800, true"})
  void briefSaturationSuspendsVideoOnlyForALagThatPersists(
      int lagCount, int lagMs, boolean isSuspensionExpected) {
    assertThat(isVideoSuspendedAfterLag(10, lagCount, lagMs, true)).isEqualTo(isSuspensionExpected);
  }

  @Test
  void suspendsNothingForABurstThatHasRoom() {
    preemptions.get(0).onCrowdBurst();

    assertThat(isSuspended(airtimes.get(0), FlowClass.BASE)).isFalse();
  }

  @Test
  void suspendsNoEmergencyVoiceWithoutAJam() {
    TestNetwork ownNetwork = new TestNetwork(1);
    TestDevice device = ownNetwork.addGuards(1).get(0);
    device.reportBusyPercent(80);
    TestDevice.LinkStack stack = device.bootLinkStack();
    RadioAirtime airtime = new RadioAirtime(stack.context(), stack.link());
    for (int count = 0; count < 20; count++) {
      TestLoad.addAirtime(stack.link(), 40_000, device.getTimeUs());
      ownNetwork.runForMs(50);
      airtime.updateIfDue();
    }

    createPreemption(stack, airtime).onCrowdBurst();

    assertThat(isVoiceSuspended(airtime)).isTrue();
    assertThat(isSuspended(airtime, FlowClass.EMERGENCY_VOICE)).isFalse();
  }

  private static boolean isVideoSuspendedAfterLag(
      int busyPercent, int lagCount, int lagMs, boolean isSaturated) {
    TestNetwork ownNetwork = new TestNetwork(1);
    TestDevice device = ownNetwork.addGuards(1).get(0);
    device.reportBusyPercent(busyPercent);
    TestDevice.LinkStack stack = device.bootLinkStack();
    RadioAirtime airtime = new RadioAirtime(stack.context(), stack.link());
    MediaPreemption preemption = createPreemption(stack, airtime);
    ownNetwork.runForMs(3000);
    for (int timeMs = 0; timeMs < lagMs; timeMs += 100) {
      preemption.onOverdue(LAGGING_ID, lagCount, LagTracker.LinkState.GOOD, isSaturated);
      ownNetwork.runForMs(100);
    }

    return isSuspended(airtime, FlowClass.BASE);
  }

  private static boolean isVoiceSuspended(RadioAirtime airtime) {
    return isSuspended(airtime, FlowClass.VOICE);
  }

  private static boolean isSuspended(RadioAirtime airtime, FlowClass flowClass) {
    return getState(airtime, flowClass).cause() != null;
  }

  private static FlowState getState(RadioAirtime airtime, FlowClass flowClass) {
    return airtime.getState(airtime.createFlow(FlowRank.getFirst(flowClass), flow -> {}));
  }

  private void reportTwice(int intervalMs, Runnable report) {
    report.run();
    network.runForMs(intervalMs);
    report.run();
  }

  private static MediaPreemption createPreemption(
      TestDevice.LinkStack stack, RadioAirtime airtime) {
    MediaPreemption preemption = new MediaPreemption(stack.context(), stack.link());
    preemption.setListener(airtime::onSignal);
    return preemption;
  }
}
