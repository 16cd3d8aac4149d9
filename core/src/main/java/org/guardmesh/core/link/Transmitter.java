package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Turns one {@link SendQueue} into datagrams, in strict priority and as fast as its {@link Pacer}
 * allows. The radio, the LAN and each uplink peer have one.
 */
final class Transmitter {
  private static final TrafficClass[] CLASSES = TrafficClass.values();

  /** Limits the airtime that piggybacked messages add to a datagram to about 130 us. */
  private static final int MAX_PIGGYBACK_BYTES = 400;

  private final Medium medium;
  private final DatagramSender sender;
  private final Pacer pacer;
  private final @Nullable TokenBucket controlBudget;
  private final SendQueue queue;
  private final MessageObserver observer;
  private final Counters<SchedulerCounter> counters;
  private final NodeContext context;
  private final List<LinkLayer.PiggybackSource> piggybackSources = new ArrayList<>(0);
  private int sequence;
  private boolean isBeaconRoutine;
  private long controlSuspendedUntilUs;

  /** Whether the {@link Scheduler} lists this transmitter among those with queued messages. */
  boolean isActive;

  /** Creates a transmitter; {@code controlBudget} limits the control class's airtime. */
  Transmitter(
      NodeContext context,
      Medium medium,
      DatagramSender sender,
      Pacer pacer,
      @Nullable TokenBucket controlBudget) {
    this.context = context;
    this.medium = medium;
    this.sender = sender;
    this.pacer = pacer;
    this.controlBudget = controlBudget;
    this.counters = context.getCounters(SchedulerCounter.class);
    this.observer = MessageObserver.findObserver(context.getHost());
    this.queue = new SendQueue(counters, observer);
  }

  void enqueue(TrafficClass trafficClass, SendQueue.Entry entry) {
    queue.add(trafficClass, entry);
  }

  void addPiggybackSource(LinkLayer.PiggybackSource source) {
    piggybackSources.add(source);
  }

  void setBeaconRoutine(boolean isRoutine) {
    isBeaconRoutine = isRoutine;
  }

  void suspendControlUntil(long untilUs) {
    controlSuspendedUntilUs = untilUs;
  }

  long getBacklogUs(TrafficClass trafficClass) {
    return pacer.getBacklogUs(trafficClass, queue.getBytesAhead(trafficClass), context.getNowUs());
  }

  /** Sends what is ready, and returns when to call again, or {@link Timer#NEVER}. */
  long flush(long nowUs) {
    long retryUs = Timer.NEVER;
    int index = 0;
    while (index < CLASSES.length && !queue.isEmpty()) {
      TrafficClass trafficClass = CLASSES[index];
      queue.dropObsoleteHead(trafficClass, nowUs);
      SendQueue.Entry head = queue.peek(trafficClass);
      if (head == null) {
        index++;
        continue;
      }
      long waitUs =
          Math.max(
              Math.max(getBudgetWaitUs(trafficClass, nowUs), sender.getTimestampWaitUs(nowUs)),
              pacer.getWaitUs(trafficClass, nowUs));
      if (waitUs > 0) {
        // A later class still proceeds if its own access class has room.
        retryUs = Math.min(retryUs, nowUs + waitUs);
        index++;
      } else {
        sendDatagram(trafficClass, head.destination(), nowUs);
      }
    }
    return retryUs;
  }

  private long getBudgetWaitUs(TrafficClass trafficClass, long nowUs) {
    return trafficClass == TrafficClass.CONTROL && controlBudget != null
        ? Math.max(controlSuspendedUntilUs, controlBudget.getDebtFreeUs()) - nowUs
        : 0;
  }

  /**
   * An uplink's pacer limits classes separately, so a class cannot evade it in another's datagram.
   */
  private boolean mayShareDatagram(TrafficClass trafficClass, long nowUs) {
    return getBudgetWaitUs(trafficClass, nowUs) <= 0
        && (medium != Medium.UPLINK || pacer.getWaitUs(trafficClass, nowUs) <= 0);
  }

  private void sendDatagram(TrafficClass leader, @Nullable Neighbor destination, long nowUs) {
    AccessClass accessClass = leader.getAccessClass();
    boolean isDeferrable = leader == TrafficClass.BEACON && isBeaconRoutine;
    isBeaconRoutine &= !isDeferrable;
    WireWriter datagram = sender.resetBuffer();
    for (int index = leader.ordinal(); index < CLASSES.length; index++) {
      TrafficClass trafficClass = CLASSES[index];
      if (trafficClass == leader || mayShareDatagram(trafficClass, nowUs)) {
        int byteCount = queue.moveInto(datagram, trafficClass, destination, accessClass, nowUs);
        isDeferrable &=
            byteCount == 0 || trafficClass == leader || trafficClass == TrafficClass.CONTROL;
        if (byteCount > 0 && medium == Medium.RADIO) {
          chargeAirtime(trafficClass, byteCount, trafficClass == leader, nowUs);
        }
      }
    }
    if (destination == null && nowUs >= controlSuspendedUntilUs) {
      appendPiggybacked(datagram);
    }
    long address = destination == null ? Host.BROADCAST : destination.getAddress();
    int destinationId = destination == null ? DatagramCodec.ANY_DEVICE : destination.getId();
    byte[] sealed = sender.seal(medium, destinationId, ++sequence, isDeferrable);
    for (int copies = pacer.reserveCopies(leader, sealed.length, nowUs); copies > 0; copies--) {
      sender.transmit(medium, address, accessClass, sealed);
      pacer.onSent(leader, sealed.length, nowUs);
    }
  }

  private void appendPiggybacked(WireWriter datagram) {
    int sizeLimit = Math.min(SendQueue.CAPACITY_BYTES, datagram.getSize() + MAX_PIGGYBACK_BYTES);
    for (LinkLayer.PiggybackSource source : piggybackSources) {
      source.appendTo(message -> tryAppend(datagram, message, sizeLimit));
    }
  }

  private boolean tryAppend(WireWriter datagram, Message message, int sizeLimit) {
    WireWriter writer = new WireWriter();
    DatagramCodec.writeMessage(writer, message);
    if (datagram.getSize() + writer.getSize() > sizeLimit) {
      return false;
    }
    byte[] bytes = writer.toByteArray();
    datagram.writeBytes(bytes);
    observer.onMessageEncoded(message, bytes);
    observer.onMessagePacked(TrafficClass.CONTROL, bytes);
    return true;
  }

  /** The class that causes a datagram pays for its headers; the others pay for their bytes. */
  private void chargeAirtime(TrafficClass trafficClass, int byteCount, boolean leads, long nowUs) {
    int airtimeUs =
        Airtime.getFrameUs(DatagramCodec.OVERHEAD_BYTES + byteCount)
            - (leads ? 0 : Airtime.getFrameUs(DatagramCodec.OVERHEAD_BYTES));
    if (trafficClass == TrafficClass.BEACON) {
      counters.add(SchedulerCounter.BEACON_AIRTIME_US, airtimeUs);
    } else if (trafficClass == TrafficClass.CONTROL && controlBudget != null) {
      counters.add(SchedulerCounter.CONTROL_AIRTIME_US, airtimeUs);
      controlBudget.borrow(airtimeUs, nowUs);
    }
  }
}
