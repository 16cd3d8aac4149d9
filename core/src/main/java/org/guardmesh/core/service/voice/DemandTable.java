package org.guardmesh.core.service.voice;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/** The current {@link VoiceDemand} of each command site that this node hears. */
final class DemandTable {
  private record Entry(VoiceDemand demand, long expiryUs) {}

  private final NodeContext context;
  private final Map<Integer, Entry> entriesBySite = new HashMap<>(0);

  DemandTable(NodeContext context) {
    this.context = context;
  }

  /** Adds {@code demand}, and returns false if it is older than its site's current one. */
  boolean add(VoiceDemand demand) {
    VoiceDemand current = find(demand.siteId());
    if (current != null && demand.precedes(current)) {
      return false;
    }
    entriesBySite.put(demand.siteId(), new Entry(demand, context.getNowUs() + demand.lifetimeUs()));
    return true;
  }

  @Nullable VoiceDemand find(int siteId) {
    Entry entry = getEntries().get(siteId);
    return entry == null ? null : entry.demand();
  }

  int countSites() {
    return getEntries().size();
  }

  /** Returns whether command may need {@code label}, as it does while no site's demand is known. */
  boolean isNeeded(String label) {
    return countSites() == 0 || isSelected(label) || matchesAny(VoiceInterest::needsAll);
  }

  boolean isSelected(String label) {
    int hash = VoiceInterest.hashLabel(label);
    return matchesAny(interest -> interest.labelHashes().contains(hash));
  }

  /** Returns whether a site plays {@code label}, and receives this device's speech in time. */
  boolean isHeard(String label) {
    int hash = VoiceInterest.hashLabel(label);
    return matchesAny(
        interest ->
            interest.labelHashes().contains(hash)
                && interest.heardIds().contains(context.getDeviceId()));
  }

  private boolean matchesAny(Predicate<VoiceInterest> predicate) {
    return getEntries().values().stream()
        .anyMatch(entry -> predicate.test(entry.demand().interest()));
  }

  private Map<Integer, Entry> getEntries() {
    entriesBySite.values().removeIf(entry -> entry.expiryUs() <= context.getNowUs());
    return entriesBySite;
  }
}
