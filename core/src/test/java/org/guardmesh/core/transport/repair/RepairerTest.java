package org.guardmesh.core.transport.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TreeFixture.STREAM;
import static org.guardmesh.core.transport.TreeFixture.createForwarderAdvert;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.OverloadNotice;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.TestStream;
import org.guardmesh.core.transport.TreeFixture;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.custody.CustodyOffers;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.BurstHeader;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.RepairRequest;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.tree.StreamParts;
import org.junit.jupiter.api.Test;

class RepairerTest {
  /** A leaf that needs every chunk from 0 on, and what its neighbors hear of it. */
  private static final class Subscriber implements TreeDemand {
    private final TreeFixture node;
    private final Grant grant;
    private final Repairer repairer;
    private final List<RepairRequest> requests = new ArrayList<>();
    private final List<Solicit> solicits = new ArrayList<>();

    private boolean isPresent = true;

    Subscriber(long seed) {
      node = new TreeFixture(seed, 4);
      StreamParts parts = node.createParts((egress, nowUs) -> createForwarderAdvert(0, 0, 0));
      grant = parts.grant();
      repairer = new Repairer(parts, node.upstreams, this);
      repairer.require(0, false);
      LinkLayer observer = node.stacks.get(1).link();
      observer.register(RepairRequest.TYPE, (sender, request) -> requests.add(request));
      observer.register(Solicit.TYPE, (sender, solicit) -> solicits.add(solicit));
    }

    Upstream addAdvert(int deviceId, Advert advert) {
      Upstream entry = node.addAdvert(deviceId, advert);
      repairer.scan(node.getNowUs());
      return entry;
    }

    /** Adds the first chunk, with the symbols at {@code indexes} of its five. */
    Chunk addPartialChunk(int... indexes) {
      Advert advert = createForwarderAdvert(0, 0, 0);
      Neighbor sender = addAdvert(2, advert).getNeighbor();
      long nowUs = node.getNowUs();
      ChunkHeader header =
          new ChunkHeader(
              FlowRank.BASE_LEVEL, 0, ChunkHeader.MAX_BYTES, false, false, false, nowUs, 0);
      BurstHeader burst = new BurstHeader(advert, header, nowUs, 0, null, "");
      Chunk chunk = node.store.findOrAdd(0, 0, nowUs);
      for (int index : indexes) {
        chunk.addSymbol(sender, new Symbol(burst, index, 0, 0, new byte[0]), nowUs, 1_000_000);
      }
      repairer.onSymbol(chunk, nowUs, nowUs);
      return chunk;
    }

    void completeChunk(int sequence) {
      repairer.onComplete(
          TestStream.addChunk(
              node.store, 0, sequence, new byte[1], false, node.getNowUs(), node.getNowUs()));
    }

    void runForMs(long durationMs) {
      node.network.runForMs(durationMs);
    }

    @Override
    public boolean hasChildren(long nowUs) {
      return false;
    }

    @Override
    public boolean isPresent(long nowUs) {
      return isPresent;
    }

    @Override
    public boolean needsParent(long nowUs) {
      return isPresent;
    }
  }

  @Test
  void offeredChunkIsFetchedFromItsCustodianWithoutAnyDemand() {
    Subscriber candidate = new Subscriber(1);
    candidate.isPresent = false;
    candidate.addAdvert(3, createForwarderAdvert(0, 0, -1));
    Chunk chunk = candidate.addPartialChunk(0, 1);
    CustodyOffers.offer(chunk, candidate.node.getNeighbor(3));
    candidate.repairer.onSymbol(chunk, candidate.node.getNowUs(), candidate.node.getNowUs());

    candidate.runForMs(10);

    assertThat(candidate.requests).startsWith(new RepairRequest(STREAM, 3, 0, 0, 3));
  }

  @Test
  void asksForExactlyTheMissingSymbols() {
    Subscriber subscriber = new Subscriber(1);
    subscriber.addPartialChunk(0, 1, 1, 4);

    subscriber.runForMs(100);

    assertThat(subscriber.requests).startsWith(new RepairRequest(STREAM, 2, 0, 0, 2));
  }

  @Test
  void unansweredRequestsRotateAmongHoldersAndEndAtTheDeadline() {
    Subscriber subscriber = new Subscriber(1);
    subscriber.addAdvert(2, createForwarderAdvert(0, 0, 0));
    subscriber.addAdvert(3, createForwarderAdvert(0, 0, 0));

    subscriber.runForMs(1_500);
    assertThat(subscriber.requests.subList(0, 2))
        .extracting(RepairRequest::holder)
        .containsExactlyInAnyOrder(2, 3);
    int sentCount = subscriber.requests.size() + subscriber.solicits.size();
    assertThat(sentCount).isLessThan(40);

    subscriber.runForMs(1_500);
    assertThat(subscriber.requests.size() + subscriber.solicits.size()).isEqualTo(sentCount);
  }

  @Test
  void uplinkRequestsBackOffAfterEveryAttempt() {
    Subscriber subscriber = new Subscriber(1);
    TreeFixture node = subscriber.node;
    List<Long> timesUs = new ArrayList<>();
    node.bootRelay()
        .register(RepairRequest.TYPE, (sender, request) -> timesUs.add(node.getNowUs()));
    Advert advert = createForwarderAdvert(0, 0, 0);
    node.store.mergeAdvert(advert, node.getNowUs());

    for (int timeMs = 0; timeMs < 1_500; timeMs += 100) {
      node.upstreams.onAdvert(
          node.link.findNeighbor(Medium.UPLINK, TreeFixture.RELAY_ID),
          advert,
          TreeFixture.OWN_ID,
          node.getNowUs());
      subscriber.repairer.scan(node.getNowUs());
      subscriber.runForMs(100);
    }

    assertThat(timesUs).hasSize(4);
    assertThat(timesUs.get(1) - timesUs.get(0)).isGreaterThanOrEqualTo(75_000);
    assertThat(timesUs.get(2) - timesUs.get(1)).isGreaterThanOrEqualTo(150_000);
    assertThat(timesUs.get(3) - timesUs.get(2)).isGreaterThanOrEqualTo(300_000);
  }

  @Test
  void chunkThatNoNeighborHoldsIsSolicitedAndNotRequested() {
    Subscriber subscriber = new Subscriber(1);
    subscriber.completeChunk(1);
    subscriber.addAdvert(2, new Advert(STREAM, 0, 0, true, true, true, 1, 0, -1, 0));

    subscriber.runForMs(200);

    assertThat(subscriber.requests).isEmpty();
    assertThat(subscriber.solicits).extracting(Solicit::sequence).containsOnly(0);
  }

  @Test
  void refusedOrUnwatchedStreamIsNotRepaired() {
    Subscriber refused = new Subscriber(1);
    Subscriber unwatched = new Subscriber(1);
    refused
        .node
        .stacks
        .get(1)
        .link()
        .broadcast(
            Medium.RADIO,
            TrafficClass.SIGNAL,
            new OverloadNotice(refused.grant.getBaseRank()),
            Timer.NEVER);
    refused.grant.chargeSignal(refused.node.getNeighbor(2), 0);
    refused.runForMs(30);
    unwatched.isPresent = false;

    for (Subscriber subscriber : List.of(refused, unwatched)) {
      subscriber.addAdvert(2, createForwarderAdvert(0, 0, 3));
      subscriber.runForMs(400);
      assertThat(subscriber.requests).isEmpty();
      assertThat(subscriber.solicits).isEmpty();
    }
  }

  @Property(tries = 30, seed = "1")
  void everyHeldChunkIsFetchedFromAHolderDespiteLostAnswers(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Subscriber subscriber = new Subscriber(seed);
    Map<Integer, Advert> adverts = new TreeMap<>();
    for (int deviceId = 2; deviceId <= 4; deviceId++) {
      adverts.put(
          deviceId,
          new Advert(STREAM, 0, 0, true, true, true, random.nextInt(12), random.nextInt(), -1, 0));
    }

    for (int timeMs = 0; timeMs < 800; timeMs++) {
      adverts.forEach(subscriber::addAdvert);
      subscriber.runForMs(1);
      for (RepairRequest request : subscriber.requests) {
        assertThat(adverts.get(request.holder()).holds(request.sequence())).isTrue();
        assertThat(subscriber.node.store.findComplete(0, request.sequence())).isNull();
        if (random.nextBoolean()) {
          subscriber.completeChunk(request.sequence());
        }
      }
      subscriber.requests.clear();
    }

    assertThat(IntStream.range(0, 12))
        .allMatch(
            sequence ->
                (subscriber.node.store.findComplete(0, sequence) != null)
                    == adverts.values().stream().anyMatch(advert -> advert.holds(sequence)));
  }
}
