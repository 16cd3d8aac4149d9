package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An immutable set of times, stored as sorted, disjoint intervals in milliseconds. */
final class Spans {
  static final Spans EMPTY = new Spans(new double[0]);

  /** Start and end of each interval, alternating. */
  private final double[] bounds;

  private Spans(double[] bounds) {
    this.bounds = bounds;
  }

  /** Merges intervals that are added in order of their start. */
  static final class Builder {
    private double[] bounds = new double[2];
    private int size;

    void add(double startMs, double endMs) {
      if (size > 0 && startMs <= bounds[size - 1]) {
        bounds[size - 1] = Math.max(bounds[size - 1], endMs);
      } else if (startMs < endMs) {
        bounds = size < bounds.length ? bounds : Arrays.copyOf(bounds, 2 * size);
        bounds[size++] = startMs;
        bounds[size++] = endMs;
      }
    }

    Spans build() {
      return new Spans(Arrays.copyOf(bounds, size));
    }
  }

  /** Returns one interval, or the empty set unless {@code startMs} precedes {@code endMs}. */
  static Spans of(double startMs, double endMs) {
    return startMs < endMs ? new Spans(new double[] {startMs, endMs}) : EMPTY;
  }

  int getCount() {
    return bounds.length / 2;
  }

  boolean isEmpty() {
    return bounds.length == 0;
  }

  double getStartMs(int index) {
    return bounds[2 * index];
  }

  double getEndMs(int index) {
    return bounds[2 * index + 1];
  }

  /** Returns the end of the last interval, or 0 if there is none. */
  double getLastMs() {
    return isEmpty() ? 0 : bounds[bounds.length - 1];
  }

  Spans clip(double startMs, double endMs) {
    return intersect(of(startMs, endMs));
  }

  Spans intersect(Spans other) {
    return sweep(other, 2);
  }

  Spans union(Spans other) {
    return sweep(other, 1);
  }

  /** Returns the times that at least {@code minDepth} of the two sets contain. */
  private Spans sweep(Spans other, int minDepth) {
    double[] result = new double[bounds.length + other.bounds.length];
    int size = 0;
    int left = 0;
    int right = 0;
    while (left < bounds.length || right < other.bounds.length) {
      double timeMs = Math.min(getBound(left), other.getBound(right));
      left += left < bounds.length && bounds[left] == timeMs ? 1 : 0;
      right += right < other.bounds.length && other.bounds[right] == timeMs ? 1 : 0;
      // An odd index is inside an interval.
      if ((left % 2 + right % 2 >= minDepth) != (size % 2 == 1)) {
        result[size++] = timeMs;
      }
    }
    return new Spans(Arrays.copyOf(result, size));
  }

  private double getBound(int index) {
    return index < bounds.length ? bounds[index] : Double.POSITIVE_INFINITY;
  }

  /** Returns whether one interval contains both times, its ends included. */
  boolean covers(double startMs, double endMs) {
    for (int index = 0; index < getCount(); index++) {
      if (getStartMs(index) <= startMs && endMs <= getEndMs(index)) {
        return true;
      }
    }
    return false;
  }

  double getTotalMs() {
    return getTotalMs(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  /** Returns how much of this set lies between {@code startMs} and {@code endMs}. */
  double getTotalMs(double startMs, double endMs) {
    double totalMs = 0;
    for (int index = 0; index < getCount(); index++) {
      totalMs +=
          Math.max(0, Math.min(endMs, getEndMs(index)) - Math.max(startMs, getStartMs(index)));
    }
    return totalMs;
  }

  double getLongestMs() {
    double longestMs = 0;
    for (int index = 0; index < getCount(); index++) {
      longestMs = Math.max(longestMs, getEndMs(index) - getStartMs(index));
    }
    return longestMs;
  }

  /** Returns this set's total before, between and after the ascending {@code timesMs}. */
  double[] splitAt(Samples timesMs) {
    double[] totalsMs = new double[timesMs.getCount() + 1];
    double previousMs = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < totalsMs.length; index++) {
      double nextMs = timesMs.getOrInfinity(index);
      totalsMs[index] = getTotalMs(previousMs, nextMs);
      previousMs = nextMs;
    }
    return totalsMs;
  }

  /**
   * Adds the time in these spans from {@code startMs} to {@code shownMs}. What was never shown is
   * infinite, unless it has had no more than {@code deadlineMs}.
   */
  void addDelay(Samples delaysMs, double startMs, @Nullable Double shownMs, double deadlineMs) {
    double delayMs = getTotalMs(startMs, shownMs == null ? Double.POSITIVE_INFINITY : shownMs);
    if (shownMs != null) {
      delaysMs.add(delayMs);
    } else if (delayMs > deadlineMs) {
      delaysMs.add(Double.POSITIVE_INFINITY);
    }
  }

  @Override
  public String toString() {
    List<String> parts = new ArrayList<>();
    for (int index = 0; index < getCount(); index++) {
      parts.add(String.format(Locale.ROOT, "%.0f-%.0f ms", getStartMs(index), getEndMs(index)));
    }
    return parts.isEmpty() ? "no time" : String.join(", ", parts);
  }
}
