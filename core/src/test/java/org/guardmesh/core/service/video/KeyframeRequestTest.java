package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's request for a keyframe of a feed that its node is playing. */
class KeyframeRequestTest {
  private static final int BASE_INTERVAL_MS = 133;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(2);
  private VideoApi camera;
  private VideoApi viewer;
  private MeshNode viewerNode;
  private int cameraRequestCount;
  private int answeredCount;
  private boolean isCameraAnswering = true;
  private long nextNumber;

  @BeforeEach
  void startWatching() throws RefusedException {
    network.connect(devices.get(0), devices.get(1));
    Object listener =
        Proxy.newProxyInstance(
            ClientListener.class.getClassLoader(),
            new Class<?>[] {ClientListener.class},
            (proxy, method, arguments) -> {
              cameraRequestCount += method.getName().equals("onKeyframeRequest") ? 1 : 0;
              return null;
            });
    camera = devices.get(0).bootNode((ClientListener) listener).getVideo();
    viewerNode = devices.get(1).bootNode();
    viewer = viewerNode.getVideo();
    network.runForMs(6_000);
    camera.startPublishing("vp8");
    viewer.watch(1);
    publishForMs(4_000);
    cameraRequestCount = 0;
    answeredCount = 0;
  }

  @Test
  void answeredRequestIsNotRepeated() throws RefusedException {
    viewer.requestKeyframe(1);
    publishForMs(4_000);

    assertThat(cameraRequestCount).isEqualTo(1);
    assertThat(viewerNode.getCounters()).containsEntry("media_queries_flooded", 0L);
  }

  /** The viewer has that keyframe, so it cannot be the answer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 8, 13})
  void requestAfterACamerasOwnKeyframeReachesTheCamera(int frameCount) throws RefusedException {
    publishFrame(true);
    publishForMs(frameCount * BASE_INTERVAL_MS);

    viewer.requestKeyframe(1);
    publishForMs(2 * BASE_INTERVAL_MS);

    assertThat(cameraRequestCount).isEqualTo(1);
  }

  @Test
  void camerasOwnKeyframeAnswersARequestThatIsInFlight() throws RefusedException {
    viewer.requestKeyframe(1);
    publishFrame(true);
    publishForMs(4_000);

    assertThat(cameraRequestCount).isZero();
  }

  @Test
  void lostRequestIsRepeatedInAFlood() throws RefusedException {
    // The camera's client loses the first request, which the mesh cannot tell from its own loss.
    answeredCount = 1;
    viewer.requestKeyframe(1);
    publishForMs(4_000);

    assertThat(cameraRequestCount).isEqualTo(2);
    assertThat(viewerNode.getCounters()).containsEntry("media_queries_flooded", 1L);
  }

  @Test
  void retriesEndIfTheCameraIgnoresThem() throws RefusedException {
    isCameraAnswering = false;
    viewer.requestKeyframe(1);
    publishForMs(10_000);

    assertThat(cameraRequestCount).isEqualTo(4);
  }

  @Test
  void cameraThatIgnoresRequestsGetsAboutOneASecond() throws RefusedException {
    isCameraAnswering = false;
    for (int timeMs = 0; timeMs < 10_000; timeMs += BASE_INTERVAL_MS) {
      viewer.watch(1);
      publishForMs(BASE_INTERVAL_MS);
    }

    assertThat(cameraRequestCount).isBetween(5, 14);
  }

  private void publishForMs(int durationMs) throws RefusedException {
    for (int timeMs = 0; timeMs < durationMs; timeMs += BASE_INTERVAL_MS) {
      boolean isKeyframe =
          nextNumber == 0 || (isCameraAnswering && cameraRequestCount > answeredCount);
      answeredCount = Math.max(answeredCount, cameraRequestCount);
      publishFrame(isKeyframe);
    }
  }

  private void publishFrame(boolean isKeyframe) throws RefusedException {
    long reference = isKeyframe ? VideoFrame.NO_REFERENCE : nextNumber - 1;
    camera.publishFrame(
        new VideoFrame(nextNumber++, 0, reference, devices.get(0).getTimeUs(), new byte[2_000]));
    network.runForMs(BASE_INTERVAL_MS);
  }
}
