package org.guardmesh.lab.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.Point;
import org.guardmesh.lab.airtime.AirtimeSplit;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.timing.JoinUsage;
import org.jspecify.annotations.Nullable;

/** What a run's harness observes for the report, sampled about once a second. */
public final class VenueSurvey {
  /** A device that is closer than this to its post is reported at the post. */
  private static final double MIN_DISPLACEMENT_M = 5;

  /** The venue at {@code timeS}, with each station's load in the time since the previous sample. */
  private record Sample(
      double timeS,
      byte[] busyPercents,
      Map<Integer, Point> displacedPositionsByDevice,
      Map<Integer, List<Integer>> forwardersBySource) {}

  private final List<Sample> samples = new ArrayList<>();
  private Map<Integer, Integer> stationIndexes = Map.of();
  private boolean hasTimedForwarders;
  private final Map<Integer, Double> peakLoadByDevice = new TreeMap<>();
  private final Map<Integer, Map<Integer, Integer>> forwardingSamplesBySource = new TreeMap<>();
  private final Map<Integer, Long> busyUsByDevice = new HashMap<>();
  private final List<JoinUsage> joinUsages = new ArrayList<>();
  private long previousTimeUs;
  private @Nullable AirtimeSplit airtimeSplit;

  /** Records each radio's load since the previous call. The first call only sets the origin. */
  public void sampleLoad(Scenario scenario, Network<?> network) {
    long elapsedUs = network.getTimeUs() - previousTimeUs;
    previousTimeUs = network.getTimeUs();
    if (samples.isEmpty()) {
      stationIndexes = scenario.createStationIndexes();
    }
    Sample sample =
        new Sample(
            previousTimeUs / 1e6,
            new byte[stationIndexes.size()],
            new HashMap<>(),
            new HashMap<>());
    samples.add(sample);
    for (int station = 0; station < scenario.devices().size(); station++) {
      Device device = scenario.devices().get(station);
      if (device.hasRadio()) {
        long busyUs = network.getMeshBusyUs(station);
        Long previousBusyUs = busyUsByDevice.put(device.id(), busyUs);
        if (previousBusyUs != null && elapsedUs > 0) {
          double busyShare = (double) (busyUs - previousBusyUs) / elapsedUs;
          recordLoad(device.id(), busyShare);
          sample.busyPercents()[station] = (byte) Math.round(100 * busyShare);
        }
        Point position = network.getPosition(station);
        if (device.getDistanceM(position.xM(), position.yM()) >= MIN_DISPLACEMENT_M) {
          sample.displacedPositionsByDevice().put(device.id(), position);
        }
      }
    }
  }

  void recordLoad(int device, double busyShare) {
    peakLoadByDevice.merge(device, busyShare, Math::max);
  }

  /** Records the feeds that {@code device} reports at the time of the last {@link #sampleLoad}. */
  public void sampleFeeds(int device, List<VideoApi.Feed> feeds) {
    hasTimedForwarders = true;
    recordFeeds(device, feeds);
    for (VideoApi.Feed feed : feeds) {
      if (feed.isForwarding()) {
        samples
            .get(samples.size() - 1)
            .forwardersBySource()
            .computeIfAbsent(feed.source(), unused -> new ArrayList<>())
            .add(device);
      }
    }
  }

  /** Records the feeds that {@code device} reported at some time. */
  public void recordFeeds(int device, List<VideoApi.Feed> feeds) {
    for (VideoApi.Feed feed : feeds) {
      if (feed.isForwarding()) {
        forwardingSamplesBySource
            .computeIfAbsent(feed.source(), unused -> new TreeMap<>())
            .merge(device, 1, Integer::sum);
      }
    }
  }

  /** Records what real nodes' event loops did during their joins. */
  public void recordJoinUsages(List<JoinUsage> usages) {
    joinUsages.addAll(usages);
  }

  List<JoinUsage> getJoinUsages() {
    return joinUsages;
  }

  public void setAirtimeSplit(AirtimeSplit airtimeSplit) {
    this.airtimeSplit = airtimeSplit;
  }

  /** Returns the split, which only a simulation has. */
  public Optional<AirtimeSplit> getAirtimeSplit() {
    return Optional.ofNullable(airtimeSplit);
  }

  /** Returns a feed's forwarders in an interval, or in the whole run if their times are unknown. */
  Set<Integer> findForwarders(int source, double startS, double endS) {
    if (!hasTimedForwarders) {
      return forwardingSamplesBySource.getOrDefault(source, Map.of()).keySet();
    }
    Set<Integer> forwarders = new TreeSet<>();
    findSamples(startS, endS)
        .forEach(
            each -> forwarders.addAll(each.forwardersBySource().getOrDefault(source, List.of())));
    return forwarders;
  }

  /** Returns the highest load of a device among the samples of an interval. */
  OptionalDouble findPeakLoad(int device, double startS, double endS) {
    Integer station = stationIndexes.get(device);
    return station == null
        ? OptionalDouble.empty()
        : findSamples(startS, endS).mapToDouble(each -> each.busyPercents()[station] / 100.0).max();
  }

  Point findPosition(Device device, double timeS) {
    return findSamples(timeS - 1, timeS + 1)
        .map(sample -> sample.displacedPositionsByDevice().get(device.id()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(new Point(device.xM(), device.yM()));
  }

  private Stream<Sample> findSamples(double startS, double endS) {
    return samples.stream()
        .dropWhile(sample -> sample.timeS() < startS)
        .takeWhile(sample -> sample.timeS() <= endS);
  }

  Map<Integer, Double> getPeakLoadByDevice() {
    return peakLoadByDevice;
  }

  /** Returns, for each source and each forwarder, the number of samples in which it forwarded. */
  Map<Integer, Map<Integer, Integer>> getForwardingSamplesBySource() {
    return forwardingSamplesBySource;
  }
}
