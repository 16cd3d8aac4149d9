package org.guardmesh.core.link;

/**
 * Decides when one neighbor needs an echo, and whether this node needs one in return.
 *
 * <p>Echoes ride in beacons, which a crowd makes seconds apart. A handshake becomes urgent, and
 * takes datagrams of its own, when its absence is losing the messages of a working link.
 */
final class Handshake {
  /** Unanswered requests are repeated at this interval at first; it doubles every two attempts. */
  private static final long RETRY_INTERVAL_US = 100_000;

  private static final int MAX_RETRY_SHIFT = 2;

  /** A one-way link never answers, so urgent requests slow down further than the others. */
  private static final int MAX_URGENT_RETRY_SHIFT = 6;

  /** A refresh is due after this time, in which a clock bound loses about 2 ms. */
  static final long REFRESH_INTERVAL_US = 8_000_000;

  /** Two refresh periods: the periodic echoes have been lost. */
  private static final long MAX_ECHO_AGE_US = 17_000_000;

  /** Stretches the intervals for a device that is rarely heard and not needed. */
  private static final int UNLISTED_FACTOR = 3;

  /** More than drift adds in a refresh period. */
  private static final long MIN_BOUND_GAIN_US = 3_000;

  /** A rarely heard device seldom delivers this many datagrams in a row. */
  private static final int URGENT_RUN_LENGTH = 5;

  private static final long NOT_ECHOED = Long.MAX_VALUE / 2;

  private boolean isReplyOwed = true;
  private boolean isTriggered = true;
  private boolean isEchoNeeded = true;
  private boolean isUrgent;
  private int requestCount;
  private int urgentCount;
  private int droppedSequence;
  private int droppedRunLength;
  private long urgentRetryUs;
  private long echoSentUs;
  private long echoReceivedUs;

  // The clock offsets in the last two echoes. A gain is echoed twice, as one may be lost.
  private long lastOffsetUs = NOT_ECHOED;
  private long previousOffsetUs = NOT_ECHOED;

  /** Returns true once each time that the neighbor starts to wait for an echo. */
  boolean takeTrigger() {
    if (!isTriggered) {
      return false;
    }
    isTriggered = false;
    return true;
  }

  boolean isReplyOwed() {
    return isReplyOwed;
  }

  /** Returns whether the next echo must not wait for a beacon. */
  boolean isUrgent() {
    return isUrgent;
  }

  /** Returns whether the next beacon must carry an echo for this neighbor. */
  boolean isEchoDue(long lastHeardUs, boolean isListed, long nowUs) {
    int factor = isListed ? 1 : UNLISTED_FACTOR;
    long retryIntervalUs = RETRY_INTERVAL_US << Math.min(requestCount / 2, MAX_RETRY_SHIFT);
    return isReplyOwed
        || (needsEcho(isListed, nowUs)
            && lastHeardUs > echoSentUs
            && nowUs - echoSentUs >= factor * retryIntervalUs);
  }

  /** Returns whether the neighbor's bound on this node's clock is old enough to renew. */
  boolean isRefreshDue(boolean isListed, long nowUs) {
    return nowUs - echoSentUs > (isListed ? 1 : UNLISTED_FACTOR) * REFRESH_INTERVAL_US;
  }

  long getEchoSentUs() {
    return echoSentUs;
  }

  /** Returns whether {@code offsetUs} is much tighter than the bound that the neighbor has. */
  boolean isBoundOutdated(long offsetUs) {
    return offsetUs - previousOffsetUs > MIN_BOUND_GAIN_US;
  }

  /** Records an outgoing echo of {@code offsetUs}, and returns whether it requests a reply. */
  boolean onEchoSent(long offsetUs, boolean isListed, long nowUs) {
    previousOffsetUs = lastOffsetUs == NOT_ECHOED ? offsetUs : lastOffsetUs;
    lastOffsetUs = offsetUs;
    isReplyOwed = false;
    isUrgent = false;
    echoSentUs = nowUs;
    boolean isRequest = needsEcho(isListed, nowUs);
    requestCount = isRequest ? requestCount + 1 : 0;
    return isRequest;
  }

  void onEchoReceived(boolean isRequest, boolean isUrgentRequest, long nowUs) {
    isEchoNeeded = false;
    echoReceivedUs = nowUs;
    urgentCount = 0;
    if (isRequest) {
      isReplyOwed = true;
      isTriggered = true;
      isUrgent |= isUrgentRequest;
    }
  }

  /** Requests a new echo, because a loose clock bound can make a datagram look stale. */
  void onStaleDatagram() {
    isEchoNeeded = true;
  }

  /** Records a datagram, other than a beacon, that arrived before the neighbor was verified. */
  void onUnverifiedDatagram(int sequence, long nowUs) {
    droppedRunLength = ((sequence - droppedSequence) & 0xffff) == 1 ? droppedRunLength + 1 : 1;
    droppedSequence = sequence;
    if (droppedRunLength >= URGENT_RUN_LENGTH) {
      makeUrgent(nowUs);
    }
  }

  /** Makes the next echo urgent, unless the last urgent one is too recent. */
  void makeUrgent(long nowUs) {
    if (!isUrgent && nowUs >= urgentRetryUs) {
      isUrgent = true;
      isTriggered = true;
      urgentRetryUs =
          nowUs + (RETRY_INTERVAL_US << Math.min(urgentCount++, MAX_URGENT_RETRY_SHIFT));
    }
  }

  private boolean needsEcho(boolean isListed, long nowUs) {
    return isEchoNeeded
        || nowUs - echoReceivedUs > (isListed ? 1 : UNLISTED_FACTOR) * MAX_ECHO_AGE_US;
  }
}
