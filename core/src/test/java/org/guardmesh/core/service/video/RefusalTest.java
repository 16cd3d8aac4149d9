package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reasons that a viewer is given at the end of an idle chain of three hops. */
class RefusalTest {
  private static final int BASE_INTERVAL_MS = 133;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(4);
  private VideoApi camera;
  private SessionClient viewer;
  private long nextNumber;

  @BeforeEach
  void startCamera() throws RefusedException {
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    camera = devices.get(0).bootNode().getVideo();
    devices.get(1).bootNode();
    devices.get(2).bootNode();
    viewer = new SessionClient(devices.get(3));
    network.runForMs(6_000);
    camera.startPublishing("vp8");
    publishKeyframe(14_000);
  }

  @Test
  void largeKeyframesArriveWholeWithoutARefusal() throws RefusedException {
    viewer.getSession().watch(1);
    for (int count = 0; count < 5; count++) {
      publishDeltaFrames(2_000);
      publishKeyframe(139_000);
    }
    publishDeltaFrames(7_000);

    assertThat(viewer.getVideoFrames())
        .hasSize((int) nextNumber)
        .filteredOn(frame -> frame.payload().length == 139_000)
        .hasSize(5);
    assertThat(viewer.getEvents()).isEmpty();
  }

  @Test
  void oversizedKeyframeIsReportedUntilASmallerOneFollows() throws RefusedException {
    startWatching();
    assertThatThrownBy(() -> publishKeyframe(2 * VideoFrame.MAX_PAYLOAD_BYTES))
        .isInstanceOf(RefusedException.class);
    publishDeltaFrames(12_000);

    assertThat(viewer.getEvents()).containsExactly("frame_too_large video");
    assertVideoResumes();
  }

  @Test
  void cameraThatIgnoresKeyframeRequestsLeavesALateViewerWaiting() throws RefusedException {
    publishDeltaFrames(3_000);
    viewer.getSession().watch(1);
    publishDeltaFrames(8_000);

    assertThat(viewer.getEvents()).containsExactly("waiting_for_keyframe video");
    assertVideoResumes();
  }

  @Test
  void stalledCameraIsNotPublishing() throws RefusedException {
    startWatching();
    runForMs(12_000);

    assertThat(viewer.getEvents()).containsExactly("not_publishing video");
    assertVideoResumes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void notPublishingEndsWithinTwoSecondsOfACut(boolean isStopped) throws RefusedException {
    startWatching();
    if (isStopped) {
      camera.stopPublishing();
    }
    runForMs(3_000);
    assertThat(viewer.getEvents()).containsExactly("not_publishing video");

    network.connect(Medium.RADIO, devices.get(0), devices.get(1), null);
    runForMs(2_000);
    assertThat(viewer.getEvents()).containsExactly("not_publishing video", "unreachable video");

    network.connect(devices.get(0), devices.get(1));
    runForMs(20_000);
    assertThat(viewer.getEvents())
        .containsExactly("not_publishing video", "unreachable video", "not_publishing video");
  }

  @Test
  void sourceWhoseAnswerIsSlowIsNotUnreachable() throws RefusedException {
    publishDeltaFrames(3_000);
    viewer.getSession().watch(1);
    publishDeltaFrames(3_000);
    network.connect(
        Medium.RADIO, devices.get(0), devices.get(1), new TestNetwork.Link(0, 100_000, 0));
    runForMs(4_000);

    assertThat(viewer.getEvents())
        .containsExactly("waiting_for_keyframe video", "not_publishing video");
  }

  @Test
  void sourceThatAnswersIsNotUnreachableThoughNoDataArrives() throws RefusedException {
    startWatching();
    // The source drops an expired base frame, and withholds the frames that depend on it.
    camera.publishFrame(
        new VideoFrame(
            nextNumber,
            0,
            nextNumber - 1,
            devices.get(0).getTimeUs() - VideoFrame.MAX_AGE_US,
            new byte[100]));
    nextNumber++;
    publishDeltaFrames(6_000);

    assertThat(viewer.getEvents()).containsExactly("waiting_for_keyframe video");
    assertVideoResumes();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void forwarderOutageIsNeverALackOfAirtime(int index) throws RefusedException {
    startWatching();
    devices.get(index).crash();
    publishDeltaFrames(4_000);
    devices.get(index).bootNode();
    publishDeltaFrames(4_000);

    assertVideoResumes();
    assertThat(viewer.getEvents())
        .containsExactly("unreachable video", "waiting_for_keyframe video");
  }

  @Test
  void viewerThatWasPausedDoesNotCallTheSourceUnreachable() throws RefusedException {
    startWatching();
    // A real socket buffer overflows during the pause.
    network.connect(Medium.RADIO, devices.get(2), devices.get(3), null);
    devices.get(3).pause();
    publishDeltaFrames(1_500);
    network.connect(devices.get(2), devices.get(3));
    devices.get(3).resume();
    publishDeltaFrames(2_000);

    assertVideoResumes();
    assertThat(viewer.getEvents()).containsExactly("waiting_for_keyframe video");
  }

  /** On 4% of the seeds the refusal takes over 200 ms. It keeps the promised 2 s on each. */
  @Test
  @RepeatOverSeeds(seedCount = 20, maxMissCount = 5)
  void pauseDoesNotDelayARefusalThatWasAlreadyDue() throws RefusedException {
    startWatching();
    network.connect(Medium.RADIO, devices.get(2), devices.get(3), null);
    // The silence reaches 1,463 ms: a check has found the refusal due, and awaits a probe's answer.
    publishDeltaFrames(1_300);
    devices.get(3).pause();
    publishDeltaFrames(2_000);
    assertThat(viewer.getEvents()).isEmpty();

    devices.get(3).resume();
    publishDeltaFrames(200);

    countMiss(() -> assertThat(viewer.getEvents()).containsExactly("unreachable video"));
    publishDeltaFrames(500);
    assertThat(viewer.getEvents()).containsExactly("unreachable video");
  }

  private void startWatching() throws RefusedException {
    viewer.getSession().watch(1);
    publishDeltaFrames(4_000);
    assertThat(viewer.getVideoFrames()).isNotEmpty();
  }

  private void assertVideoResumes() throws RefusedException {
    publishKeyframe(14_000);
    publishDeltaFrames(1_000);
    assertThat(viewer.getVideoFrames())
        .last()
        .extracting(VideoFrame::number)
        .isEqualTo(nextNumber - 1);
  }

  private void publishKeyframe(int byteCount) throws RefusedException {
    publishFrame(VideoFrame.NO_REFERENCE, byteCount);
  }

  private void publishDeltaFrames(int durationMs) throws RefusedException {
    for (int timeMs = 0; timeMs < durationMs; timeMs += BASE_INTERVAL_MS) {
      publishFrame(nextNumber - 1, 5_000);
    }
  }

  private void publishFrame(long reference, int byteCount) throws RefusedException {
    camera.publishFrame(
        new VideoFrame(
            nextNumber++, 0, reference, devices.get(0).getTimeUs(), new byte[byteCount]));
    runForMs(BASE_INTERVAL_MS);
  }

  private void runForMs(int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs++) {
      network.runForMs(1);
      viewer.getSessions().dispatchEvents();
    }
  }
}
