package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The talkgroups of one version of the {@link Roster}. */
final class TalkgroupIndex {
  private final Map<String, String> namesByNormalizedName = new TreeMap<>();
  private final Map<String, String> privateNamesByLabel = new HashMap<>();
  private final Map<String, String> privateLabelsByName = new HashMap<>();

  TalkgroupIndex(Set<String> usedNames, Map<String, Boolean> isPrivateByDeclaredName) {
    usedNames.forEach(this::addName);
    isPrivateByDeclaredName.forEach(
        (name, isPrivate) -> {
          addName(name);
          if (isPrivate) {
            String label = Talkgroups.computePrivateLabel(name);
            privateNamesByLabel.put(label, name);
            privateLabelsByName.put(name, label);
          }
        });
  }

  List<String> listNames() {
    return new ArrayList<>(namesByNormalizedName.values());
  }

  /** Returns the roster's spelling of a normalized name, or null if it has no such talkgroup. */
  @Nullable String findName(String normalizedName) {
    return namesByNormalizedName.get(normalizedName);
  }

  boolean isPrivate(String name) {
    return privateLabelsByName.containsKey(name);
  }

  String toLabel(String name) {
    return privateLabelsByName.getOrDefault(name, name);
  }

  String toName(String label) {
    return privateNamesByLabel.getOrDefault(label, label);
  }

  private void addName(String name) {
    namesByNormalizedName.put(Talkgroups.normalizeName(name), name);
  }
}
