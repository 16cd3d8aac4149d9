package org.guardmesh.core.link;

import org.guardmesh.core.platform.TokenBucket;

/** Paces a first-in-first-out interface at a bit rate, with a short burst allowance. */
public final class RatePacer implements Pacer {
  private static final int IP_UDP_HEADER_BYTES = 28;

  private final long burstUs;

  /** In microseconds of serialization, so that a change of rate leaves the backlog as it is. */
  private final TokenBucket budget;

  private long rateKbps;

  public RatePacer(long rateKbps, long burstUs) {
    this.rateKbps = rateKbps;
    this.burstUs = burstUs;
    this.budget = new TokenBucket(1e6, (double) burstUs);
  }

  long getRateKbps() {
    return rateKbps;
  }

  void setRateKbps(long rateKbps) {
    this.rateKbps = rateKbps;
  }

  @Override
  public long getWaitUs(TrafficClass trafficClass, long nowUs) {
    return budget.getDebtFreeUs() - nowUs;
  }

  @Override
  public void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    budget.borrow((double) getSerializationUs(datagramBytes + IP_UDP_HEADER_BYTES), nowUs);
  }

  @Override
  public long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs) {
    return burstUs - (long) budget.getTokens(nowUs) + getSerializationUs(queuedBytes);
  }

  private long getSerializationUs(int byteCount) {
    return 8000L * byteCount / rateKbps;
  }
}
