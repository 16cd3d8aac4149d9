package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.FixedCameraApi.FixedCamera;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A radio chain of the guards 1 to 3 and the wall 4, whose LAN has the gateway's screen 5. */
class FixedCamerasTest {
  private static final int WALL_ID = 4;
  private static final int GATEWAY_ID = 5;
  private static final int GATE = FeedId.create(GATEWAY_ID, 1);
  private static final int TUNNEL = FeedId.create(GATEWAY_ID, 255);
  private static final int FRAME_MS = 100;

  private final TestNetwork network = new TestNetwork(1);
  private final List<SessionClient> clients = new ArrayList<>();
  private final List<FixedCamera> cameras =
      new ArrayList<>(
          List.of(new FixedCamera(GATE, "Gate", ""), new FixedCamera(TUNNEL, "Tunnel", "")));
  private long frameNumber;

  @BeforeEach
  void startVenue() throws RefusedException {
    List<TestDevice> devices = network.addGuards(WALL_ID - 1);
    devices.add(network.addDevice(WALL_ID, Role.SCREEN, Medium.RADIO, Medium.LAN));
    devices.add(network.addDevice(GATEWAY_ID, Role.SCREEN, Medium.LAN));
    devices.forEach(device -> clients.add(new SessionClient(device)));
    for (int id = 1; id < GATEWAY_ID; id++) {
      network.connect(
          id == WALL_ID ? Medium.LAN : Medium.RADIO,
          devices.get(id - 1),
          devices.get(id),
          TestNetwork.Link.CLEAN);
    }
    network.runForMs(4000);
    offerCameras();
  }

  @Test
  void screensListTheCamerasUntilTheirClientLeaves() throws RefusedException {
    cameras.clear();
    IntStream.rangeClosed(1, FeedId.MAX_CAMERA_NUMBER)
        .forEach(
            number ->
                cameras.add(
                    new FixedCamera(
                        FeedId.create(GATEWAY_ID, number), "Camera " + number, "e".repeat(100))));
    offerCameras();
    runForMs(4000);
    assertThat(listCameras(WALL_ID)).isEqualTo(cameras);

    getClient(GATEWAY_ID).getSession().close();
    network.runForMs(11_000);

    assertThat(listCameras(WALL_ID)).isEmpty();
    assertThat(listCameras(GATEWAY_ID)).isEmpty();
  }

  @Test
  void cameraRunsOnlyWhileItIsWatched() throws RefusedException {
    runForMs(3000);
    assertThat(getClient(WALL_ID).getNode().getVideo().getFeeds()).isEmpty();

    getClient(1).getSession().watch(GATE);
    runForMs(40_000);
    assertThat(listDemands()).containsExactly("demanded " + GATE);
    assertThat(getClient(1).getVideoFrames()).hasSizeGreaterThan(38_000 / FRAME_MS);

    getClient(1).getSession().unwatch(GATE);
    runForMs(14_000);
    assertThat(listDemands()).containsExactly("demanded " + GATE, "undemanded " + GATE);
    assertThat(getClient(WALL_ID).getNode().getVideo().getFeeds()).isEmpty();
  }

  @Test
  void eachViewerGetsOnlyItsCameraWhileAllRun() throws RefusedException {
    for (int number = 2; number <= 12; number++) {
      cameras.add(new FixedCamera(FeedId.create(GATEWAY_ID, number), "Camera " + number, ""));
    }
    offerCameras();
    for (FixedCamera camera : cameras) {
      getClient(WALL_ID).getSession().watch(camera.source());
    }
    getClient(1).getSession().watch(GATE);
    getClient(2).getSession().watch(TUNNEL);
    getClient(3).getSession().watch(GATEWAY_ID);
    getClient(GATEWAY_ID).getSession().watch(TUNNEL);

    runForMs(10_000);

    assertThat(listPayloadSources(1)).hasSizeGreaterThan(80).containsOnly(GATE);
    assertThat(listPayloadSources(2)).hasSizeGreaterThan(80).containsOnly(TUNNEL);
    assertThat(listPayloadSources(GATEWAY_ID)).hasSizeGreaterThan(80).containsOnly(TUNNEL);
    assertThat(listPayloadSources(3)).isEmpty();
    assertThat(listPayloadSources(WALL_ID)).hasSizeGreaterThan(80 * cameras.size());
  }

  @Test
  void camerasThatStartOnTheLanTakeNoAirtimeFromAGuard() throws RefusedException {
    for (int number = 2; number <= 12; number++) {
      cameras.add(new FixedCamera(FeedId.create(GATEWAY_ID, number), "Camera " + number, ""));
    }
    offerCameras();
    for (FixedCamera camera : cameras) {
      getClient(WALL_ID).getSession().watch(camera.source());
    }
    getClient(WALL_ID).getSession().watch(1);
    runForMs(1200);

    SessionClient guard = getClient(1);
    guard.getSession().startPublishing("vp8");
    byte[] payload = ByteBuffer.allocate(3750).putInt(1).array();
    guard
        .getSession()
        .publishFrame(
            new VideoFrame(0, 0, VideoFrame.NO_REFERENCE, guard.getDevice().getTimeUs(), payload));
    runForMs(500);

    assertThat(listPayloadSources(WALL_ID)).contains(1, GATE, TUNNEL);
  }

  @Test
  void restrictedCameraReachesOnlyThePermittedRoles() throws RefusedException {
    VenueAuthority authority = network.getAuthority();
    authority.restrictWatching(Set.of(Role.SCREEN));
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      getClient(WALL_ID).getNode().getSecurity().submitUpdate(update.toByteArray());
    }
    runForMs(2000);

    getClient(3).getSession().watch(TUNNEL);
    getClient(WALL_ID).getSession().watch(GATE);
    runForMs(5000);

    assertThat(listPayloadSources(WALL_ID)).hasSizeGreaterThan(30).containsOnly(GATE);
    assertThat(getClient(3).getEvents()).contains("forbidden video");
    assertThat(listDemands()).containsExactly("demanded " + GATE);
  }

  @Test
  void viewerResumesAfterTheGatewayRestarts() throws RefusedException {
    getClient(1).getSession().watch(GATE);
    runForMs(5000);

    getClient(GATEWAY_ID).restart();
    offerCameras();
    runForMs(5000);
    getClient(1).getVideoFrames().clear();
    runForMs(2000);

    assertThat(listPayloadSources(1)).hasSize(2000 / FRAME_MS).containsOnly(GATE);
  }

  @Test
  void unknownCameraIsNotPublishing() throws RefusedException {
    getClient(1).getSession().watch(FeedId.create(GATEWAY_ID, 7));
    runForMs(3000);

    assertThat(getClient(1).getEvents()).contains("not_publishing video");
  }

  @Test
  void refusesGuardsAndInvalidLists() {
    FixedCamera gate = cameras.get(0);
    assertRefused("forbidden", () -> getClient(1).getSession().setCameras(cameras, "vp8"));
    assertRefused(
        "invalid", () -> getClient(GATEWAY_ID).getSession().setCameras(List.of(gate, gate), "vp8"));
    assertRefused(
        "invalid",
        () ->
            getClient(GATEWAY_ID)
                .getSession()
                .setCameras(List.of(new FixedCamera(GATE, "", "")), "vp8"));
    assertThat(listCameras(GATEWAY_ID)).isEqualTo(cameras);
  }

  private SessionClient getClient(int deviceId) {
    return clients.get(deviceId - 1);
  }

  private void offerCameras() throws RefusedException {
    getClient(GATEWAY_ID).getSession().setCameras(cameras, "vp8");
  }

  private List<FixedCamera> listCameras(int deviceId) {
    return getClient(deviceId).getNode().getVideo().getFixedCameras().listCameras();
  }

  private List<String> listDemands() {
    return getClient(GATEWAY_ID).getEvents().stream()
        .filter(event -> event.contains("demanded"))
        .toList();
  }

  private List<Integer> listPayloadSources(int deviceId) {
    return getClient(deviceId).getVideoFrames().stream()
        .map(frame -> ByteBuffer.wrap(frame.payload()).getInt())
        .toList();
  }

  /** Every camera sends 300 kbps, whether or not it is demanded, with its source in each frame. */
  private void runForMs(int durationMs) throws RefusedException {
    SessionClient gateway = getClient(GATEWAY_ID);
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += FRAME_MS, frameNumber++) {
      long reference = frameNumber % 10 == 0 ? VideoFrame.NO_REFERENCE : frameNumber - 1;
      for (FixedCamera camera : cameras) {
        byte[] payload = ByteBuffer.allocate(3750).putInt(camera.source()).array();
        gateway
            .getSession()
            .publishCameraFrame(
                camera.source(),
                new VideoFrame(
                    frameNumber, 0, reference, gateway.getDevice().getTimeUs(), payload));
      }
      network.runForMs(FRAME_MS);
      clients.forEach(client -> client.getSessions().dispatchEvents());
    }
  }
}
