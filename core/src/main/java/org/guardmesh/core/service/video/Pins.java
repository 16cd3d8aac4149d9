package org.guardmesh.core.service.video;

import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.SnapshotFile;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.site.CommandSites;

/**
 * A screen's copy of command's {@link PinTable}. Screens repeat it on the LAN, flood it between the
 * sites of a split command, and keep it on disk, so it outlasts a restart of all of them.
 */
final class Pins {
  private static final String FILE_PREFIX = "pins-v1-";
  private static final long REPEAT_INTERVAL_US = 2_000_000;

  /** Screens that pin concurrently can exceed this, because a merge keeps the pins of both. */
  private static final int MAX_PIN_COUNT = 16;

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final Keyring keyring;
  private final SnapshotFile file;
  private final CommandSites sites;
  private final Runnable changeListener;
  private final Timer timer;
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
    this.sites = sites;
    this.changeListener = changeListener;
    timer = context.createTimer(this::sendList);
    link.register(PinList.TYPE, (sender, copy) -> onCopy(copy));
    flooder.register(PinList.TYPE, (origin, copy, sender, cost, isFirstCopy) -> onCopy(copy));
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
    if (source < 1 || source > 0xffff) {
      throw new RefusedException("invalid", "source is " + source + "; it must be 1 to 65535");
    }
    if (isPinned && !contains(source) && getSources().length >= MAX_PIN_COUNT) {
      throw new RefusedException("too_large", "at most " + MAX_PIN_COUNT + " feeds can be pinned");
    }
    setTable(table.withChange(source, isPinned, context.getHost().getWallTimeMs()));
    file.writeNow(completion);
    sendList();
  }

  private void onCopy(PinList copy) {
    if (copy.table().equals(table)) {
      scheduleRepeat();
      return;
    }
    PinTable merged = table.merge(copy.table());
    if (!merged.equals(table) && copy.isAuthentic(keyring)) {
      setTable(merged);
      file.scheduleWrite(0);
    }
  }

  private void setTable(PinTable newTable) {
    table = newTable;
    scheduleRepeat();
    changeListener.run();
  }

  /** Each copy postpones the other screens' copies. */
  private void scheduleRepeat() {
    timer.scheduleAt(
        context.getNowUs()
            + REPEAT_INTERVAL_US / 2
            + context.getRandom().nextLong(REPEAT_INTERVAL_US));
  }

  private void sendList() {
    PinList current = PinList.create(keyring, table);
    link.broadcast(
        Medium.LAN, TrafficClass.SIGNAL, current, context.getNowUs() + REPEAT_INTERVAL_US);
    if (!sites.isServedByPush()) {
      flooder.flood(TrafficClass.VIDEO_SIGNAL, current, Flooder.UNLIMITED_HOPS);
    }
    scheduleRepeat();
  }

  private void countFailure() {
    context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_PIN_FILE_FAILURES);
  }
}
