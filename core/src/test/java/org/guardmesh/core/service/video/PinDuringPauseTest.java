package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pin while video yields to voice or alerts at one device between command and camera 1. */
class PinDuringPauseTest {
  private static final long PAUSE_US = 10_000_000;

  @ParameterizedTest
  @CsvSource({
    "3, LATE_VOICE, EMERGENCY_BASE",
    "3, OVERDUE_ALERTS, PINNED_BASE",
    "3, OVERDUE_ALERTS, VOICE",
    SCREEN_ID + ", LATE_VOICE, EMERGENCY_BASE",
    SCREEN_ID + ", OVERDUE_ALERTS, PINNED_BASE",
    SCREEN_ID + ", OVERDUE_ALERTS, VOICE"
  })
  @RepeatOverSeeds(seedCount = 5)
  void pinReachesTheCamera(int pausedDeviceId, CongestionSignal.Cause cause, FlowClass firstClass)
      throws RefusedException {
    StaffedChain chain = new StaffedChain();
    VideoApi camera = chain.getClient(1).getNode().getVideo();
    camera.startPublishing("vp8");
    chain.runForMs(1_000);
    MeshNode pausedNode = chain.getClient(pausedDeviceId).getNode();
    pausedNode
        .getAirtime()
        .onSignal(
            new CongestionSignal(
                cause, FlowRank.getFirst(firstClass), CongestionSignal.ALL, 0, PAUSE_US));

    chain.getClient(SCREEN_ID).getNode().getVideo().setPinned(1, true, failure -> {});
    chain.runForMs(1_000);
    long nowUs = chain.getClient(1).getDevice().getTimeUs();
    camera.publishFrame(new VideoFrame(0, 0, VideoFrame.NO_REFERENCE, nowUs, new byte[100]));

    assertThat(pausedNode.getLink().isSuspended(TrafficClass.VIDEO_SIGNAL, Demand.TYPE.code()))
        .isTrue();
    assertThat(camera.getFeeds()).singleElement().matches(VideoApi.Feed::isPinned);
  }
}
