package org.guardmesh.node.api;

import java.util.List;
import org.guardmesh.core.api.session.AlertPage;
import org.guardmesh.core.service.alert.AlertApi;

/** Keeps the JSON of a page of alerts within what a connection may buffer. */
final class AlertPageLimit {
  private static final int MAX_PAGE_BYTES = 3_500_000;
  private static final int ENTRY_BYTES = 1200;
  private static final int GUARD_BYTES = 300;

  private AlertPageLimit() {}

  static AlertPage truncatePage(AlertPage page) {
    List<AlertApi.Entry> entries = page.entries();
    int byteCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      byteCount += estimateJsonBytes(entries.get(index));
      if (index > 0 && byteCount > MAX_PAGE_BYTES) {
        return new AlertPage(entries.subList(0, index), entries.get(index - 1).cursor(), false);
      }
    }
    return page;
  }

  private static int estimateJsonBytes(AlertApi.Entry entry) {
    // An escaped character takes 6 bytes, and a quote or a backslash 2.
    int textBytes =
        entry.content().text().chars().map(unit -> unit < ' ' || unit > '~' ? 6 : 2).sum();
    return ENTRY_BYTES
        + entry.cursor().length()
        + textBytes
        + GUARD_BYTES * entry.confirmers().size();
  }
}
