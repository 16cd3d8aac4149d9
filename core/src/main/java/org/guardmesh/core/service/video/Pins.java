package org.guardmesh.core.service.video;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.CommandSites;
import org.guardmesh.core.transport.MediaCounter;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A screen's copy of command's {@link PinList}. Screens repeat it on the LAN, flood it between the
 * sites of a split command, and keep it on disk, so it outlasts a restart of all of them.
 */
final class Pins {
  private static final String FILE_PREFIX = "pins-v1-";
  private static final long REPEAT_INTERVAL_US = 2_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final Keyring keyring;
  private final Storage storage;
  private final CommandSites sites;
  private final Runnable changeListener;
  private final Timer timer;
  private final List<String> fileNames = new ArrayList<>();
  private @Nullable PinList list;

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
    this.storage = storage;
    this.sites = sites;
    this.changeListener = changeListener;
    timer = context.createTimer(this::sendList);
    link.register(PinList.TYPE, (sender, copy) -> onCopy(copy));
    flooder.register(PinList.TYPE, (origin, copy, sender, cost, isFirstCopy) -> onCopy(copy));
    load();
  }

  /** Returns the pinned sources, ascending. */
  int[] getSources() {
    return list == null ? new int[0] : list.sources();
  }

  boolean contains(int source) {
    return list != null && list.contains(source);
  }

  void setPinned(int source, boolean isPinned) throws RefusedException {
    if (source < 1 || source > 0xffff) {
      throw new RefusedException("invalid", "source is " + source + "; it must be 1 to 65535");
    }
    IntStream others = Arrays.stream(getSources()).filter(other -> other != source);
    int[] sources =
        (isPinned ? IntStream.concat(others, IntStream.of(source)) : others).sorted().toArray();
    if (sources.length > PinList.MAX_COUNT) {
      throw new RefusedException(
          "too_large", "at most " + PinList.MAX_COUNT + " feeds can be pinned");
    }
    PinList created = PinList.create(keyring, list == null ? 1 : list.version() + 1, sources);
    if (tryAdopt(created)) {
      save(created);
      sendList();
    }
  }

  private void onCopy(PinList copy) {
    if (tryAdopt(copy)) {
      save(copy);
    } else if (list != null && !list.supersedes(copy)) {
      scheduleRepeat();
    }
  }

  private boolean tryAdopt(PinList candidate) {
    boolean isAdopted =
        (list == null || candidate.supersedes(list)) && candidate.isAuthentic(keyring);
    if (isAdopted) {
      list = candidate;
      scheduleRepeat();
      changeListener.run();
    }
    return isAdopted;
  }

  /** Each copy postpones the other screens' copies. */
  private void scheduleRepeat() {
    timer.scheduleAt(
        context.getNowUs()
            + REPEAT_INTERVAL_US / 2
            + context.getRandom().nextLong(REPEAT_INTERVAL_US));
  }

  private void sendList() {
    PinList current = Objects.requireNonNull(list);
    link.broadcast(
        Medium.LAN, TrafficClass.SIGNAL, current, context.getNowUs() + REPEAT_INTERVAL_US);
    if (!sites.isServedByPush()) {
      flooder.flood(TrafficClass.VIDEO_SIGNAL, current, Flooder.UNLIMITED_HOPS);
    }
    scheduleRepeat();
  }

  /** The signature detects a damaged file, and the other screens then supply the list. */
  private void load() {
    try {
      storage.listFiles().stream()
          .filter(name -> name.startsWith(FILE_PREFIX))
          .forEach(fileNames::add);
    } catch (IOException e) {
      countFailure();
    }
    for (String name : fileNames) {
      try {
        tryAdopt(PinList.TYPE.decoder().decode(new WireReader(storage.readFile(name))));
      } catch (IOException | MalformedException e) {
        countFailure();
      }
    }
  }

  /** Writes a new file, and deletes the earlier ones once it is durable. */
  private void save(PinList saved) {
    WireWriter writer = new WireWriter();
    saved.encode(writer);
    String name = FILE_PREFIX + Long.toHexString(context.getRandom().nextLong());
    fileNames.add(name);
    storage.append(
        name,
        writer.toByteArray(),
        failure -> {
          if (failure != null) {
            countFailure();
            return;
          }
          List<String> earlier = fileNames.subList(0, fileNames.indexOf(name));
          earlier.forEach(old -> storage.delete(old, unused -> {}));
          earlier.clear();
        });
  }

  private void countFailure() {
    context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_PIN_FILE_FAILURES);
  }
}
