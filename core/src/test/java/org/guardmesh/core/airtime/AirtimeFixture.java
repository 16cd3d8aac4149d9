package org.guardmesh.core.airtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;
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

  private record Traffic(FlowMeter flow, FlowMeter.Usage usage, int percent) {}

  final LinkLayer link;
  final RadioAirtime airtime;
  final CongestionMeter meter;

  /** The flows that the device itself has terminated, in order. */
  final List<FlowMeter> victims = new ArrayList<>();

  /** The ranks in the notices that its neighbor has heard. */
  final List<Long> noticedRanks = new ArrayList<>();

  int foreignPercent;
  boolean isAnyFeedRefused;

  /** At first there are so many older feeds in the venue that none here has an allowance. */
  LongToIntFunction feedCounter = rank -> 100;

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
    meter.setFeeds(
        new VenueFeeds() {
          @Override
          public int countFeedsBefore(long rank) {
            return feedCounter.applyAsInt(rank);
          }

          @Override
          public boolean isRefused(int source) {
            return isAnyFeedRefused;
          }
        });
    neighborLink = devices.get(1).bootLinkStack().link();
    neighborLink.register(OverloadNotice.TYPE, (sender, notice) -> noticedRanks.add(notice.rank()));
    runForMs(3_000);
  }

  /** Returns the rank of a flow that starts after all others. */
  static long getLastRank(FlowClass flowClass) {
    return FlowRank.create(flowClass, FlowRank.MAX_START, 1);
  }

  /** Starts a flow that is younger than all before it. */
  FlowMeter addFlow(FlowClass flowClass, int percent) {
    int index = traffic.size();
    flowCount++;
    FlowMeter flow =
        new FlowMeter(
            FlowRank.create(flowClass, flowCount, flowCount),
            () -> victims.add(traffic.get(index).flow()));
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
        if (entry.percent() > 0 && !entry.flow().isTerminated()) {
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
