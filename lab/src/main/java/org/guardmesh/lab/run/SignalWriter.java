package org.guardmesh.lab.run;

import java.util.BitSet;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.Network;
import org.guardmesh.node.net.EmulatorSignals;

/** Copies the interface signals of this host's devices from the model to their nodes. */
final class SignalWriter {
  private static final long CHANNEL_PERIOD_US = 2_500;
  private static final AccessCategory[] CATEGORIES = AccessCategory.values();
  private static final AccessClass[] ACCESS_CLASSES = AccessClass.values();

  private final Network<?> network;
  private final Placement placement;
  private final int[] stations;
  private final EmulatorSignals signals;

  /** The frames offered to each queue, whose index is station x 4 + category. */
  private final int[] offeredCounts;

  private final BitSet nonEmptyQueues = new BitSet();
  private long channelDueUs = Long.MIN_VALUE;

  SignalWriter(Network<?> network, Placement placement, int hostIndex, EmulatorSignals signals) {
    this.network = network;
    this.placement = placement;
    this.signals = signals;
    stations = placement.listStations(hostIndex);
    offeredCounts = new int[placement.getStationCount() * CATEGORIES.length];
  }

  void onFrameOffered(int station, AccessCategory category) {
    int queue = station * CATEGORIES.length + category.ordinal();
    offeredCounts[queue]++;
    nonEmptyQueues.set(queue);
  }

  void writeSignals() {
    for (int queue = nonEmptyQueues.nextSetBit(0);
        queue >= 0;
        queue = nonEmptyQueues.nextSetBit(queue + 1)) {
      int station = queue / CATEGORIES.length;
      int category = queue % CATEGORIES.length;
      int length = Math.max(network.getQueueLength(station, CATEGORIES[category]), 0);
      signals.setDequeuedCount(
          placement.getDeviceId(station), ACCESS_CLASSES[category], offeredCounts[queue] - length);
      nonEmptyQueues.set(queue, length > 0);
    }
    if (network.getTimeUs() >= channelDueUs) {
      channelDueUs = network.getTimeUs() + CHANNEL_PERIOD_US;
      for (int station : stations) {
        int deviceId = placement.getDeviceId(station);
        long busyUs = network.getChannelBusyUs(station);
        signals.setBusyUs(deviceId, busyUs);
        signals.setFlags(
            deviceId, busyUs != Network.UNAVAILABLE, network.isUplinkAttached(station));
      }
    }
  }
}
