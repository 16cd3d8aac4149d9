package org.guardmesh.emulator;

import java.util.Arrays;

/** The stations that receive one transmission, each with the signal strength that it reads. */
public final class Receptions {
  /** The signal strength of a reception that has none. */
  public static final int NO_SIGNAL = Byte.MIN_VALUE;

  /** Decides whether a reception stays in the list. */
  interface Filter {
    boolean accept(int station, int signalDbm);
  }

  /** Each entry is a station above one byte of signal strength. */
  private final int[] entries;

  private int count;

  Receptions(int capacity) {
    entries = new int[capacity];
  }

  private Receptions(int[] entries) {
    this.entries = entries;
    count = entries.length;
  }

  public static Receptions of(int station, int signalDbm) {
    Receptions receptions = new Receptions(1);
    receptions.add(station, signalDbm);
    return receptions;
  }

  public int getCount() {
    return count;
  }

  public int getStation(int index) {
    return entries[index] >> Byte.SIZE;
  }

  /** Returns the signal strength in whole dBm, or {@link #NO_SIGNAL}. */
  public int getSignalDbm(int index) {
    return (byte) entries[index];
  }

  public Receptions copy() {
    return new Receptions(Arrays.copyOf(entries, count));
  }

  void add(int station, int signalDbm) {
    entries[count++] = (station << Byte.SIZE) | (signalDbm & 0xff);
  }

  void clear() {
    count = 0;
  }

  /** Returns the index of {@code station}, or -1. */
  int indexOf(int station) {
    int index = count - 1;
    while (index >= 0 && getStation(index) != station) {
      index--;
    }
    return index;
  }

  void retainIf(Filter filter) {
    int retainedCount = 0;
    for (int index = 0; index < count; index++) {
      if (filter.accept(getStation(index), getSignalDbm(index))) {
        entries[retainedCount++] = entries[index];
      }
    }
    count = retainedCount;
  }
}
