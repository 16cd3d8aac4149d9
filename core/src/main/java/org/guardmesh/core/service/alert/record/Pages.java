package org.guardmesh.core.service.alert.record;

import java.util.ArrayList;
import java.util.List;

/** Splits a list into the parts that fit in one message each. */
final class Pages {
  private Pages() {}

  /** Returns views of consecutive parts of {@code items}, of at most {@code pageSize} each. */
  static <T> List<List<T>> split(List<T> items, int pageSize) {
    List<List<T>> pages = new ArrayList<>();
    for (int start = 0; start < items.size(); start += pageSize) {
      pages.add(items.subList(start, Math.min(items.size(), start + pageSize)));
    }
    return pages;
  }
}
