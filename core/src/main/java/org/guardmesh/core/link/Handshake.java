package org.guardmesh.core.link;

/** Decides when one neighbor needs an echo, and whether this node needs one in return. */
public final class Handshake {
  /** Unanswered requests are repeated at this interval at first; it doubles every two attempts. */
  private static final long RETRY_INTERVAL_US = 100_000;

  private static final int MAX_RETRY_SHIFT = 2;

  /** Two refresh periods: the periodic echoes have been lost. */
  private static final long MAX_ECHO_AGE_US = 17_000_000;

  /** More than drift adds in a refresh period. */
  private static final long MIN_BOUND_GAIN_US = 3_000;

  private static final long NOT_ECHOED = Long.MAX_VALUE / 2;

  private boolean isReplyOwed = true;
  private boolean isTriggered = true;
  private boolean isEchoNeeded = true;
  private int requestCount;
  private long echoSentUs;
  private long echoReceivedUs;

  // The clock offsets in the last two echoes. A gain is echoed twice, as one may be lost.
  private long lastOffsetUs = NOT_ECHOED;
  private long previousOffsetUs = NOT_ECHOED;

  /** Returns true once each time that the neighbor starts to wait for an echo. */
  public boolean takeTrigger() {
    if (!isTriggered) {
      return false;
    }
    isTriggered = false;
    return true;
  }

  /** Returns whether the next beacon must carry an echo for this neighbor. */
  boolean isEchoDue(long lastHeardUs, long nowUs) {
    long retryIntervalUs = RETRY_INTERVAL_US << Math.min(requestCount / 2, MAX_RETRY_SHIFT);
    return isReplyOwed
        || (needsEcho(nowUs) && lastHeardUs > echoSentUs && nowUs - echoSentUs >= retryIntervalUs);
  }

  public long getEchoSentUs() {
    return echoSentUs;
  }

  /** Returns whether {@code offsetUs} is much tighter than the bound that the neighbor has. */
  boolean isBoundOutdated(long offsetUs) {
    return offsetUs - previousOffsetUs > MIN_BOUND_GAIN_US;
  }

  /** Records an outgoing echo of {@code offsetUs}, and returns whether it requests a reply. */
  boolean onEchoSent(long offsetUs, long nowUs) {
    previousOffsetUs = lastOffsetUs == NOT_ECHOED ? offsetUs : lastOffsetUs;
    lastOffsetUs = offsetUs;
    isReplyOwed = false;
    echoSentUs = nowUs;
    boolean isRequest = needsEcho(nowUs);
    requestCount = isRequest ? requestCount + 1 : 0;
    return isRequest;
  }

  void onEchoReceived(boolean isRequest, long nowUs) {
    isEchoNeeded = false;
    echoReceivedUs = nowUs;
    if (isRequest) {
      isReplyOwed = true;
      isTriggered = true;
    }
  }

  /** Requests a new echo, because a loose clock bound can make a datagram look stale. */
  void onStaleDatagram() {
    isEchoNeeded = true;
  }

  private boolean needsEcho(long nowUs) {
    return isEchoNeeded || nowUs - echoReceivedUs > MAX_ECHO_AGE_US;
  }
}
