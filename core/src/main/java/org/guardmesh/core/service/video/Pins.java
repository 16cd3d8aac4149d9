package org.guardmesh.core.service.video;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.CommandClock;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.SnapshotFile;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.video.PinTable.Change;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.site.CommandSites;

/**
 * A screen's copy of command's {@link PinTable}. Screens repeat it on the LAN, flood it between the
 * sites of a split command, and keep it on disk, so it outlasts a restart of all of them.
 */
final class Pins {
  private static final String FILE_PREFIX = "pins-v1-";
  private static final long REPEAT_INTERVAL_US = 2_000_000;

  /**
   * Spreads the replies to a list that needs a reading, so that the first suppresses the others.
   */
  private static final long MAX_REPLY_DELAY_US = 100_000;

  /** Screens that pin concurrently can exceed this, because a merge keeps the pins of both. */
  private static final int MAX_PIN_COUNT = 16;

  /** Limits how far a fast clock that joins later can move a change past those of other screens. */
  private static final long MAX_CORRECTION_AGE_US = 600_000_000;

  /**
   * A change of this boot.
   *
   * @param timeMs the instant {@code timeUs} on the clock that dated the change
   * @param isDated whether another screen's time was known
   */
  private record Request(Change change, long timeUs, long timeMs, boolean isDated) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final Keyring keyring;
  private final SnapshotFile file;
  private final CommandSites sites;
  private final Runnable changeListener;
  private final Timer timer;
  private final CommandClock clock;

  /** The changes whose date command's time may still correct, by source. */
  private final Map<Integer, Request> requests = new HashMap<>();

  /** The unpinned sources that another screen still lists as pinned. */
  private final Set<Integer> staleSources = new HashSet<>();

  private PinTable table = PinTable.EMPTY;

  Pins(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      Keyring keyring,
      Storage storage,
      CommandSites sites,
      Runnable changeListener) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.keyring = keyring;
    file =
        new SnapshotFile(context, storage, FILE_PREFIX, () -> table.encode(), this::countFailure);
    clock = new CommandClock(context);
    this.sites = sites;
    this.changeListener = changeListener;
    timer = context.createTimer(this::sendList);
    link.register(PinList.TYPE, (sender, copy) -> onCopy(copy));
    flooder.register(PinList.TYPE, (origin, copy, sender, cost, isFirstCopy) -> onCopy(copy));
    file.setMergeListener(bytes -> setTable(PinTable.decode(bytes).merge(table)));
    byte[] stored = file.load();
    if (stored.length > 0) {
      setTable(PinTable.decode(stored));
    }
  }

  /** Returns the pinned sources, ascending. */
  int[] getSources() {
    return table.getPinnedSources();
  }

  boolean contains(int source) {
    return table.isPinned(source);
  }

  void setPinned(int source, boolean isPinned, Storage.Completion completion)
      throws RefusedException {
    keyring.getDirectory().checkNotObserver(context.getDeviceId(), "pin a feed");
    if (!keyring.isCommand(context.getDeviceId())) {
      throw new RefusedException("forbidden", "a revoked screen cannot pin a feed");
    }
    if (source < 1 || source > 0xffff) {
      throw new RefusedException("invalid", "source is " + source + "; it must be 1 to 65535");
    }
    if (isPinned && !contains(source) && getSources().length >= MAX_PIN_COUNT) {
      throw new RefusedException("too_large", "at most " + MAX_PIN_COUNT + " feeds can be pinned");
    }
    long timeMs = clock.getTimeMs();
    setTable(table.withChange(source, isPinned, timeMs));
    Change change = Objects.requireNonNull(table.changesBySource().get(source));
    requests.put(source, new Request(change, context.getNowUs(), timeMs, clock.hasReading()));
    file.writeNow(completion);
    sendList();
  }

  private void onCopy(PinList copy) {
    if (copy.signed().getSigner() != context.getDeviceId()
        && clock.isNewReading(copy.commandTimeMs())
        && copy.isAuthentic(keyring)) {
      clock.addReading(copy.commandTimeMs());
    }
    if (clock.hasReading()) {
      correctDates(copy.table());
    }
    PinTable merged = table.merge(copy.table());
    if (!merged.equals(table)) {
      if (!copy.isAuthentic(keyring)) {
        return;
      }
      setTable(merged);
      file.scheduleWrite(0);
    }
    for (int source : copy.table().getPinnedSources()) {
      if (!contains(source)) {
        staleSources.add(source);
      }
    }
    if (copy.needsReading() && clock.hasReading() && copy.isAuthentic(keyring)) {
      // Until its first reading, any fast clock can move that screen's changes past later ones.
      timer.scheduleNoLaterThan(
          context.getNowUs() + context.getRandom().nextLong(MAX_REPLY_DELAY_US));
    } else if (staleSources.isEmpty()
        && table.listParts(staleSources).equals(List.of(copy.table()))) {
      // Each copy postpones the other screens' copies.
      timer.cancel();
      scheduleRepeat();
    }
  }

  /** Raises the versions of the changes that this screen's clock dated too early. */
  private void correctDates(PinTable received) {
    requests.entrySet().removeIf(entry -> isFinal(entry.getKey(), entry.getValue()));
    requests.replaceAll(
        (source, request) -> {
          if (request.isDated() && !isAheadOfClock(received, source, request)) {
            return request;
          }
          Change change = request.change();
          long version = clock.toTimeMs(request.timeUs());
          if (version > change.version() + CommandClock.TOLERANCE_MS) {
            change = new Change(version, change.isPinned());
            setTable(table.merge(source, change));
            file.scheduleWrite(0);
          }
          return new Request(change, request.timeUs(), version, true);
        });
  }

  /**
   * Returns whether {@code received} has a change of {@code source} that the clock of {@code
   * request} cannot have dated. Any other may be a later one that its screen can no longer correct.
   */
  private boolean isAheadOfClock(PinTable received, int source, Request request) {
    Change other = received.changesBySource().get(source);
    long nowMs = request.timeMs() + (context.getNowUs() - request.timeUs()) / 1000;
    return other != null
        && other.version()
            > Math.max(nowMs, request.change().version()) + CommandClock.TOLERANCE_MS;
  }

  /**
   * A replaced change must not overtake its successor, whose screen may be unable to correct it.
   */
  private boolean isFinal(int source, Request request) {
    return request.isDated()
        && (context.getNowUs() - request.timeUs() > MAX_CORRECTION_AGE_US
            || !request.change().equals(table.changesBySource().get(source)));
  }

  private void setTable(PinTable newTable) {
    table = newTable;
    scheduleRepeat();
    changeListener.run();
  }

  private void scheduleRepeat() {
    timer.scheduleNoLaterThan(
        context.getNowUs()
            + REPEAT_INTERVAL_US / 2
            + context.getRandom().nextLong(REPEAT_INTERVAL_US));
  }

  private void sendList() {
    if (keyring.getDirectory().isObserver(context.getDeviceId())) {
      staleSources.clear();
      return;
    }
    for (PinTable part : table.listParts(staleSources)) {
      PinList current =
          PinList.create(keyring, clock.getCommandTimeMs(), !clock.hasReading(), part);
      link.broadcast(
          Medium.LAN, TrafficClass.SIGNAL, current, context.getNowUs() + REPEAT_INTERVAL_US);
      if (!sites.isServedByPush()) {
        flooder.flood(TrafficClass.VIDEO_SIGNAL, current, Flooder.UNLIMITED_HOPS);
      }
    }
    staleSources.clear();
    timer.cancel();
    scheduleRepeat();
  }

  private void countFailure() {
    context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_PIN_FILE_FAILURES);
  }
}
