package org.guardmesh.core.link;

import org.guardmesh.core.platform.Host;

/** The unfiltered measurements of one radio neighbor since the last {@link #reset}. */
public final class ReceptionTally {
  private int beaconCount;
  private int signalCount;
  private int signalSumDbm;
  private float overlap = Float.NaN;

  public int getBeaconCount() {
    return beaconCount;
  }

  /** Returns the mean strength of the frames, or NaN if the driver reported none. */
  public float getMeanSignalDbm() {
    return signalCount == 0 ? Float.NaN : (float) signalSumDbm / signalCount;
  }

  /** Returns the share of neighbors that both ends hear, or NaN if no link report showed it. */
  public float getOverlap() {
    return overlap;
  }

  public void reset() {
    beaconCount = 0;
    signalCount = 0;
    signalSumDbm = 0;
    overlap = Float.NaN;
  }

  void addFrame(boolean hasBeacon, int signalDbm) {
    beaconCount += hasBeacon ? 1 : 0;
    if (signalDbm != Host.SIGNAL_UNAVAILABLE) {
      signalCount++;
      signalSumDbm += signalDbm;
    }
  }

  void setOverlap(double newOverlap) {
    overlap = (float) newOverlap;
  }
}
