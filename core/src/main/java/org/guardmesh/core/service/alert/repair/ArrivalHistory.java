package org.guardmesh.core.service.alert.repair;

/** The arrival times of the last {@link #SIZE} records. */
final class ArrivalHistory {
  static final int SIZE = 48;

  private final long[] timesUs = new long[SIZE];
  private long arrivalCount;

  void addArrival(long nowUs) {
    timesUs[(int) (arrivalCount++ % SIZE)] = nowUs;
  }

  /** Returns whether {@code count} records, or {@link #SIZE}, arrived after {@code startUs}. */
  boolean hasArrivals(long count, long startUs) {
    long age = Math.min(count, SIZE);
    return arrivalCount >= age && timesUs[(int) ((arrivalCount - age) % SIZE)] > startUs;
  }
}
