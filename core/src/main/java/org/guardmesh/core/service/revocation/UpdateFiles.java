package org.guardmesh.core.service.revocation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Keyring;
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
 */
final class UpdateFiles {
  private static final String UPDATES_PREFIX = "venue-v1-updates-";
  private static final String RETIRED_PREFIX = "venue-v1-retired-";
  private static final long BATCH_DELAY_US = 20_000;
  private static final long RETRY_US = 5_000_000;

  private final NodeContext context;
  private final Storage storage;
  private final Keyring keyring;
  private final Counters<SecurityCounter> counters;
  private final Timer timer;
  private final List<String> namesAtBoot;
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
  }

  /** Returns the authentic stored updates that continue the keyring's roster, in order. */
  List<VenueUpdate> load() {
    Map<Integer, VenueUpdate> updatesByIndex = new HashMap<>();
    for (String name : namesAtBoot) {
      if (name.startsWith(UPDATES_PREFIX)) {
        loadFile(name, updatesByIndex);
      }
    }
    List<VenueUpdate> updates = new ArrayList<>();
    storedVersion = keyring.getRoster().getVersion();
    for (; updatesByIndex.containsKey(storedVersion); storedVersion++) {
      updates.add(updatesByIndex.get(storedVersion));
    }
    return updates;
  }

  /** Returns whether an earlier boot had stopped accepting the keys before {@code epoch}. */
  boolean wasRetiredBefore(int epoch) {
    return namesAtBoot.contains(RETIRED_PREFIX + epoch);
  }

  void markRetiredBefore(int epoch) {
    storage.append(RETIRED_PREFIX + epoch, new byte[] {'\n'}, this::countFailure);
  }

  /** Stores the keyring's new updates shortly. */
  void scheduleWrite() {
    timer.scheduleNoLaterThan(context.getNowUs() + BATCH_DELAY_US);
  }

  private void loadFile(String name, Map<Integer, VenueUpdate> updatesByIndex) {
    try {
      WireReader reader = new WireReader(storage.readFile(name));
      while (reader.getRemaining() > 0) {
        VenueUpdate update = VenueUpdate.decode(reader);
        if (keyring.getRoster().isAuthentic(update)) {
          // A later release may have stored a change that this one cannot parse.
          update.decodeChanges();
          updatesByIndex.put(update.getIndex(), update);
        }
      }
    } catch (IOException | MalformedException damaged) {
      counters.increment(SecurityCounter.VENUE_STORAGE_FAILURES);
    }
  }

  /** Stores the keyring's new updates now. */
  void write() {
    timer.cancel();
    List<VenueUpdate> updates = keyring.getRoster().getUpdates();
    int firstIndex = storedVersion;
    WireWriter writer = new WireWriter();
    updates.subList(firstIndex, updates.size()).forEach(update -> update.encode(writer));
    storedVersion = updates.size();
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
          }
        });
  }

  private void countFailure(@Nullable IOException failure) {
    if (failure != null) {
      counters.increment(SecurityCounter.VENUE_STORAGE_FAILURES);
    }
  }
}
