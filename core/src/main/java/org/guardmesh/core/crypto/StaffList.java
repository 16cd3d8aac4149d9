package org.guardmesh.core.crypto;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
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
  /**
   * The key of {@code entry} was listed beside the keys of a listing version up to {@code version}.
   */
  private record Retirement(StaffEntry entry, int version) {}

  private final Map<String, StaffEntry> entriesById = new TreeMap<>();
  private final Map<BigInteger, StaffEntry> entriesByKey = new HashMap<>();

  /** Release 0.4.0 stored no listing version, so the index of the key's update stands for it. */
  private final Map<String, Integer> listingVersionsById = new HashMap<>();

  /** The keys that were retired since the last checkpoint. */
  private final Map<BigInteger, Retirement> retirementsByKey = new HashMap<>();

  /** The people that the checkpoint in progress has not restated yet. */
  private final Set<String> unconfirmedIds = new HashSet<>();

  private int maxListingVersion;

  void copyFrom(StaffList other) {
    maxListingVersion = other.maxListingVersion;
    entriesById.putAll(other.entriesById);
    entriesByKey.putAll(other.entriesByKey);
    listingVersionsById.putAll(other.listingVersionsById);
    retirementsByKey.putAll(other.retirementsByKey);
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

  boolean hasUndatedRetirement() {
    return retirementsByKey.values().stream()
        .anyMatch(retirement -> retirement.entry().listingTimeMs() == 0);
  }

  /** Returns who had the retired {@code publicKey} while {@code other} had its present key. */
  @Nullable StaffEntry findRetiredEntry(byte[] publicKey, StaffEntry other) {
    Retirement retirement = retirementsByKey.get(new BigInteger(publicKey));
    return retirement != null
            && getListingVersion(other) <= retirement.version()
            && !other.person().staffId().equals(retirement.entry().person().staffId())
        ? retirement.entry()
        : null;
  }

  void put(StaffEntry entry, int updateIndex) {
    int listingVersion = entry.listingVersion();
    if (listingVersion == 0) {
      StaffEntry previous = findById(entry.person().staffId());
      boolean isRestated =
          previous != null && Arrays.equals(previous.publicKey(), entry.publicKey());
      listingVersion = isRestated ? getListingVersion(entry) : updateIndex;
    }
    remove(entry.person().staffId(), Math.max(0, listingVersion - 1));
    listingVersionsById.put(entry.person().staffId(), listingVersion);
    maxListingVersion = Math.max(maxListingVersion, listingVersion);
    retirementsByKey.remove(new BigInteger(entry.publicKey()));
    entriesById.put(entry.person().staffId(), entry);
    entriesByKey.put(new BigInteger(entry.publicKey()), entry);
  }

  /** A staff list's removals precede its entries. */
  void remove(String staffId) {
    remove(staffId, maxListingVersion);
  }

  private void remove(String staffId, int version) {
    unconfirmedIds.remove(staffId);
    listingVersionsById.remove(staffId);
    StaffEntry removed = entriesById.remove(staffId);
    // The code may already belong to another person.
    if (removed != null && entriesByKey.remove(new BigInteger(removed.publicKey()), removed)) {
      retirementsByKey.put(new BigInteger(removed.publicKey()), new Retirement(removed, version));
    }
  }

  private int getListingVersion(StaffEntry entry) {
    return listingVersionsById.getOrDefault(entry.person().staffId(), 0);
  }

  void startCheckpoint() {
    unconfirmedIds.addAll(entriesById.keySet());
  }

  void endCheckpoint() {
    new ArrayList<>(unconfirmedIds).forEach(this::remove);
    retirementsByKey.clear();
  }
}
