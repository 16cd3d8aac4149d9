package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.VideoCodec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** H.264 senders that depart from RFC 3550 and RFC 6184, or use their rare parts. */
class DeviantCameraTest extends InputFixture {
  private static final int PICTURE_COUNT = 90;
  private static final int KEYFRAME_INTERVAL = 30;
  private static final int TICKS_PER_FRAME = 3000;
  private static final long FRAME_US = 33_333;

  /** Baseline profile: 320 by 192 with ID 0, and 640 by 368 with ID 1. */
  private static final byte[] SPS = parseHex("6742c01eda050664");

  private static final byte[] SECOND_SPS = parseHex("6742c01e5680a02f90");
  private static final byte[] PPS = parseHex("68ce3c80");
  private static final byte[] SECOND_PPS = parseHex("6848e3c8");
  private static final byte[] DELIMITER = parseHex("09f0");

  /** A packet that the tests change before they send it during {@code pictureIndex}. */
  private static final class Packet {
    int pictureIndex;
    int payloadType = 96;
    boolean isMarked;
    int sequence;
    int timestamp;
    int ssrc = 7;
    byte[] payload;
  }

  private final List<List<byte[]>> pictures = new ArrayList<>();
  private final List<Packet> packets = new ArrayList<>();

  @BeforeEach
  void createStream() {
    startVideoInput(new H264Depacketizer(List.of()));
    encodePictures(DeviantCameraTest::createPicture);
  }

  /** Returns a picture of two slices, each of three fragments. */
  private static List<byte[]> createPicture(int index) {
    return index % KEYFRAME_INTERVAL == 0
        ? List.of(SPS, PPS, createSlice("658880", index), createSlice("654220", index))
        : List.of(createSlice("419a", index), createSlice("4146a0", index));
  }

  private static byte[] createSlice(String headerHex, int index) {
    byte[] slice = Arrays.copyOf(parseHex(headerHex), 3000);
    Arrays.fill(slice, headerHex.length() / 2, slice.length, (byte) (index + 4));
    return slice;
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex);
  }

  private void encodePictures(IntFunction<List<byte[]>> encoder) {
    pictures.clear();
    IntStream.range(0, PICTURE_COUNT).mapToObj(encoder).forEach(pictures::add);
    packetizePictures(UnaryOperator.identity());
  }

  /** {@code wrapper} turns a picture's units into those that are sent. */
  private void packetizePictures(UnaryOperator<List<byte[]>> wrapper) {
    packets.clear();
    for (int index = 0; index < PICTURE_COUNT; index++) {
      for (byte[] unit : wrapper.apply(pictures.get(index))) {
        for (byte[] payload : fragmentUnit(unit)) {
          Packet packet = createPacket(index, payload);
          packet.sequence = 65_400 + packets.size();
          packets.add(packet);
        }
      }
      packets.get(packets.size() - 1).isMarked = true;
    }
  }

  private static Packet createPacket(int pictureIndex, byte[] payload) {
    Packet packet = new Packet();
    packet.pictureIndex = pictureIndex;
    packet.timestamp = TICKS_PER_FRAME * (pictureIndex - 40);
    packet.payload = payload;
    return packet;
  }

  private static List<byte[]> fragmentUnit(byte[] unit) {
    if (unit.length <= 1200) {
      return List.of(unit);
    }
    List<byte[]> payloads = new ArrayList<>();
    for (int offset = 1; offset < unit.length; offset += 1200) {
      int length = Math.min(1200, unit.length - offset);
      WireWriter writer = new WireWriter();
      writer.writeU8((unit[0] & 0xe0) | 28);
      writer.writeU8(
          (unit[0] & 0x1f)
              | (offset == 1 ? 0x80 : 0)
              | (offset + length == unit.length ? 0x40 : 0));
      writer.writeBytes(unit, offset, length);
      payloads.add(writer.toByteArray());
    }
    return payloads;
  }

  private Stream<Packet> selectPacketsFrom(int pictureIndex) {
    return packets.stream().filter(packet -> packet.pictureIndex >= pictureIndex);
  }

  private int findFirstPacket(int pictureIndex) {
    return packets.indexOf(selectPacketsFrom(pictureIndex).findFirst().orElseThrow());
  }

  private void sendPackets() {
    long startUs = nowUs;
    for (Packet packet : packets) {
      advanceTime(startUs + packet.pictureIndex * FRAME_US - nowUs);
      addPacket(
          new RtpPacket(
              packet.payloadType,
              packet.isMarked,
              packet.sequence,
              packet.timestamp,
              packet.ssrc,
              packet.payload));
    }
    advanceTime(4_000_000);
  }

  private static List<Integer> hashPictures(Stream<byte[]> payloads) {
    return payloads.map(Arrays::hashCode).toList();
  }

  private void assertDelivers(IntStream indexes) {
    assertThat(hashPictures(frames.stream().map(VideoFrame::payload)))
        .isEqualTo(hashPictures(indexes.mapToObj(pictures::get).map(H264Units::joinUnits)));
  }

  private void assertLosesNothing() {
    sendPackets();
    assertDelivers(IntStream.range(0, PICTURE_COUNT));
    assertThat(frames.stream().filter(VideoFrame::isKeyframe)).hasSize(3);
    assertThat(gaps).isEmpty();
  }

  @Test
  void conformingSenderHasNoDiscards() {
    assertLosesNothing();
    assertThat(listDiscardDetails()).isEmpty();
  }

  @Test
  void markerEndsAPictureAtOnce() {
    packets.forEach(
        packet -> {
          nowUs += 1000;
          addPacket(
              new RtpPacket(
                  96, packet.isMarked, packet.sequence, packet.timestamp, 7, packet.payload));
        });

    assertThat(frames).hasSize(PICTURE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sameMarkerOnEveryPacket(boolean isMarked) {
    packets.forEach(packet -> packet.isMarked = isMarked);
    assertLosesNothing();
  }

  @Test
  void markerInTheMiddleOfOnePicture() {
    packets.get(findFirstPacket(40) + 2).isMarked = true;
    assertLosesNothing();
  }

  @Test
  void timestampAndMarkerForEachUnit() {
    encodePictures(
        index -> Stream.concat(Stream.of(DELIMITER), createPicture(index).stream()).toList());
    for (int index = 0; index < packets.size(); index++) {
      Packet packet = packets.get(index);
      packet.timestamp += index - findFirstPacket(packet.pictureIndex);
      packet.isMarked |= packet.payload.length < 20;
    }
    assertLosesNothing();
  }

  @Test
  void oneTimestampForTwoPictures() {
    packets.forEach(packet -> packet.timestamp -= packet.pictureIndex % 2 * TICKS_PER_FRAME);
    assertLosesNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void unitsJoinedByStartCodes(int skippedBytes) {
    packetizePictures(
        units -> {
          byte[] joined = H264Units.joinUnits(units);
          return List.of(Arrays.copyOfRange(joined, skippedBytes, joined.length));
        });
    assertLosesNothing();
  }

  @Test
  void fragmentsWithoutTheEndBit() {
    packets.stream()
        .filter(packet -> H264Units.getType(packet.payload) == 28)
        .forEach(packet -> packet.payload[1] = (byte) (packet.payload[1] & ~0x40));
    assertLosesNothing();
  }

  @Test
  void aggregateWithPaddingAndUnitsThatDecodersIgnore() {
    byte[] aggregate = parseHex("780008" + "6742c01eda050664" + "0004" + "68ce3c80" + "000000");
    packetizePictures(
        units -> {
          List<byte[]> sent = new ArrayList<>(units);
          sent.removeIf(H264Units::isParameterSet);
          sent.add(0, units.size() > 2 ? aggregate : parseHex("1e0102"));
          sent.add(createSlice("0c", 251));
          return sent;
        });
    assertLosesNothing();
  }

  @Test
  void parameterSetsOnlyInADamagedPicture() {
    int secondIndex = findFirstPacket(1);
    packets.get(secondIndex - 2).payload = new byte[] {(byte) 0xff};
    selectPacketsFrom(1)
        .filter(packet -> H264Units.isParameterSet(packet.payload))
        .forEach(packet -> packet.payload = new byte[0]);

    sendPackets();

    assertDelivers(IntStream.range(KEYFRAME_INTERVAL, PICTURE_COUNT));
  }

  @Test
  void missingParameterSetsAreNamed() {
    encodePictures(
        index -> createPicture(index).stream().filter(unit -> unit.length > 20).toList());
    assertLosesNothing();
    assertThat(listDiscardDetails()).singleElement().asString().contains("rtp_h264_parameter_sets");
  }

  @Test
  void keyframeGetsOnlyTheParameterSetsOfItsSize() {
    encodePictures(
        index ->
            index == 60
                ? List.of(SECOND_SPS, SECOND_PPS, createSlice("658840", index))
                : createPicture(index));
    assertLosesNothing();
  }

  @Test
  void storedKeyframeHasTheSizeOfTheSetThatItUses() {
    byte[] keyframe =
        H264Units.joinUnits(List.of(SPS, SECOND_SPS, PPS, SECOND_PPS, createSlice("658840", 0)));

    assertThat(VideoCodec.H264.findSize(keyframe)).isEqualTo(new VideoCodec.Size(640, 368));
  }

  @Test
  void intraPictureWithoutAnIdrIsAKeyframe() {
    encodePictures(
        index ->
            index % KEYFRAME_INTERVAL == 0 || index == 35
                ? List.of(SPS, PPS, createSlice("418880", index))
                : createPicture(index));

    sendPackets();

    assertThat(frames).hasSize(PICTURE_COUNT);
    assertThat(frames.stream().filter(VideoFrame::isKeyframe))
        .allMatch(frame -> H264Units.isRandomAccessPoint(H264Units.splitUnits(frame.payload())))
        .extracting(VideoFrame::number)
        .containsExactly(0L, 30L, 60L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherPayloadTypeIsIgnored(boolean hasOwnSequenceNumber) {
    for (int index = 0; index < PICTURE_COUNT; index += 15) {
      int packetIndex = findFirstPacket(index);
      Packet metadata = createPacket(index, parseHex("01800102"));
      metadata.payloadType = 50;
      metadata.isMarked = true;
      metadata.sequence = packets.get(packetIndex).sequence;
      selectPacketsFrom(index).forEach(packet -> packet.sequence += hasOwnSequenceNumber ? 1 : 0);
      packets.add(packetIndex, metadata);
    }
    assertLosesNothing();
    assertThat(listDiscardDetails()).singleElement().asString().contains("payload type 50");
  }

  @ParameterizedTest
  @ValueSource(ints = {-20_000, -500, -3, 1, 500, 20_000})
  void sequenceJumpBetweenPictures(int jump) {
    selectPacketsFrom(40).forEach(packet -> packet.sequence += jump);
    assertLosesNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {-900_000_000, -90_000, 90_000, 900_000_000})
  void timestampJump(int jump) {
    selectPacketsFrom(40).forEach(packet -> packet.timestamp += jump);
    assertLosesNothing();
  }

  @Test
  void strayPacketFarAhead() {
    Packet stray = createPacket(40, parseHex("419a01"));
    stray.sequence = 10_000;
    packets.add(findFirstPacket(40), stray);
    assertLosesNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {96, 97})
  void newSsrcAndPayloadTypeWithoutAPause(int payloadType) {
    selectPacketsFrom(30)
        .forEach(
            packet -> {
              packet.ssrc = 8;
              packet.payloadType = payloadType;
              packet.sequence += 12_345;
            });
    assertLosesNothing();
  }

  @Test
  void newPayloadTypeIsRecognizedBehindADelimiter() {
    encodePictures(
        index -> Stream.concat(Stream.of(DELIMITER), createPicture(index).stream()).toList());
    int firstIndex = findFirstPacket(30);
    packets.subList(firstIndex, firstIndex + 2).clear();
    packets.get(firstIndex).payload =
        parseHex("78000209f0" + "00086742c01eda050664" + "000468ce3c80");
    selectPacketsFrom(30).forEach(packet -> packet.payloadType = 35);
    assertLosesNothing();
  }

  @Test
  void bidirectionalPicturesAreNamed() {
    encodePictures(
        index -> index == 2 ? List.of(createSlice("019e", index)) : createPicture(index));
    assertLosesNothing();
    assertThat(listDiscardDetails()).singleElement().asString().contains("B pictures");
  }

  @Test
  void secondStreamIsDiscarded() {
    for (int index = PICTURE_COUNT - 1; index > 0; index--) {
      Packet other = createPacket(index, parseHex("658880"));
      other.ssrc = 8;
      other.sequence = index;
      packets.add(findFirstPacket(index), other);
    }
    assertLosesNothing();
    assertThat(listDiscardDetails()).singleElement().asString().contains("second stream");
  }

  @Test
  void duplicatesAndReorderingAcrossPictures() {
    Random random = new Random(1);
    for (Packet packet : List.copyOf(packets.subList(20, packets.size()))) {
      Packet copy = createPacket(packet.pictureIndex, packet.payload);
      copy.sequence = packet.sequence;
      copy.isMarked = packet.isMarked;
      copy.pictureIndex += random.nextInt(10);
      packet.pictureIndex += random.nextInt(4);
      packets.add(copy);
    }
    packets.sort((first, second) -> first.pictureIndex - second.pictureIndex);
    assertLosesNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void lossIsOneGapUntilTheNextKeyframe(int packetOffset) {
    packets.remove(findFirstPacket(50) + packetOffset);
    long startUs = nowUs;

    sendPackets();

    assertDelivers(IntStream.range(0, PICTURE_COUNT).filter(index -> index < 50 || index >= 60));
    assertThat(gaps)
        .singleElement()
        .satisfies(
            gap -> {
              assertThat((gap.startUs() - startUs + FRAME_US / 2) / FRAME_US).isEqualTo(49);
              assertThat((gap.endUs() - startUs + FRAME_US / 2) / FRAME_US).isEqualTo(60);
              assertThat(gap.cause()).contains("lost");
            });
  }

  @Test
  void keyframeJustAfterALostPictureIsKept() {
    packets.removeIf(packet -> packet.pictureIndex == 29);

    sendPackets();

    assertDelivers(IntStream.range(0, PICTURE_COUNT).filter(index -> index != 29));
    assertThat(gaps).hasSize(1);
  }

  @Test
  void lostLastPacketIsAGap() {
    packets.remove(packets.size() - 1);

    sendPackets();

    assertDelivers(IntStream.range(0, PICTURE_COUNT - 1));
    assertThat(gaps).isNotEmpty().allMatch(gap -> gap.cause().contains("incomplete"));
  }

  @Test
  void recoveryPointOfALostKeyframeMakesNoOtherPictureAKeyframe() {
    encodePictures(
        index ->
            index % KEYFRAME_INTERVAL == 0
                ? List.of(SPS, PPS, parseHex("060601c480"), createSlice("658880", index))
                : createPicture(index));
    packets.remove(findFirstPacket(31) - 2);

    sendPackets();

    assertDelivers(IntStream.range(0, PICTURE_COUNT).filter(index -> index < 30 || index >= 60));
  }

  @Test
  void keyframeDoesNotGetTheParameterSetsOfTheNextPicture() {
    encodePictures(
        index ->
            index == 1
                ? List.of(parseHex("68ce0bc8"), createSlice("419a", index))
                : createPicture(index));
    assertLosesNothing();
  }

  /**
   * Sends three slices with valid frame numbers, rotated by {@code firstDistance} and then more.
   */
  private void encodeUnorderedSlices(int firstDistance) {
    encodePictures(
        index -> {
          int frameNumber = index % KEYFRAME_INTERVAL % 16;
          return index % KEYFRAME_INTERVAL == 0
              ? List.of(
                  SPS,
                  PPS,
                  createSlice("658884", index),
                  createSlice("654221", index),
                  createSlice("656221", index))
              : List.of(
                  createSlice("41%04x".formatted(0x9a01 | frameNumber << 5), index),
                  createSlice("41%04x".formatted(0x4681 | frameNumber << 3), index),
                  createSlice("41%04x".formatted(0x6681 | frameNumber << 3), index));
        });
    packetizePictures(
        units -> {
          List<byte[]> sent = new ArrayList<>(units);
          int distance = firstDistance + pictures.indexOf(units);
          Collections.rotate(sent.subList(sent.size() - 3, sent.size()), distance);
          return sent;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void slicesInArbitraryOrderAreSorted(int firstDistance) {
    encodeUnorderedSlices(firstDistance);
    assertLosesNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lossOfTheSliceThatIsSentFirstIsAGap(int firstDistance) {
    encodeUnorderedSlices(firstDistance);
    packets.remove(findFirstPacket(50));

    sendPackets();

    assertDelivers(IntStream.range(0, PICTURE_COUNT).filter(index -> index < 50 || index >= 60));
    assertThat(gaps).singleElement().matches(gap -> gap.cause().contains("lost"));
  }

  @Test
  void keyframeWithoutItsFirstSliceDoesNotStartTheStream() {
    packets.subList(2, 5).clear();
    packets.get(0).sequence += 3;
    packets.get(1).sequence += 3;

    sendPackets();

    assertDelivers(IntStream.range(KEYFRAME_INTERVAL, PICTURE_COUNT));
  }

  @Test
  void secondStreamOfTheSameSocketDoesNotReplaceASlowCamera() {
    for (Packet packet : packets) {
      packet.timestamp *= 6;
      packet.pictureIndex *= 6;
    }
    for (int index = 6 * (PICTURE_COUNT - 1); index > 0; index -= 6) {
      for (int copy = 0; copy < 2; copy++) {
        Packet other = createPacket(index - 6, parseHex("658880"));
        other.ssrc = 8;
        other.sequence = index / 3 - copy;
        packets.add(findFirstPacket(index), other);
      }
    }
    assertLosesNothing();
  }

  @Test
  void newSsrcThatOvertakesTheLastPacketLosesNothing() {
    selectPacketsFrom(30).forEach(packet -> packet.ssrc = 8);
    int firstIndex = findFirstPacket(30);
    Collections.rotate(packets.subList(firstIndex - 1, firstIndex + 4), -1);
    assertLosesNothing();
  }

  @Test
  void newPayloadTypeIsRecognizedWithoutParameterSets() {
    packetizePictures(
        units ->
            pictures.indexOf(units) == 0 ? units : units.subList(units.size() - 2, units.size()));
    selectPacketsFrom(30).forEach(packet -> packet.payloadType = 97);
    assertLosesNothing();
  }

  @ParameterizedTest
  @CsvSource({
    "96, 40010c01ffff, H.265",
    "98, 6001001840010c01ffff, H.265",
    "96, 101002009d012a4001, VP8",
    "98, 101002009d012a4001, VP8"
  })
  void otherCodecBetweenTwoKeyframesIsANamedGap(int payloadType, String startHex, String name) {
    List<Packet> changed = packets.subList(findFirstPacket(30), findFirstPacket(60));
    for (Packet packet : changed) {
      packet.payloadType = payloadType;
      packet.payload = parseHex(packet.equals(changed.get(0)) ? startHex : "00010203");
    }

    sendPackets();

    assertDelivers(IntStream.range(0, PICTURE_COUNT).filter(index -> index < 30 || index >= 60));
    assertThat(listDiscardDetails()).singleElement().asString().contains("it is " + name);
    assertThat(gaps).isNotEmpty().allMatch(gap -> gap.cause().contains(name));
  }

  @Test
  void changeToAnUnknownCodecIsAGap() {
    selectPacketsFrom(30)
        .forEach(
            packet -> {
              packet.payloadType = 98;
              packet.payload = new byte[1200];
            });

    sendPackets();

    assertDelivers(IntStream.range(0, 30));
    assertThat(gaps).isNotEmpty().allMatch(gap -> gap.cause().contains("payload type 98"));
  }

  @Test
  void h264AtAVp8InputIsNamed() {
    startVideoInput(new Vp8Depacketizer(List.of(0)));
    packets.stream()
        .filter(packet -> Arrays.equals(packet.payload, SPS))
        .forEach(packet -> packet.payload = parseHex("7800086742c01eda050664"));

    sendPackets();

    assertThat(frames).isEmpty();
    assertThat(listDiscardDetails()).singleElement().asString().contains("it is H.264");
    assertThat(gaps).isNotEmpty().allMatch(gap -> gap.cause().contains("H.264"));
  }

  @Test
  void h265IsNamed() {
    encodePictures(index -> Collections.nCopies(2, parseHex("0201d00412")));

    sendPackets();

    assertThat(frames).isEmpty();
    assertThat(listDiscardDetails()).singleElement().asString().contains("H.265");
    assertThat(gaps).isNotEmpty().allMatch(gap -> gap.cause().contains("H.265"));
    assertThat(gaps.stream().mapToLong(gap -> gap.endUs() - gap.startUs()).sum())
        .isEqualTo((PICTURE_COUNT - 1) * FRAME_US);
  }
}
