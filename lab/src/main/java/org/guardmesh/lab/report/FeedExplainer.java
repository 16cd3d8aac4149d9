package org.guardmesh.lab.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.lab.check.FeedResult;
import org.guardmesh.lab.check.FeedResult.Stall;
import org.guardmesh.lab.report.Interruption.Cause;
import org.guardmesh.lab.report.Interruption.RadioLoad;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.timing.JoinTime;
import org.jspecify.annotations.Nullable;

/** Groups a feed's stalls, and relates each group to the faults and the load on the feed's path. */
public final class FeedExplainer {
  private static final double GROUP_SPREAD_MS = 600;

  /** Forwarders are sampled each second, and leave the path soon after a stall starts. */
  private static final double PATH_HISTORY_S = 2;

  /** From this share on, hidden senders make most relayed frames collide on the field profile. */
  private static final double CONGESTED_SHARE = 0.5;

  /** These describe a stall, where the other reasons give its cause. */
  private static final Set<String> SYMPTOMS = Set.of("unreachable", "waiting_for_keyframe");

  private final Scenario scenario;
  private final VenueSurvey survey;
  private final DeviceLocator locator;

  public FeedExplainer(Scenario scenario, VenueSurvey survey) {
    this.scenario = scenario;
    this.survey = survey;
    locator = new DeviceLocator(scenario, survey);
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

  /** Explains one viewer's wait for its first frame, which may be too short for a stall. */
  Interruption explainJoin(FeedResult feed, JoinTime join) {
    Stall wait =
        feed.stalls().stream()
            .filter(stall -> stall.isJoin() && stall.device() == join.device())
            .filter(
                stall ->
                    stall.startMs() >= join.watchMs()
                        && stall.startMs() < join.watchMs() + join.joinMs())
            .findFirst()
            .orElse(
                new Stall(
                    join.device(),
                    join.isScreen(),
                    true,
                    join.watchMs(),
                    join.joinMs(),
                    false,
                    null));
    return explainGroup(feed.source(), List.of(wait));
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
    List<String> faults = new PathFaults(locator, path, first).describeFaults(scenario.events());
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
        locator.findCentralDevice(viewers, startS),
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

  private @Nullable RadioLoad findBusiestRadio(Set<Integer> path, double timeS) {
    return path.stream()
        .flatMap(
            id ->
                survey.findPeakLoad(id, timeS, timeS + 2).stream()
                    .mapToObj(
                        busyShare -> new RadioLoad(locator.locateDevice(id, timeS), busyShare)))
        .max(Comparator.comparingDouble(RadioLoad::busyShare))
        .orElse(null);
  }
}
