package org.guardmesh.core.api.session;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.voice.VoiceApi;

/**
 * Which client hears which talkgroups. A client that selects none hears the device's defaults, and
 * the node listens to the union.
 */
public final class TalkgroupSelection {
  private static final int MAX_TALKGROUP_COUNT = 256;

  private final VoiceApi voice;

  /** The channel of calls to this device, which the protocol delivers unrequested. */
  private final String callName;

  private final Map<SessionListener, Set<String>> selections = new LinkedHashMap<>();
  private final Set<SessionListener> listeners = new LinkedHashSet<>();
  private Set<String> defaults;
  private Set<String> selectedUnion;
  private List<String> membership;

  TalkgroupSelection(VoiceApi voice, NodeConfig config) {
    this.voice = voice;
    callName = Talkgroups.getCallName(config.deviceId());
    membership = List.copyOf(voice.getTalkgroups());
    defaults = new LinkedHashSet<>(membership);
    selectedUnion = Set.copyOf(membership);
  }

  public List<String> getDefaults() {
    return List.copyOf(defaults);
  }

  /** Replaces the talkgroups of the clients that have selected none. */
  public void setDefaults(Collection<String> talkgroups) throws RefusedException {
    defaults = validateNames(talkgroups, defaults);
    applyUnion();
  }

  /**
   * Follows a roster change: the defaults gain the talkgroups that the device has joined, and lose
   * those that it has left. A client's own selection stays.
   */
  public void setMembership(List<String> talkgroups) {
    defaults.removeIf(name -> membership.contains(name) && !talkgroups.contains(name));
    talkgroups.stream().filter(name -> !membership.contains(name)).forEach(defaults::add);
    membership = List.copyOf(talkgroups);
    applyUnion();
  }

  void select(SessionListener client, Collection<String> talkgroups) throws RefusedException {
    selections.put(client, validateNames(talkgroups, selections.getOrDefault(client, Set.of())));
    applyUnion();
  }

  void setListening(SessionListener client, boolean isListening) {
    if (isListening ? listeners.add(client) : listeners.remove(client)) {
      applyUnion();
    }
  }

  void removeClient(SessionListener client) {
    listeners.remove(client);
    selections.remove(client);
    applyUnion();
  }

  boolean isListening(SessionListener client) {
    return listeners.contains(client);
  }

  boolean isAudible(SessionListener client, Speech speech) {
    return listeners.contains(client)
        && (selections.getOrDefault(client, defaults).contains(speech.talkgroup())
            || speech.isAllCall()
            || speech.talkgroup().equals(callName));
  }

  /** Returns whether the node listens to {@code speech} for a client, present or default. */
  boolean isSelected(Speech speech) {
    return speech.isAllCall() || selectedUnion.contains(speech.talkgroup());
  }

  private List<Set<String>> listSelections() {
    List<Set<String>> all = new ArrayList<>(selections.values());
    all.add(defaults);
    return all;
  }

  /** Returns the venue's spelling of {@code names}, if they can replace {@code replaced}. */
  private Set<String> validateNames(Collection<String> names, Set<String> replaced)
      throws RefusedException {
    Set<String> talkgroups = new LinkedHashSet<>();
    for (String name : names) {
      talkgroups.add(resolveSelectable(name));
    }
    List<Set<String>> others = listSelections();
    others.remove(replaced);
    Set<String> union = new LinkedHashSet<>(talkgroups);
    others.forEach(union::addAll);
    if (union.size() > MAX_TALKGROUP_COUNT) {
      throw new RefusedException(
          "too_large",
          "the device's clients would select "
              + union.size()
              + " talkgroups; the limit is "
              + MAX_TALKGROUP_COUNT);
    }
    return talkgroups;
  }

  private String resolveSelectable(String name) throws RefusedException {
    String talkgroup = voice.resolveTalkgroup(name);
    voice.checkMembership(talkgroup);
    return talkgroup;
  }

  /** A selected talkgroup can be deleted, or become private. */
  private boolean isAvailable(String talkgroup) {
    try {
      resolveSelectable(talkgroup);
      return true;
    } catch (RefusedException unavailable) {
      return false;
    }
  }

  private void applyUnion() {
    Set<String> union = new LinkedHashSet<>();
    if (selections.isEmpty() || !selections.keySet().containsAll(listeners)) {
      union.addAll(defaults);
    }
    selections.values().forEach(union::addAll);
    union.removeIf(talkgroup -> !isAvailable(talkgroup));
    selectedUnion = union;
    try {
      voice.setTalkgroups(
          List.copyOf(union).subList(0, Math.min(union.size(), MAX_TALKGROUP_COUNT)));
    } catch (RefusedException refusal) {
      throw new IllegalStateException(
          "the protocol refused talkgroups that it had accepted", refusal);
    }
  }
}
