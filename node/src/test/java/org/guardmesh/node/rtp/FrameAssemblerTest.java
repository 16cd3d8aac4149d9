package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.VideoCodec;
import org.junit.jupiter.api.Test;

class FrameAssemblerTest {
  private static final int TICKS_PER_FRAME = 3000;
  private static final long FRAME_US = 33_333;

  private final Counters<RtpCounter> counters =
      new NodeContext(
              new NodeConfig(1, "", Role.GUARD, List.of(), null, Set.of(), List.of()),
              null,
              new byte[32])
          .getCounters(RtpCounter.class);
  private final List<VideoFrame> frames = new ArrayList<>();
  private FrameAssembler assembler = createAssembler(new Vp8Depacketizer(List.of(0, 2, 1, 2)));

  /** Both wrap around during each test. */
  private int sequence = 0xfffd;

  private int timestamp = Integer.MAX_VALUE - TICKS_PER_FRAME;
  private long nowUs = 5_000_000;

  private FrameAssembler createAssembler(Depacketizer depacketizer) {
    return new FrameAssembler(depacketizer, counters, frames::add);
  }

  private void sendPicture(List<byte[]> payloads) {
    int remaining = payloads.size();
    for (byte[] payload : payloads) {
      RtpPacket packet = new RtpPacket(96, --remaining == 0, sequence++, timestamp, 7, payload);
      assembler.addPacket(RtpPacket.decode(packet.encode()), nowUs);
    }
    timestamp += TICKS_PER_FRAME;
    nowUs += FRAME_US;
  }

  /** Sends one packet with a picture ID and no layer, as ffmpeg does. */
  private void sendVp8(int pictureId, boolean isKeyframe) {
    sendPicture(List.of(toBytes(0x90, 0x80, 0x80, pictureId, isKeyframe ? 0 : 1)));
  }

  private static byte[] toBytes(int... values) {
    byte[] bytes = new byte[values.length];
    for (int index = 0; index < values.length; index++) {
      bytes[index] = (byte) values[index];
    }
    return bytes;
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
    assertThat(assembler.isWaitingForKeyframe()).isTrue();
    sendVp8(4, true);

    assertThat(frames).extracting(VideoFrame::isKeyframe).containsExactly(true, true);
    assertThat(assembler.isWaitingForKeyframe()).isFalse();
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
    nowUs += 5_000_000;
    sendVp8(4, true);

    assertThat(frames).hasSize(1);
    assertThat(counters.get(RtpCounter.RTP_DROPPED_LATE)).isEqualTo(1);
  }

  @Test
  void streamRecoversFromBackwardTimestampStep() {
    sendVp8(0, true);
    timestamp -= 90_000 * 60;
    for (int count = 0; count < 90; count++) {
      sendVp8(0, true);
    }

    assertThat(frames.get(frames.size() - 1).captureTimeUs()).isGreaterThan(nowUs - 2 * FRAME_US);
  }

  @Test
  void h264SurvivesFragmentationAndGetsParameterSets() {
    List<byte[]> parameterSets = List.of(toBytes(0x67, 66, 1), toBytes(0x68, 2));
    assembler = createAssembler(new H264Depacketizer(parameterSets));
    byte[] slice = new byte[5000];
    Arrays.fill(slice, (byte) 0x65);
    VideoFrame frame = new VideoFrame(0, 0, -1, 0, H264Units.joinUnits(List.of(slice)));

    sendPicture(new Packetizer().splitPicture(VideoCodec.H264, frame).chunks());

    assertThat(frames.get(0).isKeyframe()).isTrue();
    assertThat(H264Units.splitUnits(frames.get(0).payload()))
        .containsExactly(parameterSets.get(0), parameterSets.get(1), slice);
  }

  @Test
  void oversizedPictureIsDropped() {
    List<byte[]> payloads = new ArrayList<>(Collections.nCopies(300, new byte[1200]));
    payloads.set(0, toBytes(0x10, 0));
    sendPicture(payloads);

    assertThat(frames).isEmpty();
    assertThat(assembler.isWaitingForKeyframe()).isTrue();
  }

  @Property
  void arbitraryPayloadsYieldOnlyFramesWithEarlierReferences(
      @ForAll boolean isH264, @ForAll @Size(max = 20) List<@Size(max = 12) byte[]> payloads) {
    frames.clear();
    assembler =
        createAssembler(isH264 ? new H264Depacketizer(List.of()) : new Vp8Depacketizer(List.of(0)));
    payloads.forEach(payload -> sendPicture(List.of(payload)));

    assertThat(frames).allMatch(frame -> frame.reference() < frame.number());
  }
}
