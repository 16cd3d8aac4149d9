package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A camera with one layer, at the end of an idle chain that leads to a screen. */
class HighBitRateTest {
  private static final int FRAMES_PER_SECOND = 30;
  private static final int FRAME_COUNT = 6 * FRAMES_PER_SECOND;
  private static final int KEYFRAME_SIZE_FACTOR = 4;

  @ParameterizedTest
  @CsvSource({"1, 8", "2, 4"})
  void feedThatFitsArrivesWhole(int hopCount, int rateMbps) throws RefusedException {
    SessionClient viewer = watchFeed(hopCount, rateMbps);

    assertThat(viewer.getEvents()).isEmpty();
    assertThat(viewer.getVideoFrames().size()).isEqualTo(FRAME_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"1, 20", "2, 6", "2, 8"})
  void feedThatCannotFitIsRefused(int hopCount, int rateMbps) throws RefusedException {
    assertThat(watchFeed(hopCount, rateMbps).getEvents()).contains("no_airtime video");
  }

  private static SessionClient watchFeed(int hopCount, int rateMbps) throws RefusedException {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> chain = new ArrayList<>(network.addGuards(hopCount));
    chain.add(network.addDevice(hopCount + 1, Role.SCREEN, Medium.RADIO));
    for (int index = 1; index < chain.size(); index++) {
      network.connect(chain.get(index - 1), chain.get(index));
    }
    VideoApi camera = chain.get(0).bootNode().getVideo();
    chain.subList(1, hopCount).forEach(TestDevice::bootNode);
    SessionClient viewer = new SessionClient(chain.get(hopCount));
    network.runForMs(6_000);
    camera.startPublishing("vp8");
    viewer.getSession().watch(1);
    network.runForMs(300);
    int deltaBytes = rateMbps * 125_000 / (FRAMES_PER_SECOND - 1 + KEYFRAME_SIZE_FACTOR);
    for (int number = 0; number < FRAME_COUNT; number++) {
      boolean isKeyframe = number % FRAMES_PER_SECOND == 0;
      int byteCount =
          isKeyframe
              ? Math.min(KEYFRAME_SIZE_FACTOR * deltaBytes, VideoFrame.MAX_PAYLOAD_BYTES)
              : deltaBytes;
      long reference = isKeyframe ? VideoFrame.NO_REFERENCE : number - 1;
      camera.publishFrame(
          new VideoFrame(number, 0, reference, chain.get(0).getTimeUs(), new byte[byteCount]));
      network.runForMs(1_000 / FRAMES_PER_SECOND);
      viewer.getSessions().dispatchEvents();
    }
    network.runForMs(500);
    viewer.getSessions().dispatchEvents();
    return viewer;
  }
}
