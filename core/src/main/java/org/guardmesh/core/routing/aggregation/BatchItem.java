package org.guardmesh.core.routing.aggregation;

/** What a {@link BatchForwarder} carries. Its times are on the clock of the node that holds it. */
public interface BatchItem<T extends BatchItem<T>> {
  /** Returns a value that is equal for the items that {@link #merge} combines. */
  Object getKey();

  /** Returns the one item that replaces this one and {@code other}, which was queued later. */
  T merge(T other);

  /** Returns the item on a clock that reads {@code offsetUs} more. */
  T shiftClock(long offsetUs);

  boolean isExpiredAt(long timeUs);

  /** Returns an upper bound on the bytes that the item adds to a batch. */
  int getMaxEncodedBytes();
}
