package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;

/** A guard without a radio subscribes to streams at its relay. */
class RelaySubscriptionTest {
  private static final Link CELL = new Link(0, 25_000, 0);

  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice camera = network.addDevice(1, Role.GUARD, Medium.UPLINK);
  private final TestDevice viewer = network.addDevice(2, Role.GUARD, Medium.UPLINK);
  private final TestDevice relay = network.addDevice(3, Role.RELAY, Medium.LAN, Medium.UPLINK);
  private final TestDevice screen = network.addDevice(4, Role.SCREEN, Medium.LAN);
  private final List<SessionClient> clients =
      Stream.of(camera, viewer, relay, screen).map(SessionClient::new).toList();
  private long frameNumber;

  @Test
  void viewerThatMissedTheAnnouncementJoinsWithinOneSecond() throws RefusedException {
    network.connect(Medium.UPLINK, camera, relay, CELL);
    network.connect(Medium.UPLINK, viewer, relay, CELL);
    network.runForMs(8000);
    network.setLink(Medium.UPLINK, relay, viewer, null);
    clients.get(0).getSession().startPublishing("vp8");
    publishFrames(6);
    network.setLink(Medium.UPLINK, relay, viewer, CELL);

    clients.get(1).getSession().watch(1);
    publishFrames(10);

    assertThat(clients.get(1).getVideoFrames()).isNotEmpty();
  }

  private void publishFrames(int frameCount) throws RefusedException {
    for (int index = 0; index < frameCount; index++) {
      clients
          .get(0)
          .getSession()
          .publishFrame(
              new VideoFrame(
                  frameNumber++, 0, VideoFrame.NO_REFERENCE, camera.getTimeUs(), new byte[500]));
      network.runForMs(100);
      clients.forEach(client -> client.getSessions().dispatchEvents());
    }
  }
}
