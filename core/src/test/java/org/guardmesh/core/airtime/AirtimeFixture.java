package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.SchedulerCounter;
import org.guardmesh.core.link.TestLoad;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.message.Prune;

/** The airtime of a device around which each flow takes a fixed share, until it is terminated. */
final class AirtimeFixture {
  private static final int STEP_MS = 10;
  private static final int BACKGROUND_PERCENT = 2;
  private static final int OLDER_FEED_COUNT = 100;
  private static final int FIRST_OLDER_ID = 1_000;

  private record Traffic(FlowMeter flow, FlowMeter.Usage usage, int percent) {}

  final LinkLayer link;
  final RadioAirtime airtime;
  final CongestionMeter meter;

  /** The flows that the device itself has terminated, in order. */
  final List<FlowMeter> victims = new ArrayList<>();

  /** The ranks in the notices that its neighbor has heard. */
  final List<Long> noticedRanks = new ArrayList<>();

  int foreignPercent;

  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice device;
  private final LinkLayer neighborLink;
  private final List<Traffic> traffic = new ArrayList<>();
  private final Counters<SchedulerCounter> drops;
  private int flowCount;

  AirtimeFixture() {
    List<TestDevice> devices = network.addGuards(2);
    network.connect(devices.get(0), devices.get(1));
    device = devices.get(0);
    TestDevice.LinkStack stack = device.bootLinkStack();
    link = stack.link();
    drops = stack.context().getCounters(SchedulerCounter.class);
    airtime = new RadioAirtime(stack.context(), link);
    meter = airtime.getMeter();
    // At first the venue has so many older feeds that none here has an allowance.
    setOlderFeedCount(OLDER_FEED_COUNT);
    neighborLink = devices.get(1).bootLinkStack().link();
    neighborLink.register(OverloadNotice.TYPE, (sender, notice) -> noticedRanks.add(notice.rank()));
    runForMs(3_000);
  }

  /** Announces {@code count} distant emergency feeds that have started before any here. */
  void setOlderFeedCount(int count) {
    for (int index = 0; index < OLDER_FEED_COUNT; index++) {
      if (index < count) {
        announce(FlowRank.create(FlowClass.EMERGENCY_BASE, 0, FIRST_OLDER_ID + index), false);
      } else {
        airtime.getFeeds().remove(FIRST_OLDER_ID + index);
      }
    }
  }

  void announce(long rank, boolean isRefused) {
    airtime
        .getFeeds()
        .update(FlowRank.getSource(rank), rank, isRefused, isRefused, false, false, getNowUs());
  }

  /** Returns the rank of a flow that starts after all others. */
  static long getLastRank(FlowClass flowClass) {
    return FlowRank.create(flowClass, FlowRank.MAX_START, 1);
  }

  /** Starts a flow that is younger than all before it. */
  FlowMeter addFlow(FlowClass flowClass, int percent) {

    flowCount++;
    FlowMeter flow =
        airtime.createFlow(FlowRank.create(flowClass, flowCount, flowCount), victims::add);
    addTraffic(flow, FlowMeter.Usage.TREE, percent);
    return flow;
  }

  List<FlowMeter> addFlows(FlowClass flowClass, int count, int percent) {
    return IntStream.range(0, count).mapToObj(index -> addFlow(flowClass, percent)).toList();
  }

  void addTraffic(FlowMeter flow, FlowMeter.Usage usage, int percent) {
    traffic.add(new Traffic(flow, usage, percent));
  }

  void stopFlow(FlowMeter flow) {
    traffic.replaceAll(
        entry -> entry.flow().equals(flow) ? new Traffic(flow, entry.usage(), 0) : entry);
  }

  void sendNotice(FlowMeter flow) {
    neighborLink.broadcast(
        Medium.RADIO, TrafficClass.SIGNAL, new OverloadNotice(flow.getRank()), Timer.NEVER);
  }

  /** Returns whether the link layer queues a message of {@code trafficClass}. */
  boolean isAdmitted(TrafficClass trafficClass) {
    long dropCount = drops.get(SchedulerCounter.SEND_UPLOAD_DROPS);
    link.broadcast(Medium.RADIO, trafficClass, new Prune(0, true), Timer.NEVER);
    return drops.get(SchedulerCounter.SEND_UPLOAD_DROPS) == dropCount;
  }

  long getNowUs() {
    return device.getTimeUs();
  }

  /** Runs until the meters have settled. */
  void settle() {
    runForMs(4_000);
  }

  /** Runs for {@code durationMs}, while each chunk of {@code flow} is late. */
  void runWithLateChunks(FlowMeter flow, int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += 2 * STEP_MS) {
      flow.onLateChunk(1);
      runForMs(2 * STEP_MS);
    }
  }

  void runForMs(int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += STEP_MS) {
      int meshPercent = BACKGROUND_PERCENT;
      for (Traffic entry : traffic) {
        if (entry.percent() > 0 && !entry.flow().state.isStopped()) {
          meshPercent += entry.percent();
          airtime.charge(entry.flow(), entry.usage(), 10L * entry.percent() * STEP_MS);
        }
      }
      TestLoad.addAirtime(link, meshPercent * STEP_MS * 10, getNowUs());
      device.reportBusyPercent(Math.min(100, meshPercent + foreignPercent));
      network.runForMs(STEP_MS);
      airtime.updateIfDue();
    }
  }
}
