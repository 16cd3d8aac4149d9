package org.guardmesh.core.service.revocation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Stores the updates that a node received after its enrollment. Each write makes a new file, and
 * each update carries a signature, so a torn or corrupt file only means fetching its updates again.
 * The files before a checkpoint are deleted once all of it is stored.
 */
final class UpdateFiles {
  private static final String UPDATES_PREFIX = "venue-v1-updates-";
  private static final long BATCH_DELAY_US = 20_000;
  private static final long RETRY_US = 5_000_000;

  private final NodeContext context;
  private final Storage storage;
  private final Keyring keyring;
  private final Counters<SecurityCounter> counters;
  private final Timer timer;
  private final List<String> namesAtBoot;
  private final EpochMarkers markers;

  /** The version that each file reaches, or 0 if it has no valid update. */
  private final Map<String, Integer> endVersionsByName = new TreeMap<>();

  private int storedVersion;

  UpdateFiles(NodeContext context, Storage storage, Keyring keyring) {
    this.context = context;
    this.storage = storage;
    this.keyring = keyring;
    this.counters = context.getCounters(SecurityCounter.class);
    this.timer = context.createTimer(this::write);
    try {
      this.namesAtBoot = storage.listFiles();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
    this.storedVersion = keyring.getRoster().getVersion();
    this.markers = new EpochMarkers(storage, namesAtBoot, this::countFailure);
  }

  /**
   * Applies the stored updates to the keyring, and makes it distrust the keys that they replaced.
   */
  void restore() {
    Map<Integer, VenueUpdate> updatesByIndex = new TreeMap<>();
    for (String name : namesAtBoot) {
      if (name.startsWith(UPDATES_PREFIX)) {
        loadFile(name, updatesByIndex);
      }
    }
    List<VenueUpdate> updates = new ArrayList<>();
    for (VenueUpdate update : updatesByIndex.values()) {
      if (update.isApplicableTo(storedVersion)) {
        updates.add(update);
        storedVersion = update.getIndex() + 1;
      }
    }
    // Another storage may have supplied some already.
    updates.removeIf(update -> update.getIndex() < keyring.getRoster().getVersion());
    if (!updates.isEmpty()) {
      keyring.setRoster(keyring.getRoster().apply(updates));
    }
    keyring.requireEpoch(markers.getMinimumEpoch());
    markers.markEpoch(keyring.getRoster().getEpoch());
    deleteObsoleteFiles(keyring.getRoster());
  }

  /** Stores the keyring's new updates shortly. */
  void scheduleWrite() {
    timer.scheduleNoLaterThan(context.getNowUs() + BATCH_DELAY_US);
  }

  private void loadFile(String name, Map<Integer, VenueUpdate> updatesByIndex) {
    endVersionsByName.put(name, 0);
    try {
      WireReader reader = new WireReader(storage.readFile(name));
      while (reader.getRemaining() > 0) {
        VenueUpdate update = VenueUpdate.decode(reader);
        if (keyring.getRoster().isAuthentic(update)) {
          // A later release may have stored a change that this one cannot parse.
          update.decodeChanges();
          updatesByIndex.put(update.getIndex(), update);
          endVersionsByName.put(name, update.getIndex() + 1);
        }
      }
    } catch (IOException | MalformedException damaged) {
      counters.increment(SecurityCounter.VENUE_STORAGE_FAILURES);
    }
  }

  /** Stores the keyring's new updates now. */
  void write() {
    timer.cancel();
    Roster roster = keyring.getRoster();
    if (storedVersion == roster.getVersion()) {
      return;
    }
    int firstIndex = storedVersion;
    WireWriter writer = new WireWriter();
    roster.getUpdatesFrom(firstIndex).forEach(update -> update.encode(writer));
    storedVersion = roster.getVersion();
    String name =
        UPDATES_PREFIX + firstIndex + "-" + Long.toHexString(context.getRandom().nextLong());
    storage.append(
        name,
        writer.toByteArray(),
        failure -> {
          if (failure != null) {
            countFailure(failure);
            storage.delete(name, this::countFailure);
            storedVersion = Math.min(storedVersion, firstIndex);
            timer.scheduleAt(context.getNowUs() + RETRY_US);
          } else {
            endVersionsByName.put(name, roster.getVersion());
            // An earlier write that failed has lowered storedVersion.
            if (storedVersion >= roster.getVersion()) {
              deleteObsoleteFiles(roster);
            }
          }
        });
    markers.markEpoch(roster.getEpoch());
  }

  private void deleteObsoleteFiles(Roster storedRoster) {
    if (storedRoster.isInCheckpoint()) {
      return;
    }
    new TreeMap<>(endVersionsByName)
        .forEach(
            (name, endVersion) -> {
              if (endVersion <= storedRoster.getFirstUpdateIndex()
                  && storedRoster.getFirstUpdateIndex() > 0) {
                endVersionsByName.remove(name);
                storage.delete(name, this::countFailure);
              }
            });
  }

  private void countFailure(@Nullable IOException failure) {
    if (failure != null) {
      counters.increment(SecurityCounter.VENUE_STORAGE_FAILURES);
    }
  }
}
