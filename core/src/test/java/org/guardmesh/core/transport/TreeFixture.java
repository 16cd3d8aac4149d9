package org.guardmesh.core.transport;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.SourceClock;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.repair.Upstream;
import org.guardmesh.core.transport.repair.UpstreamTable;
import org.guardmesh.core.transport.send.AdvertSource;
import org.guardmesh.core.transport.send.BurstEncoder;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.send.Signaler;
import org.guardmesh.core.transport.send.UplinkGrants;
import org.guardmesh.core.transport.tree.StreamParts;

/** One stream's tables at device 1, whose real radio neighbors a test makes advertise. */
public final class TreeFixture {
  public static final int OWN_ID = 1;
  public static final int RELAY_ID = 100;
  public static final long STREAM = StreamId.create(99, 0, 0, MediaProfile.VIDEO);

  public final TestNetwork network;
  public final List<TestDevice.LinkStack> stacks;
  public final NodeContext context;
  public final LinkLayer link;
  public final ChunkStore store;
  private final TestDevice relay;
  private CommandGradient gradient;
  private final MediaProfile profile;
  public final UpstreamTable upstreams = new UpstreamTable();

  public TreeFixture(long seed, int deviceCount) {
    this(seed, deviceCount, MediaProfile.VIDEO);
  }

  /** Creates devices 1 to {@code deviceCount}, all in range of each other. */
  public TreeFixture(long seed, int deviceCount, MediaProfile profile) {
    this.profile = profile;
    network = new TestNetwork(seed);
    List<TestDevice> devices =
        IntStream.rangeClosed(1, deviceCount)
            .mapToObj(id -> network.addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK))
            .toList();
    relay = network.addDevice(RELAY_ID, Role.RELAY, Medium.UPLINK);
    network.connect(Medium.UPLINK, devices.get(0), relay, TestNetwork.Link.CLEAN);
    network.connectAll(devices, TestNetwork.Link.CLEAN);
    stacks = devices.stream().map(TestDevice::bootLinkStack).toList();
    context = stacks.get(0).context();
    link = stacks.get(0).link();
    store = new ChunkStore(context, profile);
    network.runForMs(5_000);
  }

  /** Returns the advert of a forwarder that holds all chunks up to {@code newestSequence}. */
  public static Advert createForwarderAdvert(int cost, int parent, int newestSequence) {
    return new Advert(STREAM, cost, parent, true, true, true, newestSequence, -1, -1, 0);
  }

  public static Advert createOverhearerAdvert(int cost, int newestSequence) {
    return new Advert(STREAM, cost, 0, false, false, true, newestSequence, -1, -1, 0);
  }

  /**
   * After {@link #createParts}, boots a relay, makes it an uplink neighbor of device 1, and returns
   * its link layer.
   */
  public LinkLayer bootRelay() {
    TestDevice.LinkStack stack = relay.bootLinkStack();
    new UplinkService(
        stack.context(),
        stack.link(),
        new CommandGradient(
            stack.context(), stack.link(), new RadioAirtime(stack.context(), stack.link())));
    new UplinkService(context, link, gradient).activate();
    network.runForMs(500);
    return stack.link();
  }

  /**
   * Returns the parts of the stream of device 99 at device 1, whose bursts carry {@code adverts}.
   */
  public StreamParts createParts(AdvertSource adverts) {
    long id = StreamId.create(99, 0, 0, profile);
    ChannelTiming timing = new ChannelTiming(context, link);
    StreamState state = new StreamState(id, false, store, getNowUs());
    RoutingService routing = new RoutingService(context, link, TestNetwork.createSilentListener());
    RadioAirtime airtime = new RadioAirtime(context, link);
    Grant grant = new Grant(context, id, airtime, routing);
    gradient = new CommandGradient(context, link, airtime);
    ForwardingEngine engine =
        new ForwardingEngine(context, link, timing, new UplinkGrants(link, gradient));
    BurstEncoder encoder = new BurstEncoder(state, new SourceClock(), adverts, 0);
    return new StreamParts(
        context,
        state,
        store,
        grant,
        new Signaler(context, link, timing, profile, grant),
        timing,
        engine.createQueue(profile, store, grant, encoder, (chunk, egress, endUs) -> null));
  }

  public long getNowUs() {
    return context.getNowUs();
  }

  public Neighbor getNeighbor(int deviceId) {
    return link.findNeighbor(Medium.RADIO, deviceId);
  }

  public Upstream addAdvert(int deviceId, Advert advert) {
    store.mergeAdvert(advert, getNowUs());
    return upstreams.onAdvert(getNeighbor(deviceId), advert, OWN_ID, getNowUs());
  }

  /** Makes only one in {@code period} of the neighbor's symbols arrive. */
  public static Upstream degradeLink(Upstream entry, int period) {
    for (int index = 0; index < 100; index++) {
      entry.onSymbol(index * period % 256);
    }
    return entry;
  }
}
