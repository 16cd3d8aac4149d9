package org.guardmesh.lab.run;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.lab.report.VenueSurvey;
import org.guardmesh.lab.scenario.DeviceIds;

/**
 * How well the harness kept real time, and what the nodes used.
 *
 * @param lag how far the emulator fell behind real time: from a transmission's arrival in a model
 *     to its write to the nodes' sockets
 * @param modelLag how far the hosts' models alone were behind real time, sampled over time
 * @param lagsByHost {@code lag} for the deliveries on each host
 * @param transit from a datagram's arrival at its distributor to its entry into another host's
 *     model
 * @param receptionCount the radio frames that the hosts handed to their nodes
 * @param replayedReceptionCount the same in the first host's replay of every frame
 * @param brokenLinks the pairs of hosts that both finished, but lost the connection between them
 * @param clockErrorMs the largest bound on the error of any host's history clock
 * @param lastStartS the time at which the last node first answered its API
 * @param counters the sums over the nodes that were running at the end
 */
public record RunResult(
    Lag lag,
    Lag modelLag,
    Map<String, Lag> lagsByHost,
    Map<String, HostLoad> loadsByHost,
    Lag transit,
    long receptionCount,
    long replayedReceptionCount,
    List<String> brokenLinks,
    double clockErrorMs,
    double lastStartS,
    List<HostLoss> hostLosses,
    List<ProcessUsage> usages,
    Map<String, Long> counters,
    VenueSurvey survey) {
  /** With more lag than this at the 99th percentile, a run's timings say little about the mesh. */
  public static final double MAX_P99_LAG_MS = 5;

  /** A distribution of delays that the harness added, from time 0 on. */
  public record Lag(double p50Ms, double p99Ms, double maxMs) {
    static Lag of(Stream<byte[]> encodedHistograms) {
      Histogram lagUs = Histograms.sum(encodedHistograms);
      return new Lag(
          lagUs.getValueAtPercentile(50) / 1000.0,
          lagUs.getValueAtPercentile(99) / 1000.0,
          lagUs.getMaxValue() / 1000.0);
    }
  }

  /**
   * What can explain a host's lag. The shares are of all its cores' time, in the worst second.
   *
   * @param maxBusyShare the time that was not idle, which includes the stolen time
   * @param maxStealShare the time that a hypervisor withheld
   */
  public record HostLoad(double maxBusyShare, double maxStealShare, boolean hasRealTimePriority) {
    private static final double SATURATED_SHARE = 0.95;
    private static final double THROTTLED_SHARE = 0.5;

    boolean isThrottled() {
      return maxStealShare >= THROTTLED_SHARE;
    }

    /** With real-time priority, the lag stays low although the nodes wait for cores. */
    boolean isSaturated() {
      return maxBusyShare >= SATURATED_SHARE;
    }
  }

  /** Devices that went down at {@code timeS} because their host stopped answering. */
  public record HostLoss(String host, double timeS, DeviceIds devices) {}

  static RunResult combine(
      RunPlan plan,
      Map<Integer, ShardResult> resultsByShard,
      List<HostLoss> hostLosses,
      ArbiterResult firstArbiter,
      ReferenceModel.Result reference) {
    VenueSurvey survey = reference.survey();
    Collection<ShardResult> shards = resultsByShard.values();
    Map<String, List<byte[]>> lagHistogramsByHost = new LinkedHashMap<>();
    Map<String, ArbiterResult> arbitersByHost = new LinkedHashMap<>();
    Map<String, HostLoad> loadsByHost = new LinkedHashMap<>();
    arbitersByHost.put(plan.hosts().names().get(0), firstArbiter);
    resultsByShard.forEach(
        (index, shard) -> {
          String host = plan.getHostName(plan.shards().get(index));
          lagHistogramsByHost.computeIfAbsent(host, unused -> new ArrayList<>()).add(shard.lag());
          arbitersByHost.putIfAbsent(host, shard.arbiter());
          loadsByHost.putIfAbsent(host, shard.load());
        });
    Collection<ArbiterResult> arbiters = arbitersByHost.values();
    Map<String, Lag> lagsByHost = new LinkedHashMap<>();
    lagHistogramsByHost.forEach((host, lags) -> lagsByHost.put(host, Lag.of(lags.stream())));
    List<String> brokenLinks = new ArrayList<>();
    arbitersByHost.forEach(
        (host, arbiter) ->
            arbiter.lostPeers().stream()
                .filter(arbitersByHost::containsKey)
                .forEach(peer -> brokenLinks.add(host + " to " + peer)));
    Map<String, Long> counters = new TreeMap<>();
    for (ShardResult shard : shards) {
      shard.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
      survey.recordJoinUsages(shard.joinUsages());
      for (ShardResult.Forwarding feed : shard.feeds()) {
        survey.recordFeeds(
            feed.device(), List.of(new VideoApi.Feed(feed.source(), 0, "", false, true)));
      }
    }
    return new RunResult(
        Lag.of(shards.stream().map(ShardResult::lag)),
        Lag.of(arbiters.stream().map(ArbiterResult::modelLag)),
        lagsByHost,
        loadsByHost,
        Lag.of(arbiters.stream().map(ArbiterResult::transit)),
        arbiters.stream().mapToLong(ArbiterResult::localReceptionCount).sum(),
        reference.receptionCount(),
        brokenLinks,
        shards.stream().mapToDouble(ShardResult::clockErrorUs).max().orElse(0) / 1000,
        shards.stream().mapToLong(ShardResult::lastStartUs).max().orElse(0) / 1e6,
        List.copyOf(hostLosses),
        shards.stream()
            .flatMap(shard -> shard.usages().stream())
            .sorted(Comparator.comparingInt(ProcessUsage::device))
            .toList(),
        counters,
        survey);
  }

  public boolean hasKeptRealTime() {
    return !usages.isEmpty() && lag.p99Ms() <= MAX_P99_LAG_MS;
  }
}
