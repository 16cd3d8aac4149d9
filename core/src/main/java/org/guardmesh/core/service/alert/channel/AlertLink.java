package org.guardmesh.core.service.alert.channel;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Sends the alert service's messages in the class that suits the channel's state. Whatever expires
 * in a queue is retried end to end.
 */
public final class AlertLink {
  private static final long QUEUE_LIFETIME_US = 500_000;

  /** With no more neighbors than this, requests seldom collide with each other. */
  private static final int SPARSE_NEIGHBOR_COUNT = 6;

  /**
   * With more neighbors than this, simultaneous senders collide before any of them sees a storm.
   */
  private static final int DENSE_NEIGHBOR_COUNT = 100;

  /** Collisions grow with the square of the senders: 16 ms for 40 neighbors, and 900 ms for 300. */
  private static final long SPREAD_PER_SQUARED_NEIGHBOR_US = 10;

  private static final int POOR_LINK_COST = 3 * Neighbor.UNIT_COST;

  private final NodeContext context;
  private final LinkLayer link;
  private final RepairContention contention;

  public AlertLink(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    this.contention = new RepairContention(context, link);
  }

  public RepairContention getContention() {
    return contention;
  }

  /**
   * Registers a handler that answers its sender. It also hears radio and LAN neighbors whose
   * handshake is incomplete, which can take seconds on a poor link: a replay there only wastes
   * airtime. On an uplink, a replay could direct the answer at any address on the Internet.
   */
  public <M extends Message> void registerRequest(
      MessageType<M> type, LinkLayer.Handler<M> handler) {
    link.registerReplaySafe(
        type,
        (sender, message) -> {
          if (sender.getMedium() != Medium.UPLINK || sender.isVerified()) {
            handler.onMessage(sender, message);
          }
        });
  }

  /** Returns whether each hop takes so long that early retries would only add collisions. */
  public boolean isSaturated() {
    return link.getLoadMonitor().isSaturated() || contention.isSilent();
  }

  public boolean isDense() {
    return getRadioNeighborCount() > DENSE_NEIGHBOR_COUNT;
  }

  public boolean isCrowded() {
    return contention.isCrowded();
  }

  public @Nullable Neighbor findNeighbor(Medium medium, int deviceId) {
    return link.findNeighbor(medium, deviceId);
  }

  public int getRadioNeighborCount() {
    return contention.getNeighborCount();
  }

  /** Returns the interval over which to spread a request that every radio neighbor may send too. */
  public long getRequestSpreadUs() {
    int neighborCount = getRadioNeighborCount();
    return SPREAD_PER_SQUARED_NEIGHBOR_US * neighborCount * neighborCount;
  }

  /** Returns how many times longer frames take than on an idle channel at the nominal rate. */
  public double getSlowdown() {
    return contention.getSlowdown();
  }

  boolean isColliding() {
    return contention.isColliding();
  }

  public boolean isCongested() {
    return contention.isCongested();
  }

  public boolean isCollapsed() {
    return link.getLoadMonitor().isCollapsed();
  }

  public long getBacklogUs() {
    return link.getBacklogUs(TrafficClass.ALERT);
  }

  public int getContenderCount() {
    return contention.getContenderCount();
  }

  public boolean isSparse() {
    return getRadioNeighborCount() <= SPARSE_NEIGHBOR_COUNT;
  }

  /** Returns whether {@code neighbor} has reported its own neighbors, and they are few. */
  public boolean isSparse(Neighbor neighbor) {
    int neighborCount = neighbor.getNeighborIds().length;
    return neighborCount > 0 && neighborCount <= SPARSE_NEIGHBOR_COUNT;
  }

  /**
   * Returns whether {@code neighbor} is on a radio link that loses over a quarter of its frames.
   */
  public static boolean isPoor(Neighbor neighbor) {
    return neighbor.getMedium() == Medium.RADIO && neighbor.getCost() > POOR_LINK_COST;
  }

  /**
   * Returns whether this node and {@code neighbor} are both in a crowd on a jammed or collapsed
   * radio. A unicast then mostly collides, and the radio repeats that collision up to seven times.
   */
  public boolean sharesCrowd(Neighbor neighbor) {
    if (contention.isSilent()) {
      // The neighbor's report is missing, or omits the neighbors that expired there.
      return neighbor.getMedium() == Medium.RADIO;
    }
    return neighbor.getMedium() == Medium.RADIO
        && (link.isCrowded()
            ? link.getLoadMonitor().isCrowded(neighbor.getNeighborIds().length)
            : isCollapsed()
                && neighbor.getNeighborIds().length
                    > RepairContention.MAX_UNCONGESTED_NEIGHBOR_COUNT);
  }

  /** Returns the class to use for {@code trafficClass}, so that alerts are the last to starve. */
  public TrafficClass promoteClass(TrafficClass trafficClass) {

    return trafficClass == TrafficClass.ALERT
            && isSaturated()
            && getRadioNeighborCount() <= RepairContention.MAX_UNCONGESTED_NEIGHBOR_COUNT
        ? TrafficClass.SIGNAL
        : trafficClass;
  }

  /** Returns the time that drivers and process scheduling add to {@code hopCount} hops. */
  public long getExtraLatencyUs(int hopCount) {
    return hopCount * link.getExtraLatencyUs();
  }

  /** Notes that a receipt request is repeated, and the next one is due at {@code retryUs}. */
  public void onReceiptsOverdue(long retryUs) {
    link.getUplinkPort().setUnsavedAlertUntil(retryUs);
  }

  public void unicast(Neighbor neighbor, Message message) {
    unicast(neighbor, TrafficClass.ALERT, message);
  }

  public void unicast(Neighbor neighbor, TrafficClass trafficClass, Message message) {
    if (!neighbor.isRemoved()) {
      link.unicast(
          neighbor, promoteClass(trafficClass), message, context.getNowUs() + QUEUE_LIFETIME_US);
    }
  }

  public void broadcast(Medium medium, TrafficClass trafficClass, Message message) {
    link.broadcast(
        medium, promoteClass(trafficClass), message, context.getNowUs() + QUEUE_LIFETIME_US);
  }
}
