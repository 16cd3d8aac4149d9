package org.guardmesh.emulator;

/**
 * The channel busy time as a node on Linux has it: sampled periodically, and interpolated between
 * the last two samples, so that it is one period old.
 */
final class ChannelSurvey {
  private static final long PERIOD_US = 50_000;

  private final Scheduler scheduler;
  private final Transceiver<?>[] transceivers;
  private final long[] previousBusyUs;
  private final long[] lastBusyUs;
  private long lastSampleUs;

  ChannelSurvey(Scheduler scheduler, Transceiver<?>[] transceivers) {
    this.scheduler = scheduler;
    this.transceivers = transceivers;
    previousBusyUs = new long[transceivers.length];
    lastBusyUs = new long[transceivers.length];
    takeSample();
  }

  long getBusyUs(int station) {
    long increaseUs = lastBusyUs[station] - previousBusyUs[station];
    return previousBusyUs[station]
        + increaseUs * (scheduler.getTimeUs() - lastSampleUs) / PERIOD_US;
  }

  private void takeSample() {
    lastSampleUs = scheduler.getTimeUs();
    for (int station = 0; station < transceivers.length; station++) {
      previousBusyUs[station] = lastBusyUs[station];
      lastBusyUs[station] = transceivers[station].getChannelBusyUs(lastSampleUs);
    }
    scheduler.schedule(lastSampleUs + PERIOD_US, this::takeSample);
  }
}
