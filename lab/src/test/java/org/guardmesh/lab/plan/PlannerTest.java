package org.guardmesh.lab.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Elevation;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.emulator.Station;
import org.guardmesh.emulator.Wall;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.media.ForwardingProtocol;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private static final Path LEVELS_FILE = Path.of("../scenarios/levels.yaml");
  private static final Scenario LEVELS = ScenarioReader.readScenario(LEVELS_FILE);

  @TempDir Path directory;

  @Test
  void findsTheGapsThatTheEmulatorShowsOnThreeLevelsWithATunnel() {
    Survey survey = createPlan(LEVELS.devices(), LEVELS.walls(), 0, 0).current();

    assertThat(survey.getIslands().stream().map(PlannerTest::listIds))
        .containsExactly(List.of(50, 51, 52, 53, 54, 55, 56, 57), List.of(42, 43, 44), List.of(49));
    assertThat(survey.getCutVertices())
        .extracting(cut -> cut.device().id())
        .containsExactly(28, 33, 16, 45, 46, 47);
    List<Integer> isolatedIds =
        listIds(survey.getIslands().stream().flatMap(List::stream).toList());
    for (Survey.CutVertex cut : survey.getCutVertices()) {
      String yaml =
          """
          {name: test, profile: field, warmup_s: 3, duration_s: 1,
           events: [{at_s: 0.1, action: crash, devices: %d, down_s: 5}]}
          """
              .formatted(cut.device().id());
      TestRun run =
          new TestRun(
              ScenarioReader.parseScenario(yaml, LEVELS.devices(), LEVELS.walls()), MeshNode::new);
      Set<Integer> expectedIds = new TreeSet<>(isolatedIds);
      expectedIds.addAll(listIds(cut.listedGuards()));

      assertThat(findDisconnectedIds(run.finish())).isEqualTo(expectedIds);
    }
  }

  @ParameterizedTest
  @CsvSource({"32, 0", "0, 12"})
  void suggestedSitesRemoveTheGapsInASimulation(int repeaterCount, int wiredRadioCount)
      throws IOException {
    Survey planned =
        createPlan(LEVELS.devices(), LEVELS.walls(), repeaterCount, wiredRadioCount).planned();
    ScenarioWriter.writeVenueFiles(planned.getDevices(), LEVELS.walls(), directory);

    TestRun run =
        new TestRun(
                ScenarioReader.readScenario(LEVELS_FILE, directory.resolve("devices.csv")),
                MeshNode::new)
            .finish();

    assertThat(planned.getIslands()).isEmpty();
    assertThat(planned.getCutVertices()).isEmpty();
    assertThat(findDisconnectedIds(run)).isEmpty();
    run.assertPassed();
  }

  @Test
  void agreesWithRemovingEachRadioAndClosesEveryGapOnRandomVenues() {
    int cutCount = 0;
    for (int seed = 1; seed <= 30; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Device> devices = new ArrayList<>();
      for (int id = 1; id <= 40; id++) {
        int level = random.nextInt(1 + seed % 2);
        Role role = id <= 2 ? Role.SCREEN : id <= 6 ? Role.REPEATER : Role.GUARD;
        devices.add(
            new Device(
                id,
                "device",
                role,
                random.nextDouble(-50, 50),
                random.nextDouble(-25, 25),
                new Elevation(level, 4 * level),
                true,
                List.of()));
      }
      List<Wall> walls =
          List.of(new Wall(random.nextDouble(-30, 30), -20, random.nextDouble(-30, 30), 10));
      Plan plan = createPlan(devices, walls, 200, 0);

      for (Survey survey : List.of(plan.current(), plan.planned())) {
        Set<Integer> connectedIds =
            findConnectedGuards(survey.getDevices(), plan.options().budget(), 0);
        Map<Integer, List<Integer>> expectedCuts = new HashMap<>();
        for (Device device : survey.getDevices()) {
          Set<Integer> lostIds = new TreeSet<>(connectedIds);
          lostIds.removeAll(
              findConnectedGuards(survey.getDevices(), plan.options().budget(), device.id()));
          lostIds.remove(device.id());
          if (!lostIds.isEmpty()) {
            expectedCuts.put(device.id(), List.copyOf(lostIds));
          }
        }
        assertThat(survey.countIsolatedGuards())
            .as("seed %d", seed)
            .isEqualTo(34 - connectedIds.size());
        assertThat(
                survey.getCutVertices().stream()
                    .collect(
                        Collectors.toMap(
                            cut -> cut.device().id(), cut -> listIds(cut.listedGuards()))))
            .as("seed %d", seed)
            .isEqualTo(expectedCuts);
        cutCount += expectedCuts.size();
      }
      assertThat(plan.planned().getIslands()).as("seed %d", seed).isEmpty();
      assertThat(plan.planned().getCutVertices()).as("seed %d", seed).isEmpty();
    }
    assertThat(cutCount).isGreaterThan(30);
  }

  @Test
  void scarceRepeatersGoToTheIslandWithTheMostGuardsForEach() {
    TestVenue venue = new TestVenue().addGuardGrid(2, 3, 5).addScreen(42, 0).addGuard(62, 0);

    Plan plan = createPlan(listDevices(venue), List.of(), 2, 0);

    assertThat(plan.suggestions()).hasSize(2);
    assertThat(plan.planned().getIslands().stream().map(PlannerTest::listIds))
        .containsExactly(List.of(8));
  }

  @Test
  void repeatersStayInsideANarrowTunnel() {
    Plan plan = createPlan(LEVELS.devices(), LEVELS.walls(), 32, 0);

    assertThat(plan.suggestions())
        .filteredOn(radio -> radio.elevation().level() == -1 && radio.xM() > 72 && radio.yM() < 45)
        .isNotEmpty()
        .allMatch(
            radio -> radio.yM() > 10 && radio.xM() < 128 && (radio.yM() < 14 || radio.xM() > 124));
  }

  @Test
  void wiredRadiosForCapacityDivideACorridorEvenly() {
    TestVenue corridor = new TestVenue().addGuardGrid(51, 3, 10).addScreen(0, 5).addScreen(0, 15);

    Plan plan = createPlan(listDevices(corridor), List.of(), 32, 2);

    assertThat(plan.suggestions().stream().mapToDouble(Device::xM).sorted().toArray())
        .containsExactly(new double[] {200, 400}, within(10.0));
    assertThat(plan.planned().getPeakLoad()).isLessThan(plan.current().getPeakLoad() / 3);
  }

  @Test
  void usesOnlyListedSitesAndCablesOnlyThoseWithLan() throws IOException {
    List<Device> devices =
        listDevices(new TestVenue().addScreen(0, 0).addGuard(24, 0).addGuard(300, 0));
    Path file =
        Files.writeString(
            directory.resolve("sites.csv"),
            "X_m;Y_m;LAN\n12,5;3;no\n300;1;no\n310;0;yes\n150;0;\n");
    PlanOptions options =
        new PlanOptions(
            new LinkBudget(FieldParameters.DEFAULTS, List.of()),
            Site.readSites(file),
            8,
            8,
            false,
            3,
            Member.MAX_ID);

    assertThat(Planner.createPlan(devices, options).suggestions())
        .containsExactly(
            new Device(65535, "repeater-65535", Role.REPEATER, 12.5, 3, true, List.of()),
            new Device(4, "wired-radio-4", Role.WIRED_RADIO, 310, 0, true, List.of()));
  }

  @Test
  void stationCountsMatchTheSendersHeardInASimulatedMinute() {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(14, 4, 11)
            .addScreen(-5, 0)
            .parseScenario("profile: field\nwarmup_s: 0\nduration_s: 60\nevents: []");
    Set<List<Long>> pairs = ConcurrentHashMap.newKeySet();
    new TestRun(
            scenario,
            (config, credentials, host, storage, listener, entropy) ->
                new ForwardingProtocol(
                    new MeshNode(config, credentials, host, storage, listener, entropy)) {
                  @Override
                  public void onDatagram(
                      Medium medium, long address, Datagram datagram, int signalDbm) {
                    pairs.add(List.of((long) config.deviceId(), address));
                    super.onDatagram(medium, address, datagram, signalDbm);
                  }
                })
        .finish();

    Survey survey = createPlan(scenario.devices(), List.of(), 0, 0).current();

    assertThat(survey.getRadios().stream().mapToInt(survey::getStationCount).sum())
        .isCloseTo(pairs.size(), within(pairs.size() / 10));
  }

  private static Plan createPlan(
      List<Device> devices, List<Wall> walls, int repeaterCount, int wiredRadioCount) {
    LinkBudget budget = new LinkBudget(FieldParameters.DEFAULTS, walls);
    return Planner.createPlan(
        devices,
        new PlanOptions(
            budget,
            List.of(),
            repeaterCount,
            wiredRadioCount,
            false,
            PlanOptions.DEFAULT_MARGIN_DB,
            1));
  }

  private static Set<Integer> findConnectedGuards(
      List<Device> devices, LinkBudget budget, int removedId) {
    List<Device> remaining = new ArrayList<>(devices);
    remaining.removeIf(device -> device.id() == removedId);
    List<Device> reached =
        new ArrayList<>(remaining.stream().filter(device -> device.role().isWired()).toList());
    remaining.removeAll(reached);
    for (int index = 0; index < reached.size(); index++) {
      Station station = reached.get(index).toStation();
      remaining.removeIf(
          device -> budget.isLinked(station, device.toStation()) && reached.add(device));
    }
    return reached.stream()
        .filter(device -> device.role() == Role.GUARD)
        .map(Device::id)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the running devices that were outside the emulator's largest component after the
   * warm-up.
   */
  private static Set<Integer> findDisconnectedIds(TestRun run) {
    return run.getEvents(HistoryEvent.Components.class).stream()
        .filter(event -> event.timeMs() >= 0)
        .flatMap(event -> event.groups().stream())
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  private static List<Device> listDevices(TestVenue venue) {
    return venue.parseScenario("duration_s: 1\nevents: []").devices();
  }

  private static List<Integer> listIds(List<Device> devices) {
    return devices.stream().map(Device::id).toList();
  }
}
