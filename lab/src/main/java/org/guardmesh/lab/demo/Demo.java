package org.guardmesh.lab.demo;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.run.RunOptions;
import org.guardmesh.lab.run.RunResult;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.enrollment.StaffFile;
import org.guardmesh.node.enrollment.UpdatePublisher;
import org.guardmesh.node.enrollment.VenueDirectory;
import org.jspecify.annotations.Nullable;

/** Plays a fight on real node processes, with decodable video and speech, and reports on it. */
public final class Demo {
  public static final int MIN_DEVICE_COUNT = 8;
  public static final int MAX_DEVICE_COUNT = 1_000;

  /** The time for the nodes to find their neighbors and routes. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(8);

  private static final Duration FIGHT_TIME = Duration.ofSeconds(10);
  private static final double TALK_START_S = 1;
  private static final double TALK_S = 5;

  private static final String VENUE_NAME = "demo-venue";
  private static final String STAFF_NAME = "demo-staff.csv";
  private static final String STAFF_LIST =
      """
      staff_id,name,talkgroups,code
      1,Gate steward,west-gate; concourse; all,111111
      2,Stand steward,east-stand; concourse; all,222222
      """;

  private final DemoVenue venue;
  private final Cluster cluster;
  private final PrintWriter out;

  private Demo(DemoVenue venue, Cluster cluster, PrintWriter out) {
    this.venue = venue;
    this.cluster = cluster;
    this.out = out;
  }

  /**
   * Runs the demo, and returns whether every viewer got the picture.
   *
   * @param commands the user's commands after the fight, or null to stop then
   */
  public static boolean run(
      int deviceCount, Path directory, @Nullable BufferedReader commands, PrintWriter out)
      throws IOException {
    DemoVenue venue = new DemoVenue(deviceCount);
    FightLog log = new FightLog(venue);
    Crisis crisis = new Crisis(venue, out);
    Scenario scenario = venue.createScenario(commands != null);
    out.printf(
        "Starting %d processes on an emulated radio: %d guards, 2 screens and a relay.%n"
            + "Each first warms up for several seconds of CPU time.%n",
        deviceCount, venue.getGuards().size());
    try (Cluster cluster =
        Cluster.launch(
            scenario, directory, RunOptions.DEFAULTS.withDemoClip(), log.andThen(crisis))) {
      Demo demo = new Demo(venue, cluster, out);
      cluster.waitForNodes();
      demo.printLinks();
      VenueDirectory.writeAuthority(directory.resolve(VENUE_NAME), scenario.createAuthority());
      Files.writeString(directory.resolve(STAFF_NAME), STAFF_LIST);
      out.println("The nodes are finding their neighbors. The cell is choked.");
      cluster.waitForEnd(SETTLING_TIME);
      demo.playFight();
      boolean isSuccess = log.printResults(out);
      demo.printLagWarning();
      if (commands == null) {
        out.println(
            "To use the pages, start a crisis or cut a device off: guardmesh demo --keep-running");
      } else {
        demo.serveCommands(commands, crisis, directory);
      }
      return isSuccess;
    }
  }

  private void printLinks() throws IOException {
    for (Device screen : venue.getScreens()) {
      printLink("Command wall, " + screen.name(), screen);
    }
    for (Device guard : venue.listHandhelds()) {
      printLink("Handheld, " + guard.name() + " in " + guard.talkgroups().get(0), guard);
    }
  }

  private void printLink(String label, Device device) throws IOException {
    out.printf("  %-36s%s%n", label + ":", getPageUri(device));
  }

  private URI getPageUri(Device device) throws IOException {
    return cluster
        .getEndpoint(device.id())
        .getPageUri(device.role() == Role.SCREEN ? "/wall.html" : "/handheld.html");
  }

  private void printLagWarning() throws IOException {
    double lagMs = cluster.measureModelLag().p99Ms();
    if (lagMs > RunResult.MAX_P99_LAG_MS) {
      out.printf(
          Locale.ROOT,
          "The emulator's p99 lag was %.1f ms: this host is too small or too busy, so these figures understate the mesh.%n",
          lagMs);
    }
  }

  private void playFight() throws IOException {
    Device source = venue.getSource();
    out.printf(
        Locale.ROOT,
        "A fight: %s, %.0f m from command, raises an alert, goes live and talks.%n",
        source.name(),
        source.getDistanceM(0, 0));
    DeviceIds sourceId = DeviceIds.of(source.id());
    double startS = cluster.getTimeS();
    double durationS = DemoVenue.DURATION_S;
    cluster.scheduleAction(new Action.Alert(startS, sourceId, "Fight, need backup", 1, 0, 0, true));
    cluster.scheduleAction(new Action.Publish(startS, sourceId, durationS, 1));
    cluster.scheduleAction(
        new Action.Watch(startS, DemoVenue.getIds(venue.listViewers()), source.id(), durationS, 0));
    cluster.scheduleAction(
        new Action.Talk(startS + TALK_START_S, sourceId, DemoVenue.TALKGROUP, TALK_S, false));
    cluster.waitForEnd(FIGHT_TIME);
  }

  /**
   * Serves commands until quit. If the input ends first, the demo runs on until it is interrupted.
   */
  private void serveCommands(BufferedReader commands, Crisis crisis, Path directory)
      throws IOException {
    DemoControls controls = new DemoControls(new ClusterTarget(), venue, crisis, out);
    out.println();
    out.printf(
        "The camera stays live. %s records under %s, about 0.5 GB an hour for each feed.%n",
        venue.getRecorder().name(), directory);
    controls.toggleCell();
    printLinks();
    publishStaff(directory);
    out.println("To try staff sign-in, enter the code 111111 or 222222 on a handheld's page.");
    out.println(DemoControls.HELP);
    for (String line = commands.readLine(); line != null; line = commands.readLine()) {
      if (cluster.waitForEnd(Duration.ZERO) || !controls.executeCommand(line)) {
        return;
      }
    }
    cluster.waitForEnd(Duration.ofSeconds((long) DemoVenue.DURATION_S));
  }

  /** Does what {@code guardmesh venue staff} does with the demo's staff list. */
  private void publishStaff(Path directory) throws IOException {
    try (VenueDirectory venueDirectory = VenueDirectory.open(directory.resolve(VENUE_NAME))) {
      VenueAuthority authority = venueDirectory.getAuthority();
      List<StaffFile.Row> rows = StaffFile.read(directory.resolve(STAFF_NAME), authority);
      authority.setStaff(
          StaffFile.deriveKeys(rows, authority.getRoster().getVenueId()),
          System.currentTimeMillis());
      venueDirectory.save();
      new UpdatePublisher(authority, createClient(venue.getRecorder())).publishUpdates();
    }
  }

  private ApiClient createClient(Device device) throws IOException {
    return cluster.getEndpoint(device.id()).createClient();
  }

  private final class ClusterTarget implements DemoControls.Target {
    @Override
    public double getTimeS() {
      return cluster.getTimeS();
    }

    @Override
    public void scheduleAction(Action action) {
      cluster.scheduleAction(action);
    }

    @Override
    public Map<String, Object> callApi(Device device, String path) throws IOException {
      return createClient(device).get(path, Map.of());
    }

    @Override
    public URI getPageUri(Device device) throws IOException {
      return Demo.this.getPageUri(device);
    }
  }
}
