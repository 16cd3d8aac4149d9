package org.guardmesh.core.transport.send;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.QueueBottleneck;
import org.guardmesh.core.airtime.UplinkAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.message.ChunkHeader;

/**
 * Grants chunks the capacity of this node's uplinks: a guard's to a relay, or a relay's to each
 * guard.
 */
public final class UplinkGrants {
  /** Longer than a keyframe takes on a path that its feed fits. */
  private static final long MAX_FEED_BACKLOG_US = 600_000;

  private static final long MAX_REPAIR_BACKLOG_US = 30_000;

  /** A keyframe is charged as this many symbols, so that neither it nor its successors are cut. */
  private static final int KEYFRAME_CHARGE_COUNT = 3;

  private final UplinkPort port;
  private final CommandGradient gradient;
  private final Map<Neighbor, UplinkAirtime> airtimeByPeer = new HashMap<>();
  private final Map<Neighbor, QueueBottleneck> queuesByPeer = new HashMap<>();
  private final Map<Neighbor, Integer> pathIndexByPeer = new HashMap<>();

  public UplinkGrants(LinkLayer link, CommandGradient gradient) {
    this.gradient = gradient;
    port = link.getUplinkPort();
    link.addRemovalListener(airtimeByPeer::remove);
    link.addRemovalListener(queuesByPeer::remove);
    link.addRemovalListener(pathIndexByPeer::remove);
  }

  /**
   * Returns whether the uplink to {@code peer} holds the flow of {@code rank}. Whatever is queued
   * during a hold leaves at its end as one burst, from every guard in the cell.
   */
  public boolean isHeld(Neighbor peer, long rank) {
    return !FlowRank.isVoice(rank) && port.isVideoHeld(peer);
  }

  /**
   * Returns whether {@code symbolCount} symbols fit on the uplink to {@code peer}, and if so
   * charges them.
   */
  public boolean tryGrant(
      Neighbor peer, ChunkHeader header, int symbolCount, long rank, long nowUs) {
    followPathChange(peer, nowUs);

    int byteCount =
        header.isKeyframe() && header.hasMore()
            ? 0
            : Math.min(symbolCount, header.isKeyframe() ? KEYFRAME_CHARGE_COUNT : symbolCount)
                * header.getSymbolBytes();
    boolean isOnlyPath = gradient.isCommand() || !gradient.hasMeshPath();
    // A guard's own estimate includes the hold-down, which moves feeds to the mesh.
    long roundTripUs =
        Math.max(port.getRoundTripUs(peer), isOnlyPath ? 0 : gradient.getUplinkRoundTripUs());
    UplinkAirtime airtime =
        airtimeByPeer.computeIfAbsent(peer, unused -> new UplinkAirtime(roundTripUs));
    airtime.setOnlyPath(isOnlyPath);
    return airtime.tryGrant(rank, byteCount, roundTripUs, nowUs);
  }

  /** Returns whether the feed {@code stream} with {@code baseRank} is refused to {@code peer}. */
  boolean isRefused(Neighbor peer, long stream, long baseRank, long nowUs) {
    followPathChange(peer, nowUs);
    QueueBottleneck queue = queuesByPeer.get(peer);
    return queue != null && queue.isStopped(stream, baseRank, nowUs);
  }

  /**
   * Grants the first burst of a base chunk to a subscriber. A dropped chunk would break its feed
   * and free little, so a shortage costs the last feed as a whole instead.
   */
  boolean tryGrantBaseLayer(
      Neighbor peer, long stream, ChunkHeader header, int symbolCount, long rank, long nowUs) {
    followPathChange(peer, nowUs);
    QueueBottleneck queue = queuesByPeer.computeIfAbsent(peer, unused -> new QueueBottleneck());
    queue.onChunk(stream, rank, nowUs);
    if (queue.isStopped(stream, rank, nowUs)) {
      return false;
    }
    boolean isGranted = tryGrant(peer, header, symbolCount, rank, nowUs);
    if ((!isGranted || port.getVideoBacklogUs(peer) > MAX_FEED_BACKLOG_US)
        && !port.isPathInDoubt(peer)
        && queue.onQueue(CongestionSignal.Cause.UPLINK_QUEUE, nowUs)) {
      return !queue.isStopped(stream, rank, nowUs);
    }
    return isGranted;
  }

  /** Returns whether a chunk of {@code rank} that {@code peer} lacks may still be queued here. */
  boolean isBacklogged(Neighbor peer, long rank) {
    return isHeld(peer, rank)
        || (!FlowRank.isVoice(rank) && port.getVideoBacklogUs(peer) > MAX_REPAIR_BACKLOG_US);
  }

  /** Ends the refusals to {@code peer} once the delay that caused them is known to be no queue. */
  private void followPathChange(Neighbor peer, long nowUs) {
    int pathIndex = port.getPathIndex(peer);
    Integer previousIndex = pathIndexByPeer.put(peer, pathIndex);
    UplinkAirtime airtime = airtimeByPeer.get(peer);
    if (airtime != null && previousIndex != null && previousIndex != pathIndex) {
      airtime.onPathChange();
      QueueBottleneck queue = queuesByPeer.get(peer);
      if (queue != null) {
        queue.onCapacityChange(nowUs);
      }
    }
  }
}
