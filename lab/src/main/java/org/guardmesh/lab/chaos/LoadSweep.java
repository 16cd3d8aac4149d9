package org.guardmesh.lab.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Limit;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.Seeds;

/**
 * One random venue and radio under a rising number of feeds, beside one talker and without faults.
 *
 * <p>The capacity of a random radio is unknown, so each step's limits come from the lighter steps:
 * more load must not cost more than a third of the served feeds or a tenth of the voice. Where all
 * video shares one neighborhood, it must not invert the loss order for longer either.
 */
final class LoadSweep {
  private static final String SERVED_FEEDS = "video_served_feed_count";
  private static final String VOICE_SHARE = "voice_share";
  private static final String INVERSION = "shed_inversion_s";

  private static final double MAX_VOICE_LOSS = 0.1;
  private static final double MAX_INVERSION_S = 2;
  private static final double NEIGHBORHOOD_RADIUS_M = 12;
  private static final int MIN_LOCAL_GUARD_COUNT = 6;
  private static final int MAX_FEED_COUNT = 20;
  private static final double WARMUP_S = 8;
  private static final double LOAD_END_S = 13;
  private static final double DURATION_S = 15;

  private final long seed;
  private final ChaosVenue venue;
  private final boolean isLocal;
  private final List<Action> background = new ArrayList<>();
  private final List<List<Action>> feeds = new ArrayList<>();
  private final Map<String, Limit> limits = new TreeMap<>();

  LoadSweep(long seed, Profile profile) {
    this.seed = seed;
    SplittableRandom random = Seeds.createRandom(seed, Seeds.Stream.CHAOS);
    venue = ChaosVenue.generate(random.split(), profile);
    Sampler sampler = new Sampler(random.split());
    List<Device> guards = venue.getDevices(Role.GUARD);
    Device talker = sampler.drawItem(guards);
    List<Device> localGuards =
        guards.stream()
            .filter(guard -> guard.getDistanceM(talker.xM(), talker.yM()) <= NEIGHBORHOOD_RADIUS_M)
            .toList();
    isLocal = localGuards.size() >= MIN_LOCAL_GUARD_COUNT && sampler.drawBoolean(0.8);
    background.add(
        new Action.Talk(
            1, DeviceIds.of(talker.id()), talker.talkgroups().get(0), LOAD_END_S - 1, false));
    if (sampler.drawBoolean(0.5)) {
      background.add(
          new Action.Jam(
              0, talker.xM(), talker.yM(), 60, sampler.drawUniform(0.3, 0.85), DURATION_S));
    }
    List<Device> participants = isLocal ? localGuards : guards;
    for (Device source : sampler.drawItems(participants, MAX_FEED_COUNT)) {
      addFeed(sampler, source, participants);
    }
  }

  /** Returns the number of feeds at each step. */
  List<Integer> listFeedCounts() {
    return List.of(1, Math.max(2, feeds.size() / 4), feeds.size());
  }

  /** Returns the scenario with {@code feedCount} feeds, and the limits from the results so far. */
  Scenario createScenario(int feedCount) {
    List<Action> actions = new ArrayList<>(background);
    feeds.subList(0, feedCount).forEach(actions::addAll);
    return venue.createScenario(
        "chaos-" + seed + "-feeds-" + feedCount,
        seed,
        WARMUP_S,
        DURATION_S,
        actions,
        new TreeMap<>(limits));
  }

  /** Tightens the limits of the later steps with the {@code metrics} of this one. */
  void addResult(Map<String, Double> metrics) {
    raiseMinimum(SERVED_FEEDS, Math.ceil(2 * metrics.getOrDefault(SERVED_FEEDS, 0.0) / 3));
    raiseMinimum(
        VOICE_SHARE,
        Sampler.roundToThousandths(metrics.getOrDefault(VOICE_SHARE, 0.0) - MAX_VOICE_LOSS));
    if (isLocal) {
      // On a radio that loses a tenth of a single feed's frames, the metric shows that loss.
      double maxInversionS = Math.max(MAX_INVERSION_S, metrics.getOrDefault(INVERSION, 0.0));
      limits.putIfAbsent(INVERSION, new Limit(Double.NEGATIVE_INFINITY, maxInversionS));
    }
  }

  private void addFeed(Sampler sampler, Device source, List<Device> participants) {
    List<Device> others = participants.stream().filter(guard -> !guard.equals(source)).toList();
    List<Device> viewers =
        new ArrayList<>(ChaosVenue.findNearest(others, source, sampler.drawCount(20)));
    if (!isLocal) {
      viewers.addAll(venue.getDevices(Role.SCREEN));
    }
    double atS = sampler.drawUniform(1, 3);
    double durationS = Sampler.roundToThousandths(LOAD_END_S - atS);
    feeds.add(
        List.of(
            new Action.Publish(atS, DeviceIds.of(source.id()), durationS, 1),
            new Action.Watch(atS, ChaosVenue.toIds(viewers), source.id(), durationS, 0.2)));
  }

  private void raiseMinimum(String metric, double minimum) {
    Limit previous = limits.get(metric);
    if (minimum > (previous == null ? 0 : previous.min())) {
      limits.put(metric, new Limit(minimum, Double.POSITIVE_INFINITY));
    }
  }
}
