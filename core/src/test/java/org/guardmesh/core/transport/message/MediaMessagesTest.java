package org.guardmesh.core.transport.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.OverloadNotice;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.testing.MessageAssertions;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MediaMessagesTest {
  private static final long FEED = StreamId.create(0xfedc, -1, -1, MediaProfile.VIDEO);
  private static final long RANK = FlowRank.create(FlowClass.BASE, FlowRank.MAX_START, 0xfedc);
  private static final int LAST_SEQUENCE = Advert.MAX_SEQUENCE - 1;
  private static final Custody CUSTODY =
      new Custody(CommandPath.RESEND, new int[] {2, 3, 4, 5, 6, 0xffff}, 300, 200, true);
  private static final PartAcknowledgement ACKNOWLEDGEMENT =
      new PartAcknowledgement(
          0xabcdef, 2, 3, 100, 1L << 48 | 0b101, new int[] {1 << 5 | 0b10010, 47 << 5 | 1});

  static List<Message> listMessages() {
    return List.of(
        createSymbol(FEED, ChunkHeader.MAX_BYTES, 200, CUSTODY, ""),
        createSymbol(FEED | 1, 100, 0, null, "stewards"),
        new Symbol(
            createSymbol(FEED, 1, 0, null, "").getBurst(),
            255,
            9,
            255,
            true,
            new byte[ChunkHeader.MAX_SYMBOL_BYTES]),
        new AnypathFrame(
            0xffff,
            255,
            AnypathFrame.MAX_RETRY_COUNT,
            AnypathFrame.MAX_GENERATION,
            createSymbol(FEED, 3_000, 2, null, ""),
            List.of(ACKNOWLEDGEMENT)),
        new AnypathFrame(0, 0, 0, 0, null, List.of(ACKNOWLEDGEMENT, ACKNOWLEDGEMENT)),
        new SymbolRequest(
            FEED,
            7,
            true,
            false,
            SymbolRequest.MAX_ATTEMPT_COUNT,
            0xffff,
            List.of(new SymbolRequest.Deficit(2, LAST_SEQUENCE, 5)),
            Advert.MAX_SEQUENCE,
            List.of(3, 4)),
        new SymbolRequest(FEED, 0, false, true, 0, 0, List.of(), -1, List.of()),
        createKeyframeSymbol(FEED, true),
        new RankReport(FEED, LAST_SEQUENCE, 48, RankReport.NO_CORRIDOR, 0xffff),
        new Prune(FEED, true),
        new OffloadRequest(FEED, RANK, OffloadRequest.MAX_BYTES_PER_SECOND),
        new OffloadGrant(FEED, 1L << 47, true, OffloadGrant.MAX_PARITY_PERCENT),
        new OffloadSymbol(FEED, Integer.MAX_VALUE, 1 << 30, 128, new byte[1400]),
        new Status(new Advert(FEED, 1, 2, true, false, false, -1, 0, -1, 0), 1_200_000),
        new Status(new Advert(FEED, 1, 2, false, true, false, 5, 3, 4, 800_000), 0),
        new Join(FEED, 2, true, Advert.MAX_SEQUENCE, List.of(1)),
        new Join(FEED, 2, false, -1, List.of()),
        new RepairRequest(FEED, 2, 1, LAST_SEQUENCE, 5),
        new Solicit(FEED, 9, true, false),
        new Solicit(FEED, 9, false, true),
        new Handoff(FEED, 1, 9, CUSTODY),
        new LimitReport(FEED, FlowRank.MAX_LEVEL, true),
        new Announcement(
            FEED,
            3,
            Announcement.Phase.ENDED,
            "vp8",
            5,
            true,
            RANK,
            2_000_000,
            Announcement.Refusal.ALL,
            true,
            true),
        new OverloadNotice(RANK));
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void survivesARoundTrip(Message message) {
    MessageAssertions.assertRoundTrip(message);
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void corruptCopyIsRejectedOrWellFormed(Message message) {
    for (int seed = 0; seed < 300; seed++) {
      MessageAssertions.assertCorruptionIsHandled(message, seed);
    }
  }

  @Test
  void anypathFrameKeepsTheFirstAcknowledgementsThatFitADatagram() {
    List<PartAcknowledgement> acknowledgements =
        IntStream.range(0, 50)
            .mapToObj(tag -> new PartAcknowledgement(tag, 0, 0, 9, 1, new int[0]))
            .toList();

    byte[] bytes =
        MessageAssertions.encode(
            new AnypathFrame(
                1,
                1,
                0,
                0,
                createSymbol(FEED, ChunkHeader.MAX_BYTES, 0, null, ""),
                acknowledgements));

    assertThat(bytes.length).isBetween(Message.MAX_BODY_BYTES - 5, Message.MAX_BODY_BYTES);
    assertThat(decodeFrame(bytes).acknowledgements())
        .extracting(PartAcknowledgement::streamTag)
        .startsWith(0, 1)
        .isSorted();
  }

  @Test
  void anypathFrameWithACodedSymbolIsRejected() {
    byte[] bytes =
        MessageAssertions.encode(
            new AnypathFrame(1, 1, 0, 0, createSymbol(FEED, 3_000, 3, null, ""), List.of()));

    assertThatThrownBy(() -> decodeFrame(bytes)).isInstanceOf(MalformedException.class);
  }

  @Test
  void largestRecodedSymbolFitsADatagram() {
    assertThat(MessageAssertions.encode(createKeyframeSymbol(FEED, true)))
        .hasSizeLessThanOrEqualTo(Message.MAX_BODY_BYTES);
  }

  @Test
  void recodedSymbolOfAnythingButAVideoKeyframeIsRejected() {
    for (Symbol symbol :
        List.of(
            createKeyframeSymbol(StreamId.toPreviews(FEED), true),
            createKeyframeSymbol(FEED, false))) {
      WireReader reader = new WireReader(MessageAssertions.encode(symbol));
      assertThatThrownBy(() -> Symbol.TYPE.decoder().decode(reader))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("keyframe");
    }
  }

  @Test
  void anypathFrameWithARecodedSymbolIsRejected() {
    byte[] bytes =
        MessageAssertions.encode(
            new AnypathFrame(1, 1, 0, 0, createKeyframeSymbol(FEED, true), List.of()));

    assertThatThrownBy(() -> decodeFrame(bytes)).hasMessageStartingWith("anypath part is recoded");
  }

  @Test
  void acknowledgementNamesWholeAndPartialChunksWithinItsRange() {
    assertThat(IntStream.of(101, 100, 99, 98, 97, 53, 52, 51, 36).map(ACKNOWLEDGEMENT::getParts))
        .containsExactly(0, 31, 0b10010, 31, 0, 1, 31, 0, 0);
  }

  @Test
  void feedItsPreviewsAndATalkerOfOneBootAreDistinctStreams() {
    long talker = StreamId.create(0xfedc, -1, -1, MediaProfile.VOICE);
    List<Long> ids = List.of(FEED, StreamId.toPreviews(FEED), talker);

    assertThat(ids)
        .map(StreamId::getProfile)
        .containsExactly(MediaProfile.VIDEO, MediaProfile.PREVIEW, MediaProfile.VOICE);
    assertThat(ids).map(StreamId::getSource).containsOnly(0xfedc);
    assertThat(ids).map(StreamId::getTag).doesNotHaveDuplicates();
    assertThat(ids).allMatch(id -> StreamId.isSameBoot(id, FEED));
  }

  private static AnypathFrame decodeFrame(byte[] bytes) {
    return AnypathFrame.TYPE.decoder().decode(new WireReader(bytes));
  }

  private static Symbol createSymbol(
      long stream, int length, int index, Custody custody, String label) {
    ChunkHeader header =
        new ChunkHeader(FlowRank.BASE_LEVEL, 1_000, length, false, true, false, 1L << 40, RANK);
    Advert advert = new Advert(stream, 48, 0, false, false, true, 1_000, -1, 990, 8_000);
    return new Symbol(
        new BurstHeader(advert, header, -5, 3, custody, label),
        index,
        4,
        255,
        new byte[header.getSymbolBytes()]);
  }

  private static Symbol createKeyframeSymbol(long stream, boolean isKeyframe) {
    int length = isKeyframe ? ChunkHeader.MAX_KEYFRAME_BYTES : ChunkHeader.MAX_BYTES;
    ChunkHeader header =
        new ChunkHeader(
            FlowRank.BASE_LEVEL, LAST_SEQUENCE, length, isKeyframe, true, true, 1L << 60, RANK);
    Advert advert =
        new Advert(stream, 48, 0, false, false, true, LAST_SEQUENCE, -1, LAST_SEQUENCE, 8_000);
    int count = header.getSymbolCount();
    return new Symbol(
        new BurstHeader(advert, header, -5, 3, null, ""),
        new Recoding(count, true, 300, 0xffff, count, new int[] {2, 3, 4}, new byte[count]),
        new byte[header.getSymbolBytes()]);
  }
}
