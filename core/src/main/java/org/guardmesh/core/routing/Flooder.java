package org.guardmesh.core.routing;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;

/** Floods messages through the backbone, over the radio, the LAN and bridging uplinks. */
public final class Flooder {
  /** A hop limit that covers any venue. */
  public static final int UNLIMITED_HOPS = 255;

  /** The largest encoded body of a flooded message. */
  public static final int MAX_PAYLOAD_BYTES = Message.MAX_BODY_BYTES - Flood.HEADER_BYTES;

  /** The same for {@link #floodPiggybacked}. */
  public static final int MAX_PIGGYBACK_PAYLOAD_BYTES = 200;

  /** Caps the cost of a link that delivered a copy but is not known to work both ways. */
  private static final int MAX_LINK_COST = 64 * Neighbor.UNIT_COST;

  /** Receives one type of flooded message. The origin does not receive its own. */
  public interface Handler<M> {
    /**
     * Called for every copy that arrives.
     *
     * @param senderCost the sum of link costs from the origin to {@code sender}, along the best
     *     copy that {@code sender} heard before it forwarded
     */
    void onFlood(int origin, M message, Neighbor sender, int senderCost, boolean isFirstCopy);
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final Backbone backbone;
  private final FloodScheduler scheduler;
  private final PiggybackFloods piggybackFloods;
  private final Counters<RoutingCounter> counters;
  private final PayloadRegistry<Handler<Message>> payloads = new PayloadRegistry<>();
  private final MessageType<Flood> type = new Flood.Codec(Flood.CODE, payloads).type;
  private final MessageType<Flood> piggybackType =
      new Flood.Codec(Flood.PIGGYBACK_CODE, payloads).type;
  private final DuplicateFilter duplicates = new DuplicateFilter();
  private final Map<Integer, LinkLayer.Handler<Message>> replaySafeHandlers = new HashMap<>();
  private final Map<Integer, BooleanSupplier> radioGates = new HashMap<>();
  private final Map<Integer, BiPredicate<Medium, Message>> filters = new HashMap<>();
  private final boolean hasRadio;
  private final boolean hasLan;
  private int nextSequence;

  Flooder(NodeContext context, LinkLayer link, Backbone backbone) {
    this.context = context;
    this.link = link;
    this.backbone = backbone;
    this.scheduler = new FloodScheduler(context, link, backbone);
    this.piggybackFloods = new PiggybackFloods(context, link, backbone);
    this.counters = context.getCounters(RoutingCounter.class);
    this.hasRadio = context.getConfig().media().contains(Medium.RADIO);
    this.hasLan = context.getConfig().media().contains(Medium.LAN);
    this.nextSequence = context.getRandom().nextInt();
    link.registerWithFallback(type, this::onCopy, this::onUnverifiedCopy);
    link.registerWithFallback(piggybackType, this::onCopy, this::onUnverifiedCopy);
  }

  @SuppressWarnings("unchecked") // The registry returns the handler only for payloads of its type.
  public <M extends Message> void register(MessageType<M> payloadType, Handler<M> handler) {
    payloads.register(payloadType, (Handler<Message>) handler);
  }

  /** Delivers the copies of a registered type that may be replays. These are never forwarded. */
  @SuppressWarnings("unchecked") // The handler is looked up by the code of its type.
  public <M extends Message> void registerReplaySafe(
      MessageType<M> payloadType, LinkLayer.Handler<M> handler) {
    replaySafeHandlers.put(payloadType.code(), (LinkLayer.Handler<Message>) handler);
  }

  /**
   * Forwards floods of {@code payloadType} from one radio neighbor to the others only while {@code
   * gate} is true or this node {@link #servesPassage}. The type's handler must spread the content
   * itself meanwhile.
   */
  public void setRadioGate(MessageType<?> payloadType, BooleanSupplier gate) {
    radioGates.put(payloadType.code(), gate);
  }

  /**
   * Sends a flood of {@code payloadType} on a medium only if {@code filter} accepts it there. The
   * filter sees each flood at most once for each medium, before the type's handler does.
   */
  @SuppressWarnings("unchecked") // The filter is looked up by the code of its type.
  public <M extends Message> void setFilter(
      MessageType<M> payloadType, BiPredicate<Medium, M> filter) {
    filters.put(payloadType.code(), (BiPredicate<Medium, Message>) filter);
  }

  /** Floods {@code message} once, best effort, for at most {@code hopLimit} hops. */
  public void flood(TrafficClass trafficClass, Message message, int hopLimit) {
    if (hopLimit < 1 || hopLimit > UNLIMITED_HOPS) {
      throw new IllegalArgumentException("hopLimit " + hopLimit + " is not in 1..255");
    }
    originate(type, trafficClass, Payload.create(message, MAX_PAYLOAD_BYTES), hopLimit);
  }

  /**
   * Floods {@code message} through the venue in frames that are sent anyway. It takes about 100 ms
   * for each hop, so it suits the periodic refresh of state that {@link #flood} has established.
   */
  public void floodPiggybacked(TrafficClass trafficClass, Message message) {
    Payload payload = Payload.create(message, MAX_PIGGYBACK_PAYLOAD_BYTES);
    originate(piggybackType, trafficClass, payload, UNLIMITED_HOPS);
  }

  private void originate(
      MessageType<Flood> floodType, TrafficClass trafficClass, Payload payload, int hopLimit) {
    counters.increment(RoutingCounter.FLOOD_ORIGINATED);
    int origin = context.getDeviceId();
    Flood flood =
        new Flood(floodType, origin, nextSequence++, trafficClass, hopLimit - 1, 0, false, payload);
    if (duplicates.add(flood.getKey(), trafficClass, context.getNowUs())
        == DuplicateFilter.Result.FULL) {
      counters.increment(RoutingCounter.FLOOD_DROPPED_FILTER_FULL);
      return;
    }
    broadcast(Medium.LAN, flood);
    broadcast(Medium.UPLINK, flood);
    if (hasRadio && flood.isPiggybacked()) {
      piggybackFloods.originate(flood);
    } else if (hasRadio && passesFilter(Medium.RADIO, flood)) {
      scheduler.originate(flood);
    }
  }

  /** Returns whether a neighbor with few links depends on this node for floods. */
  public boolean servesPassage() {
    return backbone.getDependents().stream().anyMatch(backbone::isPassage);
  }

  /** Returns whether this node is in the backbone. */
  public boolean isBackbone() {
    return backbone.isBackbone();
  }

  /**
   * Makes OLSR's multipoint relays (MPRs) forward floods in place of the backbone. Every node of a
   * venue must call this at boot, as {@code sim --protocol guardmesh-mpr} does.
   *
   * <p>MPRs need almost no backups and no election. They are off because a flood takes 1.7 to 2.6
   * times as many transmissions on a fading radio, for the same reach. Turn them on to compare with
   * OLSR. See journal/design/multipoint-relays.md.
   */
  public void enableMprs() {
    scheduler.enableMprs();
  }

  private void onCopy(Neighbor sender, Flood copy) {
    DuplicateFilter.Result result =
        duplicates.add(copy.getKey(), copy.trafficClass(), context.getNowUs());
    if (result == DuplicateFilter.Result.FULL) {
      counters.increment(RoutingCounter.FLOOD_DROPPED_FILTER_FULL);
      return;
    }
    boolean isFirstCopy = result == DuplicateFilter.Result.NEW;
    int linkCost = Math.min(sender.getCost(), MAX_LINK_COST);
    if (isFirstCopy) {
      counters.increment(RoutingCounter.FLOOD_RECEIVED);
      if (copy.remainingHops() > 0) {
        forward(sender, sender.getMedium() == Medium.UPLINK ? copy.toRelayed() : copy, linkCost);
      }
    } else if (copy.isPiggybacked()) {
      piggybackFloods.onDuplicate(sender, copy, linkCost);
    } else {
      scheduler.onDuplicate(sender, copy, linkCost);
    }
    Handler<Message> handler = payloads.findHandler(copy.payload());
    Message message = payloads.findMessage(copy.payload());
    if (handler == null || message == null) {
      counters.increment(RoutingCounter.ROUTING_DROPPED_UNKNOWN_TYPE);
    } else if (copy.origin() != context.getDeviceId()) {
      handler.onFlood(copy.origin(), message, sender, copy.cost(), isFirstCopy);
    }
  }

  private void onUnverifiedCopy(Neighbor sender, Flood copy) {
    counters.increment(RoutingCounter.FLOOD_DROPPED_UNVERIFIED);
    LinkLayer.Handler<Message> handler = replaySafeHandlers.get(copy.payload().code());
    Message message = payloads.findMessage(copy.payload());
    if (handler != null && message != null) {
      handler.onMessage(sender, message);
    }
  }

  private void forward(Neighbor sender, Flood copy, int linkCost) {
    // The first gateway's copy serves the whole LAN, unless a member has no link to that gateway.
    if (hasLan && (sender.getMedium() != Medium.LAN || link.isLanRepeaterFor(sender))) {
      broadcast(Medium.LAN, copy.advance(linkCost));
    }
    // A relay passes an uplink's copy to the other bridges. A guard returns it only if its relays
    // share no LAN, and no alert, which repair carries once instead of once for each bridge.
    if (!hasRadio
        || !copy.isRelayed()
        || (link.getUplinkPort().isSpanningSites() && copy.trafficClass() != TrafficClass.ALERT)) {
      broadcast(Medium.UPLINK, copy.advance(linkCost));
    }
    if (hasRadio && copy.isPiggybacked()) {
      piggybackFloods.onFirstCopy(sender, copy, linkCost);
    } else if (hasRadio && isGateOpen(sender, copy) && passesFilter(Medium.RADIO, copy)) {
      scheduler.onFirstCopy(sender, copy, linkCost);
    }
  }

  private boolean passesFilter(Medium medium, Flood flood) {
    BiPredicate<Medium, Message> filter = filters.get(flood.payload().code());
    Message message = payloads.findMessage(flood.payload());
    return filter == null || message == null || filter.test(medium, message);
  }

  private boolean isGateOpen(Neighbor sender, Flood copy) {
    BooleanSupplier gate = radioGates.get(copy.payload().code());
    return gate == null
        || sender.getMedium() != Medium.RADIO
        || gate.getAsBoolean()
        || servesPassage();
  }

  private void broadcast(Medium medium, Flood flood) {
    long deadlineUs = context.getNowUs() + FloodScheduler.QUEUE_LIFETIME_US;
    if (passesFilter(medium, flood)) {
      link.broadcast(medium, flood.trafficClass(), flood, deadlineUs);
    }
  }
}
