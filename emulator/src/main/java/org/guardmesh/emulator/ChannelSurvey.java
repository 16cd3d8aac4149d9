package org.guardmesh.emulator;

/**
 * The channel busy time as a node on Linux has it: sampled periodically, and interpolated between
 * the last two samples, so that it is one period old.
 */
final class ChannelSurvey {
  private static final long PERIOD_US = 50_000;

  private final Scheduler scheduler;
  private final RadioModel<?> radio;
  private final long[] previousBusyUs;
  private final long[] lastBusyUs;
  private long lastSampleUs;

  ChannelSurvey(Scheduler scheduler, RadioModel<?> radio, int stationCount) {
    this.scheduler = scheduler;
    this.radio = radio;
    previousBusyUs = new long[stationCount];
    lastBusyUs = new long[stationCount];
    takeSample();
  }

  long getBusyUs(int station) {
    long increaseUs = lastBusyUs[station] - previousBusyUs[station];
    return previousBusyUs[station]
        + increaseUs * (scheduler.getTimeUs() - lastSampleUs) / PERIOD_US;
  }

  private void takeSample() {
    lastSampleUs = scheduler.getTimeUs();
    for (int station = 0; station < lastBusyUs.length; station++) {
      previousBusyUs[station] = lastBusyUs[station];
      lastBusyUs[station] = radio.getChannelBusyUs(station);
    }
    scheduler.schedule(lastSampleUs + PERIOD_US, this::takeSample);
  }
}
