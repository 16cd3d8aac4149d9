package org.guardmesh.core.transport.tree.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TreeFixture.STREAM;
import static org.guardmesh.core.transport.TreeFixture.createForwarderAdvert;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.transport.TestStream;
import org.guardmesh.core.transport.TreeFixture;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.tree.StreamParts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The bursts of a forwarder of voice, as its child hears them. */
class TreePolicyTest {

  private final TreeFixture node = new TreeFixture(1, 2, MediaProfile.VOICE);
  private final List<Symbol> sent = new ArrayList<>();
  private ForwardingEngine.StreamQueue queue;

  private TreePolicy policy;
  private int nextSequence;

  @BeforeEach
  void createForwarder() {
    StreamParts parts = node.createParts((egress, nowUs) -> createForwarderAdvert(48, 2, 0));
    queue = parts.queue();
    Leases leases = new Leases();
    leases.renew(Egress.RADIO, node.getNowUs(), node.context.getRandom());
    policy = new TreePolicy(parts, leases);
    node.stacks.get(1).link().register(Symbol.TYPE, (sender, symbol) -> sent.add(symbol));
  }

  @Test
  void chunkIsSentOnceWhileTheLeaseLasts() {
    forwardChunk(addChunk(), 0);
    node.network.runForMs(1_000);
    forwardChunk(addChunk(), 0);

    assertThat(sent).extracting(symbol -> symbol.getBurst().chunk().sequence()).containsExactly(0);
  }

  @Test
  void chunkThatThisNodeHasPutOnTheAnypathIsNotSentAgain() {
    Chunk chunk = addChunk();
    chunk.markAnypathOrigin();

    forwardChunk(chunk, 0);

    assertThat(sent).isEmpty();
  }

  @Test
  void advertOmitsAChunkUntilItIsSent() {
    forwardChunk(addChunk(), 0);
    forwardChunk(addChunk(), 0);
    Advert advert = new Advert(STREAM, 0, 0, true, true, true, 2, 0b11, -1, 0);

    policy.onComplete(addChunk(), node.getNowUs());
    assertThat(advert.omitChunks(queue::isQueued))
        .isEqualTo(new Advert(STREAM, 0, 0, true, true, true, 1, 0b1, -1, 0));

    node.network.runForMs(50);
    assertThat(advert.omitChunks(queue::isQueued)).isEqualTo(advert);
  }

  @Test
  void overheardChunkIsSkippedUnlessASkipHasCausedARepair() {
    Chunk skipped = addChunk();
    forwardChunk(skipped, 5);
    assertThat(sent).isEmpty();

    policy.onRepairRequest(skipped, node.getNowUs());
    forwardChunk(addChunk(), 5);

    assertThat(sent).isNotEmpty();
  }

  private Chunk addChunk() {
    return TestStream.addChunk(
        node.store, 0, nextSequence++, new byte[100], false, node.getNowUs(), node.getNowUs());
  }

  private void forwardChunk(Chunk chunk, int heardSymbolCount) {
    policy.onComplete(chunk, node.getNowUs());
    IntStream.range(0, heardSymbolCount).forEach(index -> chunk.countHeardSymbol());
    node.network.runForMs(50);
  }
}
