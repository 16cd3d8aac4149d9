package org.guardmesh.node.net;

import java.util.Arrays;
import java.util.Map;
import org.guardmesh.core.platform.Timer;

/**
 * Selects the subnets of one interface that get a broadcast. The first gets all. Another gets all
 * while a sender is heard on it and on no earlier one, and otherwise a few, by which such a sender
 * finds this node.
 */
final class SubnetSelector {
  private static final long DISCOVERY_INTERVAL_US = 1_000_000;
  private static final long SENDER_TIMEOUT_US = 10_000_000;

  private record Sender(int subnetIndex, long heardUs) {}

  private final Map<Long, Sender> sendersByBootId = new PeerTable<>();
  private final long[] heardUs;
  private final long[] sentUs;

  SubnetSelector(int subnetCount) {
    heardUs = new long[subnetCount];
    Arrays.fill(heardUs, Timer.DISTANT_PAST_US);
    sentUs = heardUs.clone();
  }

  void onDatagram(int subnetIndex, long bootId, long nowUs) {
    Sender previous = sendersByBootId.get(bootId);
    if (previous != null
        && previous.subnetIndex() < subnetIndex
        && nowUs - previous.heardUs() < SENDER_TIMEOUT_US / 4) {
      return;
    }
    sendersByBootId.put(bootId, new Sender(subnetIndex, nowUs));
    heardUs[subnetIndex] = nowUs;
    if (previous != null && previous.subnetIndex() > subnetIndex) {
      heardUs[previous.subnetIndex()] =
          sendersByBootId.values().stream()
              .filter(sender -> sender.subnetIndex() == previous.subnetIndex())
              .mapToLong(Sender::heardUs)
              .max()
              .orElse(Timer.DISTANT_PAST_US);
    }
  }

  /**
   * Returns whether a broadcast at {@code nowUs} goes to {@code subnetIndex}, and records it if so.
   */
  boolean trySelect(int subnetIndex, long nowUs) {
    boolean isSelected =
        subnetIndex == 0
            || nowUs - heardUs[subnetIndex] < SENDER_TIMEOUT_US
            || nowUs - sentUs[subnetIndex] >= DISCOVERY_INTERVAL_US;
    if (isSelected) {
      sentUs[subnetIndex] = nowUs;
    }
    return isSelected;
  }
}
