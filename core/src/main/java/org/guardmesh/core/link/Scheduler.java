package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The send path: routes each message to its interface's {@link Transmitter}, and runs them. */
final class Scheduler {
  /** The most airtime that the control class of a whole neighborhood may use. */
  private static final double CONTROL_US_PER_SECOND = 100_000;

  private static final long CONTROL_BURST_US = 8_000;
  private static final long LAN_RATE_KBPS = 200_000;
  private static final long LAN_BURST_US = 5_000;

  private record UplinkPeer(Transmitter transmitter, UplinkPacer pacer) {}

  private final NodeContext context;
  private final DatagramSender sender;
  private final TokenBucket controlBudget;

  private final @Nullable Transmitter radio;
  private final @Nullable Transmitter lan;
  private final Map<Neighbor, UplinkPeer> uplinkPeers = new HashMap<>();
  private final UplinkPacer.SharedState uplinkState;

  /** The transmitters that have queued messages. */
  private final List<Transmitter> active = new ArrayList<>();

  private final Timer retryTimer;
  private boolean isFlushDue;
  private Predicate<TrafficClass> uploadGate = trafficClass -> true;

  Scheduler(NodeContext context, DatagramSender sender, LoadMonitor load) {
    this.context = context;
    this.sender = sender;
    uplinkState = new UplinkPacer.SharedState(context.getConfig().role() == Role.RELAY);
    controlBudget = new TokenBucket(CONTROL_US_PER_SECOND, CONTROL_BURST_US);
    Set<Medium> media = context.getConfig().media();
    Pacer radioPacer = new ContentionPacer(new RadioPacer(context.getHost(), load), load);
    radio =
        media.contains(Medium.RADIO)
            ? new Transmitter(context, Medium.RADIO, sender, radioPacer, controlBudget)
            : null;
    Pacer lanPacer = new RatePacer(LAN_RATE_KBPS, LAN_BURST_US);
    lan =
        media.contains(Medium.LAN)
            ? new Transmitter(context, Medium.LAN, sender, lanPacer, null)
            : null;
    retryTimer = context.createTimer(() -> isFlushDue = true);
  }

  /** Sets this node's part of the control budget to {@code fraction} of a neighborhood's. */
  void setControlFraction(double fraction) {
    controlBudget.setRate(CONTROL_US_PER_SECOND * fraction, context.getNowUs());
  }

  /** Tells whether the radio beacon that is queued next may wait in its receivers' sockets. */
  void setBeaconRoutine(Medium medium, boolean isRoutine) {
    if (medium == Medium.RADIO && radio != null) {
      radio.setBeaconRoutine(isRoutine);
    }
  }

  void setUploadGate(Predicate<TrafficClass> gate) {
    uploadGate = gate;
  }

  void addPiggybackSource(LinkLayer.PiggybackSource source) {
    if (radio != null) {
      radio.addPiggybackSource(source);
    }
  }

  void suspendControlUntil(long untilUs) {
    if (radio != null) {
      radio.suspendControlUntil(untilUs);
    }
  }

  UplinkPacer.SharedState getUplinkState() {
    return uplinkState;
  }

  /** Returns the pacer of an uplink {@code peer}, or null once it has left the neighbor table. */
  @Nullable UplinkPacer findUplinkPacer(Neighbor peer) {
    UplinkPeer uplinkPeer = uplinkPeers.get(peer);
    return uplinkPeer == null ? null : uplinkPeer.pacer();
  }

  void onNeighborAdded(Neighbor neighbor) {
    if (neighbor.getMedium() == Medium.UPLINK) {
      UplinkPacer pacer = new UplinkPacer(uplinkState, context.getNowUs());
      Transmitter transmitter = new Transmitter(context, Medium.UPLINK, sender, pacer, null);
      uplinkPeers.put(neighbor, new UplinkPeer(transmitter, pacer));
    }
  }

  void onNeighborRemoved(Neighbor neighbor) {
    uplinkPeers.remove(neighbor);
  }

  /** Returns {@code message} with its type and length. */
  byte[] encode(Message message) {
    WireWriter writer = sender.resetBuffer();
    DatagramCodec.writeMessage(writer, message);
    byte[] bytes = writer.toByteArray();
    MessageObserver.findObserver(context.getHost()).onMessageEncoded(message, bytes);
    return bytes;
  }

  /** Queues a message; {@code destination} is null for a broadcast on the radio or the LAN. */
  void enqueue(
      Medium medium,
      @Nullable Neighbor destination,
      TrafficClass trafficClass,
      byte[] message,
      long deadlineUs) {
    if (destination != null && destination.isRemoved()) {
      context
          .getCounters(SchedulerCounter.class)
          .increment(SchedulerCounter.SEND_NEIGHBOR_REMOVED_DROPS);
      return;
    }
    if (medium == Medium.RADIO && trafficClass.isUpload() && !uploadGate.test(trafficClass)) {
      context.getCounters(SchedulerCounter.class).increment(SchedulerCounter.SEND_UPLOAD_DROPS);
      return;
    }
    Transmitter transmitter = findTransmitter(medium, destination);
    if (transmitter != null) {
      transmitter.enqueue(trafficClass, new SendQueue.Entry(message, destination, deadlineUs));
      if (!transmitter.isActive) {
        transmitter.isActive = true;
        active.add(transmitter);
      }
      isFlushDue = true;
    }
  }

  long getBacklogUs(Medium medium, @Nullable Neighbor destination, TrafficClass trafficClass) {
    Transmitter transmitter = findTransmitter(medium, destination);
    return transmitter == null ? 0 : transmitter.getBacklogUs(trafficClass);
  }

  void flush() {
    if (!isFlushDue) {
      return;
    }
    isFlushDue = false;
    long nowUs = context.getNowUs();
    retryTimer.cancel();
    int keptCount = 0;
    for (int index = 0; index < active.size(); index++) {
      Transmitter transmitter = active.get(index);
      long retryUs = transmitter.flush(nowUs);
      transmitter.isActive = retryUs != Timer.NEVER;
      if (transmitter.isActive) {
        retryTimer.scheduleNoLaterThan(retryUs);
        active.set(keptCount++, transmitter);
      }
    }
    while (active.size() > keptCount) {
      active.remove(active.size() - 1);
    }
  }

  private @Nullable Transmitter findTransmitter(Medium medium, @Nullable Neighbor destination) {
    return switch (medium) {
      case RADIO -> radio;
      case LAN -> lan;
      case UPLINK -> {
        UplinkPeer peer = uplinkPeers.get(destination);
        yield peer == null ? null : peer.transmitter();
      }
    };
  }
}
