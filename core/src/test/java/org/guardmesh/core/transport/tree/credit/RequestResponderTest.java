package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;
import static org.guardmesh.core.transport.TransportFixture.SIBLING_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.message.SymbolRequest.Deficit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers of a node that has overheard chunks 0 to 2, of which the first is a keyframe. */
class RequestResponderTest {
  private final TransportFixture node = new TransportFixture();

  @BeforeEach
  void overhearChunks() {
    node.sendChunks(0, 3);
  }

  @Test
  void holderOfAStalledIncompleteChunkSharesItsSymbolsOnce() {
    TestChunk incomplete = node.createChunk(20, 4);
    node.sendSymbols(UPSTREAM_ID, incomplete, 1, 77);
    node.runForMs(100);
    List<List<Integer>> answers = new ArrayList<>();

    for (int attempt = 0; attempt < 3; attempt++) {
      node.send(DOWNSTREAM_ID, Requests.createOpen(new Deficit(0, 20, 2)));
      node.runForMs(200);
      List<Symbol> symbols = node.takeMessages(Symbol.class);
      symbols.forEach(
          symbol ->
              assertThat(symbol.getPayload()).isEqualTo(incomplete.getPayload(symbol.getIndex())));
      answers.add(symbols.stream().map(Symbol::getIndex).toList());
    }

    assertThat(answers).containsExactly(List.of(), List.of(1, 77), List.of());
  }

  @Test
  void namedSupplierSendsExactlyTheDeficitsAtOnce() {
    node.send(
        DOWNSTREAM_ID, Requests.createNamed(OWN_ID, new Deficit(0, 1, 2), new Deficit(0, 2, 1)));
    node.runForMs(10);

    assertThat(takeSequences()).containsExactly(1, 1, 2);
  }

  @Test
  void deficitIsCappedAtTheSizeOfTheChunk() {
    node.send(
        DOWNSTREAM_ID,
        Requests.createNamed(OWN_ID, new Deficit(0, 1, ChunkHeader.MAX_SYMBOL_COUNT)));
    node.runForMs(100);

    assertThat(node.takeMessages(Symbol.class))
        .extracting(Symbol::getIndex)
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @Test
  void requestToAnotherSupplierOrForAMissingChunkIsNotAnswered() {
    node.send(DOWNSTREAM_ID, Requests.createNamed(SIBLING_ID, new Deficit(0, 1, 2)));
    node.send(
        DOWNSTREAM_ID,
        Requests.createNamed(
            OWN_ID, new Deficit(0, 3, 2), new Deficit(1, 1, 2), new Deficit(0, 2, 0)));
    node.runForMs(200);

    assertThat(takeSequences()).isEmpty();
  }

  @Test
  void expiredChunkIsNotSent() {
    node.runForMs(1_400);

    node.send(DOWNSTREAM_ID, Requests.createNamed(OWN_ID, new Deficit(0, 2, 1)));
    node.runForMs(100);

    assertThat(takeSequences()).isEmpty();
  }

  @Test
  void openRequestIsAnsweredAfterAnElection() {
    node.send(DOWNSTREAM_ID, Requests.createOpen(new Deficit(0, 1, 2)));
    node.runForMs(5);
    assertThat(takeSequences()).isEmpty();

    node.runForMs(60);

    assertThat(takeSequences()).containsExactly(1, 1);
  }

  @Test
  void holderYieldsToAnAnswerThatItOverhears() {
    node.send(DOWNSTREAM_ID, Requests.createOpen(new Deficit(0, 1, 2)));
    node.runForMs(2);

    node.sendSymbols(SIBLING_ID, node.createChunk(1, 4), 9);
    node.runForMs(200);

    assertThat(takeSequences()).isEmpty();
  }

  @Test
  void electionFavorsUrgencyTheOldestChunkAndAShallowerHolder() {
    List<Deficit> held = List.of(new Deficit(0, 1, 1));
    long usualUs = measureDelayUs(Requests.createOpen(held.get(0)));

    assertThat(
            measureDelayUs(
                new SymbolRequest(FEED, 0, true, true, 0, Requests.DEPTH, held, -1, List.of())))
        .isLessThan(usualUs);
    assertThat(measureDelayUs(Requests.createOpen(new Deficit(0, 9, 1), held.get(0))))
        .isGreaterThan(usualUs);
    assertThat(measureDelayUs(new SymbolRequest(FEED, 0, true, false, 0, 0, held, -1, List.of())))
        .isGreaterThan(usualUs);
    assertThat(
            measureDelayUs(
                new SymbolRequest(
                    FEED, SIBLING_ID, true, false, 0, Requests.DEPTH, held, -1, List.of())))
        .isGreaterThan(usualUs);
  }

  @Test
  void urgentOrRepeatedRequestGetsASpareSymbol() {
    node.send(
        DOWNSTREAM_ID,
        new SymbolRequest(
            FEED, OWN_ID, false, true, 0, 0, List.of(new Deficit(0, 1, 1)), -1, List.of()));
    node.send(
        DOWNSTREAM_ID,
        new SymbolRequest(
            FEED, OWN_ID, false, false, 3, 0, List.of(new Deficit(0, 2, 1)), -1, List.of()));
    node.runForMs(100);

    assertThat(takeSequences()).containsExactly(1, 1, 2, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void starvedRequesterGetsTheChunkThatItCanContinueFrom(int nextSequence) {
    node.send(
        DOWNSTREAM_ID,
        new SymbolRequest(FEED, OWN_ID, false, false, 0, 0, List.of(), nextSequence, List.of()));
    node.runForMs(100);

    assertThat(takeSequences()).hasSize(4).containsOnly(nextSequence);
  }

  @Test
  void requesterWhoseNextChunkHasExpiredGetsTheNewest() {
    node.sendChunks(3, 12);

    node.send(
        DOWNSTREAM_ID,
        new SymbolRequest(FEED, OWN_ID, false, false, 0, 0, List.of(), 1, List.of()));
    node.runForMs(100);

    assertThat(takeSequences()).containsOnly(14);
  }

  @Test
  void repairsAreLimitedHoweverManyRequestsArrive() {
    for (int sequence = 3; sequence < 7; sequence++) {
      node.sendChunk(node.createChunk(sequence, 4));
      node.runForMs(20);
      takeSequences();
      for (int count = 0; count < 100; count++) {
        node.send(DOWNSTREAM_ID, Requests.createNamed(OWN_ID, new Deficit(0, sequence, 4)));
        node.runForMs(10);
      }
    }

    assertThat(takeSequences())
        .as("symbols for the last second's 400 requested")
        .hasSizeBetween(20, 80);
  }

  @Test
  void holderWithAPoorLinkAnswersOnlyARequestThatHasBeenRepeated() {
    node.setLoss(SIBLING_ID, 0.45);
    node.runForMs(30_000);
    node.setLoss(SIBLING_ID, 0);
    node.sendChunk(node.createChunk(3, 4));
    node.runForMs(10);

    node.send(SIBLING_ID, Requests.createOpen(new Deficit(0, 3, 1)));
    node.runForMs(100);
    assertThat(takeSequences()).isEmpty();
    node.send(
        SIBLING_ID,
        new SymbolRequest(
            FEED, 0, true, false, 6, 0, List.of(new Deficit(0, 3, 1)), -1, List.of()));
    node.runForMs(100);

    assertThat(takeSequences()).containsOnly(3);
  }

  @Test
  void eachOfSeveralPendingRequestsIsAnswered() {
    node.send(DOWNSTREAM_ID, Requests.createOpen(new Deficit(0, 0, 1)));
    node.send(SIBLING_ID, Requests.createOpen(new Deficit(0, 1, 1)));
    node.send(DOWNSTREAM_ID, Requests.createNamed(OWN_ID, new Deficit(0, 2, 1)));
    node.runForMs(100);

    assertThat(takeSequences()).startsWith(2).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void requestThatCrossesItsAnswerAddsNoSymbols() {
    node.send(DOWNSTREAM_ID, Requests.createNamed(OWN_ID, new Deficit(0, 2, 4)));
    node.runForMs(1);

    node.send(SIBLING_ID, Requests.createNamed(OWN_ID, new Deficit(0, 2, 4)));
    node.runForMs(100);

    assertThat(takeSequences()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"100, true", "1000, false"})
  void starvedNeighborGetsAChunkThatArrivesSoonAfterItsRequest(int delayMs, boolean isAnswered) {
    node.send(
        DOWNSTREAM_ID,
        new SymbolRequest(FEED, 0, true, false, 0, Requests.DEPTH, List.of(), 3, List.of()));
    node.runForMs(delayMs);

    node.sendChunks(3, 1);

    assertThat(takeSequences().contains(3)).isEqualTo(isAnswered);
  }

  /** Returns the time until the first answer, at a fresh node with the same random numbers. */
  private static long measureDelayUs(SymbolRequest request) {
    TransportFixture holder = new TransportFixture();
    holder.sendChunks(0, 3);
    long startUs = holder.getNowUs();
    holder.send(DOWNSTREAM_ID, request);
    holder.runForMs(100);
    return holder.takeSent(Symbol.class).get(0).timeUs() - startUs;
  }

  private List<Integer> takeSequences() {
    return node.takeMessages(Symbol.class).stream()
        .map(symbol -> symbol.getBurst().chunk().sequence())
        .toList();
  }
}
