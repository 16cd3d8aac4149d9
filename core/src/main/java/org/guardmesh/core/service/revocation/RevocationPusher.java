package org.guardmesh.core.service.revocation;

import java.util.List;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Floods the updates of a key change under the recovery key, because a revoked device can read a
 * sender until they reach it. A node that the flood misses asks for them.
 *
 * <p>The flood is counter-based and does not use the relay set: routing state travels under the
 * venue key, and the revoked device may be a relay.
 */
final class RevocationPusher {
  /** Spreads the radio broadcasts of the neighbors that received one frame. */
  private static final long MAX_DELAY_US = 6_000;

  /** A node that hears this many radio copies before its own is due adds little coverage. */
  private static final int SUPPRESSING_COPY_COUNT = 3;

  /** Bounds the burst. Neighbors request the remainder of a larger key change. */
  private static final int MAX_UPDATE_COUNT = 16;

  private static final int NONE = Integer.MAX_VALUE;

  private final NodeContext context;
  private final LinkLayer link;
  private final Timer timer;
  private List<VenueUpdate> pendingUpdates = List.of();

  /** The index of the first update of a key change that is not complete yet. */
  private int firstIndex = NONE;

  private int radioCopyCount;
  private boolean hasLanCopy;

  RevocationPusher(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    this.timer = context.createTimer(this::pushUpdates);
  }

  /** Notes one applied update. A key change begins with its revocations and ends with its key. */
  void onApplied(Roster previous, Roster next) {
    boolean isNewEpoch = next.getEpoch() > previous.getEpoch();
    if (isNewEpoch || !next.listRevokedIds().equals(previous.listRevokedIds())) {
      firstIndex = Math.min(firstIndex, previous.getVersion());
    }
    if (!isNewEpoch) {
      return;
    }
    if (!pendingUpdates.isEmpty()) {
      firstIndex = pendingUpdates.get(0).getIndex();
    }
    List<VenueUpdate> updates = next.listKeyUpdates(firstIndex);
    pendingUpdates = updates.subList(0, Math.min(updates.size(), MAX_UPDATE_COUNT));
    firstIndex = NONE;
    radioCopyCount = 0;
    hasLanCopy = false;
    timer.scheduleNoLaterThan(
        context.getNowUs() + context.getRandom().nextLong(getMaxDelayUs(link)));
  }

  /** Returns the longest wait before a push, which stretches with foreign traffic. */
  static long getMaxDelayUs(LinkLayer link) {
    return (long) (MAX_DELAY_US / link.getLoadMonitor().getAvailableShare());
  }

  void onCopyReceived(VenueUpdate update, Medium medium) {
    if (!pendingUpdates.isEmpty()
        && update.hasSameSignature(pendingUpdates.get(pendingUpdates.size() - 1))) {
      radioCopyCount += medium == Medium.RADIO ? 1 : 0;
      hasLanCopy |= medium == Medium.LAN;
    }
  }

  private void pushUpdates() {
    boolean isRadioDue =
        radioCopyCount < SUPPRESSING_COPY_COUNT && !link.getNeighbors(Medium.RADIO).isEmpty();
    boolean isLanDue = !hasLanCopy && !link.getNeighbors(Medium.LAN).isEmpty();
    for (VenueUpdate update : pendingUpdates) {
      if (isRadioDue) {
        link.sendRecovery(Medium.RADIO, Host.BROADCAST, update);
      }
      if (isLanDue) {
        link.sendRecovery(Medium.LAN, Host.BROADCAST, update);
      }
      // Other uplink peers have a mesh path, and a copy for each would fill a choked cell.
      for (Neighbor bridge : link.getUplinkPort().getBridges()) {
        link.sendRecovery(Medium.UPLINK, bridge.getAddress(), update);
      }
    }
    pendingUpdates = List.of();
  }
}
