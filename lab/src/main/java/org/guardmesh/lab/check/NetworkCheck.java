package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.guardmesh.lab.history.HistoryEvent.RouteTrace;

/** The route, airtime and connectivity metrics. */
final class NetworkCheck {
  final List<CheckResult.AirtimeSample> airtime = new ArrayList<>();

  private final Map<Pair, Probes> probesByPair = new HashMap<>();
  private final List<RouteTrace> routeTraces = new ArrayList<>();
  private double transmitMs;

  private static final class Probes {
    private final Samples arrivalsMs = new Samples();
    private double firstSendMs = Double.POSITIVE_INFINITY;
    private double lastSendMs;
  }

  void onPingSend(int source, int target, double timeMs) {
    Probes probes = probesByPair.computeIfAbsent(new Pair(source, target), unused -> new Probes());
    probes.firstSendMs = Math.min(probes.firstSendMs, timeMs);
    probes.lastSendMs = timeMs;
  }

  void onPingReceive(int source, int target, double timeMs) {
    Probes probes = probesByPair.get(new Pair(source, target));
    if (probes != null) {
      probes.arrivalsMs.add(timeMs);
    }
  }

  void onRouteTrace(RouteTrace trace) {
    routeTraces.add(trace);
  }

  void onAirtime(double busyMean, double busyMax, double addedTransmitMs, double timeMs) {
    airtime.add(new CheckResult.AirtimeSample(timeMs, busyMean, busyMax));
    transmitMs += addedTransmitMs;
  }

  void finish(Roster roster, Connectivity connectivity, Findings findings) {
    Samples outagesMs = new Samples();
    probesByPair.forEach(
        (pair, probes) -> {
          Spans eligible =
              connectivity
                  .getConnected(pair.source(), pair.target())
                  .clip(probes.firstSendMs, probes.lastSendMs);
          Arrays.stream(eligible.splitAt(probes.arrivalsMs)).max().ifPresent(outagesMs::add);
          if (probes.arrivalsMs.getCount() == 0) {
            findings.addUnserved(
                Unserved.UNSERVED_REQUESTS,
                "device %d probed device %d from %.1f s on: no probe arrived",
                pair.source(),
                pair.target(),
                probes.firstSendMs / 1000);
          }
        });
    findings.addDistribution("route_outage", outagesMs);
    routeTraces.forEach(
        trace -> findings.addWorstShare("route_share", measureTrace(trace, connectivity)));

    Share busyMean = new Share();
    Share busyMax = new Share();
    for (CheckResult.AirtimeSample sample : airtime) {
      busyMean.add(sample.busyMean(), 1);
      busyMax.add(sample.busyMax(), 1);
    }
    findings.addShare("airtime_busy_mean", busyMean);
    findings.addShare("airtime_busy_max", busyMax);
    if (!airtime.isEmpty()) {
      findings.metrics.put("airtime_transmit_s", transmitMs / 1000);
    }

    Share connected = new Share();
    for (int client : roster.clients()) {
      connected.add(
          connectivity.getTimeline(client).getInLargestComponent().getTotalMs(),
          connectivity.getEndMs());
    }
    findings.addShare("connected_share", connected);
  }

  private static Share measureTrace(RouteTrace trace, Connectivity connectivity) {
    Predicate<Integer> isConnected =
        target ->
            connectivity
                .getConnected(trace.device(), target)
                .covers(trace.timeMs(), trace.timeMs());
    long reachedCount = trace.reached().stream().filter(isConnected).count();
    Share share = new Share();
    share.add(
        (double) reachedCount,
        (double) (reachedCount + trace.missed().stream().filter(isConnected).count()));
    return share;
  }
}
