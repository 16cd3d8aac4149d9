package org.guardmesh.system.console;

import static org.guardmesh.node.api.Json.createObject;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Position;

/** Fills a {@link StubNode} with a busy night: 2,400 guards, 10,000 alerts and 12 live cameras. */
final class MatchNight {
  static final int GUARD_COUNT = 2400;
  static final int ALERT_COUNT = 10_000;
  static final List<Integer> CAMERAS =
      List.of(1310, 40, 260, 455, 640, 812, 1020, 1500, 1710, 1900, 2120, 2330);

  private static final long DURATION_MS = 5 * 3_600_000;
  private static final List<List<String>> REPORTS =
      List.of(
          List.of("crowd", "Queue is backing up at the turnstiles"),
          List.of("medical", "Fan has fainted in row 14"),
          List.of("fight", "Two groups pushing near the bar"),
          List.of("suspicious", "Unattended bag under the stairs"),
          List.of("fire", "Flare lit in the upper tier"));

  private final Random random = new Random(1);
  private final StubNode node;

  MatchNight(StubNode node) {
    this.node = node;
  }

  /** Adds the resolved alerts of five hours, each with two responses, and 12 open incidents. */
  void addHistory() {
    long startMs = System.currentTimeMillis() - DURATION_MS - 600_000;
    int resolvedCount = ALERT_COUNT - CAMERAS.size();
    for (int index = 0; index < resolvedCount; index++) {
      String id = addReport(chooseGuard(), false, startMs + DURATION_MS * index / resolvedCount);
      addResponse("acknowledge", id);
      addResponse("resolve", id);
    }
    for (int index = 0; index < CAMERAS.size(); index++) {
      node.startCamera(CAMERAS.get(index));
      String id =
          addReport(CAMERAS.get(index), index < 3, System.currentTimeMillis() - 31_000L * index);
      if (index % 4 != 0) {
        addResponse("acknowledge", id);
      }
    }
    String order =
        node.addEntry(
            StubNode.SCREEN_ID, "kind", "order", "subject", "all", "text", "Open all gates.");
    node.addConfirmations(order, IntStream.rangeClosed(1, GUARD_COUNT).filter(id -> id % 70 != 0));
    addContacts();
  }

  /**
   * Raises 50 live emergencies, in turns at four gates, of every other guard around each.
   *
   * @return the guards around each gate
   */
  List<List<Integer>> addCrush() {
    node.shedEnhancementLayers();
    addContacts();
    List<List<Integer>> gates =
        Stream.of(40, 640, 1310, 2120).map(this::listNearestGuards).toList();
    for (int index = 0; index < 50; index++) {
      int guard = gates.get(index % 4).get(index / 4 * 2);
      node.startCamera(guard);
      node.addEntry(guard, "type", "emergency", "emergency", true);
    }
    return gates;
  }

  private List<Integer> listNearestGuards(int deviceId) {
    Position center = getPost(deviceId);
    return IntStream.rangeClosed(1, GUARD_COUNT)
        .boxed()
        .sorted(Comparator.comparingDouble(guard -> getPost(guard).getDistanceM(center)))
        .limit(26)
        .toList();
  }

  private Position getPost(int deviceId) {
    Map<?, ?> post = (Map<?, ?>) node.getDevice(deviceId).get("post");
    return new Position((Double) post.get("x_m"), (Double) post.get("y_m"));
  }

  void addLiveReport() {
    addReport(chooseGuard(), false, System.currentTimeMillis());
  }

  /** A few guards report far more often than the rest. */
  private int chooseGuard() {
    return 1 + (int) (GUARD_COUNT * Math.pow(random.nextDouble(), 3));
  }

  private String addReport(int sender, boolean isEmergency, long createdAtMs) {
    // The first report is never urgent.
    List<String> report = REPORTS.get(random.nextInt(isEmergency ? 1 : 0, REPORTS.size()));
    return node.addEntry(
        sender,
        "type",
        report.get(0),
        "text",
        report.get(1),
        "emergency",
        isEmergency,
        "created_at_ms",
        createdAtMs);
  }

  private void addResponse(String kind, String id) {
    node.addEntry(StubNode.SCREEN_ID, "kind", kind, "subject", id, "text", "Okafor");
  }

  void addContacts() {
    List<Map<String, Object>> contacts = new ArrayList<>();
    for (int id = 1; id <= GUARD_COUNT; id++) {
      int guard = id;
      boolean isInContact = id % 140 != 0;
      boolean isNearCamera = CAMERAS.stream().anyMatch(camera -> Math.abs(camera - guard) < 25);
      Map<?, ?> post = (Map<?, ?>) node.getDevice(id).get("post");
      Map<String, Object> position =
          createObject(
              "x_m", post.get("x_m"), "y_m", post.get("y_m"), "source", "gps", "age_ms", 4000);
      contacts.add(
          createObject(
              "id",
              id,
              "in_contact",
              isInContact,
              "silence_ms",
              isInContact ? 1000 : 30_000 + random.nextInt(200_000),
              "position",
              id % 4 == 0 ? position : null,
              "page_open",
              id % 500 != 0,
              "battery_percent",
              100 - id % 85,
              "disk",
              id % 900 == 0 ? "low" : "ok",
              "version",
              "0.4.0",
              "utilization",
              isNearCamera ? 0.38 : 0.05));
    }
    node.setContacts(contacts);
  }
}
