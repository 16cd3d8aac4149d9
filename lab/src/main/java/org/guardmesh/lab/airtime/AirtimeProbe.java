package org.guardmesh.lab.airtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Station;
import org.guardmesh.lab.client.HarnessClock;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** Attributes each radio frame of a simulation to a purpose. It only observes. */
public final class AirtimeProbe {
  /** Long enough that one keyframe does not decide where the bottleneck is. */
  private static final int INTERVAL_S = 5;

  /** One second's frames by sender, and each radio's cumulative busy time at its start. */
  private record Second(int startS, long[] startBusyUs, Map<Integer, UsageTable> usageByStation) {}

  private final Scenario scenario;
  private final Network<byte[]> network;
  private final double senseRangeM;
  private final List<DatagramLabels> labelsByStation;
  private final ArrayDeque<Second> recentSeconds = new ArrayDeque<>();
  private final UsageTable overall = new UsageTable();
  private final List<Map<String, Double>> airtimeMsBySecond = new ArrayList<>();
  private AirtimeSplit.@Nullable Hotspot bottleneck;
  private AirtimeSplit.@Nullable Hotspot command;

  /** Starts to observe {@code network} at time 0 of {@code clock}. */
  public AirtimeProbe(Scenario scenario, Network<byte[]> network, HarnessClock clock) {
    this.scenario = scenario;
    this.network = network;
    senseRangeM = scenario.radio().computeSenseRangeM();
    labelsByStation =
        Stream.generate(DatagramLabels::new).limit(scenario.devices().size()).toList();
    network.setObserver(this::onTransmission);
    clock.schedulePeriodically(0, 1_000_000, this::startSecond);
  }

  /** Returns the labels that the device at {@code station} maintains. */
  public DatagramLabels getLabels(int station) {
    return labelsByStation.get(station);
  }

  /** Returns the split of the whole seconds so far. */
  public AirtimeSplit getSplit() {
    return new AirtimeSplit(
        overall.listRows(), bottleneck, command, List.copyOf(airtimeMsBySecond));
  }

  private void onTransmission(LinkType linkType, int sender, byte[] datagram, int sizeBytes) {
    DatagramLabels.Label label = getLabels(sender).findLabel(datagram);
    if (linkType == LinkType.RADIO && label != null && !recentSeconds.isEmpty()) {
      recentSeconds
          .getLast()
          .usageByStation()
          .computeIfAbsent(sender, unused -> new UsageTable())
          .addFrame(
              label.parts(),
              sizeBytes,
              scenario.radio().getFrameUs(sizeBytes, label.isBroadcast()));
    }
  }

  private void startSecond() {
    long[] busyUs = new long[labelsByStation.size()];
    for (int station = 0; station < busyUs.length; station++) {
      busyUs[station] = network.getMeshBusyUs(station);
    }
    if (!recentSeconds.isEmpty()) {
      addToTotals(recentSeconds.getLast());
    }
    if (recentSeconds.size() == Math.max(1, Math.min(INTERVAL_S, (int) scenario.durationS()))) {
      bottleneck = selectBusier(bottleneck, busyUs, device -> true);
      command = selectBusier(command, busyUs, device -> device.getMedia().contains(Medium.LAN));
      recentSeconds.removeFirst();
    }
    recentSeconds.add(new Second(airtimeMsBySecond.size(), busyUs, new HashMap<>()));
  }

  private void addToTotals(Second second) {
    UsageTable venueUsage = new UsageTable();
    second.usageByStation().values().forEach(venueUsage::addTable);
    overall.addTable(venueUsage);
    Map<String, Double> airtimeMsByClass = new TreeMap<>();
    venueUsage
        .listRows()
        .forEach(row -> airtimeMsByClass.merge(row.trafficClass(), row.airtimeMs(), Double::sum));
    airtimeMsByClass.replaceAll((trafficClass, airtimeMs) -> Math.rint(1e3 * airtimeMs) / 1e3);
    airtimeMsBySecond.add(airtimeMsByClass);
  }

  /** Returns the recent seconds' busiest candidate, unless {@code previous} was as busy. */
  private AirtimeSplit.@Nullable Hotspot selectBusier(
      AirtimeSplit.@Nullable Hotspot previous, long[] busyUs, Predicate<Device> isCandidate) {
    Second first = recentSeconds.getFirst();
    double maxBusyShare = previous == null ? 0 : previous.busyShare();
    int busiestStation = -1;
    for (int station = 0; station < busyUs.length; station++) {
      double busyShare =
          (busyUs[station] - first.startBusyUs()[station]) / (1e6 * recentSeconds.size());
      if (busyShare > maxBusyShare && isCandidate.test(scenario.devices().get(station))) {
        maxBusyShare = busyShare;
        busiestStation = station;
      }
    }
    if (busiestStation < 0) {
      return previous;
    }
    Point position = network.getPosition(busiestStation);
    return new AirtimeSplit.Hotspot(
        scenario.devices().get(busiestStation).id(),
        Math.rint(position.xM()),
        Math.rint(position.yM()),
        first.startS(),
        first.startS() + recentSeconds.size(),
        maxBusyShare,
        sumSensedUsage(busiestStation).listRows());
  }

  private UsageTable sumSensedUsage(int listenerStation) {
    Station listener = locateStation(listenerStation);
    UsageTable sum = new UsageTable();
    for (int station = 0; station < labelsByStation.size(); station++) {
      if (isSensed(listener, locateStation(station))) {
        for (Second second : recentSeconds) {
          sum.addTable(second.usageByStation().getOrDefault(station, new UsageTable()));
        }
      }
    }
    return sum;
  }

  private boolean isSensed(Station listener, Station sender) {
    double distanceM = listener.post().getDistanceM(sender.post().xM(), sender.post().yM());
    return distanceM <= senseRangeM
        && (!(scenario.radio() instanceof FieldParameters field)
            || new LinkBudget(field, scenario.walls()).isSensed(listener, sender));
  }

  private Station locateStation(int station) {
    Station atPost = scenario.devices().get(station).toStation();
    return new Station(
        atPost.kind(), network.getPosition(station), atPost.elevation(), atPost.hasRadio());
  }
}
