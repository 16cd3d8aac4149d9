package org.guardmesh.lab.report;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.emulator.Network;
import org.guardmesh.lab.airtime.AirtimeSplit;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** What a run's harness observes for the report's map, sampled about once a second. */
public final class VenueSurvey {
  private final Map<Integer, Double> peakLoadByDevice = new TreeMap<>();
  private final Map<Integer, Map<Integer, Integer>> forwardingSamplesBySource = new TreeMap<>();
  private final Map<Integer, Long> busyUsByDevice = new HashMap<>();
  private long previousTimeUs;
  private @Nullable AirtimeSplit airtimeSplit;

  /** Records each radio's load since the previous call. The first call only sets the origin. */
  public void sampleLoad(Scenario scenario, Network<?> network) {
    long elapsedUs = network.getTimeUs() - previousTimeUs;
    previousTimeUs = network.getTimeUs();
    for (int station = 0; station < scenario.devices().size(); station++) {
      Device device = scenario.devices().get(station);
      if (device.hasRadio()) {
        long busyUs = network.getMeshBusyUs(station);
        Long previousBusyUs = busyUsByDevice.put(device.id(), busyUs);
        if (previousBusyUs != null && elapsedUs > 0) {
          recordLoad(device.id(), (double) (busyUs - previousBusyUs) / elapsedUs);
        }
      }
    }
  }

  void recordLoad(int device, double busyShare) {
    peakLoadByDevice.merge(device, busyShare, Math::max);
  }

  /** Records the feeds that {@code device} reports. */
  public void recordFeeds(int device, List<VideoApi.Feed> feeds) {
    for (VideoApi.Feed feed : feeds) {
      if (feed.isForwarding()) {
        forwardingSamplesBySource
            .computeIfAbsent(feed.source(), unused -> new TreeMap<>())
            .merge(device, 1, Integer::sum);
      }
    }
  }

  public void setAirtimeSplit(AirtimeSplit airtimeSplit) {
    this.airtimeSplit = airtimeSplit;
  }

  /** Returns the split, which only a simulation has. */
  public Optional<AirtimeSplit> getAirtimeSplit() {
    return Optional.ofNullable(airtimeSplit);
  }

  Map<Integer, Double> getPeakLoadByDevice() {
    return peakLoadByDevice;
  }

  /** Returns, for each source and each forwarder, the number of samples in which it forwarded. */
  Map<Integer, Map<Integer, Integer>> getForwardingSamplesBySource() {
    return forwardingSamplesBySource;
  }
}
