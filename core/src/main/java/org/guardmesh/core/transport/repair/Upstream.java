package org.guardmesh.core.transport.repair;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.Advert;
import org.jspecify.annotations.Nullable;

/** What this node knows about one neighbor as a supplier of one stream. */
public final class Upstream {
  public static final int NO_PATH = Neighbor.UNUSABLE_COST;

  /** A forwarder sends at least one burst in this time, even with two lost in a row. */
  public static final long ADVERT_LIFETIME_US = 450_000;

  /** Guards move, and shadows change, within this time. */
  private static final long GRADIENT_LIFETIME_US = 2_000_000;

  private static final int MAX_UNANSWERED_COUNT = 2;
  private static final long FAILURE_MEMORY_US = 300_000;
  private static final double DELIVERY_GAIN = 0.04;

  /** A longer run of lost symbols is an outage, which starvation handles. */
  private static final int MAX_LOST_COUNT = 12;

  private static final double MIN_DELIVERY = 0.1;

  private final Neighbor neighbor;
  private @Nullable Advert advert;
  private long advertUs = Timer.DISTANT_PAST_US;
  private long descendantUs = Timer.DISTANT_PAST_US;
  private int gradientCost = NO_PATH;
  private long gradientUs = Timer.DISTANT_PAST_US;
  private long promisedUntilUs = Timer.DISTANT_PAST_US;
  private int unansweredCount;
  private long askedUs;
  private double delivery;
  private int serial = -1;

  Upstream(Neighbor neighbor) {
    this.neighbor = neighbor;
  }

  public Neighbor getNeighbor() {
    return neighbor;
  }

  /** Returns the neighbor's advert if it is recent. */
  @Nullable Advert getAdvert(long nowUs) {
    return nowUs - advertUs < ADVERT_LIFETIME_US ? advert : null;
  }

  public long getAdvertUs() {
    return advertUs;
  }

  /** Returns whether the neighbor is known to have all of {@code chunk}. */
  boolean holds(Chunk chunk, long nowUs) {
    Advert recent = getAdvert(nowUs);
    return chunk.getSenders().contains(neighbor)
        || (chunk.getLayer() == 0 && recent != null && recent.holds(chunk.getSequence()));
  }

  void onAdvert(Advert newAdvert, boolean isDescendant, long nowUs) {
    serial = nowUs - advertUs > GRADIENT_LIFETIME_US ? -1 : serial;
    advert = newAdvert;
    advertUs = nowUs;
    descendantUs = isDescendant ? nowUs : Timer.DISTANT_PAST_US;
    unansweredCount = 0;
  }

  /** Measures the link from the gaps in the serial numbers of its radio symbols. */
  public void onSymbol(int newSerial) {
    delivery = serial < 0 ? neighbor.getInboundDelivery() : delivery;
    int lostCount = serial < 0 ? 0 : Math.min(MAX_LOST_COUNT, (newSerial - serial - 1) & 0xff);
    for (int index = 0; index < lostCount; index++) {
      delivery -= DELIVERY_GAIN * delivery;
    }
    delivery += DELIVERY_GAIN * (1 - delivery);
    serial = newSerial;
  }

  /** Returns the share of the neighbor's symbols that arrive here. */
  public double getDelivery() {
    return serial < 0
        ? neighbor.getInboundDelivery()
        : (delivery + neighbor.getInboundDelivery()) / 2;
  }

  /**
   * Returns the link's cost: the expected transmissions for a symbol and for its repair request.
   */
  public int getLinkCost() {
    if (neighbor.getMedium() != Medium.RADIO) {
      return neighbor.getCost();
    }
    double share = Math.max(MIN_DELIVERY, getDelivery());
    return (int) (Neighbor.UNIT_COST / (share * share));
  }

  /** Returns the neighbor's cost from the source in a recent flood, or {@link #NO_PATH}. */
  public int getGradientCost(long nowUs) {
    return nowUs - gradientUs < GRADIENT_LIFETIME_US ? gradientCost : NO_PATH;
  }

  void setGradientCost(int cost, long nowUs) {
    gradientCost = cost;
    gradientUs = nowUs;
  }

  /** Returns the neighbor's own cost from the source, from its advert if that is recent. */
  public int getCost(long nowUs) {
    Advert recent = getAdvert(nowUs);
    return recent == null || recent.cost() == NO_PATH ? getGradientCost(nowUs) : recent.cost();
  }

  /**
   * Returns whether the neighbor receives the stream and has a base chunk after {@code sequence}.
   */
  public boolean isAhead(int sequence, long nowUs) {
    Advert recent = getAdvert(nowUs);
    return recent != null && recent.isLive() && recent.newestSequence() > sequence;
  }

  /** Returns whether the neighbor forwards the stream, even if its lease is about to end. */
  public boolean isForwarding(long nowUs) {
    Advert recent = getAdvert(nowUs);
    return recent != null && recent.isForwarding();
  }

  /** Returns whether the neighbor forwards the stream and needs no renewal. */
  public boolean isServing(long nowUs) {
    Advert recent = getAdvert(nowUs);
    return recent != null && recent.isServing();
  }

  public void markChild(long nowUs) {
    descendantUs = nowUs;
  }

  /** Returns whether the neighbor gets the stream through this node. */
  public boolean isDescendant(long nowUs) {
    return nowUs - descendantUs < ADVERT_LIFETIME_US;
  }

  /** Returns until when another node's join to this neighbor awaits its answer. */
  public long getPromisedUntilUs() {
    return promisedUntilUs;
  }

  /** Records such a join. Unanswered joins of others must not hold this node back for ever. */
  public void onJoinOverheard(long answerUs, long nowUs) {
    if (promisedUntilUs < nowUs - getRetryUs()) {
      promisedUntilUs = answerUs;
    }
  }

  public void onHeard() {
    unansweredCount = 0;
  }

  /** Records a join or a repair request, which the neighbor's next advert answers. */
  public void onAsked(long nowUs) {
    unansweredCount =
        nowUs - askedUs > FAILURE_MEMORY_US + 2 * getRetryUs() ? 1 : unansweredCount + 1;
    askedUs = nowUs;
  }

  public int getUnansweredCount(long nowUs) {
    return nowUs - askedUs < FAILURE_MEMORY_US ? unansweredCount : 0;
  }

  public boolean isUnresponsive(long nowUs) {
    return getUnansweredCount(nowUs) >= MAX_UNANSWERED_COUNT;
  }

  /** Returns a cost that grows with each request in a row that the neighbor has not answered. */
  public int getSilencePenalty(long nowUs) {
    return isUnresponsive(nowUs) ? 8 * Neighbor.UNIT_COST * (unansweredCount - 1) : 0;
  }

  /** Returns how long an answer from the neighbor takes on an idle link. */
  public long getRetryUs() {
    return neighbor.getMedium() == Medium.UPLINK ? 150_000 : 8_000;
  }
}
