package org.guardmesh.lab.report;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.emulator.Point;
import org.guardmesh.lab.check.FeedResult;
import org.guardmesh.lab.check.FeedResult.Stall;
import org.guardmesh.lab.report.Interruption.Cause;
import org.guardmesh.lab.report.Interruption.Location;
import org.guardmesh.lab.report.Interruption.RadioLoad;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;

/** Groups a feed's stalls, and relates each group to the faults and the load on the feed's path. */
public final class FeedExplainer {
  private static final double GROUP_SPREAD_MS = 600;

  /** A fault counts from this long before the last frame, for routes that fail some time later. */
  private static final double FAULT_DELAY_S = 1.5;

  /** The last frame can precede a fault by the time between two base frames. */
  private static final double FAULT_LEAD_S = 0.5;

  /** Forwarders are sampled each second, and leave the path soon after a stall starts. */
  private static final double PATH_HISTORY_S = 2;

  /** From this share on, hidden senders make most relayed frames collide on the field profile. */
  private static final double CONGESTED_SHARE = 0.5;

  /** These describe a stall, where the other reasons give its cause. */
  private static final Set<String> SYMPTOMS = Set.of("unreachable", "waiting_for_keyframe");

  private final Scenario scenario;
  private final VenueSurvey survey;
  private final Map<Integer, Device> devicesById = new HashMap<>();

  public FeedExplainer(Scenario scenario, VenueSurvey survey) {
    this.scenario = scenario;
    this.survey = survey;
    scenario.devices().forEach(device -> devicesById.put(device.id(), device));
  }

  /** Returns the feed's interruptions in order of their start. */
  public List<Interruption> listInterruptions(FeedResult feed) {
    List<List<Stall>> groups = new ArrayList<>();
    Map<List<Boolean>, List<Stall>> latestGroupsByKind = new HashMap<>();
    for (Stall stall :
        feed.stalls().stream().sorted(Comparator.comparingDouble(Stall::startMs)).toList()) {
      List<Boolean> kind = List.of(stall.isScreen(), stall.isJoin(), stall.isDisconnected());
      List<Stall> group = latestGroupsByKind.get(kind);
      if (group == null || stall.startMs() - group.get(0).startMs() > GROUP_SPREAD_MS) {
        group = new ArrayList<>();
        groups.add(group);
        latestGroupsByKind.put(kind, group);
      }
      group.add(stall);
    }
    return groups.stream().map(group -> explainGroup(feed.source(), group)).toList();
  }

  private Interruption explainGroup(int source, List<Stall> stalls) {
    Stall first = stalls.get(0);
    double startS = first.startMs() / 1000;
    List<Integer> viewers = stalls.stream().map(Stall::device).distinct().sorted().toList();
    Set<Integer> path = new TreeSet<>(viewers);
    path.add(source);
    path.addAll(survey.findForwarders(source, startS - PATH_HISTORY_S, startS + 1));
    if (first.isScreen()) {
      // Any radio on the LAN may be the one that receives the feed.
      scenario.devices().stream()
          .filter(device -> device.getMedia().contains(Medium.LAN))
          .forEach(device -> path.add(device.id()));
    }
    Map<String, Integer> refusals = new TreeMap<>();
    stalls.stream()
        .map(Stall::refusalReason)
        .filter(Objects::nonNull)
        .forEach(reason -> refusals.merge(reason, 1, Integer::sum));
    List<String> faults =
        scenario.events().stream()
            .flatMap(action -> describeFault(action, path, first).stream())
            .toList();
    RadioLoad busiestRadio = findBusiestRadio(path, startS);
    double[] durationsS =
        stalls.stream()
            .mapToDouble(stall -> Math.rint(stall.durationMs()) / 1000)
            .sorted()
            .toArray();
    return new Interruption(
        first.isScreen(),
        first.isJoin(),
        Math.rint(first.startMs()) / 1000,
        durationsS[durationsS.length / 2],
        durationsS[durationsS.length - 1],
        viewers,
        findCentralDevice(viewers, startS),
        selectCause(stalls, faults, busiestRadio),
        refusals,
        faults,
        busiestRadio);
  }

  private static Cause selectCause(
      List<Stall> stalls, List<String> faults, @Nullable RadioLoad busiestRadio) {
    long refusedCount =
        stalls.stream()
            .map(Stall::refusalReason)
            .filter(reason -> reason != null && !SYMPTOMS.contains(reason))
            .count();
    if (stalls.get(0).isDisconnected()) {
      return Cause.DISCONNECTED;
    } else if (!faults.isEmpty()) {
      return Cause.FAULT;
    } else if (2 * refusedCount >= stalls.size()) {
      return Cause.REFUSED;
    }
    return busiestRadio != null && busiestRadio.busyShare() >= CONGESTED_SHARE
        ? Cause.CONGESTION
        : Cause.UNKNOWN;
  }

  private Optional<String> describeFault(Action action, Set<Integer> path, Stall stall) {
    double startS = stall.startMs() / 1000;
    double durationS = 0;
    String description = null;
    if (action instanceof Action.Crash crash) {
      description = describeOverlap("crash", crash.devices(), path, startS);
    } else if (action instanceof Action.Pause pause) {
      description = describeOverlap("pause", pause.devices(), path, startS);
    } else if (action instanceof Action.Move move) {
      durationS = move.durationS();
      description = describeOverlap("move", move.devices(), path, startS);
    } else if (action instanceof Action.Partition partition) {
      durationS = partition.durationS();
      description = describeOverlap("partition", partition.devices(), path, startS);
    } else if (action instanceof Action.Jam jam) {
      durationS = jam.durationS();
      description = describeJam(jam, path, startS);
    } else if (action instanceof Action.Cell cell && stall.isScreen()) {
      description = "change of cell " + cell.name();
    } else if (action instanceof Action.Relay && stall.isScreen()) {
      description = "change of a relay's rate";
    }
    return action.atS() <= startS + FAULT_LEAD_S
            && startS <= action.atS() + durationS + FAULT_DELAY_S
        ? Optional.ofNullable(description)
            .map(text -> String.format(Locale.ROOT, "%.1f s: %s", action.atS(), text))
        : Optional.empty();
  }

  private @Nullable String describeOverlap(
      String fault, DeviceIds devices, Set<Integer> path, double timeS) {
    List<Integer> affected = devices.ids().stream().filter(path::contains).toList();
    if (affected.isEmpty()) {
      return null;
    }
    return fault
        + " of "
        + findCentralDevice(affected, timeS).formatText()
        + (affected.size() > 1 ? " and " + (affected.size() - 1) + " more on the path" : "");
  }

  private @Nullable String describeJam(Action.Jam jam, Set<Integer> path, double timeS) {
    boolean isOnPath =
        path.stream()
            .filter(id -> getDevice(id).hasRadio())
            .map(id -> survey.findPosition(getDevice(id), timeS))
            .anyMatch(position -> position.getDistanceM(jam.xM(), jam.yM()) <= jam.radiusM());
    return isOnPath
        ? String.format(
            Locale.ROOT, "%.0f%% jam at (%.0f, %.0f)", 100 * jam.share(), jam.xM(), jam.yM())
        : null;
  }

  private @Nullable RadioLoad findBusiestRadio(Set<Integer> path, double timeS) {
    return path.stream()
        .flatMap(
            id ->
                survey.findPeakLoad(id, timeS, timeS + 2).stream()
                    .mapToObj(busyShare -> new RadioLoad(locateDevice(id, timeS), busyShare)))
        .max(Comparator.comparingDouble(RadioLoad::busyShare))
        .orElse(null);
  }

  private Location findCentralDevice(Collection<Integer> ids, double timeS) {
    List<Location> locations = ids.stream().map(id -> locateDevice(id, timeS)).toList();
    Point center =
        new Point(
            locations.stream().mapToDouble(Location::xM).average().orElseThrow(),
            locations.stream().mapToDouble(Location::yM).average().orElseThrow());
    return locations.stream()
        .min(Comparator.comparingDouble(each -> center.getDistanceM(each.xM(), each.yM())))
        .orElseThrow();
  }

  private Location locateDevice(int id, double timeS) {
    Point position = survey.findPosition(getDevice(id), timeS);
    return new Location(
        id, Math.rint(position.xM()), Math.rint(position.yM()), getDevice(id).elevation().level());
  }

  /** A history that is checked against another scenario can name a device that this one lacks. */
  private Device getDevice(int id) {
    Device device = devicesById.get(id);
    if (device == null) {
      throw new InputException("the history names device " + id + ", which the scenario lacks");
    }
    return device;
  }
}
