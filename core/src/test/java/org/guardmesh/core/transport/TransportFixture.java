package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.OverloadNotice;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TestLoad;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.BurstHeader;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.Handoff;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.RankReport;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;

/**
 * The transport of device 1, among neighbors that send only what the test tells them to.
 *
 * <p>The source is two hops away, behind the upstream neighbor and the sibling. Command is two hops
 * away in another direction, unless device 1 is a screen.
 */
public final class TransportFixture {
  public static final int OWN_ID = 1;
  public static final int UPSTREAM_ID = 2;
  public static final int SIBLING_ID = 3;
  public static final int DOWNSTREAM_ID = 4;
  public static final int LAN_ID = 5;
  public static final int SOURCE_ID = 6;
  public static final long FEED = StreamId.create(SOURCE_ID, 0, 0, MediaProfile.VIDEO);
  public static final int FRAME_INTERVAL_MS = 133;

  private static final int GATEWAY_ID = 7;
  static final int SCREEN_ID = 8;

  /** With this many more neighbors, device 1 is in a crowd and not on a thin chain. */
  private static final int CROWD_BYSTANDER_COUNT = 3;

  /** A message of device 1, and when it arrived at a neighbor. */
  public record Sent<M>(long timeUs, Medium medium, M message) {}

  public final TestNetwork network;
  public final NodeContext context;
  public final LinkLayer link;
  public final CommandGradient gradient;
  public final RadioAirtime airtime;
  public final Transport transport;

  /** The reports that have reached the source. */
  public final List<LimitReport> limitReports = new ArrayList<>();

  /** The same for the floods. */
  public final List<LimitReport> floodedLimitReports = new ArrayList<>();

  /** The depth in the adverts of scripted symbols; at first, one hop from the source. */
  public int senderDepth = 16;

  private final Map<Integer, TestDevice.LinkStack> stacks = new HashMap<>();
  private final List<Sent<Message>> sent = new ArrayList<>();
  private final Map<Long, Stream> streams = new HashMap<>();
  private final Map<Integer, TestDevice> devices = new TreeMap<>();
  private final Map<Integer, CommandGradient> gradients = new HashMap<>();
  private int announcementCount;
  private int loadPercent;

  public TransportFixture() {
    this(1, Role.GUARD);
  }

  public TransportFixture(long seed, Role role) {
    this(seed, role, CROWD_BYSTANDER_COUNT);
  }

  /** Adds {@code bystanderCount} neighbors that take no part in any stream. */
  public TransportFixture(long seed, Role role, int bystanderCount) {
    network = new TestNetwork(seed);

    devices.put(OWN_ID, network.addDevice(OWN_ID, role, Medium.RADIO, Medium.LAN));
    devices.put(LAN_ID, network.addDevice(LAN_ID, Role.WIRED_RADIO, Medium.LAN));
    devices.put(
        SCREEN_ID,
        network.addDevice(SCREEN_ID, role == Role.SCREEN ? Role.GUARD : Role.SCREEN, Medium.RADIO));
    for (int id : List.of(UPSTREAM_ID, SIBLING_ID, DOWNSTREAM_ID, SOURCE_ID, GATEWAY_ID)) {
      devices.put(id, network.addDevice(id, Role.GUARD, Medium.RADIO));
    }
    for (int id : List.of(UPSTREAM_ID, SIBLING_ID, DOWNSTREAM_ID, GATEWAY_ID)) {
      network.connect(devices.get(OWN_ID), devices.get(id));
    }
    network.connect(devices.get(SOURCE_ID), devices.get(UPSTREAM_ID));
    network.connect(devices.get(SOURCE_ID), devices.get(SIBLING_ID));
    network.connect(devices.get(GATEWAY_ID), devices.get(SCREEN_ID));
    for (int id = SCREEN_ID + 1; id <= SCREEN_ID + bystanderCount; id++) {
      devices.put(id, network.addDevice(id, Role.GUARD, Medium.RADIO));
      network.connect(devices.get(OWN_ID), devices.get(id));
    }
    Map<Integer, RoutingService> routings = new HashMap<>();
    devices.forEach(
        (id, device) -> {
          TestDevice.LinkStack stack = device.bootLinkStack();
          stacks.put(id, stack);
          routings.put(
              id,
              new RoutingService(
                  stack.context(), stack.link(), TestNetwork.createSilentListener()));
          if (id == GATEWAY_ID || id == SCREEN_ID) {
            gradients.put(id, createGradient(stack));
          }
        });
    routings
        .get(SOURCE_ID)
        .getFlooder()
        .register(
            LimitReport.TYPE,
            (origin, report, sender, cost, isFirstCopy) -> {
              if (isFirstCopy) {
                floodedLimitReports.add(report);
              }
            });
    context = stacks.get(OWN_ID).context();
    link = stacks.get(OWN_ID).link();
    airtime = new RadioAirtime(context, link);
    gradient = new CommandGradient(context, link, airtime);
    RoutingService routing = routings.get(OWN_ID);
    CommandSites sites =
        new CommandSites(context, routing.getFlooder(), gradient, stacks.get(OWN_ID).keyring());
    transport =
        new Transport(
            context,
            link,
            airtime,
            routing,
            gradient,
            new UplinkService(context, link, gradient),
            sites);
    transport.setListener(
        MediaProfile.VIDEO,
        new Transport.Listener() {
          @Override
          public void onStreamUpdated(Stream stream) {
            streams.put(stream.getId(), stream);
          }
        });
    routings
        .get(SOURCE_ID)
        .getRouter()
        .register(LimitReport.TYPE, (origin, report, hopCount) -> limitReports.add(report));
    for (MessageType<? extends Message> type :
        List.of(
            Symbol.TYPE,
            AnypathFrame.TYPE,
            SymbolRequest.TYPE,
            Status.TYPE,
            Prune.TYPE,
            RankReport.TYPE,
            Handoff.TYPE)) {
      for (int id : List.of(DOWNSTREAM_ID, LAN_ID)) {
        stacks
            .get(id)
            .link()
            .register(
                type,
                (sender, message) -> sent.add(new Sent<>(getNowUs(), sender.getMedium(), message)));
      }
    }
    network.runForMs(8_000);
  }

  private static CommandGradient createGradient(TestDevice.LinkStack stack) {
    return new CommandGradient(
        stack.context(), stack.link(), new RadioAirtime(stack.context(), stack.link()));
  }

  /**
   * Adds a longer path to command, through the upstream neighbor, the source and two bystanders.
   */
  public void openDetour() {
    List<Integer> ids = List.of(UPSTREAM_ID, SOURCE_ID, SCREEN_ID + 1, SCREEN_ID + 2, SCREEN_ID);
    for (int index = 0; index < ids.size() - 1; index++) {
      TestDevice device = devices.get(ids.get(index));
      network.connect(device, devices.get(ids.get(index + 1)));
      createGradient(stacks.get(ids.get(index)));
      if (index >= 2) {
        network.connect(Medium.RADIO, devices.get(OWN_ID), device, null);
      }
    }
    network.runForMs(8_000);
  }

  /** Crashes the next hop to command, and has the screen start a round. */
  public void cutGateway() {
    devices.get(GATEWAY_ID).crash();
    gradients.get(SCREEN_ID).requestRound();
  }

  /** Returns the true time, which is also the source's clock. */
  public long getNowUs() {
    return network.getNowUs();
  }

  public void runForMs(long durationMs) {
    long stepMs = loadPercent == 0 ? durationMs : 1;
    for (long timeMs = 0; timeMs < durationMs; timeMs += stepMs) {
      TestLoad.addAirtime(link, 10 * loadPercent, context.getNowUs());
      network.runForMs(stepMs);
    }
  }

  /** Fills {@code percent} of the airtime with mesh traffic, and waits until the meters show it. */
  public void setLoadPercent(int percent) {
    loadPercent = percent;
    devices.get(OWN_ID).reportBusyPercent(percent);
    runForMs(3_000);
  }

  /** Makes foreign traffic take {@code percent} of the airtime from now on. */
  public void setJamPercent(int percent) {
    devices.get(OWN_ID).reportBusyPercent(percent);
  }

  /** Sets the loss in both directions of the link to {@code neighborId}. */
  public void setLoss(int neighborId, double loss) {
    network.connect(
        Medium.RADIO,
        devices.get(OWN_ID),
        devices.get(neighborId),
        new TestNetwork.Link(loss, 300, 0));
  }

  /** Announces many watched feeds that are older than any of device 1. */
  public void announceOtherFeeds(boolean isStarting) {
    announceOtherFeeds(isStarting, true);
  }

  public void announceOtherFeeds(boolean isStarting, boolean isCommandBound) {
    for (int source = 100; source < 120; source++) {
      long stream = StreamId.create(source, 0, 0, MediaProfile.VIDEO);
      transport.addAnnouncement(
          new Announcement(
              stream,
              0,
              Announcement.Phase.LIVE,
              "vp8",
              0,
              isStarting,
              getRank(stream),
              60_000_000,
              Announcement.Refusal.NONE,
              isCommandBound,
              false));
    }
  }

  /** Announces a live feed to device 1, and returns its stream there. */
  public Stream announce(long stream) {
    return announce(stream, Announcement.Phase.LIVE, Announcement.Refusal.NONE);
  }

  public Stream announce(long stream, Announcement.Phase phase, Announcement.Refusal refusal) {
    transport.addAnnouncement(
        new Announcement(
            stream,
            announcementCount++,
            phase,
            "vp8",
            0,
            false,
            getRank(stream),
            60_000_000,
            refusal,
            true,
            false));
    return streams.get(stream);
  }

  /** Returns a base chunk of {@link #FEED} that is captured now. */
  public TestChunk createChunk(int sequence, int symbolCount) {
    return createChunk(FEED, 0, sequence, symbolCount, false);
  }

  public TestChunk createChunk(
      long stream, int layer, int sequence, int symbolCount, boolean isKeyframe) {
    return new TestChunk(
        stream,
        new ChunkHeader(
            FlowRank.getFrameLevel(layer, 0),
            sequence,
            symbolCount * TestChunk.SYMBOL_BYTES,
            isKeyframe,
            false,
            false,
            getNowUs(),
            getRank(stream)));
  }

  /**
   * Returns a symbol as {@code senderId} would send it. A keyframe's advert names that keyframe.
   */
  public Symbol createSymbol(
      int senderId, TestChunk chunk, int index, int remaining, byte[] payload) {
    ChunkHeader header = chunk.header();
    Advert advert =
        new Advert(
            chunk.stream(),
            senderDepth,
            0,
            false,
            false,
            true,
            header.getLayer() == 0 ? header.sequence() : -1,
            0,
            header.isKeyframe() ? header.sequence() : -1,
            header.isKeyframe() ? 1_000_000 : 0);
    long captureUs =
        stacks.get(senderId).context().getNowUs() - (getNowUs() - header.sourceTimeUs());
    return new Symbol(
        new BurstHeader(advert, header, captureUs, 1, null, ""), index, remaining, 0, payload);
  }

  /** Sends the symbols at {@code indexes} as one burst. */
  public void sendSymbols(int senderId, TestChunk chunk, int... indexes) {
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      send(
          senderId,
          createSymbol(
              senderId, chunk, index, indexes.length - 1 - position, chunk.getPayload(index)));
    }
  }

  /** Sends all of {@code chunk} from the upstream neighbor. */
  public void sendChunk(TestChunk chunk) {
    sendSymbols(UPSTREAM_ID, chunk, IntStream.range(0, chunk.header().getSymbolCount()).toArray());
  }

  /**
   * Sends the base chunks from {@code firstSequence} on, of four symbols each, at the frame rate.
   */
  public void sendChunks(int firstSequence, int count) {
    for (int sequence = firstSequence; sequence < firstSequence + count; sequence++) {
      sendChunk(createChunk(FEED, 0, sequence, 4, sequence == 0));
      runForMs(FRAME_INTERVAL_MS);
    }
  }

  public void send(int senderId, Message message) {
    stacks
        .get(senderId)
        .link()
        .broadcast(
            senderId == LAN_ID ? Medium.LAN : Medium.RADIO,
            TrafficClass.BASE_VIDEO,
            message,
            Timer.NEVER);
  }

  /** Makes a neighbor announce that it has stopped {@code stream}, of which device 1 has heard. */
  public void terminate(long stream) {
    send(SIBLING_ID, new OverloadNotice(getRank(stream)));
    runForMs(2);
  }

  /** Removes and returns the messages of {@code type} that device 1 has sent on any medium. */
  public <M> List<Sent<M>> takeSent(Class<M> type) {
    List<Sent<M>> taken =
        sent.stream()
            .filter(entry -> type.isInstance(entry.message()))
            .map(entry -> new Sent<>(entry.timeUs(), entry.medium(), type.cast(entry.message())))
            .toList();
    sent.removeIf(entry -> type.isInstance(entry.message()));
    return taken;
  }

  public <M> List<M> takeMessages(Class<M> type) {
    return takeSent(type).stream().map(Sent::message).toList();
  }

  private static long getRank(long stream) {
    return FlowRank.create(
        StreamId.getProfile(stream).defaultClass(), 1, StreamId.getSource(stream));
  }
}
