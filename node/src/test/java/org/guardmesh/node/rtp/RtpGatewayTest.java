package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.ProtocolEvents;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.footage.CaptureListener;
import org.guardmesh.core.service.footage.Discard;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.FileStorage;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sockets of a lone node's RTP inputs, on a virtual clock. */
class RtpGatewayTest {
  private static final int FRAME_US = 20_000;

  /** This process's own loopback address, so that the fixed ports are free. */
  private static final String HOST =
      "127.91."
          + (ProcessHandle.current().pid() >> 8 & 0xff)
          + "."
          + (ProcessHandle.current().pid() & 0xff);

  private static final InetSocketAddress INPUT = new InetSocketAddress(HOST, 15_004);

  private final EventLoop loop = new EventLoop();
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private final List<Discard> discards = new ArrayList<>();
  private long nowUs;
  private DataDirectory data;
  private FileStorage storage;
  private MeshNode mesh;
  private Sessions sessions;
  private DatagramChannel sender;
  private RtpGateway gateway;
  private int sequence;
  private int pauseTicks;

  @BeforeEach
  void bootNode(@TempDir Path directory) throws IOException {
    data = DataDirectory.open(directory);
    storage = data.openStorage(loop);
    ProtocolEvents events = new ProtocolEvents();
    mesh = VoiceInputTest.bootNode(authority, storage, events, () -> nowUs);
    sessions = new Sessions(mesh, events);
    sender = openChannel(17_000);
  }

  @AfterEach
  void closeNode() throws IOException {
    sender.close();
    storage.close();
    data.close();
    loop.close();
  }

  @Test
  void startsWithoutItsAddressAndBindsItLater() throws Exception {
    try (DatagramChannel occupant = openChannel(INPUT.getPort())) {
      assertThat(occupant.getLocalAddress()).isEqualTo(INPUT);
      startVoiceInput();
    }

    Waits.waitUntil(
        "the input takes speech",
        () -> {
          sendPackets(20, new byte[2]);
          return getFrameCount() > 0;
        });
  }

  @Test
  void keepalivesAreNoSpeech() throws IOException {
    startVoiceInput();

    sendPackets(50, new byte[0]);
    assertThat(getFrameCount()).isZero();
    sendPackets(50, new byte[2]);

    assertThat(getFrameCount()).isGreaterThan(45);
  }

  @Test
  void emptyDatagramAndStunAreKeepalives() throws Exception {
    startVoiceInput();

    sender.send(ByteBuffer.allocate(0), INPUT);
    sender.send(ByteBuffer.allocate(20).putShort(0, (short) 0x11).putInt(4, 0x2112a442), INPUT);

    Waits.waitUntil(
        "both are counted",
        () -> {
          loop.runOnce(10_000);
          return mesh.getCounters().get("rtp_dropped_signaling") == 2;
        });
  }

  @Test
  void storesSpeechWhileAnotherClientHoldsTheButton() throws Exception {
    List<VoiceFrame> frames = captureSpeech();
    sessions.open(new SessionListener() {}).pressTalk("north", false);

    sendPackets(50, new byte[2]);

    assertThat(frames.stream().map(frame -> frame.number() - VoiceFrame.CONCURRENT_NUMBER_OFFSET))
        .containsExactlyElementsOf(LongStream.range(0, 50).boxed().toList());
  }

  @Test
  void storesSpeechThatIsTooLateToSend() throws IOException {
    List<VoiceFrame> frames = captureSpeech();
    sendPackets(50, new byte[2]);

    for (int index = 0; index < 50; index++) {
      nowUs += 200_000;
      sendPackets(1, new byte[2]);
    }

    assertThat(getFrameCount()).isLessThan(55);
    assertThat(frames.stream().map(VoiceFrame::number))
        .containsExactlyElementsOf(LongStream.range(0, 100).boxed().toList());
    assertThat(nowUs - frames.get(99).captureTimeUs()).isEqualTo(2_000_000);
  }

  @Test
  void discardsPrivateSpeechThatWaitedUntilItsTalkgroupBecamePublic() throws Exception {
    List<VoiceFrame> frames = captureSpeech();
    publishPrivacy(true);
    sendPackets(50, new byte[2]);
    ClientSession emergency = sessions.open(new SessionListener() {});
    emergency.pressTalk("north", true);
    sessions.dispatchEvents();
    sendPackets(50, new byte[2]);
    frames.clear();

    publishPrivacy(false);
    emergency.releaseTalk("north");
    sendPackets(50, new byte[3]);

    assertThat(frames).hasSizeGreaterThan(45).allMatch(frame -> frame.payload().length == 3);
  }

  @Test
  void refusedVoiceInputTalksOnceItsTalkgroupIsPublic() throws Exception {
    List<VoiceFrame> frames = new ArrayList<>();
    sessions.addCaptureListener((talkgroup, frame) -> frames.add(frame));
    publishPrivacy("south", true);
    startVoiceInput("south");
    sendPackets(50, new byte[2]);
    assertThat(getFrameCount()).isZero();
    frames.clear();

    publishPrivacy("south", false);
    sendPackets(50, new byte[3]);

    assertThat(getFrameCount()).isGreaterThan(45);
    assertThat(frames).hasSizeGreaterThan(45).allMatch(frame -> frame.payload().length == 3);
  }

  @Test
  void storesNoSpeechOfAWaitingPressThatBecamePrivateAndThenPublic() throws Exception {
    List<VoiceFrame> frames = captureSpeech();
    ClientSession talker = sessions.open(new SessionListener() {});
    talker.pressTalk("north", false);
    publishPrivacy(true);
    publishPrivacy(false);

    talker.sendVoice("north", new VoiceFrame(0, nowUs, new byte[2]));
    talker.pressTalk("north", false);
    talker.sendVoice("north", new VoiceFrame(1, nowUs, new byte[2]));

    assertThat(frames).extracting(VoiceFrame::number).containsExactly(1L);
  }

  @Test
  void resumesNoWaitingPressThatWasPreemptedWhilePrivate() throws Exception {
    ClientSession talker = sessions.open(new SessionListener() {});
    ClientSession emergency = sessions.open(new SessionListener() {});
    talker.pressTalk("north", false);
    publishPrivacy(true);
    emergency.pressTalk("north", true);
    publishPrivacy(false);

    emergency.releaseTalk("north");

    assertThatThrownBy(() -> talker.sendVoice("north", new VoiceFrame(0, nowUs, new byte[2])))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("needs a talk request");
  }

  @Test
  void storesNoSpeechOfAPrivatePressOnATalkgroupThatBecamePublic() throws Exception {
    List<VoiceFrame> frames = captureSpeech();
    ClientSession talker = sessions.open(new SessionListener() {});
    publishPrivacy(true);
    talker.pressTalk("north", false);
    publishPrivacy(false);

    talker.sendVoice("north", new VoiceFrame(0, nowUs, new byte[2]));
    talker.pressTalk("north", false);
    talker.sendVoice("north", new VoiceFrame(1, nowUs, new byte[2]));

    assertThat(frames).extracting(VoiceFrame::number).containsExactly(1L);
  }

  @Test
  void voiceInputTakesSenderReportsOnTheNextPort() throws IOException {
    startVoiceInput();

    for (int index = 0; index < 2; index++) {
      sendPackets(3, new byte[2]);
      sender.send(
          ByteBuffer.wrap(Rtcp.encodeSenderReport(1, nowUs / 1000, 960 * sequence, 0, 0)),
          RtpGateway.toControlAddress(INPUT));
      sendPackets(100, new byte[2]);
      nowUs += 3_000_000;
    }

    assertThat(getFrameCount()).isGreaterThan(180);
  }

  @Test
  void rejectedSenderDoesNotTakeTheKeyframeRequests() throws IOException {
    startVideoInput();
    sendPackets(5, new byte[] {0x10, 1});

    try (DatagramChannel feedback = openChannel(17_001);
        DatagramChannel other = openChannel(0)) {
      other.send(
          ByteBuffer.wrap(Rtcp.encodeSenderReport(2, 0, 0, 0, 0)),
          RtpGateway.toControlAddress(INPUT));
      sendPackets(150, new byte[] {0x10, 1});

      feedback.configureBlocking(false);
      assertThat(feedback.receive(ByteBuffer.allocate(100))).isNotNull();
    }
  }

  @Test
  void cameraThatOwesAKeyframeGetsOneRequestASecond() throws Exception {
    startVideoInput();
    sendPackets(1, HexFormat.of().parseHex("101000009d012a10001000"));
    ClientSession viewer = sessions.open(new SessionListener() {});
    sequence++; // A lost packet makes the input wait for a keyframe.
    sendPackets(25, new byte[] {0x10, 1});

    try (DatagramChannel feedback = openChannel(17_001)) {
      for (int index = 0; index < 20; index++) {
        viewer.watch(1);
        sendPackets(25, new byte[] {0x10, 1});
      }

      feedback.configureBlocking(false);
      int requestCount = 0;
      while (feedback.receive(ByteBuffer.allocate(100)) != null) {
        requestCount++;
      }
      assertThat(requestCount).isBetween(9, 11);
    }
  }

  @Test
  void feedOutlastsAPauseOfItsCamera() throws Exception {
    List<VideoFrame> frames = captureVideo();
    sendVideo(10, true);

    pauseSender(5_000_000);
    sendVideo(10, false);

    assertThat(getFrameCount()).isEqualTo(20);
    assertThat(frames).hasSize(20);
  }

  @Test
  void picturesAfterTheEndOfTheFeedAreStored() throws Exception {
    List<VideoFrame> frames = captureVideo();
    sendVideo(10, true);

    pauseSender(20_000_000);
    assertThat(sessions.isPublishing()).isFalse();
    sendVideo(10, false);

    assertThat(getFrameCount()).isEqualTo(10);
    assertThat(frames).extracting(VideoFrame::reference).hasSize(20).endsWith(17L, 18L);
  }

  @Test
  void otherClientTakesAnIdleCameraAndTheRestIsAGap() throws Exception {
    List<VideoFrame> frames = captureVideo();
    ClientSession page = sessions.open(new SessionListener() {});
    sendVideo(10, true);
    assertThatThrownBy(() -> page.startPublishing("vp9")).isInstanceOf(RefusedException.class);

    pauseSender(2_100_000);
    page.startPublishing("vp9");
    page.stopPublishing();
    sendVideo(10, false);
    sendVideo(1, true);

    assertThat(frames).hasSize(11);
    assertThat(discards).singleElement().matches(discard -> !discard.isVoice());
  }

  @Test
  void storesAnOpusFrameThatIsTooLargeToSend() throws IOException {
    List<VoiceFrame> frames = captureSpeech();

    sendPackets(50, new byte[VoiceFrame.MAX_PAYLOAD_BYTES + 1]);

    assertThat(getFrameCount()).isZero();
    assertThat(frames).hasSize(50);
  }

  @Test
  void shortPacketsWaitForTheFloorUntilTheirDeadline() throws IOException {
    startVoiceInput();
    byte[] payload = {(byte) 0xe0, 1};

    // The floor is not granted before the node dispatches its events.
    for (int index = 0; index < 40; index++) {
      nowUs += 2500;
      sender.send(
          ByteBuffer.wrap(new RtpPacket(111, false, index, 120 * index, 1, payload).encode()),
          INPUT);
      loop.runOnce(10_000);
    }
    for (int index = 0; index < 25; index++) {
      nowUs += 10_000;
      mesh.poll();
      sessions.dispatchEvents();
    }

    assertThat(getFrameCount()).isEqualTo(40);
  }

  private List<VideoFrame> captureVideo() throws IOException {
    List<VideoFrame> frames = new ArrayList<>();
    sessions.addCaptureListener(
        new CaptureListener() {
          @Override
          public void onVideoCaptured(VideoFrame frame) {
            frames.add(frame);
          }

          @Override
          public void onMediaDiscarded(Discard discard) {
            discards.add(discard);
          }

          @Override
          public void onVoiceCaptured(String talkgroup, VoiceFrame frame) {}
        });
    startVideoInput();
    return frames;
  }

  private void sendVideo(int count, boolean startsWithKeyframe) throws IOException {
    sendPackets(1, new byte[] {0x10, (byte) (startsWithKeyframe ? 0 : 1)});
    sendPackets(count - 1, new byte[] {0x10, 1});
  }

  /** Lets {@code durationUs} pass on the node's clock and the camera's. */
  private void pauseSender(long durationUs) {
    for (long endUs = nowUs + durationUs; nowUs < endUs; pauseTicks += 9000) {
      nowUs += 100_000;
      gateway.onTick();
      mesh.poll();
    }
  }

  private void startVideoInput() throws IOException {
    RtpSettings.VideoSource source =
        new RtpSettings.VideoSource(INPUT, VideoCodec.VP8, List.of(0), List.of(), null);
    gateway =
        RtpGateway.start(
            new RtpSettings(source, null, Set.of(), List.of(), List.of()),
            sessions,
            mesh.getContext(),
            loop);
  }

  private void startVoiceInput() throws IOException {
    startVoiceInput("north");
  }

  private void startVoiceInput(String talkgroup) throws IOException {
    RtpSettings.VoiceSource source = new RtpSettings.VoiceSource(INPUT, talkgroup);
    RtpGateway.start(
        new RtpSettings(null, source, Set.of(), List.of(), List.of()),
        sessions,
        mesh.getContext(),
        loop);
  }

  private void publishPrivacy(boolean isPrivate) throws RefusedException {
    publishPrivacy("north", isPrivate);
  }

  private void publishPrivacy(String talkgroup, boolean isPrivate) throws RefusedException {
    int index = authority.getRoster().getVersion();
    authority.declareTalkgroup(talkgroup, isPrivate);
    mesh.getSecurity().submitUpdate(authority.getRoster().getUpdates().get(index).toByteArray());
  }

  private List<VoiceFrame> captureSpeech() throws IOException {
    List<VoiceFrame> frames = new ArrayList<>();
    sessions.addCaptureListener((talkgroup, frame) -> frames.add(frame));
    startVoiceInput();
    return frames;
  }

  private void sendPackets(int count, byte[] payload) throws IOException {
    for (int index = 0; index < count; index++, sequence++) {
      nowUs += FRAME_US;
      sender.send(
          ByteBuffer.wrap(
              new RtpPacket(111, true, sequence, 960 * sequence + pauseTicks, 1, payload).encode()),
          INPUT);
      loop.runOnce(10_000);
      mesh.poll();
      sessions.dispatchEvents();
    }
  }

  private long getFrameCount() {
    return mesh.getCounters().get("rtp_frames_in");
  }

  private static DatagramChannel openChannel(int port) throws IOException {
    return DatagramChannel.open().bind(new InetSocketAddress(HOST, port));
  }
}
