package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Radio gateways that depart from RFC 7587, or send more than Opus. */
class OpusDepacketizerTest extends InputFixture {
  private static final long FRAME_US = 20_000;
  private static final byte[] SPEECH = Arrays.copyOf(toBytes(0xf8), 80);

  /** The frames that met their deadline. */
  private final List<VoiceFrame> speech = new ArrayList<>();

  private int ssrc = 9;
  private int sequence;
  private int timestamp;
  private int ticksPerPacket = 960;

  OpusDepacketizerTest() {
    stream = new OpusDepacketizer(monitor, nowUs, this::addFrame).getStream();
  }

  private void addFrame(byte[] payload, long captureTimeUs) {
    monitor.onFrameStored(captureTimeUs);
    if (nowUs - captureTimeUs <= VoiceFrame.MAX_AGE_US) {
      speech.add(new VoiceFrame(speech.size(), captureTimeUs, payload));
      monitor.onFrameSent();
    }
  }

  private void sendPackets(int count, int payloadType, byte[] payload) {
    for (int index = 0; index < count; index++) {
      addPacket(new RtpPacket(payloadType, false, sequence++, timestamp, ssrc, payload));
      timestamp += ticksPerPacket;
      advanceTime(FRAME_US);
    }
  }

  private void sendSpeech(int count) {
    sendPackets(count, 111, SPEECH);
  }

  private void sendReport(long wallOffsetUs) {
    stream.addControlPacket(
        Rtcp.encodeSenderReport(ssrc, (nowUs + wallOffsetUs) / 1000, timestamp, 0, 0), nowUs);
  }

  @Test
  void g711IsNamedAndIsAGap() {
    sendPackets(100, 0, SPEECH);

    assertThat(speech).isEmpty();
    assertThat(listDiscardDetails()).singleElement().asString().contains("G.711");
    assertThat(gaps).isNotEmpty();
  }

  @Test
  void otherCodecWithADynamicTypeIsNotPlayed() {
    Random random = new Random(1);
    for (int index = 0; index < 500; index++) {
      byte[] payload = new byte[160];
      random.nextBytes(payload);
      sendPackets(1, 100, payload);
    }

    assertThat(speech).hasSizeLessThan(10);
    assertThat(listDiscardDetails()).anyMatch(detail -> detail.contains("not Opus"));
  }

  @Test
  void telephoneEventsComfortNoiseAndKeepalivesAreNeitherSpeechNorLoss() {
    for (int round = 0; round < 3; round++) {
      sendPackets(10, 101, toBytes(4, 10, 3, 0xc0));
      sendSpeech(50);
      sendPackets(100, 13, toBytes(64));
      sendPackets(round * 2000, 20, new byte[0]);
    }

    assertThat(speech).hasSize(150).allMatch(frame -> Arrays.equals(frame.payload(), SPEECH));
    assertThat(gaps).isEmpty();
  }

  @Test
  void largePacketIsSplitIntoItsFrames() {
    WireWriter packet = new WireWriter();
    // Three frames of variable size, and 300 bytes of padding.
    packet.writeBytes(toBytes(0xfb, 0xc3, 255, 46, 252, 12, 100));
    packet.writeBytes(new byte[300 + 100 + 200 + 300]);

    sendPackets(1, 111, packet.toByteArray());
    advanceTime(100_000);

    assertThat(speech).extracting(frame -> frame.payload().length).containsExactly(301, 101, 201);
    assertThat(speech).allMatch(frame -> frame.payload()[0] == (byte) 0xf8);
    assertThat(speech)
        .extracting(frame -> frame.captureTimeUs() - speech.get(0).captureTimeUs())
        .containsExactly(0L, 20_000L, 40_000L);
  }

  @Test
  void lossIsAGapOfItsLength() {
    sendSpeech(50);
    sequence += 150;
    timestamp += 150 * ticksPerPacket;
    advanceTime(150 * FRAME_US);
    sendSpeech(50);

    assertThat(speech).hasSize(100);
    assertThat(gaps)
        .singleElement()
        .matches(gap -> Math.abs(gap.endUs() - gap.startUs() - 151 * FRAME_US) < FRAME_US);
  }

  @Test
  void newSsrcWithoutAPauseLosesNothing() {
    for (; ssrc < 12; ssrc++) {
      sequence += 777;
      sendSpeech(50);
    }

    assertThat(speech).hasSize(150);
    assertThat(gaps).isEmpty();
  }

  @Test
  void newSocketForEachTransmissionLosesNothing() {
    for (; ssrc < 12; ssrc++) {
      sender = new InetSocketAddress(SENDER.getAddress(), 7000 + ssrc);
      sendSpeech(75);
      advanceTime(250_000);
    }

    assertThat(speech).hasSize(225);
  }

  @Test
  void secondSenderDoesNotTakeOverInAShortPause() {
    InetSocketAddress other = new InetSocketAddress(SENDER.getAddress(), 7002);
    byte[] otherSpeech = Arrays.copyOf(toBytes(0xf8, 1), 80);
    sendSpeech(10);
    for (int index = 0; index < 100; index++) {
      stream.addPacket(new RtpPacket(111, false, index, 960 * index, 5, otherSpeech), other, nowUs);
      if (index >= 50 && index < 70) {
        timestamp += ticksPerPacket;
        advanceTime(FRAME_US);
      } else {
        sendSpeech(1);
      }
    }

    assertThat(speech).hasSize(90).allMatch(frame -> Arrays.equals(frame.payload(), SPEECH));
  }

  @ParameterizedTest
  @CsvSource({"9, 5", "10, 75"})
  void shortG711BetweenOpusIsAGap(int g711Ssrc, int packetCount) {
    sendSpeech(50);
    ssrc = g711Ssrc;
    sendPackets(packetCount, 0, SPEECH);
    ssrc = 9;
    sendSpeech(50);

    assertThat(speech).hasSize(100);
    assertThat(gaps).isNotEmpty().allMatch(gap -> gap.cause().contains("G.711"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-900_000_000, 900_000_000})
  void restartWithHigherSequenceNumbersIsNoLoss(int timestampJump) {
    sendSpeech(50);
    advanceTime(1_500_000);
    sequence += 20_000;
    timestamp += timestampJump;
    sendSpeech(50);

    assertThat(speech).hasSize(100);
    assertThat(gaps).isEmpty();
  }

  @Test
  void telephoneEventsAndComfortNoiseAreCountedApartFromSpeech() {
    sendPackets(3, 0, SPEECH);
    sendPackets(10, 101, toBytes(4, 10, 3, 0xc0));
    sendPackets(10, 13, toBytes(64));

    assertThat(counters.get(RtpCounter.RTP_DROPPED_PAYLOAD_TYPE)).isEqualTo(3);
    assertThat(listDiscardDetails()).hasSize(2).first().asString().contains("G.711");
  }

  @Test
  void restartAfterAShortPauseLosesNothing() {
    for (int transmission = 1; transmission <= 3; transmission++) {
      sequence = 0;
      timestamp = 0;
      sendPackets(30, 111, Arrays.copyOf(toBytes(0xf8, transmission), 80));
      advanceTime(300_000);
    }

    assertThat(speech).hasSize(90);
  }

  @ParameterizedTest
  @ValueSource(ints = {160, 320, 480})
  void timestampsAtTheSampleRateLoseNothing(int ticks) {
    ticksPerPacket = ticks;
    sendSpeech(500);

    assertThat(speech).hasSize(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void wallClockStepDoesNotHideLaterPauses(int stepReportIndex) {
    for (int index = 0; index < 18; index++) {
      advanceTime(index > 0 && index % 6 == 0 ? 3_000_000 : 0);
      sendReport(index < stepReportIndex ? 3_600_000_000L : 0);
      sendSpeech(25);
    }

    assertThat(speech).hasSize(450);
  }

  @Test
  void reportBeforeTheFirstPacketCounts() {
    for (int transmission = 0; transmission < 2; transmission++) {
      sendReport(0);
      sendSpeech(50);
      advanceTime(3_000_000);
    }

    assertThat(speech).hasSize(100);
  }

  @Property
  void arbitraryPayloadsYieldNoEmptyFrame(
      @ForAll @Size(max = 8) List<@Size(max = 600) byte[]> payloads) {
    payloads.forEach(payload -> sendPackets(1, 111, payload));

    assertThat(speech).allMatch(frame -> frame.payload().length > 0);
  }
}
