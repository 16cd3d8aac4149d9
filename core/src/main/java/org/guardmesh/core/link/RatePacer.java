package org.guardmesh.core.link;

/** Paces a first-in-first-out interface at a bit rate, with a short burst allowance. */
public final class RatePacer implements Pacer {
  private static final int IP_UDP_HEADER_BYTES = 28;

  private final long burstUs;
  private long rateKbps;
  private long drainedUs;

  public RatePacer(long rateKbps, long burstUs) {
    this.rateKbps = rateKbps;
    this.burstUs = burstUs;
  }

  long getRateKbps() {
    return rateKbps;
  }

  void setRateKbps(long rateKbps) {
    this.rateKbps = rateKbps;
  }

  @Override
  public long getWaitUs(TrafficClass trafficClass, long nowUs) {
    return drainedUs - burstUs - nowUs;
  }

  @Override
  public void onSent(TrafficClass trafficClass, int datagramBytes, long nowUs) {
    drainedUs =
        Math.max(drainedUs, nowUs) + getSerializationUs(datagramBytes + IP_UDP_HEADER_BYTES);
  }

  @Override
  public long getBacklogUs(TrafficClass trafficClass, int queuedBytes, long nowUs) {
    return Math.max(0, drainedUs - nowUs) + getSerializationUs(queuedBytes);
  }

  private long getSerializationUs(int byteCount) {
    return 8000L * byteCount / rateKbps;
  }
}
