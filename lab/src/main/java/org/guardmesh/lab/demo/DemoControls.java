package org.guardmesh.lab.demo;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.guardmesh.emulator.Cell;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.node.client.ApiClient;

/** The commands with which the user disturbs a running demo. */
final class DemoControls {
  static final String HELP =
      """
      Type a command and press Enter:
        choke   choke the cell, or let it work again
        surge   rush the guards near the fight towards command, or back
        kill    kill a node that forwards the video; it restarts after 10 s
        quit    stop everything (as does Ctrl-C)""";

  private static final double DOWN_S = 10;
  private static final double SURGE_S = 2;
  private static final double SURGE_M = 20;
  private static final double SCATTER_M = 2;

  private final Cluster cluster;
  private final DemoVenue venue;
  private final PrintWriter out;
  private boolean isChoked = true;
  private boolean hasSurged;

  DemoControls(Cluster cluster, DemoVenue venue, PrintWriter out) {
    this.cluster = cluster;
    this.venue = venue;
    this.out = out;
  }

  /** Runs one command, and returns false if it ends the demo. */
  boolean executeCommand(String line) throws IOException {
    switch (line.strip().toLowerCase(Locale.ROOT)) {
      case "choke", "c" -> toggleCell();
      case "surge", "s" -> startSurge();
      case "kill", "k" -> killForwarder();
      case "quit", "q" -> {
        return false;
      }
      default -> out.println(HELP);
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
    cluster.scheduleAction(new Action.Cell(cluster.getTimeS(), cell.name(), parameters));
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
    cluster.scheduleAction(
        new Action.Move(
            cluster.getTimeS(), DemoVenue.getIds(guards), SURGE_S, byM, null, null, scatterM));
    out.printf(
        Locale.ROOT,
        "%d guards move %.0f m %s in %.0f s.%n",
        guards.size(),
        SURGE_M,
        hasSurged ? "towards command" : "back",
        SURGE_S);
  }

  private void killForwarder() throws IOException {
    for (Device guard : venue.getGuards()) {
      if (!guard.equals(venue.getSource())
          && !venue.listHandhelds().contains(guard)
          && isForwarding(guard)) {
        cluster.scheduleAction(
            new Action.Crash(cluster.getTimeS(), DeviceIds.of(guard.id()), DOWN_S, Disk.KEEP));
        out.printf(
            Locale.ROOT,
            "Killed %s, which forwarded video. It restarts in %.0f s.%n",
            guard.name(),
            DOWN_S);
        return;
      }
    }
    out.println("No guard without a console link forwards video right now.");
  }

  private boolean isForwarding(Device guard) throws IOException {
    ApiClient client = cluster.getEndpoint(guard.id()).createClient();
    try {
      return client.get("/feeds", Map.of()).get("feeds") instanceof List<?> feeds
          && feeds.stream()
              .anyMatch(feed -> Boolean.TRUE.equals(((Map<?, ?>) feed).get("forwarding")));
    } catch (IOException down) {
      return false;
    }
  }
}
