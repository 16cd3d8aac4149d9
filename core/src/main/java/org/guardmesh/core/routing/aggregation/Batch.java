package org.guardmesh.core.routing.aggregation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.guardmesh.core.wire.Message;

/** Items on one hop towards command. Their times are relative to the transmission. */
public interface Batch<T extends BatchItem<T>> extends Message {
  /** The receiver of a batch on the LAN, in a flood or in a routed packet. */
  int ALL_SCREENS = 0;

  /** The sequence of a batch for {@link #ALL_SCREENS} that a node has repeated on the LAN. */
  int REPEATED = 1;

  /** Leaves room for the header in a datagram. */
  int MAX_ITEM_BYTES = 1400;

  /** Returns the next hop, or {@link #ALL_SCREENS}. */
  int receiverId();

  /** Returns the 8 bits that the acknowledgement repeats. */
  int sequence();

  List<T> items();

  /** Removes and returns the first items of {@code queued} that fit in one batch. */
  static <T extends BatchItem<T>> List<T> takeItems(Collection<T> queued) {
    return takeItems(queued, MAX_ITEM_BYTES);
  }

  /** Does the same for the items that fit in {@code maxBytes}. */
  static <T extends BatchItem<T>> List<T> takeItems(Collection<T> queued, int maxBytes) {
    List<T> items = new ArrayList<>();
    int byteCount = 0;
    for (Iterator<T> iterator = queued.iterator(); iterator.hasNext(); ) {
      T item = iterator.next();
      byteCount += item.getMaxEncodedBytes();
      if (byteCount > maxBytes) {
        break;
      }
      items.add(item);
      iterator.remove();
    }
    return items;
  }

  /** Returns {@code items} on a clock that reads {@code offsetUs} more. */
  static <T extends BatchItem<T>> List<T> shiftClock(List<T> items, long offsetUs) {
    List<T> shifted = new ArrayList<>(items);
    shifted.replaceAll(item -> item.shiftClock(offsetUs));
    return shifted;
  }
}
