package org.guardmesh.lab.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.guardmesh.emulator.Cell;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.node.doctor.StatusChecks;
import org.guardmesh.node.input.InputException;

/** The commands with which the user disturbs a running demo. */
final class DemoControls {
  static final String HELP =
      """
      Type a command and press Enter:
        crisis                a jam, and many emergencies at once, for 30 s
        cut DEVICE [SECONDS]  cut a device such as guard-3 off from all others (default: 30 s)
        kill [DEVICE]         kill a node (default: one that forwards video); it restarts after 10 s
        choke                 choke the cell, or let it work again
        surge                 rush the guards near the fight towards command, or back
        status DEVICE         print a device's verdict and the link to its page
        quit                  stop everything (as does Ctrl-C)""";

  /** The running venue. */
  interface Target {
    double getTimeS();

    void scheduleAction(Action action);

    /** Returns the result of a GET request, or throws if the node is down. */
    Map<String, Object> callApi(Device device, String path) throws IOException;

    URI getPageUri(Device device) throws IOException;
  }

  private static final int DEFAULT_CUT_S = 30;
  private static final int MAX_CUT_S = 3_600;
  private static final double DOWN_S = 10;
  private static final double SURGE_S = 2;
  private static final double SURGE_M = 20;
  private static final double SCATTER_M = 2;

  private final Target target;
  private final DemoVenue venue;
  private final Crisis crisis;
  private final PrintWriter out;
  private boolean isChoked = true;
  private boolean hasSurged;

  DemoControls(Target target, DemoVenue venue, Crisis crisis, PrintWriter out) {
    this.target = target;
    this.venue = venue;
    this.crisis = crisis;
    this.out = out;
  }

  /** Runs one command, and returns false if it ends the demo. */
  boolean executeCommand(String line) throws IOException {
    String[] words = line.strip().toLowerCase(Locale.ROOT).split("\\s+", -1);
    try {
      // The key is a command and its number of arguments.
      switch (words[0] + "/" + (words.length - 1)) {
        case "crisis/0" -> crisis.start(target.getTimeS()).forEach(target::scheduleAction);
        case "cut/1" -> cutDevice(venue.getDevice(words[1]), DEFAULT_CUT_S);
        case "cut/2" -> cutDevice(venue.getDevice(words[1]), parseSeconds(words[2]));
        case "kill/0", "k/0" -> killForwarder();
        case "kill/1" -> killDevice(venue.getDevice(words[1]), "");
        case "choke/0", "c/0" -> toggleCell();
        case "surge/0", "s/0" -> startSurge();
        case "status/1" -> printStatus(venue.getDevice(words[1]));
        case "quit/0", "q/0" -> {
          return false;
        }
        default -> out.println(HELP);
      }
    } catch (InputException invalid) {
      out.println(invalid.getMessage());
    }
    return true;
  }

  void toggleCell() {
    isChoked = !isChoked;
    Cell cell = isChoked ? DemoVenue.CHOKED_CELL : DemoVenue.WORKING_CELL;
    Map<String, Double> parameters =
        Map.of(
            "up_kbps", cell.upKbps(),
            "down_kbps", cell.downKbps(),
            "delay_ms", cell.delayMs(),
            "jitter_ms", cell.jitterMs(),
            "buffer_ms", cell.bufferMs(),
            "loss", cell.loss());
    target.scheduleAction(new Action.Cell(target.getTimeS(), cell.name(), parameters));
    out.printf(
        Locale.ROOT,
        "The cell %s: %.0f kbps up, %.1f%% loss.%n",
        isChoked ? "is choked" : "works again",
        cell.upKbps(),
        100 * cell.loss());
  }

  private void startSurge() {
    hasSurged = !hasSurged;
    List<Device> guards =
        Stream.concat(Stream.of(venue.getSource()), venue.listNearbyGuards().stream()).toList();
    List<Double> byM = List.of(hasSurged ? -SURGE_M : SURGE_M, 0.0);
    // Only the way out scatters, so that repeated surges do not stretch the venue apart as fast.
    double scatterM = hasSurged ? SCATTER_M : 0;
    target.scheduleAction(
        new Action.Move(
            target.getTimeS(), DemoVenue.getIds(guards), SURGE_S, byM, null, null, scatterM));
    out.printf(
        Locale.ROOT,
        "%d guards move %.0f m %s in %.0f s.%n",
        guards.size(),
        SURGE_M,
        hasSurged ? "towards command" : "back",
        SURGE_S);
  }

  private static int parseSeconds(String word) {
    int durationS = word.matches("[0-9]{1,9}") ? Integer.parseInt(word) : 0;
    if (durationS < 1 || durationS > MAX_CUT_S) {
      throw new InputException("SECONDS must be an integer from 1 to " + MAX_CUT_S + ".");
    }
    return durationS;
  }

  private void cutDevice(Device device, int durationS) throws IOException {
    target.scheduleAction(
        new Action.Partition(target.getTimeS(), DeviceIds.of(device.id()), durationS, false));
    out.printf(
        Locale.ROOT, "%s is cut off from every other device for %d s.%n", device.name(), durationS);
    if (device.hasClient()) {
      out.println("Its page still works, and what you send there arrives afterwards:");
      out.println("  " + target.getPageUri(device));
    }
  }

  private void printStatus(Device device) throws IOException {
    try {
      String verdict = StatusChecks.formatVerdict(target.callApi(device, "/status"));
      // A staff list can put any text into the name.
      out.println(verdict.replaceAll("\\p{Cc}", "?"));
    } catch (IOException down) {
      out.println(device.name() + " is down.");
    }
    if (device.hasClient()) {
      out.println("  " + target.getPageUri(device));
    }
  }

  private void killForwarder() {
    venue.listScriptedGuards().stream()
        .filter(this::isForwarding)
        .findFirst()
        .ifPresentOrElse(
            guard -> killDevice(guard, ", which forwarded video"),
            () -> out.println("No guard without a console link forwards video right now."));
  }

  private void killDevice(Device device, String remark) {
    target.scheduleAction(
        new Action.Crash(target.getTimeS(), DeviceIds.of(device.id()), DOWN_S, Disk.KEEP));
    out.printf(Locale.ROOT, "Killed %s%s. It restarts in %.0f s.%n", device.name(), remark, DOWN_S);
  }

  private boolean isForwarding(Device guard) {
    try {
      return target.callApi(guard, "/feeds").get("feeds") instanceof List<?> feeds
          && feeds.stream()
              .anyMatch(feed -> Boolean.TRUE.equals(((Map<?, ?>) feed).get("forwarding")));
    } catch (IOException down) {
      return false;
    }
  }
}
