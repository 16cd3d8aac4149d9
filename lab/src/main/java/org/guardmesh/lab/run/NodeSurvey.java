package org.guardmesh.lab.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.guardmesh.lab.client.HarnessClock;

/** Collects what one shard's nodes forward, count and use, on the shard's client event loop. */
final class NodeSurvey {
  private static final long FEED_PERIOD_US = 2_000_000;
  private static final long LOAD_PERIOD_US = 1_000_000;

  /** The wait for the nodes' counters. It also keeps the nodes up until every shard has ended. */
  private static final long REPLY_WAIT_US = 1_000_000;

  private final Map<Integer, RealDevice> devices;
  private final Executor worker;
  private final JoinProfiler joinProfiler;
  private final HostLoadMeter loadMeter = new HostLoadMeter(HostLoadMeter.STATISTICS_FILE);
  private final Map<ShardResult.Forwarding, Integer> feedSampleCounts = new LinkedHashMap<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private final List<CompletableFuture<ProcessUsage>> usages = new ArrayList<>();

  NodeSurvey(Map<Integer, RealDevice> devices, Executor worker, JoinProfiler joinProfiler) {
    this.joinProfiler = joinProfiler;
    this.devices = devices;
    this.worker = worker;
  }

  void start(HarnessClock clock) {
    clock.schedulePeriodically(0, LOAD_PERIOD_US, loadMeter::takeSample);
    int index = 0;
    for (Map.Entry<Integer, RealDevice> entry : devices.entrySet()) {
      clock.schedule(0, () -> restartUsage(entry.getValue()));
      long firstUs = FEED_PERIOD_US * index++ / devices.size();
      clock.schedulePeriodically(
          firstUs, FEED_PERIOD_US, () -> queryFeeds(entry.getKey(), entry.getValue()));
    }
  }

  /** Takes the final measurements, and then runs {@code next}. */
  void finish(HarnessClock clock, Runnable next) {
    devices.forEach(
        (id, device) -> {
          NodeProcess process = device.findProcess();
          WebSocketSession session = device.findSession();
          if (process != null && session != null) {
            usages.add(CompletableFuture.supplyAsync(() -> process.measureUsage(id), worker));
            session.query("get_counters", this::addCounters);
          }
        });
    clock.schedule(clock.getTimeUs() + REPLY_WAIT_US, next);
  }

  ShardResult createResult(
      byte[] lag, ArbiterResult arbiter, double clockErrorUs, long lastStartUs) {
    List<ProcessUsage> measured = usages.stream().map(CompletableFuture::join).toList();
    List<ShardResult.Forwarding> feeds = new ArrayList<>();
    feedSampleCounts.forEach((feed, count) -> feeds.addAll(Collections.nCopies(count, feed)));
    RunResult.HostLoad load = loadMeter.createResult(arbiter.hasRealTimePriority());
    return new ShardResult(
        lag,
        arbiter,
        load,
        clockErrorUs,
        lastStartUs,
        measured,
        joinProfiler.getUsages(),
        counters,
        feeds);
  }

  private void restartUsage(RealDevice device) {
    NodeProcess process = device.findProcess();
    if (process != null) {
      worker.execute(process::restartUsage);
    }
  }

  private void queryFeeds(int deviceId, RealDevice device) {
    WebSocketSession session = device.findSession();
    if (session != null) {
      session.query(
          "get_feeds",
          result ->
              result
                  .path("feeds")
                  .valueStream()
                  .filter(feed -> feed.path("forwarding").asBoolean())
                  .map(feed -> new ShardResult.Forwarding(deviceId, feed.path("source").asInt()))
                  .forEach(feed -> feedSampleCounts.merge(feed, 1, Integer::sum)));
    }
  }

  private void addCounters(JsonNode result) {
    result
        .path("counters")
        .forEachEntry((name, value) -> counters.merge(name, value.asLong(), Long::sum));
  }
}
