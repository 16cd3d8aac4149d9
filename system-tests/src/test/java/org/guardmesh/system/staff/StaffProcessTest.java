package org.guardmesh.system.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.service.privacy.CapturedTraffic;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.run.Endpoint;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.enrollment.StaffFile;
import org.guardmesh.node.enrollment.UpdatePublisher;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.input.CsvTable;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.RecordedChain;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node processes in a row: the guards 1 to 3, and a recording screen three hops from guard 1. */
final class StaffProcessTest {
  private static final int HANDHELD = 1;
  private static final int FORWARDER = 2;
  private static final int SCREEN = RecordedChain.SCREEN;

  @TempDir static Path directory;

  private static RadioTap tap;
  private static Cluster cluster;
  private static VenueAuthority authority;

  @BeforeAll
  static void startProcesses() throws Exception {
    authority = RecordedChain.createScenario().createAuthority();
    tap = new RadioTap();
    Map<String, String> forwarderSettings = new ConcurrentHashMap<>();
    cluster = RecordedChain.start(directory, Map.of(), forwarderSettings, Map.of());
    // The forwarder's port on the emulator is known only now, so it restarts behind the tap.
    tap.start(NodeSettings.read(getDeviceFile(FORWARDER, "node.conf")).emulator().address());
    forwarderSettings.put("emulator", tap.getAddress());
    cluster.scheduleAction(
        new Action.Crash(cluster.getTimeS(), DeviceIds.of(FORWARDER), 0.1, Disk.KEEP));
    Waits.waitUntil("the forwarder has restarted", () -> !tap.getDatagrams().isEmpty());
    try (SocketClient handheld = connect(HANDHELD)) {
      Waits.waitUntil(
          "the screen is three hops away",
          () -> handheld.call("ping", "target", SCREEN).at("/result/hop_count").asInt() == 3);
    }
  }

  @AfterAll
  static void stopProcesses() {
    tap.close();
    cluster.close();
  }

  @Test
  void exportNamesEachOfTwoPeopleWhoUseOneHandheldInTurn() throws Exception {
    List<StaffFile.Row> staff =
        List.of(
            new StaffFile.Row(new Person("A1", "Day guard", List.of("north")), "135790", false),
            new StaffFile.Row(new Person("A2", "Night guard", List.of("south")), "246801", false));
    authority.setStaff(StaffFile.deriveKeys(staff, authority.getRoster().getVenueId()));
    Endpoint endpoint = cluster.getEndpoint(SCREEN);
    new UpdatePublisher(authority, new ApiClient(endpoint.getUri("").toString(), endpoint.token()))
        .publishUpdates();

    for (StaffFile.Row row : staff) {
      workShift(row.person(), row.code());
    }

    Waits.waitUntil(
        "the recorder has synced both confirmations",
        () -> listConfirmations(exportTimeline()).size() == 2);
    List<CsvTable.Row> timeline = exportTimeline();
    assertThat(listConfirmations(timeline)).containsExactly("1 Day guard", "1 Night guard");
    for (String event : List.of("alert", "voice")) {
      assertThat(selectRows(timeline, event))
          .as(event)
          .containsExactly("Day guard, A1, north", "Night guard, A2, south");
    }
  }

  @Test
  @Gate
  void forwarderCannotDecryptACallThatItCarries() throws Exception {
    sendSpeech("north", "public speech", SCREEN);
    sendSpeech("call-" + SCREEN, "private call", SCREEN);
    sendSpeech("call-" + FORWARDER, "its own call", FORWARDER);

    Keyring keyring =
        new Keyring(CredentialsFile.read(getDeviceFile(FORWARDER, "credentials.bin")));
    CapturedTraffic traffic = new CapturedTraffic(keyring, FORWARDER, SCREEN);
    tap.getDatagrams().forEach(traffic::addDatagram);

    assertThat(traffic.canRead("public speech")).isTrue();
    assertThat(traffic.canRead("its own call")).isTrue();
    assertThat(traffic.canRead("private call")).isFalse();
  }

  /** Signs in, talks, sends an alert, confirms an order, and signs out. */
  private static void workShift(Person person, String code) throws Exception {
    try (SocketClient handheld = connect(HANDHELD);
        SocketClient screen = connect(SCREEN)) {
      Waits.waitUntil(
          "the handheld has the staff list",
          () -> handheld.call("get_roster").at("/result/staff_count").asInt() > 0);
      assertThat(handheld.call("sign_in", "code", code).at("/result/name").asText())
          .isEqualTo(person.name());
      Waits.waitUntil(
          "the screen has the sign-in",
          () -> screen.call("get_roster").findValuesAsText("name").contains(person.name()));
      sendSpeech("north", "x", SCREEN);
      handheld.call("submit_alert", "text", "report");
      String order =
          screen.call("submit_alert", "kind", "order", "subject", "all").at("/result/id").asText();
      Waits.waitUntil(
          "the confirmation is delivered",
          () ->
              handheld
                  .call("submit_alert", "kind", "acknowledge", "subject", order)
                  .at("/result/status")
                  .asText()
                  .equals("delivered"));
      handheld.call("sign_out");
    }
  }

  /**
   * Talks from the handheld until {@code listenerId} has 30 frames with the payload {@code text}.
   */
  private static void sendSpeech(String talkgroup, String text, int listenerId) throws Exception {
    byte[] payload = text.getBytes(StandardCharsets.UTF_8);
    try (SocketClient talker = connect(HANDHELD);
        SocketClient listener = connect(listenerId)) {
      talker.call("talk", "talkgroup", talkgroup);
      talker.takeEvent("talk_granted");
      listener.call("listen");
      for (int number = 0;
          listener.getVoiceFrames().stream()
                  .filter(frame -> Arrays.equals(frame.payload(), payload))
                  .count()
              < 30;
          number++) {
        assertThat(number).isLessThan(1500);
        talker.sendBinary(
            MediaFrames.encodeVoice(
                0, talkgroup, new VoiceFrame(number, talker.getDeviceTimeUs(), payload)));
        Thread.sleep(20);
      }
      talker.call("end_talk", "talkgroup", talkgroup);
      // A refused frame is answered by a message that is no event.
      assertThat(talker.hasEvent("")).isFalse();
    }
  }

  private static List<CsvTable.Row> exportTimeline() throws IOException {
    Path output = Files.createTempDirectory(directory, "export").resolve("export");
    new IncidentExport(directory.resolve("recording")).writeExport(ExportSelection.ALL, output);
    return CsvTable.readRows(output.resolve("timeline.csv"), List.of("event", "device"));
  }

  /**
   * Returns the holders, in order, in the handheld's rows whose event starts with {@code prefix}.
   */
  private static List<String> selectRows(List<CsvTable.Row> timeline, String prefix) {
    return timeline.stream()
        .filter(
            row ->
                row.getString("event").startsWith(prefix)
                    && row.getInt("device", 0, SCREEN, 0) == HANDHELD)
        .map(
            row ->
                String.join(
                    ", ",
                    row.getString("name"),
                    row.getString("staff_id", ""),
                    row.getString("zone", "")))
        .distinct()
        .toList();
  }

  private static List<String> listConfirmations(List<CsvTable.Row> timeline) {
    return timeline.stream()
        .filter(row -> row.getString("event").equals("confirmed"))
        .map(row -> row.getString("detail").split(" \\| ", -1)[1])
        .toList();
  }

  private static SocketClient connect(int deviceId) throws Exception {
    Endpoint endpoint = cluster.getEndpoint(deviceId);
    return new SocketClient(endpoint.port(), endpoint.token());
  }

  private static Path getDeviceFile(int deviceId, String name) {
    return directory.resolve("cluster/devices/" + deviceId + "/" + name);
  }
}
