package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.guardmesh.testing.KnownIssues.expectFailure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.VideoCodec;
import org.junit.jupiter.api.Test;

class FrameAssemblerTest extends InputFixture {
  private static final int TICKS_PER_FRAME = 3000;
  private static final long FRAME_US = 33_333;

  /** Both wrap around during each test. */
  private int sequence = 0xfffd;

  private int timestamp = Integer.MAX_VALUE - TICKS_PER_FRAME;

  FrameAssemblerTest() {
    startVideoInput(new Vp8Depacketizer(List.of(0, 2, 1, 2)));
  }

  private void sendPicture(List<byte[]> payloads) {
    int remaining = payloads.size();
    for (byte[] payload : payloads) {
      RtpPacket packet = new RtpPacket(96, --remaining == 0, sequence++, timestamp, 7, payload);
      addPacket(packet);
    }
    timestamp += TICKS_PER_FRAME;
    nowUs += FRAME_US;
  }

  /** Sends one packet with a picture ID and no layer, as ffmpeg does. */
  private void sendVp8(int pictureId, boolean isKeyframe) {
    sendPicture(List.of(toBytes(0x90, 0x80, 0x80, pictureId, isKeyframe ? 0 : 1)));
  }

  @Test
  void configuredPatternGivesLayersAndReferences() {
    for (int pictureId = 0; pictureId < 6; pictureId++) {
      sendVp8(pictureId, pictureId == 0);
    }

    assertThat(frames)
        .extracting(VideoFrame::layer, VideoFrame::reference)
        .containsExactly(
            tuple(0, -1L), tuple(2, 0L), tuple(1, 0L), tuple(2, 2L), tuple(0, 0L), tuple(2, 4L));
  }

  @Test
  void markedLayerOverridesThePattern() {
    sendVp8(0, true);
    sendPicture(List.of(toBytes(0x90, 0xe0, 0x80, 1, 9, 1 << 6, 1)));

    assertThat(frames.get(1).layer()).isEqualTo(1);
    assertThat(frames.get(1).payload()).containsExactly(1);
  }

  @Test
  void lossDropsFramesUntilKeyframe() {
    sendVp8(0, true);
    sequence++;
    sendVp8(2, false);
    sendVp8(3, false);
    advanceTime(150_000);
    assertThat(sequencer.isWaitingForKeyframe()).isTrue();
    sendVp8(4, true);
    advanceTime(100_000);

    assertThat(frames).extracting(VideoFrame::isKeyframe).containsExactly(true, true);
    assertThat(sequencer.isWaitingForKeyframe()).isFalse();
    assertThat(counters.get(RtpCounter.RTP_DROPPED_UNDECODABLE)).isEqualTo(2);
  }

  @Test
  void duplicatePacketIsIgnored() {
    sendVp8(0, true);
    sequence--;
    sendVp8(0, true);
    sendVp8(1, false);

    assertThat(frames).extracting(VideoFrame::layer).containsExactly(0, 2);
  }

  @Test
  void framesThatWaitedThroughPauseAreLate() {
    sendVp8(0, true);
    advanceTime(100_000);
    nowUs += 5_000_000;
    sendVp8(4, true);

    assertThat(frames).hasSize(1);
    assertThat(counters.get(RtpCounter.RTP_DROPPED_LATE)).isEqualTo(1);
    assertThat(storedFrames).hasSize(1);
  }

  private void sendKeyframes(int count) {
    for (int index = 0; index < count; index++) {
      sendVp8(0, true);
    }
  }

  private void sendSenderReport(long wallTimeUs) {
    stream.addControlPacket(Rtcp.encodeSenderReport(7, wallTimeUs / 1000, timestamp, 0, 0), nowUs);
  }

  @Test
  void backwardTimestampStepLosesNoFrame() {
    sendKeyframes(10);
    timestamp -= 90_000 * 60;
    sendKeyframes(90);

    assertThat(frames).hasSize(100);
    assertThat(frames.get(99).captureTimeUs()).isGreaterThan(nowUs - 2 * FRAME_US);
  }

  @Test
  void standingDelayStaysLateForAnHourAndAcrossBackwardStep() {
    sendKeyframes(10);
    sendSenderReport(nowUs);
    advanceTime(3_000_000);
    sendKeyframes(30 * 3600);
    sendSenderReport(nowUs - 3_000_000);
    timestamp -= 90_000 * 60;
    sendKeyframes(300);
    assertThat(frames).hasSize(10);

    timestamp += 90_000 * 3;
    sendKeyframes(5);
    assertThat(frames).hasSize(15);
  }

  @Test
  void senderReportShowsThatTheRtpClockStopped() {
    sendKeyframes(10);
    sendSenderReport(nowUs);
    advanceTime(3_000_000);
    sendSenderReport(nowUs);
    sendKeyframes(10);

    assertThat(frames).hasSize(20);
  }

  @Test
  void slowSenderClockAddsNoAge() {
    for (int index = 0; index < 30 * 3600; index++) {
      sendKeyframes(1);
      nowUs += FRAME_US / 1000;
    }

    assertThat(frames.get(frames.size() - 1).captureTimeUs()).isGreaterThan(nowUs - 2 * FRAME_US);
  }

  @Test
  void streamThatStartsDuringPauseDeliversNoBacklog() {
    nowUs += 3_000_000;
    for (int index = 0; index < 90; index++) {
      sendKeyframes(1);
      nowUs -= FRAME_US;
    }
    assertThat(frames).isEmpty();

    sendKeyframes(10);
    assertThat(frames).hasSize(6);
    assertThat(storedFrames).hasSize(94);
  }

  @Test
  void shortPauseAtTheStartOfAStreamLosesNothing() {
    long startUs = nowUs;
    nowUs += 500_000;
    sendKeyframes(10);

    assertThat(frames).hasSize(10);
    assertThat(frames.get(0).captureTimeUs()).isEqualTo(startUs);
  }

  @Property
  void swappedPacketsLoseNoFrame(@ForAll @Size(60) List<Boolean> isSwapped) {
    frames.clear();
    startVideoInput(new Vp8Depacketizer(List.of(0)));
    List<RtpPacket> packets = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      byte[] payload = index % 3 == 0 ? toBytes(0x10, index == 0 ? 0 : 1) : toBytes(0, index % 3);
      packets.add(
          new RtpPacket(
              96,
              index % 3 == 2,
              (sequence + index) & 0xffff,
              timestamp + index / 3 * TICKS_PER_FRAME,
              7,
              payload));
    }
    for (int index = 0; index < 59; index++) {
      if (isSwapped.get(index)) {
        Collections.swap(packets, index, ++index);
      }
    }

    for (int index = 0; index < 60; index++) {
      stream.addPacket(packets.get(index), SENDER, nowUs + index / 3 * FRAME_US);
    }

    assertThat(frames).hasSize(20).allSatisfy(frame -> assertThat(frame.payload()).endsWith(1, 2));
  }

  @Test
  void h264RecoveryPointIsKeyframe() {
    startVideoInput(new H264Depacketizer(List.of()));
    sendPicture(List.of(toBytes(6, 5, 1, 6, 0x80), toBytes(0x41, 0x9a, 1)));
    sendPicture(List.of(toBytes(6, 5, 1, 9, 6, 1, 0xc4, 0x80), toBytes(0x41, 0x9a, 2)));
    sendPicture(List.of(toBytes(0x41, 0x9a, 3)));

    assertThat(frames).extracting(VideoFrame::isKeyframe).containsExactly(true, false);
  }

  @Test
  void h264SurvivesFragmentationAndGetsParameterSets() {
    List<byte[]> parameterSets = List.of(toBytes(0x67, 66, 1), toBytes(0x68, 2));
    startVideoInput(new H264Depacketizer(parameterSets));
    byte[] slice = new byte[5000];
    Arrays.fill(slice, (byte) 0x65);
    slice[1] = (byte) 0x88;
    byte[] picture = H264Units.joinUnits(List.of(slice));

    sendPicture(new Packetizer().splitPicture(VideoCodec.H264, true, picture).chunks());
    advanceTime(100_000);

    assertThat(frames.get(0).isKeyframe()).isTrue();
    assertThat(H264Units.splitUnits(frames.get(0).payload()))
        .containsExactly(parameterSets.get(0), parameterSets.get(1), slice);
  }

  @Test
  void h264KeyframeGetsEveryParameterSet() {
    List<byte[]> sets =
        List.of(toBytes(0x67, 66, 0, 30, 0x80), toBytes(0x68, 0x80), toBytes(0x68, 0x40));
    startVideoInput(new H264Depacketizer(sets));

    sendPicture(List.of(sets.get(0), toBytes(0x65, 0x88, 0x80)));
    advanceTime(100_000);

    assertThat(H264Units.splitUnits(frames.get(0).payload()))
        .containsExactly(sets.get(0), sets.get(1), sets.get(2), toBytes(0x65, 0x88, 0x80));
  }

  @Test
  void h264SlicesWithAMarkerEachFormOnePicture() {
    startVideoInput(new H264Depacketizer(List.of()));
    for (int index = 0; index < 12; index++) {
      byte[] slice = toBytes(index < 4 ? 0x65 : 0x41, index % 4 == 0 ? 0x9a : 0x46);
      stream.addPacket(
          new RtpPacket(96, true, index, index / 4 * TICKS_PER_FRAME, 7, slice), SENDER, nowUs);
      nowUs += FRAME_US / 4;
    }
    advanceTime(200_000);

    assertThat(frames)
        .extracting(frame -> H264Units.splitUnits(frame.payload()).size())
        .containsExactly(4, 4, 4);
  }

  @Test
  void senderThatRestartsWithItsSsrcAfterAShortTransmissionLosesNothing() {
    sendKeyframes(30);
    advanceTime(4_000_000);
    sequence -= 30;
    timestamp -= 30 * TICKS_PER_FRAME;
    sendKeyframes(60);

    assertThat(frames).hasSize(90);
  }

  @Test
  void packetThatWaitedThroughAPauseGetsNoCreditForDrift() {
    sendKeyframes(10);
    advanceTime(100_000_000);
    timestamp += 90_000 * 100;
    long captureUs = nowUs;
    nowUs += 600_000;
    sendKeyframes(1);

    assertThat(frames.get(10).captureTimeUs()).isLessThan(captureUs + 1000);
  }

  @Test
  void streamThatIsDelayedFromItsFirstPacketIsLate() {
    advanceTime(3_000_000);
    sendKeyframes(10);

    expectFailure("known-18", () -> assertThat(frames).isEmpty());
  }

  @Test
  void streamResumesAfterItsClockStoppedWithoutAReport() {
    sendKeyframes(10);
    advanceTime(1_700_000);
    sendKeyframes(600);

    expectFailure("known-18", () -> assertThat(frames.size()).isGreaterThan(10));
  }

  @Test
  void oversizedPictureIsDropped() {
    List<byte[]> payloads = new ArrayList<>(Collections.nCopies(2000, new byte[1200]));
    payloads.set(0, toBytes(0x10, 0));
    sendPicture(payloads);

    assertThat(frames).isEmpty();
    assertThat(isOversizeReported).isTrue();
    assertThat(sequencer.isWaitingForKeyframe()).isTrue();
  }

  @Property
  void arbitraryPayloadsYieldOnlyFramesWithEarlierReferences(
      @ForAll boolean isH264, @ForAll @Size(max = 20) List<@Size(max = 12) byte[]> payloads) {
    frames.clear();
    startVideoInput(isH264 ? new H264Depacketizer(List.of()) : new Vp8Depacketizer(List.of(0)));
    payloads.forEach(payload -> sendPicture(List.of(payload)));

    assertThat(frames).allMatch(frame -> frame.reference() < frame.number());
  }
}
