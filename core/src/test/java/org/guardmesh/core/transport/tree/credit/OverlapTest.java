package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.FRAME_INTERVAL_MS;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.coding.OverlapCode;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.message.SymbolRequest.Deficit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Symbols that include the previous chunk, at a viewer and at a forwarder. */
class OverlapTest {
  private final TransportFixture node = new TransportFixture();
  private final Stream stream = node.announce(FEED);
  private final List<byte[]> received = new ArrayList<>();
  private final List<TestChunk> chunks = new ArrayList<>();
  private int nextIndex = OverlapCode.MIN_INDEX;

  @ParameterizedTest
  @CsvSource({"4100, 5300", "5300, 4100", "2700, 300", "6720, 6720"})
  void surplusOfTheNextChunkReplacesARequest(int firstLength, int secondLength) {
    startViewing();

    sendNextChunk(firstLength, -1);
    assertThat(received).isEmpty();
    sendNextChunk(secondLength, 1);

    assertReceivedTheLast(2);
    assertThat(takeDeficits()).isEmpty();
  }

  @Test
  void deficitThatTheNextChunkLeavesIsRequestedOnce() {
    startViewing();
    TestChunk first = sendNextChunk(5_000, -2);
    assertThat(takeDeficits()).isEmpty();

    sendNextChunk(5_000, 1);

    assertThat(takeDeficits()).containsOnly(new Deficit(0, first.getSequence(), 1));
    node.sendSymbols(UPSTREAM_ID, first, 0);
    node.runForMs(5);
    assertReceivedTheLast(2);
  }

  @Test
  void oneRepairCompletesAllChunksThatWaitForIt() {
    startViewing();
    TestChunk first = sendNextChunk(5_000, -1);
    sendNextChunk(4_200, 0);
    sendNextChunk(6_000, 0);
    assertThat(received).isEmpty();

    node.sendSymbols(UPSTREAM_ID, first, 2);
    node.runForMs(5);

    assertReceivedTheLast(3);
  }

  @Test
  void symbolsOfACompleteChunkRepairThePreviousOne() {
    startViewing();
    TestChunk first = sendNextChunk(5_000, -1);
    TestChunk second = addChunk(5_200);
    node.sendChunk(second);

    sendOverlapping(second, 1);
    node.runForMs(5);

    assertThat(received).containsExactly(second.getData(), first.getData());
  }

  @Test
  void chunkAfterAnUnobtainableOneIsRequestedInFull() {
    startViewing();
    addChunk(5_000);
    TestChunk second = sendNextChunk(5_000, 0);

    node.runForMs(500);

    assertThat(takeDeficits()).contains(new Deficit(0, second.getSequence(), 4));
  }

  @ParameterizedTest
  @CsvSource({"5, false", "30, true"})
  void forwarderOverlapsOnlyOnALoadedChannel(int loadPercent, boolean isExpected) {
    startForwarding(loadPercent);

    node.sendChunks(3, 1);

    assertThat(node.takeMessages(Symbol.class))
        .isNotEmpty()
        .allMatch(symbol -> symbol.isOverlapping() == isExpected);
  }

  @Test
  void keyframesSuccessorAndRepairsDoNotOverlap() {
    startForwarding(30);
    node.sendChunk(node.createChunk(FEED, 0, 3, 4, true));
    node.runForMs(FRAME_INTERVAL_MS);
    node.sendChunks(4, 1);
    List<Symbol> symbols = new ArrayList<>(node.takeMessages(Symbol.class));
    node.sendChunks(5, 1);
    node.takeMessages(Symbol.class);

    node.send(DOWNSTREAM_ID, Requests.createNamed(OWN_ID, new Deficit(0, 5, 2)));
    node.runForMs(20);

    symbols.addAll(node.takeMessages(Symbol.class));
    assertThat(symbols).map(symbol -> symbol.getBurst().chunk().sequence()).contains(3, 4, 5);
    assertThat(symbols).noneMatch(Symbol::isOverlapping);
  }

  private void startForwarding(int loadPercent) {
    node.setLoadPercent(loadPercent);
    node.sendChunks(0, 3);
    node.send(DOWNSTREAM_ID, Requests.createRouted(3, DOWNSTREAM_ID));
    node.runForMs(20);
    node.takeMessages(Symbol.class);
  }

  private void startViewing() {
    stream.subscribe(chunk -> received.add(chunk.getData()));
    node.sendChunks(0, 1);
    chunks.add(node.createChunk(0, 4));
    node.sendChunk(addChunk(5_000));
    node.runForMs(FRAME_INTERVAL_MS);
    sendNextChunk(4_500, 0);
    assertReceivedTheLast(1);
    takeDeficits();
  }

  private TestChunk addChunk(int length) {
    ChunkHeader base = node.createChunk(chunks.size(), 1).header();
    TestChunk chunk =
        new TestChunk(
            FEED,
            new ChunkHeader(
                base.level(),
                base.sequence(),
                length,
                false,
                false,
                false,
                base.sourceTimeUs(),
                base.baseRank()));
    chunks.add(chunk);
    return chunk;
  }

  /** Sends {@code surplusCount} more overlapping symbols than the new chunk has parts. */
  private TestChunk sendNextChunk(int length, int surplusCount) {
    TestChunk chunk = addChunk(length);
    sendOverlapping(chunk, chunk.header().getSymbolCount() + surplusCount);
    node.runForMs(FRAME_INTERVAL_MS);
    return chunk;
  }

  private void sendOverlapping(TestChunk chunk, int count) {
    TestChunk previous = chunks.get(chunk.getSequence() - 1);
    ErasureCode code = new ErasureCode(previous.getData(), previous.header().getSymbolCount());
    int size = Math.max(previous.header().getSymbolBytes(), chunk.header().getSymbolBytes());
    for (int remaining = count - 1; remaining >= 0; remaining--) {
      int index = nextIndex++;
      byte[] payload = OverlapCode.addPreviousTerm(chunk.getPayload(index), code, index, size);
      Symbol plain = node.createSymbol(UPSTREAM_ID, chunk, index, remaining, payload);
      node.send(UPSTREAM_ID, new Symbol(plain.getBurst(), index, remaining, 0, true, payload));
    }
  }

  private void assertReceivedTheLast(int count) {
    List<TestChunk> expected = chunks.subList(chunks.size() - count, chunks.size());
    assertThat(received).endsWith(expected.stream().map(TestChunk::getData).toArray(byte[][]::new));
    received.clear();
  }

  private List<Deficit> takeDeficits() {
    return node.takeMessages(SymbolRequest.class).stream()
        .flatMap(request -> request.deficits().stream())
        .toList();
  }
}
