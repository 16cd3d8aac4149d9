package org.guardmesh.lab.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Which talkgroups each client has selected over time. A new session hears its enrolled ones. */
final class ListeningLog {
  /** The speech of a newly selected talkgroup is due after this time. */
  private static final double SELECTION_ALLOWANCE_MS = 300;

  private static final double BEFORE_START_MS = -2 * SELECTION_ALLOWANCE_MS;

  /** The speech of a deselected talkgroup can be in transit from the node for this long. */
  private static final double DRAIN_MS = 400;

  private final Roster roster;
  private final RequestLog<String, Request> selections = new RequestLog<>();

  /** Has only the devices that have ever changed their selection. */
  private final Map<Integer, Set<String>> talkgroupsByDevice = new HashMap<>();

  private final Map<String, Set<Integer>> selectorsByTalkgroup = new HashMap<>();

  ListeningLog(Roster roster) {
    this.roster = roster;
  }

  void onListen(int device, Set<String> talkgroups, double timeMs) {
    if (!talkgroupsByDevice.containsKey(device)) {
      replaceSelection(device, listEnrolledTalkgroups(device), BEFORE_START_MS);
    }
    replaceSelection(device, talkgroups, timeMs);
  }

  void onCrash(int device, double timeMs) {
    if (talkgroupsByDevice.containsKey(device)) {
      replaceSelection(device, listEnrolledTalkgroups(device), timeMs);
    }
  }

  boolean isSelected(int device, String talkgroup) {
    return talkgroupsByDevice.getOrDefault(device, Set.of()).contains(talkgroup);
  }

  /**
   * Returns whether {@code device} turned its enrolled {@code talkgroup} off, and it has drained.
   */
  boolean isTurnedOff(int device, String talkgroup, double timeMs) {
    Request selection = selections.getLatest(device, talkgroup);
    return selection != null
        && timeMs > selection.endMs + DRAIN_MS
        && roster.getMembers(talkgroup).contains(device);
  }

  /** Returns the members of {@code talkgroup}, and the devices that have ever selected it. */
  Set<Integer> listListeners(String talkgroup) {
    Set<Integer> listeners = new HashSet<>(roster.getMembers(talkgroup));
    listeners.addAll(selectorsByTalkgroup.getOrDefault(talkgroup, Set.of()));
    return listeners;
  }

  /** Returns the time in which {@code device} had {@code talkgroup} selected by a request. */
  Spans getSelectedSpans(int device, String talkgroup) {
    return selections.getSpans(device, talkgroup);
  }

  /** Returns the part of {@code spans} in which speech is due at one of the listeners. */
  Spans clipToDueTime(int listener, String talkgroup, Spans spans) {
    if (!talkgroupsByDevice.containsKey(listener)) {
      return spans;
    }
    return selections.getRequests(listener, talkgroup).stream()
        .map(selection -> spans.clip(selection.startMs + SELECTION_ALLOWANCE_MS, selection.endMs))
        .reduce(Spans.EMPTY, Spans::union);
  }

  private void replaceSelection(int device, Set<String> talkgroups, double timeMs) {
    for (String talkgroup : talkgroupsByDevice.getOrDefault(device, Set.of())) {
      if (!talkgroups.contains(talkgroup)) {
        selections.close(device, talkgroup, timeMs);
      }
    }
    for (String talkgroup : talkgroups) {
      selections.open(device, talkgroup, () -> new Request(device, timeMs));
      selectorsByTalkgroup.computeIfAbsent(talkgroup, unused -> new HashSet<>()).add(device);
    }
    talkgroupsByDevice.put(device, talkgroups);
  }

  private Set<String> listEnrolledTalkgroups(int device) {
    return roster.talkgroups().keySet().stream()
        .filter(talkgroup -> roster.getMembers(talkgroup).contains(device))
        .collect(Collectors.toSet());
  }
}
