package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.node.testing.Waits.waitUntil;
import static org.guardmesh.system.net.NamespaceVenue.CELL_GUARD;
import static org.guardmesh.system.net.NamespaceVenue.INTRUDER;
import static org.guardmesh.system.net.NamespaceVenue.LOST_GUARD;
import static org.guardmesh.system.net.NamespaceVenue.RELAY;
import static org.guardmesh.system.net.NamespaceVenue.SCREEN;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployment without the emulator, in the network of {@link NamespaceVenue}. */
class RealInterfacesTest {
  private static NamespaceVenue venue;

  @BeforeAll
  static void startChain(@TempDir Path directory) throws Exception {
    venue = new NamespaceVenue(directory);
    venue.setUp();
    venue.startNodes(1, 2, 3, SCREEN);
  }

  @AfterAll
  static void removeNamespaces() throws Exception {
    if (venue != null) {
      venue.close();
    }
  }

  @BeforeEach
  void waitForRoute() throws Exception {
    waitUntil(
        "guard 1 reaches the screen",
        () -> venue.call(1, "ping", "target", SCREEN).get("replied").asBoolean());
  }

  @Test
  @Gate
  void chainCarriesAlertVideoAndVoiceOverThreeHops() throws Exception {
    assertThat(venue.call(1, "ping", "target", SCREEN).get("hop_count").asInt()).isEqualTo(3);
    assertThat(listNeighbors(1)).containsExactly(2);

    deliverAlert(1, "Fight at gate 4");
    assertMediaFlows();

    String filter = venue.getNamespaces().runScript("air", "nft list ruleset");
    assertThat(filter)
        .containsPattern("dscp cs6 counter packets [1-9]")
        .containsPattern("dscp af41 counter packets [1-9]");
  }

  @Test
  void guardBehindNatReachesCommandThroughRelay() throws Exception {
    venue.startNodes(RELAY, CELL_GUARD);

    deliverAlert(CELL_GUARD, "From the car park");
    deliverAlert(1, "To the car park");

    waitUntil(
        "the guard has the alert", () -> listAlertTexts(CELL_GUARD).contains("To the car park"));
    assertThat(List.of(venue.stopNode(RELAY), venue.stopNode(CELL_GUARD))).containsOnly(0);
  }

  @Test
  void forwarderSurvivesItsInterfaceGoingDownAndChangingAddress() throws Exception {
    venue.getNamespaces().runScript("2", "ip link set wlan0 down; ip address flush dev wlan0");
    waitUntil(
        "the interface is down",
        () -> !venue.call(2, "get_status").at("/interfaces/0/up").asBoolean());
    Process doctor = venue.startCommand(2, "doctor");
    assertThat(doctor.inputReader().lines().toList())
        .anyMatch(line -> line.matches("fail +radio +wlan0 .*"));
    assertThat(doctor.waitFor()).isEqualTo(1);
    venue.call(1, "submit_alert", "text", "Sent while cut off");

    venue
        .getNamespaces()
        .runScript("2", "ip address add 10.44.2.2/16 dev wlan0; ip link set wlan0 up");

    waitUntil("the alert arrives", () -> listAlertTexts(SCREEN).contains("Sent while cut off"));
    waitForRoute();
    assertMediaFlows();
    assertThat(venue.startCommand(2, "doctor").waitFor()).isZero();
    assertThat(venue.getFile(2, "log"))
        .content()
        .contains("radio interface unavailable", "up at 10.44.2.2");
  }

  @Test
  void nodeOfAnotherVenueAchievesNothing() throws Exception {
    venue.startNodes(INTRUDER);

    assertExcluded(INTRUDER, 2, "datagram_authentication_drops", "datagram_epoch_drops");

    assertThat(listAlertTexts(INTRUDER)).containsExactly("From excluded device " + INTRUDER);
    venue.stopNode(INTRUDER);
  }

  @Test
  @Gate
  void revokedNodeAchievesNothing() throws Exception {
    venue.startNodes(LOST_GUARD);
    deliverAlert(LOST_GUARD, "Before the revocation");

    venue.revoke(LOST_GUARD);

    for (int id = 1; id <= SCREEN; id++) {
      int deviceId = id;
      waitUntil(
          "device " + id + " reports the revocation",
          () -> venue.call(deviceId, "get_status").get("key_epoch").asInt() == 1);
    }
    assertExcluded(LOST_GUARD, 3, "datagram_revoked_drops", "datagram_epoch_drops");
    venue.stopNode(LOST_GUARD);
  }

  @Test
  void replayedCaptureAchievesNothing() throws Exception {
    Path captureFile = venue.getFile(INTRUDER, "capture");
    Process replayer =
        venue
            .getNamespaces()
            .startJava(
                String.valueOf(INTRUDER),
                venue.getFile(INTRUDER, "log"),
                DatagramReplayer.class,
                "10.44.0." + INTRUDER,
                "10.44.255.255",
                captureFile.toString());
    assertThat(replayer.inputReader().readLine()).isEqualTo("ready");
    deliverAlert(1, "Recorded alert");
    assertMediaFlows();
    List<String> expectedAlerts = listAlertTexts(SCREEN);

    // The restart erases what guard 2 remembers of the datagrams that it has seen.
    assertThat(List.of(venue.stopNode(1), venue.stopNode(2))).containsOnly(0);
    venue.startNodes(2);
    Thread.sleep(VideoFrame.MAX_AGE_US / 1_000);
    try (SocketClient near = watchAndListen(2, 1);
        SocketClient far = watchAndListen(SCREEN, 1)) {
      replayer.getOutputStream().write('\n');
      replayer.getOutputStream().flush();
      assertThat(Integer.parseInt(replayer.inputReader().readLine())).isGreaterThan(100);
      assertThat(sumCounters(2, "message_unverified_drops", "datagram_replay_drops"))
          .isGreaterThan(50);

      assertReceivedNoMedia(near);
      assertReceivedNoMedia(far);
      assertThat(listNeighbors(2)).doesNotContain(1);
      assertThat(listAlertTexts(SCREEN)).isEqualTo(expectedAlerts);
      assertThat(listAlertTexts(2)).doesNotHaveDuplicates();
      assertThat(Files.readString(captureFile, StandardCharsets.ISO_8859_1))
          .doesNotContain("Recorded alert");
    } finally {
      replayer.destroy();
      replayer.waitFor();
      venue.startNodes(1);
    }
  }

  /** Asserts that no alert or media passes either way, while the venue's own traffic flows. */
  private static void assertExcluded(int deviceId, int neighborId, String... dropCounters)
      throws Exception {
    long initialDropCount = sumCounters(neighborId, dropCounters);
    String ownText = "From excluded device " + deviceId;
    String venueText = "Not for device " + deviceId;
    try (SocketClient excluded = watchAndListen(deviceId, 1);
        SocketClient neighbor = watchAndListen(neighborId, deviceId);
        MediaSource camera = MediaSource.startCamera(excluded, 500)) {
      excluded.call("submit_alert", "text", ownText, "emergency", true);
      deliverAlert(1, venueText);
      assertMediaFlows();
      waitUntil(
          "the neighbor has dropped its datagrams",
          () -> sumCounters(neighborId, dropCounters) > initialDropCount + 5);

      assertReceivedNoMedia(excluded);
      assertThat(neighbor.getVideoFrames()).isEmpty();
      assertThat(listAlertTexts(deviceId)).doesNotContain(venueText);
      assertThat(listAlertTexts(neighborId)).contains(venueText).doesNotContain(ownText);
      assertThat(listAlertTexts(SCREEN)).doesNotContain(ownText);
      assertThat(venue.call(deviceId, "ping", "target", neighborId).get("replied").asBoolean())
          .isFalse();
    }
  }

  private static void deliverAlert(int senderId, String text) throws Exception {
    Process command = venue.startCommand(senderId, "alert", text, "--timeout-s", "60");
    assertThat(command.waitFor()).as("exit code of 'alert %s'", text).isZero();
    waitUntil("the screen has the alert", () -> listAlertTexts(SCREEN).contains(text));
  }

  private static void assertMediaFlows() throws Exception {
    try (SocketClient guard = venue.connect(1);
        SocketClient screen = watchAndListen(SCREEN, 1);
        MediaSource camera = MediaSource.startCamera(guard, 5_000);
        MediaSource microphone = MediaSource.startMicrophone(guard, "north")) {
      waitUntil("video arrives", () -> screen.getVideoFrames().size() >= 30);
      waitUntil("voice arrives", () -> screen.getVoiceFrames().size() >= 50);
      MediaSource.assertDecodable(screen.getVideoFrames());
      assertThat(screen.getVoiceFrames())
          .allSatisfy(
              frame ->
                  assertThat(frame.payload())
                      .isEqualTo(MediaSource.createPayload(frame.number(), 80)));
    }
  }

  private static void assertReceivedNoMedia(SocketClient client) {
    assertThat(client.getVideoFrames()).isEmpty();
    assertThat(client.getVoiceFrames()).isEmpty();
  }

  private static SocketClient watchAndListen(int deviceId, int source) throws Exception {
    SocketClient client = venue.connect(deviceId);
    client.call("watch", "source", source);
    client.call("listen");
    return client;
  }

  private static List<String> listAlertTexts(int deviceId) throws Exception {
    return venue.call(deviceId, "read_alerts").findValuesAsText("text");
  }

  private static List<Integer> listNeighbors(int deviceId) throws Exception {
    return venue
        .call(deviceId, "get_neighbors")
        .get("neighbors")
        .valueStream()
        .filter(neighbor -> neighbor.get("verified").asBoolean())
        .map(neighbor -> neighbor.get("id").asInt())
        .toList();
  }

  private static long sumCounters(int deviceId, String... names) throws Exception {
    JsonNode counters = venue.call(deviceId, "get_counters").get("counters");
    return Arrays.stream(names).mapToLong(name -> counters.get(name).asLong()).sum();
  }
}
