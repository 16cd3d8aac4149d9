package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bouncycastle.util.Arrays;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.jspecify.annotations.Nullable;

/** Sends and receives authenticated messages over one hop, and senses the neighbors. */
public final class LinkLayer {

  /** Receives one type of message. */
  public interface Handler<M> {
    void onMessage(Neighbor sender, M message);
  }

  /** Adds messages to each beacon. */
  public interface BeaconSource {
    void appendTo(Medium medium, List<Message> beacon);

    /** Returns whether this source's messages cannot wait for a skipped radio beacon. */
    default boolean needsEveryBeacon() {
      return false;
    }
  }

  /** Adds messages to the radio broadcasts that this node sends anyway, beacons included. */
  public interface PiggybackSource {
    /** {@code datagram} adds a message and returns true if it fits. The source sends nothing. */
    void appendTo(Predicate<Message> datagram);
  }

  /** Receives a message under the recovery key, which may be a replay or from a revoked device. */
  public interface RecoveryHandler<M> {
    void onMessage(Medium medium, long address, M message);
  }

  /** Hears of a datagram whose key epoch this node does not hold. Nothing is authenticated. */
  public interface UnknownEpochListener {
    /** Returns whether the listener buffered {@code datagram}, to pass it in again later. */
    boolean onUnknownEpoch(Medium medium, long address, Datagram datagram);
  }

  private static final int FIRST_ALERT_CODE = 32;
  private static final int FIRST_MEDIA_CODE = 48;
  private static final int LAST_MEDIA_CODE = 71;

  private final NodeContext context;
  private final Keyring keyring;
  private final LoadMonitor load;
  private final NeighborTable table;
  private final DatagramSender sender;
  private final Scheduler scheduler;
  private final Receiver receiver;
  private final MessageDispatcher dispatcher;
  private final List<BeaconSource> beaconSources = new ArrayList<>();
  private final @Nullable BeaconSender[] beaconSenders = new BeaconSender[Medium.values().length];
  private boolean hasLongPaths;
  private final UplinkPort uplinkPort;
  private final LanRepeaterElection lanRepeaterElection;
  private Supplier<@Nullable Message> alertPreamble = () -> null;
  private final long[] suspensionEndsUs = new long[TrafficClass.values().length];

  public LinkLayer(NodeContext context, Keyring keyring) {
    this.context = context;
    this.keyring = keyring;
    DatagramCodec codec = new DatagramCodec(context.getDeviceId(), context.getBootId());
    load = new LoadMonitor(context.getHost());
    table = new NeighborTable(context);
    lanRepeaterElection = new LanRepeaterElection(context, table);
    sender = new DatagramSender(context, keyring, codec);
    scheduler = new Scheduler(context, sender, load);
    uplinkPort = new UplinkPort(context, table, sender, scheduler, beaconSources);
    dispatcher = new MessageDispatcher(context);
    receiver = new Receiver(context, keyring, codec, table, load, dispatcher, this::onEchoDue);
    for (Medium medium : List.of(Medium.RADIO, Medium.LAN)) {
      if (context.getConfig().media().contains(medium)) {
        beaconSenders[medium.ordinal()] =
            new BeaconSender(context, medium, table, scheduler, load, beaconSources);
      }
    }
    Counters<LinkCounter> counters = context.getCounters(LinkCounter.class);
    table.addRemovalListener(neighbor -> counters.increment(LinkCounter.NEIGHBORS_REMOVED));
    table.setAdditionListener(scheduler::onNeighborAdded);
    table.addRemovalListener(scheduler::onNeighborRemoved);
  }

  /** Delivers {@code type} from verified neighbors, in datagrams that are provably recent. */
  public <M extends Message> void register(MessageType<M> type, Handler<M> handler) {
    dispatcher.register(type, handler, null);
  }

  /** Delivers {@code type} from any holder of the venue key. The handler must tolerate replays. */
  public <M extends Message> void registerReplaySafe(MessageType<M> type, Handler<M> handler) {
    dispatcher.register(type, handler, handler);
  }

  /**
   * Delivers what {@link #register} would to {@code handler}, and the rest to {@code
   * replaySafeHandler}.
   */
  public <M extends Message> void registerWithFallback(
      MessageType<M> type, Handler<M> handler, Handler<M> replaySafeHandler) {
    dispatcher.register(type, handler, replaySafeHandler);
  }

  /** Delivers {@code type} from datagrams under the recovery key, which reach no other handler. */
  public <M extends Message> void registerRecovery(
      MessageType<M> type, RecoveryHandler<M> handler) {
    dispatcher.registerRecovery(type, handler);
  }

  /**
   * Enters passive mode, for a venue key that may be outdated. A passive link layer senses its
   * radio neighbors, but delivers and sends only messages under the recovery key. Others stay
   * queued.
   */
  public void enterPassiveMode() {
    dispatcher.enterPassiveMode();
    setBeaconsPaused(true);
  }

  /** Leaves passive mode, and delivers the buffered messages if {@code isKeyUnchanged}. */
  public void leavePassiveMode(boolean isKeyUnchanged) {
    setBeaconsPaused(false);
    dispatcher.leavePassiveMode(isKeyUnchanged);
  }

  /**
   * Makes passive mode buffer messages of the replay-safe {@code type} instead of dropping them.
   */
  public void bufferWhilePassive(MessageType<?> type) {
    dispatcher.enableBuffering(type);
  }

  private void setBeaconsPaused(boolean isPaused) {
    for (BeaconSender beaconSender : beaconSenders) {
      if (beaconSender != null) {
        beaconSender.setPaused(isPaused);
      }
    }
  }

  public boolean isPassive() {
    return dispatcher.isPassive();
  }

  /**
   * Broadcasts {@code message} and a bare beacon on the radio at once, even in passive mode, so it
   * must hold no secret. The caller limits the rate.
   */
  public void sendHello(Message message) {
    BeaconSender beaconSender = beaconSenders[Medium.RADIO.ordinal()];
    if (beaconSender != null) {
      sender.sendUnqueued(Medium.RADIO, Host.BROADCAST, beaconSender.createBeacon(), message);
    }
  }

  public void setUnknownEpochListener(UnknownEpochListener listener) {
    receiver.setUnknownEpochListener(listener);
  }

  /** Drops an upload on the radio whenever {@code gate} rejects its class. */
  public void setUploadGate(Predicate<TrafficClass> gate) {
    scheduler.setUploadGate(gate);
  }

  public void addBeaconSource(BeaconSource source) {
    beaconSources.add(source);
  }

  /**
   * Lets a settled guard skip radio beacons, unless {@link BeaconSource#needsEveryBeacon}. The
   * caller ensures that a connected set of nodes skips none.
   */
  public void enableBeaconSkipping() {
    BeaconSender beaconSender = beaconSenders[Medium.RADIO.ordinal()];
    if (beaconSender != null && context.getConfig().role() == Role.GUARD) {
      beaconSender.enableSkipping();
    }
  }

  public void addPiggybackSource(PiggybackSource source) {
    scheduler.addPiggybackSource(source);
  }

  /**
   * Brings the next radio or LAN beacon forward to within about 40 ms, if the budget allows and the
   * radio is not {@link #isCrowded crowded}.
   */
  public void requestBeacon(Medium medium) {
    BeaconSender beaconSender = findEarlySender(medium);
    if (beaconSender != null) {
      beaconSender.sendSoon();
    }
  }

  /**
   * Sends an unverified {@code neighbor} an echo ahead of the next beacon, within the budget for
   * urgent echoes.
   */
  public void sendEchoSoon(Neighbor neighbor) {
    if (!neighbor.isVerified()) {
      neighbor.getHandshake().makeUrgent(context.getNowUs());
      onEchoDue(neighbor);
    }
  }

  /** Returns whether {@link #adaptToLongPaths} has been called. */
  public boolean hasLongPaths() {
    return hasLongPaths;
  }

  /** Notes that paths are longer than in one venue, and makes clock bounds 0.35 ms tighter. */
  public void adaptToLongPaths() {
    hasLongPaths = true;
    BeaconSender beaconSender = beaconSenders[Medium.RADIO.ordinal()];
    if (beaconSender != null) {
      beaconSender.useFineEchoes();
    }
  }

  /** Tightens the neighbors' bounds on this node's clock, at most once a second. */
  public void refreshClockBounds(Medium medium) {
    BeaconSender beaconSender = findEarlySender(medium);
    if (beaconSender != null) {
      beaconSender.requestEchoRefresh();
    }
  }

  private void onEchoDue(Neighbor neighbor) {
    BeaconSender beaconSender = findEarlySender(neighbor.getMedium());
    if (beaconSender != null) {
      beaconSender.onEchoDue(neighbor);
    }
  }

  private @Nullable BeaconSender findEarlySender(Medium medium) {
    return medium == Medium.RADIO && isCrowded() ? null : beaconSenders[medium.ordinal()];
  }

  /**
   * Returns the mean time between this node's radio beacons while it skips none, or 0 without a
   * radio. The backbone's members skip none, so news crosses one hop in about this time.
   */
  public long getBeaconIntervalUs() {
    BeaconSender beaconSender = beaconSenders[Medium.RADIO.ordinal()];
    return beaconSender == null ? 0 : beaconSender.getIntervalUs();
  }

  /** Returns whether this node has just booted, or it or many of its neighbors are moving. */
  public boolean isUnsettled() {
    return table.getEnvironment().isUnsettled();
  }

  /** Calls {@code listener} when a neighbor leaves the table, before its slot is reused. */
  public void addRemovalListener(Consumer<Neighbor> listener) {
    table.addRemovalListener(listener);
  }

  /**
   * Queues a broadcast on one medium; on the uplink it goes to each bridging peer. The message is
   * encoded at once, and dropped if it is still queued at {@code deadlineUs}.
   */
  public void broadcast(
      Medium medium, TrafficClass trafficClass, Message message, long deadlineUs) {
    if (medium == Medium.UPLINK) {
      for (Neighbor bridge : uplinkPort.getBridges()) {
        if (uplinkPort.tryAdmitBroadcast(bridge, trafficClass, message)) {
          unicast(bridge, trafficClass, message, deadlineUs);
        }
      }
    } else if (context.getConfig().media().contains(medium)) {
      enqueue(medium, null, trafficClass, message, deadlineUs);
    }
  }

  /**
   * Makes room for alerts on the radio until {@code endUs}. The control class is held back, and
   * routing drops its messages of any other {@code trafficClass}, apart from alerts. Among signals
   * only those of media yield, and periodic beacons never do.
   */
  public void suspendUntil(TrafficClass trafficClass, long endUs) {
    if (trafficClass == TrafficClass.CONTROL) {
      scheduler.suspendControlUntil(endUs);
    } else {
      int index = trafficClass.ordinal();
      suspensionEndsUs[index] = Math.max(suspensionEndsUs[index], endUs);
    }
  }

  /** Returns whether a packet or a flood of type {@code code} now yields to alerts on the radio. */
  public boolean isSuspended(TrafficClass trafficClass, int code) {
    return context.getNowUs() < suspensionEndsUs[trafficClass.ordinal()]
        && (trafficClass == TrafficClass.SIGNAL ? isMedia(code) : !isAlert(code));
  }

  /**
   * An uplink's pacer holds media by class, but voice signals share their class with the probes.
   */
  private boolean isYielding(
      Medium medium, @Nullable Neighbor destination, TrafficClass trafficClass, int code) {
    if (medium == Medium.RADIO) {
      return trafficClass == TrafficClass.BULK && isSuspended(trafficClass, code);
    }
    return trafficClass == TrafficClass.SIGNAL
        && isMedia(code)
        && destination != null
        && uplinkPort.isMediaHeld(destination);
  }

  private static boolean isAlert(int code) {
    return code >= FIRST_ALERT_CODE && code < FIRST_MEDIA_CODE;
  }

  private static boolean isMedia(int code) {
    return code >= FIRST_MEDIA_CODE && code <= LAST_MEDIA_CODE;
  }

  /** Returns {@link LoadMonitor#isCrowded} for this node's radio neighbors. */
  public boolean isCrowded() {
    return load.isCrowded(table.getNeighbors(Medium.RADIO).size());
  }

  /** Returns whether most frames collide, on a crowded or a collapsed radio channel. */
  public boolean isColliding() {
    return isCrowded() || load.isCollapsed();
  }

  /** Queues a unicast, which the radio retries and no other device overhears. */
  public void unicast(
      Neighbor neighbor, TrafficClass trafficClass, Message message, long deadlineUs) {
    enqueue(neighbor.getMedium(), neighbor, trafficClass, message, deadlineUs);
  }

  private void enqueue(
      Medium medium,
      @Nullable Neighbor destination,
      TrafficClass trafficClass,
      Message message,
      long deadlineUs) {
    if (isYielding(medium, destination, trafficClass, message.getContentCode())) {
      context
          .getCounters(SchedulerCounter.class)
          .increment(SchedulerCounter.SEND_MEDIA_SUSPENDED_DROPS);
    } else {
      byte[] encoded = scheduler.encode(message);
      Message preamble = isAlert(message.getContentCode()) ? alertPreamble.get() : null;
      if (preamble != null) {
        byte[] prefix = scheduler.encode(preamble);
        if (prefix.length + encoded.length <= Message.MAX_BODY_BYTES) {
          encoded = Arrays.concatenate(prefix, encoded);
        } else {
          scheduler.enqueue(medium, destination, trafficClass, prefix, deadlineUs);
        }
      }
      scheduler.enqueue(medium, destination, trafficClass, encoded, deadlineUs);
    }
  }

  /**
   * Puts the message that {@code source} returns, if any, before each alert message that this node
   * sends or forwards: in the same datagram if both fit.
   */
  public void setAlertPreamble(Supplier<@Nullable Message> source) {
    alertPreamble = source;
  }

  /**
   * Sends {@code messages} in one datagram at once, under the recovery key. The caller limits the
   * rate.
   */
  public void sendRecovery(Medium medium, long address, Message... messages) {
    sender.sendUnqueued(medium, address, Keyring.RECOVERY_EPOCH, messages);
  }

  /** Returns the estimated wait until the radio has sent all that is queued at or above a class. */
  public long getBacklogUs(TrafficClass trafficClass) {
    return scheduler.getBacklogUs(Medium.RADIO, null, trafficClass);
  }

  /** Returns the same estimate for the interface that leads to {@code neighbor}. */
  public long getBacklogUs(Neighbor neighbor, TrafficClass trafficClass) {
    return scheduler.getBacklogUs(neighbor.getMedium(), neighbor, trafficClass);
  }

  /**
   * Returns the live list of neighbors on all media, without the rarely heard devices that other
   * links lead to. Callers do not modify it.
   */
  public List<Neighbor> getNeighbors() {
    return table.getNeighbors();
  }

  /** Returns the same for one medium. */
  public List<Neighbor> getNeighbors(Medium medium) {
    return table.getNeighbors(medium);
  }

  /** Returns the live list of all devices heard on the radio, the rarely heard ones included. */
  public List<Neighbor> getRadioEntries() {
    return table.getEntries(Medium.RADIO);
  }

  /** Returns a device's neighbor entry; of several boots, the verified one that was heard last. */
  public @Nullable Neighbor findNeighbor(Medium medium, int deviceId) {
    return table.find(medium, deviceId);
  }

  /**
   * Returns whether {@code neighbor} is on the LAN, and this node must repeat its broadcasts there
   * because another member does not receive them.
   */
  public boolean isLanRepeaterFor(Neighbor neighbor) {
    return lanRepeaterElection.isRepeaterFor(neighbor);
  }

  /**
   * Returns by how much a radio hop's typical latency on an idle channel exceeds 400 us, because of
   * drivers and process scheduling. Timeouts add it for each hop that they wait for.
   */
  public long getExtraLatencyUs() {
    return receiver.getLatency().getExtraUs();
  }

  public Roster getRoster() {
    return keyring.getRoster();
  }

  public LoadMonitor getLoadMonitor() {
    return load;
  }

  public UplinkPort getUplinkPort() {
    return uplinkPort;
  }

  public void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm) {
    if (medium == Medium.RADIO
        || !isPassive()
        || DatagramCodec.peekEpoch(datagram.getBytes()) == Keyring.RECOVERY_EPOCH) {
      receiver.onDatagram(medium, address, datagram, signalDbm);
    }
  }

  /** Packs queued messages into datagrams and hands them to the host as its queues allow. */
  public void flush() {
    if (!isPassive()) {
      scheduler.flush();
    }
  }
}
