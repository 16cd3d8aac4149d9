package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.clip.DemoClip;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;

/**
 * Whole nodes in this JVM: five guards in three zones, and two screens on one LAN. A radio reaches
 * 50 m, so Eve is three hops from command.
 *
 * <pre>
 * Ana     screens   Ben     José     Dev      Eve
 * north             north   north    south    car-park
 * -30 m   0 m       10 m    47 m     90 m     135 m
 * </pre>
 */
final class ZoneVenue implements AutoCloseable {
  static final int ANA = 1;
  static final int BEN = 2;
  static final int JOSE = 3;
  static final int DEV = 4;
  static final int EVE = 5;
  static final int CONTROL = 6;
  static final int BACKUP = 7;

  private static final List<Member> MEMBERS =
      List.of(
          createMember(ANA, "Ana", "north", -30),
          createMember(BEN, "Ben", "north", 10),
          createMember(JOSE, "José", "north", 47),
          createMember(DEV, "Dev", "south", 90),
          createMember(EVE, "Eve", "car-park", 135),
          createMember(CONTROL, "control", "command", 0),
          createMember(BACKUP, "backup", "command", 0));
  private static final long FRAME_INTERVAL_MS = 400;

  final LocalNodes nodes;
  private final ScheduledExecutorService cameras = Executors.newSingleThreadScheduledExecutor();

  /** Adds the lines of {@code settings} to each node's configuration. */
  ZoneVenue(Path directory, String settings) throws Exception {
    nodes =
        new LocalNodes(
            directory,
            MEMBERS,
            id ->
                "radio_interface = radio\n"
                    + (id >= CONTROL ? "lan_interface = lan\n" : "")
                    + settings);
    nodes.fixPorts();
  }

  static Member createMember(int id, String name, String zone, double xM) {
    Role role = id >= CONTROL ? Role.SCREEN : Role.GUARD;
    return new Member(id, name, role, new Position(xM, 0), List.of(zone, "all"));
  }

  void openConsole(Browser browser, int deviceId) {
    browser.openConsole(nodes.getPort(deviceId), LocalNodes.TOKEN);
  }

  /** Runs an operation that must succeed, and returns its result. */
  JsonNode call(int deviceId, String operation, Object... namesAndValues) throws Exception {
    try (SocketClient client = nodes.connect(deviceId)) {
      JsonNode reply = client.call(operation, namesAndValues);
      assertThat(reply.has("result")).as("%s", reply).isTrue();
      return reply.get("result");
    }
  }

  /** Submits a record, and returns its ID. */
  String submit(int deviceId, Object... namesAndValues) throws Exception {
    return call(deviceId, "submit_alert", namesAndValues).get("id").asText();
  }

  String raiseEmergency(int deviceId, String text) throws Exception {
    return submit(deviceId, "emergency", true, "text", text);
  }

  String giveOrder(String subject, String text) throws Exception {
    return submit(CONTROL, "kind", "order", "emergency", true, "subject", subject, "text", text);
  }

  void resolve(int deviceId, String subject) throws Exception {
    submit(deviceId, "kind", "resolve", "subject", subject);
  }

  /** Resolves every alert and order that is open, and waits until each node knows. */
  void resolveAll() throws Exception {
    JsonNode entries = call(CONTROL, "read_alerts").get("alerts");
    Set<String> openIds = new HashSet<>();
    for (JsonNode entry : entries) {
      if (entry.get("kind").asText().matches("alert|order")) {
        openIds.add(entry.get("id").asText());
      } else if (entry.get("kind").asText().equals("resolve")) {
        openIds.remove(entry.get("subject").asText());
      }
    }
    for (String id : openIds) {
      resolve(CONTROL, id);
    }
    for (Member member : MEMBERS) {
      Waits.waitUntil(
          "device " + member.id() + " has each resolution",
          () ->
              call(member.id(), "read_alerts")
                  .get("alerts")
                  .valueStream()
                  .filter(entry -> entry.get("kind").asText().equals("resolve"))
                  .map(entry -> entry.get("subject").asText())
                  .toList()
                  .containsAll(openIds));
    }
  }

  /** Returns the kind of each record that a node has, in order. */
  List<String> readKinds(int deviceId) throws Exception {
    return call(deviceId, "read_alerts").findValuesAsText("kind");
  }

  /** Publishes a decodable still picture until the returned client is closed. */
  @SuppressWarnings("FutureReturnValueIgnored") // A closed socket ends the task.
  SocketClient startCamera(int deviceId) throws Exception {
    SocketClient client = nodes.connect(deviceId);
    client.call("publish", "codec", DemoClip.CODEC);
    byte[] keyframe = DemoClip.load().openCamera().readFrame().payload();
    AtomicLong number = new AtomicLong();
    Runnable sendFrame =
        () -> {
          VideoFrame frame =
              new VideoFrame(
                  number.getAndIncrement(),
                  0,
                  VideoFrame.NO_REFERENCE,
                  client.getDeviceTimeUs(),
                  keyframe);
          client.sendBinary(MediaFrames.encodeVideo(0, frame));
        };
    cameras.scheduleAtFixedRate(sendFrame, 0, FRAME_INTERVAL_MS, TimeUnit.MILLISECONDS);
    return client;
  }

  /** Publishes, on the first screen, the venue updates that {@code change} signs. */
  void changeRoster(Consumer<VenueAuthority> change) throws Exception {
    VenueAuthority authority = nodes.getAuthority();
    int firstIndex = authority.getRoster().getVersion();
    change.accept(authority);
    for (int index = firstIndex; index < authority.getRoster().getVersion(); index++) {
      byte[] update = authority.getRoster().getUpdates().get(index).toByteArray();
      call(CONTROL, "publish_venue_update", "update", Base64.getEncoder().encodeToString(update));
    }
  }

  @Override
  public void close() throws InterruptedException {
    cameras.shutdownNow();
    nodes.close();
  }
}
