package org.guardmesh.core.service.revocation;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Requests the venue updates that neighbors advertise. Replies are broadcast, and a node that
 * overhears one postpones its own request, so a room of devices downloads a staff list once.
 */
final class UpdateFetcher {
  /** The silence after a reply. With eight updates in each, a transfer takes 4% of the airtime. */
  private static final long REPLY_GAP_US = 150_000;

  private static final long CONTENTION_PER_NEIGHBOR_US = 4_000;
  private static final long RETRY_US = 200_000;
  private static final long UPLINK_RETRY_US = 2_000_000;
  private static final long REFUSAL_BACKOFF_US = 5_000_000;
  private static final int MAX_UNANSWERED_REQUESTS = 3;

  private final NodeContext context;
  private final LinkLayer link;
  private final Keyring keyring;
  private final Timer timer;

  /** Authentic updates that arrived before one of their predecessors. */
  private final NavigableMap<Integer, VenueUpdate> bufferedUpdates = new TreeMap<>();

  private @Nullable Neighbor peer;
  private int peerVersion;
  private int unansweredCount;
  private long quietUntilUs;
  private int refusedVersion;
  private long refusedUntilUs;

  UpdateFetcher(NodeContext context, LinkLayer link, Keyring keyring) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.timer = context.createTimer(this::sendRequest);
    link.addRemovalListener(this::onNeighborRemoved);
  }

  /** Notes that {@code sender} has {@code version}, which is ahead of this node's. */
  void onAdvertised(Neighbor sender, int version) {
    if (version == refusedVersion && context.getNowUs() < refusedUntilUs) {
      return;
    }
    if (peer == null
        || unansweredCount > 0
        || peerVersion <= keyring.getRoster().getVersion()
        || sender.getCost() <= peer.getCost()) {
      peer = sender;
      peerVersion = version;
      unansweredCount = 0;
    }
    if (!timer.isPending()) {
      scheduleRequest(Math.max(quietUntilUs, context.getNowUs()));
    }
  }

  /** Buffers {@code update} if it is new, and returns false if it is new but not authentic. */
  boolean offerUpdate(VenueUpdate update) {
    quietUntilUs = context.getNowUs() + REPLY_GAP_US;
    if (timer.isPending()) {
      scheduleRequest(quietUntilUs);
    }
    Roster roster = keyring.getRoster();
    if (update.getIndex() < roster.getVersion() || bufferedUpdates.containsKey(update.getIndex())) {
      return true;
    }
    if (!roster.isAuthentic(update)) {
      return false;
    }
    unansweredCount = 0;
    bufferedUpdates.put(update.getIndex(), update);
    // The start of a checkpoint can have any index, and is applied at once.
    if (bufferedUpdates.size() > Long.SIZE && !update.isApplicableTo(roster.getVersion())) {
      bufferedUpdates.pollLastEntry();
    }
    return true;
  }

  /** Removes and returns a buffered update that continues the roster, if there is one. */
  @Nullable VenueUpdate pollUpdate() {
    int version = keyring.getRoster().getVersion();
    bufferedUpdates.headMap(version).clear();
    for (VenueUpdate update : bufferedUpdates.values()) {
      if (update.isApplicableTo(version)) {
        return bufferedUpdates.remove(update.getIndex());
      }
    }
    return null;
  }

  /** Pauses the download of a version whose update was refused, and drops its other updates. */
  void onUpdateRefused() {
    bufferedUpdates.clear();
    refusedVersion = peerVersion;
    refusedUntilUs = context.getNowUs() + REFUSAL_BACKOFF_US;
    peer = null;
  }

  private void onNeighborRemoved(Neighbor neighbor) {
    if (neighbor.equals(peer)) {
      peer = null;
    }
  }

  private void scheduleRequest(long earliestUs) {
    long windowUs = CONTENTION_PER_NEIGHBOR_US * (1 + link.getNeighbors().size());
    timer.scheduleAt(earliestUs + context.getRandom().nextLong(windowUs));
  }

  private void sendRequest() {
    int version = keyring.getRoster().getVersion();
    if (peer == null || peerVersion <= version || unansweredCount == MAX_UNANSWERED_REQUESTS) {
      return;
    }
    unansweredCount++;
    long retryUs =
        context.getNowUs() + (peer.getMedium() == Medium.UPLINK ? UPLINK_RETRY_US : RETRY_US);
    link.unicast(
        peer, TrafficClass.BULK, UpdateRequest.create(version, bufferedUpdates.keySet()), retryUs);
    scheduleRequest(retryUs);
  }
}
