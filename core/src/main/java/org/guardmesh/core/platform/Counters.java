package org.guardmesh.core.platform;

import java.util.Locale;
import java.util.Map;

/** The values of one package's counters. */
public final class Counters<C extends Enum<C> & Counter> {
  private final Class<C> type;
  private final long[] values;

  public Counters(Class<C> type) {
    this.type = type;
    this.values = new long[type.getEnumConstants().length];
  }

  public void increment(C counter) {
    values[counter.ordinal()]++;
  }

  public void add(C counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  public long get(C counter) {
    return values[counter.ordinal()];
  }

  void exportTo(Map<String, Long> snapshot) {
    for (C counter : type.getEnumConstants()) {
      snapshot.put(counter.name().toLowerCase(Locale.ROOT), get(counter));
    }
  }
}
