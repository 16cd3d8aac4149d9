package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.lab.capacity.CapacityPlan;
import org.guardmesh.lab.capacity.CapacityPlanner;
import org.guardmesh.lab.capacity.CapacityReport;
import org.guardmesh.lab.capacity.Trial;
import org.guardmesh.lab.plan.Plan;
import org.guardmesh.lab.plan.PlanJson;
import org.guardmesh.lab.plan.PlanMap;
import org.guardmesh.lab.plan.PlanOptions;
import org.guardmesh.lab.plan.PlanReport;
import org.guardmesh.lab.plan.Planner;
import org.guardmesh.lab.plan.Site;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.guardmesh.lab.scenario.VenueFiles;
import org.guardmesh.lab.sim.RunProgress;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "plan",
    sortOptions = false,
    description =
        "Find a roster's gaps in radio coverage, and the best sites for repeaters and wired radios. With --feeds, also simulate its capacity for video.")
final class PlanCommand implements Callable<Integer> {
  private static final int MAX_REPEATER_COUNT = 200;
  private static final int MAX_WIRED_RADIO_COUNT = 64;
  private static final String MAP_FILE_NAME = "map.svg";
  private static final int MAX_FEED_COUNT = 64;
  private static final int DEFAULT_WIRED_RADIO_COUNT_FOR_FEEDS = 16;
  private static final String TRIAL_DIRECTORY_NAME = "trial";

  @Spec
  @SuppressWarnings("NullAway.Init") // picocli injects it.
  private CommandSpec spec;

  @Parameters(
      paramLabel = "ROSTER",
      description =
          "A CSV file with the columns id,name,role,x_m,y_m,radio,talkgroups, and optionally level and z_m.")
  private Path rosterFile = Path.of("");

  @Option(
      names = "--walls",
      paramLabel = "FILE",
      description =
          "A CSV file with the columns x1_m,y1_m,x2_m,y2_m, and optionally level (default: walls.csv beside the roster, if it exists).")
  private @Nullable Path wallsFile;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "The directory for the map and the roster with the suggested sites (default: ${DEFAULT-VALUE}).")
  private Path outputDirectory = Path.of("plan");

  @Option(
      names = "--repeaters",
      paramLabel = "N",
      description = "The most repeaters to suggest (default: ${DEFAULT-VALUE}).")
  private int maxRepeaterCount = 32;

  @Option(
      names = "--wired-radios",
      paramLabel = "N",
      description =
          "The most wired radios to suggest (default: 0, or 16 with --feeds). They close the gaps that the repeaters leave, and then add capacity.")
  private @Nullable Integer maxWiredRadioCount;

  @Option(
      names = "--feeds",
      paramLabel = "N",
      description =
          "Simulate N incidents with video at once, and suggest the fewest wired radios that serve them.")
  private @Nullable Integer feedCount;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the incidents' posts for --feeds (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--for-capacity",
      description = "Site every wired radio for capacity, even if gaps remain.")
  private boolean isForCapacity;

  @Option(
      names = "--sites",
      paramLabel = "FILE",
      description =
          "The only positions to consider: a CSV file with the columns x_m,y_m, and optionally level, z_m and lan.")
  private @Nullable Path sitesFile;

  @Option(
      names = "--first-id",
      paramLabel = "ID",
      description = "The first suggested radio's ID (default: after the roster's highest).")
  private @Nullable Integer firstId;

  @Option(
      names = "--margin-db",
      paramLabel = "DB",
      description =
          "The spare power that a suggested radio's links need (default: ${DEFAULT-VALUE}).")
  private double marginDb = PlanOptions.DEFAULT_MARGIN_DB;

  @Option(
      names = "--tx-power-dbm",
      paramLabel = "DBM",
      description = "Every radio's transmit power (default: ${DEFAULT-VALUE}).")
  private double txPowerDbm = FieldParameters.DEFAULTS.txPowerDbm();

  @Option(
      names = "--exponent",
      paramLabel = "X",
      description = "The path loss exponent (default: ${DEFAULT-VALUE}).")
  private double exponent = FieldParameters.DEFAULTS.exponent();

  @Option(
      names = "--wall-loss-db",
      paramLabel = "DB",
      description = "The loss of each wall (default: ${DEFAULT-VALUE}).")
  private double wallLossDb = FieldParameters.DEFAULTS.wallLossDb();

  @Option(
      names = "--level-loss-db",
      paramLabel = "DB",
      description = "The loss between adjacent levels (default: ${DEFAULT-VALUE}).")
  private double levelLossDb = FieldParameters.DEFAULTS.levelLossDb();

  @Option(
      names = "--max-stations",
      paramLabel = "N",
      description =
          "The size of a radio's station table (default: ${DEFAULT-VALUE}, as in IBSS mode).")
  private int maxStations = 128;

  @Mixin private JsonOption output = new JsonOption();

  @Override
  public Integer call() throws IOException {
    checkRanges();
    List<Device> devices = readRoster();
    Path adjacentWallsFile = rosterFile.resolveSibling(ScenarioWriter.WALLS_FILE_NAME);
    if (wallsFile == null && Files.exists(adjacentWallsFile)) {
      wallsFile = adjacentWallsFile;
    }
    checkOutputFiles();
    PlanOptions options = createOptions(devices);
    CapacityPlan capacity =
        feedCount == null
            ? null
            : new CapacityPlanner(devices, options, feedCount, seed, this::runTrial).createPlan();
    Plan plan = capacity == null ? Planner.createPlan(devices, options) : capacity.plan();
    ScenarioWriter.writeVenueFiles(
        plan.planned().getDevices(), options.budget().walls(), outputDirectory);
    Path mapFile =
        Files.writeString(outputDirectory.resolve(MAP_FILE_NAME), PlanMap.renderSvg(plan));
    List<String> lines = new ArrayList<>(PlanReport.formatLines(plan));
    Map<String, Object> result = new LinkedHashMap<>(PlanJson.formatPlan(plan));
    if (capacity != null) {
      result.put("capacity", CapacityReport.formatJson(capacity));
      lines.addAll(CapacityReport.formatLines(capacity));
      Path trialFile =
          ScenarioWriter.writeScenario(
              capacity.chosen().getWorstTrial().scenario(),
              outputDirectory.resolve(TRIAL_DIRECTORY_NAME));
      lines.add("The worst trial with those sites, for sim: " + trialFile);
    }
    PlanManifest.addFiles(outputDirectory, listOutputNames());
    lines.addAll(
        List.of(
            "",
            "Map: " + mapFile,
            "Roster with the sites: " + outputDirectory.resolve(ScenarioWriter.DEVICES_FILE_NAME)));
    output.print(result, lines);
    return 0;
  }

  private Trial runTrial(Scenario scenario, String label) throws IOException {
    PrintWriter err = spec.commandLine().getErr();
    RunProgress progress = new RunProgress(scenario, label, err);
    Trial trial =
        HeapLimit.runWithinHeap(
            scenario,
            () ->
                Trial.simulateScenario(scenario, SimCommand.chooseThreadCount(scenario), progress));
    err.println(label + ": " + trial.servedCount() + " of " + feedCount + " feeds served");
    err.flush();
    return trial;
  }

  private int getMaxWiredRadioCount() {
    return Objects.requireNonNullElse(
        maxWiredRadioCount, feedCount == null ? 0 : DEFAULT_WIRED_RADIO_COUNT_FOR_FEEDS);
  }

  private void checkRanges() {
    OptionRanges.checkRange("--repeaters", maxRepeaterCount, 0, MAX_REPEATER_COUNT);
    OptionRanges.checkRange("--wired-radios", getMaxWiredRadioCount(), 0, MAX_WIRED_RADIO_COUNT);
    OptionRanges.checkRange("--margin-db", marginDb, 0.0, 20.0);
    OptionRanges.checkRange("--tx-power-dbm", txPowerDbm, -30.0, 40.0);
    OptionRanges.checkRange("--exponent", exponent, 1.5, 8.0);
    OptionRanges.checkRange("--wall-loss-db", wallLossDb, 0.0, 1000.0);
    OptionRanges.checkRange("--level-loss-db", levelLossDb, 0.0, 1000.0);
    OptionRanges.checkMinimum("--max-stations", maxStations, 1);
    if (feedCount != null) {
      OptionRanges.checkRange("--feeds", feedCount, 1, MAX_FEED_COUNT);
    }
    if (firstId != null) {
      OptionRanges.checkRange("--first-id", firstId, 1, Member.MAX_ID);
    }
  }

  private List<Device> readRoster() {
    List<Device> devices = VenueFiles.readDevices(rosterFile);
    if (devices.stream().noneMatch(device -> device.role() == Role.SCREEN)) {
      throw new InputException(rosterFile + ": expected a screen, which marks where command is");
    }
    if (devices.stream().noneMatch(device -> device.role() == Role.GUARD && device.hasRadio())) {
      throw new InputException(rosterFile + ": expected a guard with a radio");
    }
    return devices;
  }

  private PlanOptions createOptions(List<Device> devices) {
    FieldParameters defaults = FieldParameters.DEFAULTS;
    FieldParameters radio =
        new FieldParameters(
            txPowerDbm,
            exponent,
            wallLossDb,
            levelLossDb,
            defaults.shadowSigmaDb(),
            defaults.shadowCorrelationS(),
            defaults.nakagamiM(),
            defaults.broadcastMbps(),
            maxStations,
            defaults.signals());
    return new PlanOptions(
        new LinkBudget(radio, wallsFile == null ? List.of() : VenueFiles.readWalls(wallsFile)),
        sitesFile == null ? List.of() : Site.readSites(sitesFile),
        maxRepeaterCount,
        getMaxWiredRadioCount(),
        isForCapacity,
        marginDb,
        firstId != null ? firstId : devices.stream().mapToInt(Device::id).max().orElse(0) + 1);
  }

  private List<String> listOutputNames() {
    List<String> venueNames =
        List.of(ScenarioWriter.DEVICES_FILE_NAME, ScenarioWriter.WALLS_FILE_NAME);
    List<String> names = new ArrayList<>(venueNames);
    names.add(MAP_FILE_NAME);
    if (feedCount != null) {
      venueNames.forEach(name -> names.add(TRIAL_DIRECTORY_NAME + "/" + name));
      names.add(TRIAL_DIRECTORY_NAME + "/" + ScenarioWriter.FILE_NAME);
    }
    return names;
  }

  /** The simulations can take hours, so an unusable {@code --output} must fail before them. */
  private void checkWritable(Path outputFile) {
    Path target = outputFile.toAbsolutePath();
    Path existing = target;
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    boolean needsDirectory = !existing.equals(target);
    if (Files.isDirectory(existing) != needsDirectory || !Files.isWritable(existing)) {
      throw new InputException(
          "--output %s: %s is not a writable %s"
              .formatted(outputDirectory, existing, needsDirectory ? "directory" : "file"));
    }
  }

  private void checkOutputFiles() throws IOException {
    for (String name : listOutputNames()) {
      Path outputFile = outputDirectory.resolve(name);
      for (Path inputFile : Arrays.asList(rosterFile, wallsFile, sitesFile)) {
        if (inputFile != null
            && Files.exists(outputFile)
            && Files.isSameFile(inputFile, outputFile)) {
          throw new InputException(
              "--output "
                  + outputDirectory
                  + " would overwrite the input "
                  + inputFile
                  + "; choose another directory");
        }
      }
      checkWritable(outputFile);
      if (Files.exists(outputFile) && !PlanManifest.isListed(outputDirectory, name)) {
        throw new InputException(
            "--output "
                + outputDirectory
                + " has a "
                + name
                + " that plan did not write, or that has changed; delete it or choose another directory");
      }
    }
  }
}
