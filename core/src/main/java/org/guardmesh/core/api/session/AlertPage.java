package org.guardmesh.core.api.session;

import java.util.List;
import org.guardmesh.core.service.alert.AlertApi;

/**
 * One read of the alert log.
 *
 * @param cursor where the next read continues
 * @param isCurrent whether the node has caught up with a peer and the read reached the log's end
 */
public record AlertPage(List<AlertApi.Entry> entries, String cursor, boolean isCurrent) {
  public static AlertPage read(AlertApi alerts, String cursor, int limit) {
    List<AlertApi.Entry> entries = alerts.readAlerts(cursor, limit);
    String nextCursor = entries.isEmpty() ? cursor : entries.get(entries.size() - 1).cursor();
    return new AlertPage(entries, nextCursor, entries.size() < limit && alerts.isCurrent());
  }
}
