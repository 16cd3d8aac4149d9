package org.guardmesh.node.warmup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.net.Network;

/**
 * A lossy chain of in-memory radio interfaces on one virtual clock. Addresses are chain indexes.
 * Like Wi-Fi interfaces, they report signal strength, queue length and busy time.
 */
final class VirtualRadio {
  private static final double LOSS_SHARE = 0.08;

  private static final int MIN_SIGNAL_DBM = -72;
  private static final int MAX_SIGNAL_DBM = -62;

  /** The channel is busy for one part in this many. */
  private static final int BUSY_TIME_DIVISOR = 10;

  private record Delivery(int senderIndex, int receiverIndex, byte[] bytes) {}

  private final List<Network.Receiver> receivers = new ArrayList<>();
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long timeUs = 1_000_000_000;
  private int interfaceCount;

  /** Extends the chain. The caller starts the interfaces in the order of their creation. */
  Network addInterface() {
    return new RadioInterface(interfaceCount++);
  }

  /** Advances the clock, and delivers what was sent before this call. */
  void advance(long durationUs) {
    timeUs += durationUs;
    for (int remaining = deliveries.size(); remaining > 0; remaining--) {
      Delivery delivery = deliveries.removeFirst();
      receivers
          .get(delivery.receiverIndex())
          .onDatagram(
              Medium.RADIO,
              delivery.senderIndex(),
              new Datagram(delivery.bytes()),
              random.nextInt(MIN_SIGNAL_DBM, MAX_SIGNAL_DBM));
    }
  }

  private final class RadioInterface implements Network {
    private final int index;

    RadioInterface(int index) {
      this.index = index;
    }

    @Override
    public void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters) {
      receivers.add(index, receiver);
    }

    @Override
    public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
      for (int peerIndex = index - 1; peerIndex <= index + 1; peerIndex += 2) {
        boolean isReceived =
            address == BROADCAST ? random.nextDouble() > LOSS_SHARE : address == peerIndex;
        if (isReceived && peerIndex >= 0 && peerIndex < receivers.size()) {
          deliveries.add(new Delivery(index, peerIndex, bytes));
        }
      }
    }

    @Override
    public int getRadioQueueLength(AccessClass accessClass) {
      return 0;
    }

    @Override
    public long getRadioBusyUs() {
      return timeUs / BUSY_TIME_DIVISOR;
    }

    @Override
    public Set<Medium> getMedia() {
      return EnumSet.of(Medium.RADIO);
    }

    @Override
    public List<Long> getRelayAddresses() {
      return List.of();
    }

    @Override
    public List<InterfaceState> getInterfaceStates() {
      return List.of(new InterfaceState(Medium.RADIO, "virtual", String.valueOf(index)));
    }

    @Override
    public long getTimeUs() {
      return timeUs;
    }

    @Override
    public long getWallTimeMs() {
      return timeUs / 1_000;
    }

    @Override
    public boolean isUplinkAttached() {
      return false;
    }
  }
}
