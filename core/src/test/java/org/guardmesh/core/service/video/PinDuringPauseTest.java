package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pin while one device between command and camera 1 pauses video for voice. */
class PinDuringPauseTest {
  @ParameterizedTest
  @ValueSource(ints = {3, SCREEN_ID})
  void pinReachesTheCamera(int pausedDeviceId) throws RefusedException {
    StaffedChain chain = new StaffedChain();
    VideoApi camera = chain.getClient(1).getNode().getVideo();
    camera.startPublishing("vp8");
    chain.runForMs(1_000);
    chain.getClient(pausedDeviceId).getNode().getLink().pauseVideoUntil(Timer.NEVER);

    chain.getClient(SCREEN_ID).getNode().getVideo().setPinned(1, true, failure -> {});
    chain.runForMs(1_000);
    long nowUs = chain.getClient(1).getDevice().getTimeUs();
    camera.publishFrame(new VideoFrame(0, 0, VideoFrame.NO_REFERENCE, nowUs, new byte[100]));

    assertThat(camera.getFeeds()).singleElement().matches(VideoApi.Feed::isPinned);
  }
}
