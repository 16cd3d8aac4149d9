package org.guardmesh.emulator;

import java.util.LongSummaryStatistics;

/** Turns the radios' cumulative times into the load of consecutive intervals. */
final class AirtimeSampler {
  private final Venue venue;
  private final RadioModel<?> radio;
  private final Reachability reachability;
  private final long[] lastBusyUs;
  private long lastTransmitUs;
  private long lastSampleUs;

  AirtimeSampler(Venue venue, RadioModel<?> radio, Reachability reachability, long startUs) {
    this.venue = venue;
    this.radio = radio;
    this.reachability = reachability;
    lastBusyUs = new long[venue.stations().size()];
    lastSampleUs = startUs;
  }

  AirtimeSample takeSample(long timeUs) {
    LongSummaryStatistics busy = new LongSummaryStatistics();
    long transmitUs = 0;
    for (int station = 0; station < lastBusyUs.length; station++) {
      long busyUs = radio.getMeshBusyUs(station);
      // A radio that is off would lower the mean without making the channel any emptier.
      if (venue.stations().get(station).hasRadio() && reachability.isPowered(station)) {
        busy.accept(busyUs - lastBusyUs[station]);
      }
      lastBusyUs[station] = busyUs;
      transmitUs += radio.getTransmitUs(station);
    }
    double intervalUs = (double) Math.max(timeUs - lastSampleUs, 1);
    AirtimeSample sample =
        new AirtimeSample(
            busy.getAverage() / intervalUs,
            Math.min(Math.max(busy.getMax(), 0) / intervalUs, 1),
            (transmitUs - lastTransmitUs) / 1000.0);
    lastTransmitUs = transmitUs;
    lastSampleUs = timeUs;
    return sample;
  }
}
