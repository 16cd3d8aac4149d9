package org.guardmesh.lab.capacity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.node.input.InputException;

/** Simultaneous incidents at random posts. A seed gives the same ones with any fixed radios. */
final class IncidentWorkload {
  /** The cameras start within this time, one after the other. */
  private static final double RAMP_S = 6;

  private static final double FULL_LOAD_S = 15;
  private static final double DURATION_S = 1 + RAMP_S + FULL_LOAD_S;
  private static final int FIRST_VIEWER_COUNT = 150;
  private static final int MIN_VIEWER_COUNT = 20;
  private static final double VIEWER_COUNT_EXPONENT = 0.7;
  private static final double WATCH_SPREAD_S = 0.3;

  /** Further screens get a feed over the LAN, which costs no airtime. */
  private static final int MAX_SCREEN_COUNT = 4;

  private final List<Device> guards;
  private final List<Device> screens;
  private final LinkBudget budget;
  private final int feedCount;

  IncidentWorkload(List<Device> roster, LinkBudget budget, int feedCount) {
    guards = roster.stream().filter(each -> each.role() == Role.GUARD && each.hasRadio()).toList();
    screens =
        roster.stream().filter(each -> each.role() == Role.SCREEN).limit(MAX_SCREEN_COUNT).toList();
    this.budget = budget;
    this.feedCount = feedCount;
    if (feedCount > guards.size()) {
      throw new InputException(
          "--feeds is %d, but the roster has only %d guards with a radio"
              .formatted(feedCount, guards.size()));
    }
  }

  /** Returns a scenario for {@code devices}, which are the roster and any added radios. */
  Scenario createScenario(List<Device> devices, long seed) {
    List<Device> sources = new ArrayList<>(guards);
    // The first values of Random are alike for consecutive seeds.
    Collections.shuffle(sources, new Random(new SplittableRandom(seed).nextLong()));
    List<Action> events = new ArrayList<>();
    for (int index = 0; index < feedCount; index++) {
      addIncident(events, sources.get(index), index);
    }
    Device talker = sources.get(0);
    if (!talker.talkgroups().isEmpty()) {
      String talkgroup = talker.talkgroups().get(0);
      events.add(
          new Action.Talk(1 + RAMP_S, DeviceIds.of(talker.id()), talkgroup, FULL_LOAD_S, false));
    }
    String yaml =
        "{name: incidents, profile: field, patrol: {speed_mps: 1, radius_m: 3}, duration_s: "
            + DURATION_S
            + "}";
    return ScenarioReader.parseScenario(yaml, devices, budget.walls())
        .withSeed(seed)
        .withRadio(removeStationLimit(budget.radio()))
        .withEvents(events);
  }

  private void addIncident(List<Action> events, Device source, int index) {
    double startS = 1 + Math.floor(10 * index * Math.min(2, RAMP_S / feedCount)) / 10;
    long guardCount =
        Math.max(
            MIN_VIEWER_COUNT,
            Math.round(FIRST_VIEWER_COUNT / StrictMath.pow(index + 1, VIEWER_COUNT_EXPONENT)));
    Stream<Device> nearestGuards =
        guards.stream()
            .filter(guard -> guard.id() != source.id())
            .filter(guard -> guard.elevation().level() == source.elevation().level())
            .sorted(Comparator.comparingDouble(each -> each.getDistanceM(source.xM(), source.yM())))
            .limit(guardCount);
    DeviceIds viewers =
        new DeviceIds(
            Stream.concat(nearestGuards, screens.stream()).map(Device::id).sorted().toList());
    DeviceIds camera = DeviceIds.of(source.id());
    events.add(new Action.Alert(startS, camera, "Incident", 1, 0, 0, false));
    events.add(new Action.Publish(startS, camera, DURATION_S - startS, 1));
    events.add(new Action.Watch(startS, viewers, source.id(), DURATION_S - startS, WATCH_SPREAD_S));
  }

  /** The plan's limit is for IBSS mode. Injection, the default, has none. */
  private static FieldParameters removeStationLimit(FieldParameters radio) {
    return new FieldParameters(
        radio.txPowerDbm(),
        radio.exponent(),
        radio.wallLossDb(),
        radio.levelLossDb(),
        radio.shadowSigmaDb(),
        radio.shadowCorrelationS(),
        radio.nakagamiM(),
        radio.broadcastMbps(),
        FieldParameters.DEFAULTS.maxStations(),
        radio.signals());
  }
}
