package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/** What this node knows about one neighbor as a supplier of one stream. */
final class Upstream {
  static final int NO_PATH = Neighbor.UNUSABLE_COST;

  /** A forwarder sends at least one burst in this time, even with two lost in a row. */
  private static final long ADVERT_LIFETIME_US = 450_000;

  private static final int MAX_UNANSWERED_COUNT = 2;
  private static final long FAILURE_MEMORY_US = 300_000;

  final Neighbor neighbor;

  /** The neighbor's cost in announcement {@code floodVersion}. */
  int floodCost = NO_PATH;

  int floodVersion = -1;

  /** Until then, another node's join to this neighbor is awaiting its answer. */
  long promisedUntilUs;

  long sentDataUs = Stream.LONG_AGO_US;
  private long childUs = Stream.LONG_AGO_US;
  private long advertUs = Stream.LONG_AGO_US;
  private @Nullable Advert advert;
  private int unansweredCount;
  private long askedUs;

  Upstream(Neighbor neighbor) {
    this.neighbor = neighbor;
  }

  void onAdvert(Advert newAdvert, long nowUs) {
    advert = newAdvert;
    advertUs = nowUs;
    unansweredCount = 0;
  }

  /** Returns the neighbor's advert if it is recent. */
  @Nullable Advert getAdvert(long nowUs) {
    return nowUs - advertUs < ADVERT_LIFETIME_US ? advert : null;
  }

  /** Records whether the neighbor subscribes to this node. */
  void setChild(boolean isChild, long nowUs) {
    childUs = isChild ? nowUs : Stream.LONG_AGO_US;
  }

  boolean isChild(long nowUs) {
    return nowUs - childUs < ADVERT_LIFETIME_US;
  }

  void onHeard() {
    unansweredCount = 0;
  }

  boolean isSendingData(long nowUs) {
    return nowUs - sentDataUs < ADVERT_LIFETIME_US;
  }

  /** Records a join or a repair request, which the neighbor's next advert answers. */
  void onAsked(long nowUs) {
    unansweredCount =
        nowUs - askedUs > FAILURE_MEMORY_US + 2 * getRetryUs() ? 1 : unansweredCount + 1;
    askedUs = nowUs;
  }

  boolean isUnresponsive(long nowUs) {
    return neighbor.isRemoved()
        || (unansweredCount >= MAX_UNANSWERED_COUNT && nowUs - askedUs < FAILURE_MEMORY_US);
  }

  /** Returns how long an answer from the neighbor takes on an idle link. */
  long getRetryUs() {
    return neighbor.getMedium() == Medium.UPLINK ? 150_000 : 8_000;
  }
}
