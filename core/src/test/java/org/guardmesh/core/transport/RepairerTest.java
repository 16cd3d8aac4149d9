package org.guardmesh.core.transport;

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
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class RepairerTest {
  /** A node that needs every chunk from 0 on, and what its neighbors hear of it. */
  private static final class Subscriber implements Stream.Consumer {
    private final TreeFixture node;
    private final CommandGradient gradient;
    private final Audience audience;
    private final Grant grant;
    private final RequestBudget budget;
    private final Repairer repairer;
    private final List<RepairRequest> requests = new ArrayList<>();
    private final List<Solicit> solicits = new ArrayList<>();

    Subscriber(long seed) {
      node = new TreeFixture(seed, 4);
      gradient = new CommandGradient(node.context, node.link);
      NodeContext context = node.context;
      RoutingService routing =
          new RoutingService(context, node.link, TestNetwork.createSilentListener());
      ChannelTiming timing = new ChannelTiming(context, node.link);
      CommandSites sites =
          new CommandSites(
              context, node.link, routing.getFlooder(), gradient, node.stacks.get(0).keyring());
      budget = timing.getRequestBudget();
      grant = new Grant(STREAM, new RadioAirtime(context, node.link), routing.getRouter());
      audience = new Audience(new Leases(), grant, sites, FlowRank.MAX_LAYER);
      audience.setConsumer(this);
      repairer =
          new Repairer(
              context,
              new StreamState(STREAM, false, node.store, node.getNowUs()),
              node.store,
              node.upstreams,
              audience,
              grant,
              new Signaler(context, node.link, timing, MediaProfile.VIDEO),
              timing);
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

    /** Adds the first chunk of {@code layer}, with the symbols at {@code indexes} of its five. */
    Chunk addPartialChunk(int layer, int... indexes) {
      Advert advert = createForwarderAdvert(0, 0, 0);
      Neighbor sender = addAdvert(2, advert).getNeighbor();
      long nowUs = node.getNowUs();
      ChunkHeader header =
          new ChunkHeader(
              FlowRank.getFrameLevel(layer, 0),
              0,
              ChunkHeader.MAX_BYTES,
              false,
              false,
              false,
              false,
              nowUs,
              0);
      BurstHeader burst = new BurstHeader(advert, header, nowUs, 0, 0, null, "");
      Chunk chunk = node.store.findOrAdd(layer, 0, nowUs);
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
    public void onChunk(Chunk chunk) {}

    @Override
    public void onStarved() {}

    @Override
    public boolean canUseChunks() {
      return true;
    }
  }

  @Test
  void leafRepairsEnhancementOnlyAheadOfItsPlayout() {
    Subscriber subscriber = new Subscriber(1);
    Chunk overtaken = subscriber.addPartialChunk(1, 0);
    subscriber.runForMs(2);
    subscriber.addPartialChunk(2, 0);

    subscriber.node.store.onFramePlayed(overtaken.getCaptureUs() + 1_000);
    subscriber.runForMs(100);

    assertThat(subscriber.requests).extracting(RepairRequest::layer).contains(2).doesNotContain(1);
  }

  @Test
  void asksForExactlyTheMissingSymbols() {
    Subscriber subscriber = new Subscriber(1);
    subscriber.addPartialChunk(0, 0, 1, 1, 4);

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
    node.bootRelay(subscriber.gradient)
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
  void otherForwarderIsAskedOnlyAfterTheParentsTimeout() {
    Subscriber subscriber = new Subscriber(1);
    subscriber.node.upstreams.setParent(subscriber.addAdvert(2, createForwarderAdvert(0, 0, -1)));
    subscriber.addAdvert(3, createForwarderAdvert(0, 0, 0));
    subscriber.repairer.onStatus(createForwarderAdvert(0, 0, 0), subscriber.node.getNowUs());

    subscriber.runForMs(55);
    assertThat(subscriber.requests).isEmpty();
    subscriber.runForMs(25);
    assertThat(subscriber.requests).extracting(RepairRequest::holder).containsOnly(3);
  }

  @Test
  void leafWaitsWhileItsNeighborsHaveSpentTheRequestBudget() {
    Subscriber subscriber = new Subscriber(1);
    IntStream.range(0, 1_000)
        .forEach(index -> subscriber.budget.onRequest(subscriber.node.getNowUs()));
    subscriber.addAdvert(2, createForwarderAdvert(0, 0, 0));

    subscriber.runForMs(95);
    assertThat(subscriber.requests).isEmpty();
    assertThat(subscriber.budget.getAllowedUs(true)).isLessThan(subscriber.node.getNowUs());
    subscriber.runForMs(50);
    assertThat(subscriber.requests).isNotEmpty();
  }

  @Test
  void chunkThatNoNeighborHoldsIsSolicitedAndNotRequested() {
    Subscriber subscriber = new Subscriber(1);
    subscriber.completeChunk(1);
    subscriber.addAdvert(2, new Advert(STREAM, 0, 0, 2, true, true, 1, 0, -1, 0));

    subscriber.runForMs(200);

    assertThat(subscriber.requests).isEmpty();
    assertThat(subscriber.solicits).extracting(Solicit::sequence).containsOnly(0);
  }

  @Test
  void refusedOrUnwatchedStreamIsNotRepaired() {
    Subscriber refused = new Subscriber(1);
    Subscriber unwatched = new Subscriber(1);
    refused.grant.onUpstreamRefusal(refused.node.getNowUs() + Grant.REFUSAL_US);
    unwatched.audience.setConsumer(null);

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
          new Advert(STREAM, 0, 0, 2, true, true, random.nextInt(12), random.nextInt(), -1, 0));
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
