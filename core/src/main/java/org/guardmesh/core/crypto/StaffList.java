package org.guardmesh.core.crypto;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.crypto.VenueChange.StaffEntry;
import org.jspecify.annotations.Nullable;

/** The people of a {@link Roster}, by staff ID and by public key. */
final class StaffList {
  private final Map<String, StaffEntry> entriesById = new TreeMap<>();
  private final Map<BigInteger, StaffEntry> entriesByKey = new HashMap<>();

  /** The people that the checkpoint in progress has not restated yet. */
  private final Set<String> unconfirmedIds = new HashSet<>();

  void copyFrom(StaffList other) {
    entriesById.putAll(other.entriesById);
    entriesByKey.putAll(other.entriesByKey);
    unconfirmedIds.addAll(other.unconfirmedIds);
  }

  /** Returns the entries in order of staff ID. */
  Collection<StaffEntry> getEntries() {
    return entriesById.values();
  }

  @Nullable StaffEntry findByKey(byte[] publicKey) {
    return entriesByKey.get(new BigInteger(publicKey));
  }

  @Nullable StaffEntry findById(String staffId) {
    return entriesById.get(staffId);
  }

  /** Returns the roster version that last changed the zone of {@code staffId}, or 0. */
  int getZoneVersion(String staffId) {
    StaffEntry entry = findById(staffId);
    return entry == null ? 0 : entry.zoneVersion();
  }

  void put(StaffEntry entry) {
    remove(entry.person().staffId());
    entriesById.put(entry.person().staffId(), entry);
    entriesByKey.put(new BigInteger(entry.publicKey()), entry);
  }

  void remove(String staffId) {
    unconfirmedIds.remove(staffId);
    StaffEntry removed = entriesById.remove(staffId);
    if (removed != null) {
      // The code may already belong to another person.
      entriesByKey.remove(new BigInteger(removed.publicKey()), removed);
    }
  }

  void startCheckpoint() {
    unconfirmedIds.addAll(entriesById.keySet());
  }

  void endCheckpoint() {
    new ArrayList<>(unconfirmedIds).forEach(this::remove);
  }
}
