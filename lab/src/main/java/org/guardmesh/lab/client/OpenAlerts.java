package org.guardmesh.lab.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.service.alert.AlertApi;

/** The unresolved alerts that a page acts on. */
final class OpenAlerts {
  private final Map<String, LogEntry> alertsById = new LinkedHashMap<>();

  /** A resolution can arrive before its alert, and an alert can arrive twice. */
  private final Set<String> resolvedIds = new HashSet<>();

  /** Returns whether {@code entry} opened or closed an alert. */
  boolean applyEntry(LogEntry entry) {
    if (entry.kind() == AlertApi.Kind.RESOLVE) {
      resolvedIds.add(entry.subject());
      return alertsById.remove(entry.subject()) != null;
    }
    return entry.kind() == AlertApi.Kind.ALERT
        && !resolvedIds.contains(entry.id())
        && alertsById.putIfAbsent(entry.id(), entry) == null;
  }

  /** Returns a modifiable copy, in order of arrival. */
  List<LogEntry> listAlerts() {
    return new ArrayList<>(alertsById.values());
  }

  void clear() {
    alertsById.clear();
    resolvedIds.clear();
  }
}
