package org.guardmesh.core.transport;

import org.guardmesh.core.platform.Timer;

/**
 * Limits the video solicits and repair requests of a whole neighborhood, across streams: a token
 * bucket that this node's requests and joins, and those that it overhears both drain.
 *
 * <p>A request destroys the frames of hidden senders, which causes further requests. Limits for
 * each node do not stop that, because every viewer in range suffers the same losses.
 */
final class RequestBudget {
  private static final long REQUEST_INTERVAL_US = 5_000;
  private static final int LEAF_BURST_COUNT = 15;

  /** Forwarders go on when leaves have stopped, because one answer to them saves many requests. */
  private static final int FORWARDER_BURST_COUNT = 30;

  /** Bounds the wait after neighbors that do not hear each other have overdrawn the budget. */
  private static final int MAX_DEBT_COUNT = 5;

  /** When the bucket will be full again. */
  private long fullUs = Timer.DISTANT_PAST_US;

  void onRequest(long nowUs) {
    fullUs =
        Math.min(
            Math.max(fullUs, nowUs) + REQUEST_INTERVAL_US,
            nowUs + (FORWARDER_BURST_COUNT + MAX_DEBT_COUNT) * REQUEST_INTERVAL_US);
  }

  /** Returns when the next request fits, unless another node takes the token first. */
  long getAllowedUs(boolean isForwarder) {
    return fullUs - (isForwarder ? FORWARDER_BURST_COUNT : LEAF_BURST_COUNT) * REQUEST_INTERVAL_US;
  }
}
