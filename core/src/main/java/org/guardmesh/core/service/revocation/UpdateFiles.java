package org.guardmesh.core.service.revocation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Stores the updates that a node received after its enrollment. Each write makes a new file, and
 * each update carries a signature, so a torn or corrupt file only means fetching its updates again.
 * The files before a checkpoint are deleted once all of it is stored.
 */
final class UpdateFiles {
  private static final String UPDATES_PREFIX = StoredUpdates.FILE_PREFIX;
  private static final long BATCH_DELAY_US = 20_000;
  private static final long RETRY_US = 5_000_000;

  private final NodeContext context;
  private final Storage storage;
  private final Keyring keyring;
  private final Counters<SecurityCounter> counters;
  private final Timer timer;
  private final List<String> namesAtBoot;
  private final EpochMarkers epochMarkers;
  private final EpochMarkers membershipMarkers;
  private final EpochMarkers policyMarkers;
  private final List<Storage.Completion> syncCompletions = new ArrayList<>(0);

  /** The version that each file reaches, or 0 if it has no valid update. */
  private final Map<String, Integer> endVersionsByName = new TreeMap<>();

  private Roster restoredRoster;
  private int storedVersion;
  private int storedEpoch;
  private int pendingWriteCount;
  private @Nullable IOException lastFailure;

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
    this.restoredRoster = keyring.getRoster();
    this.storedVersion = keyring.getRoster().getVersion();
    this.storedEpoch = keyring.getRoster().getEpoch();
    this.epochMarkers = new EpochMarkers(storage, "venue-v1-", namesAtBoot, this::countFailure);
    this.membershipMarkers =
        new EpochMarkers(storage, "venue-v1-membership-", namesAtBoot, this::countFailure);
    this.policyMarkers =
        new EpochMarkers(storage, "venue-v1-policy-", namesAtBoot, this::countFailure);
  }

  /**
   * Applies the stored updates to the keyring, and makes it distrust the keys that they replaced.
   */
  void restore() {
    List<VenueUpdate> storedUpdates = new ArrayList<>();
    for (String name : namesAtBoot) {
      if (name.startsWith(UPDATES_PREFIX)) {
        loadFile(name, storedUpdates);
      }
    }
    // A key update of another history can share its index with one of this node's own.
    storedUpdates.sort(
        Comparator.comparingInt(VenueUpdate::getIndex).thenComparing(VenueUpdate::isKeyUpdate));
    List<VenueUpdate> updates = new ArrayList<>();
    for (VenueUpdate update : storedUpdates) {
      if (update.isApplicableTo(storedVersion)) {
        updates.add(update);
        storedVersion = update.getIndex() + 1;
        storedEpoch = Math.max(storedEpoch, update.findStartedEpoch());
      }
    }
    // Another storage may have supplied some already.
    updates.removeIf(update -> update.getIndex() < keyring.getRoster().getVersion());
    if (!updates.isEmpty()) {
      keyring.setRoster(keyring.getRoster().apply(updates));
    }
    keyring.setRoster(keyring.getRoster().applyKeyUpdates(storedUpdates));
    keyring.requireEpoch(epochMarkers.getMinimumValue());
    keyring
        .getDirectory()
        .requireVersions(membershipMarkers.getMinimumValue(), policyMarkers.getMinimumValue());
    restoredRoster = keyring.getRoster();
  }

  /** Brings the storage up to the restored roster. Nothing is written or deleted before this. */
  void start() {
    context.addShutdownTask(this::write);
    deleteObsoleteFiles(restoredRoster);
    write();
  }

  /** Stores the keyring's new updates shortly. */
  void scheduleWrite() {
    timer.scheduleNoLaterThan(context.getNowUs() + BATCH_DELAY_US);
  }

  private void loadFile(String name, List<VenueUpdate> storedUpdates) {
    try {
      byte[] file = storage.readFile(name);
      // A file that cannot be read has no entry, so it is never deleted.
      endVersionsByName.put(name, 0);
      Consumer<VenueUpdate> consumer =
          update -> {
            storedUpdates.add(update);
            endVersionsByName.merge(name, update.getIndex() + 1, Math::max);
          };
      if (!StoredUpdates.parseFile(file, keyring.getRoster(), consumer)) {
        counters.increment(SecurityCounter.VENUE_STORAGE_FAILURES);
      }
    } catch (IOException unreadable) {
      counters.increment(SecurityCounter.VENUE_STORAGE_FAILURES);
    }
  }

  /** Stores the keyring's new updates now, and passes null to {@code completion} if all are. */
  void sync(Storage.Completion completion) {
    syncCompletions.add(completion);
    write();
  }

  /** Stores the keyring's new updates and markers now. */
  void write() {
    timer.cancel();
    new Write().start();
  }

  /** One file of updates with its markers. The file is kept only if the markers exist too. */
  private final class Write implements Storage.Completion {
    private final Roster roster = keyring.getRoster();
    private final int previousVersion = storedVersion;
    private final int previousEpoch = storedEpoch;
    private @Nullable String name;
    private @Nullable IOException firstFailure;

    /** The file, and three kinds of marker. */
    private int pendingStepCount = 4;

    void start() {
      pendingWriteCount++;
      WireWriter writer = new WireWriter();
      roster.getUpdatesFrom(previousVersion).forEach(update -> update.encode(writer));
      if (roster.getEpoch() > previousEpoch) {
        roster
            .listKeyUpdates(roster.isSecondHistory() ? 0 : roster.getVersion())
            .forEach(update -> update.encode(writer));
      }
      storedVersion = roster.getVersion();
      storedEpoch = roster.getEpoch();
      if (writer.getSize() == 0) {
        onComplete(null);
      } else {
        name =
            UPDATES_PREFIX
                + previousVersion
                + "-"
                + Long.toHexString(context.getRandom().nextLong());
        storage.append(name, writer.toByteArray(), this);
      }
      epochMarkers.markValue(keyring.getKnownEpoch(), this);
      membershipMarkers.markValue(roster.getMembershipVersion(), this);
      policyMarkers.markValue(roster.getPolicyVersion(), this);
    }

    @Override
    public void onComplete(@Nullable IOException failure) {
      firstFailure = firstFailure == null ? failure : firstFailure;
      if (--pendingStepCount > 0) {
        return;
      }
      if (firstFailure != null) {
        discardFile();
      } else if (name != null) {
        // A file with later key updates outlasts the checkpoints before them.
        List<VenueUpdate> early = roster.listKeyUpdates(roster.getVersion());
        endVersionsByName.put(
            name,
            early.isEmpty() ? roster.getVersion() : early.get(early.size() - 1).getIndex() + 1);
        // An earlier write that failed has lowered storedVersion.
        if (storedVersion >= roster.getVersion()) {
          deleteObsoleteFiles(roster);
        }
      }
      if (--pendingWriteCount == 0) {
        completeSyncs();
      }
    }

    private void discardFile() {
      countFailure(firstFailure);
      lastFailure = firstFailure;
      if (name != null) {
        storage.delete(name, UpdateFiles.this::countFailure);
      }
      storedVersion = Math.min(storedVersion, previousVersion);
      storedEpoch = Math.min(storedEpoch, previousEpoch);
      timer.scheduleNoLaterThan(context.getNowUs() + RETRY_US);
    }
  }

  private void completeSyncs() {
    IOException failure = lastFailure;
    List<Storage.Completion> completions = new ArrayList<>(syncCompletions);
    lastFailure = null;
    syncCompletions.clear();
    completions.forEach(completion -> completion.onComplete(failure));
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
