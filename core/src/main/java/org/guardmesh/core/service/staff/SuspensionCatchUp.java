package org.guardmesh.core.service.staff;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Orders suspensions before alerts. Every alert message is preceded by a {@link Watermark} of the
 * suspensions that its sender knows of. A guard that lacks some stores and forwards the alerts, but
 * shows none until it has fetched the suspensions, since one of them may be its own.
 */
final class SuspensionCatchUp {
  /** Limits the delay of alerts if the announced suspensions cannot be fetched. */
  private static final long TIMEOUT_US = 2_000_000;

  /**
   * How long a device that a watermark lists as suspended tries to fetch. It covers several round
   * trips through a choked cell.
   */
  private static final long LISTED_TIMEOUT_US = 4_500_000;

  /** After a timeout, the alerts that this node forwards still announce the sum for this long. */
  private static final long TIMED_OUT_ANNOUNCEMENT_US = 60_000_000;

  /** Most often the suspension's flood is still on its way. */
  private static final long FIRST_FETCH_DELAY_US = 20_000;

  private static final long RETRY_US = 100_000;
  private static final long CONTENTION_PER_NEIGHBOR_US = 3_000;
  private static final long QUEUE_LIFETIME_US = 500_000;
  private static final int BATCHES_PER_REPLY = 2;

  /**
   * Summarizes the sender's suspensions. The sum alone would miss one if the receiver has others
   * that the sender lacks, as after a partition with a screen on each side.
   *
   * @param versionSum the sum of the versions of those that the sender has, or is fetching
   * @param latestDeviceId the device of the latest that it has, or 0
   * @param latestVersion the version of that suspension, or 0
   * @param suspendedVersions the versions of the last suspensions by device, as far as the sender
   *     has heard
   */
  record Watermark(
      long versionSum, int latestDeviceId, long latestVersion, Map<Integer, Long> suspendedVersions)
      implements Message {
    static final MessageType<Watermark> TYPE = new MessageType<>(93, Watermark::decode);
    static final int MAX_ID_COUNT = 4;

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeVarint(versionSum);
      writer.writeU16(latestDeviceId);
      writer.writeVarint(latestVersion);
      suspendedVersions.forEach(
          (deviceId, version) -> {
            writer.writeU16(deviceId);
            writer.writeVarint(version);
          });
    }

    private static Watermark decode(WireReader reader) {
      long versionSum = reader.readVarint();
      int latestDeviceId = reader.readU16();
      long latestVersion = reader.readVarint();
      Map<Integer, Long> suspendedVersions = new LinkedHashMap<>();
      while (reader.getRemaining() > 0 && suspendedVersions.size() < MAX_ID_COUNT) {
        suspendedVersions.put(reader.readU16(), reader.readVarint());
      }
      return new Watermark(versionSum, latestDeviceId, latestVersion, suspendedVersions);
    }

    /**
     * Returns a sum that {@code table} of {@code deviceId} reaches once it has the sender's
     * suspensions too.
     */
    long getRequiredSum(AssignmentTable table, int deviceId) {
      long increase =
          Math.max(
              latestVersion - table.getVersion(latestDeviceId, Slot.SUSPENSION),
              suspendedVersions.getOrDefault(deviceId, 0L)
                  - table.getVersion(deviceId, Slot.SUSPENSION));
      return increase > 0
          ? Math.max(versionSum, table.getSuspensionVersionSum() + increase)
          : versionSum;
    }
  }

  /** Asks for the suspensions whose hashes it does not list. */
  record SuspensionFetch(Set<Integer> knownHashes) implements Message {
    static final MessageType<SuspensionFetch> TYPE = new MessageType<>(94, SuspensionFetch::decode);
    static final int MAX_HASH_COUNT = Message.MAX_BODY_BYTES / Integer.BYTES;

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      knownHashes.forEach(writer::writeInt);
    }

    private static SuspensionFetch decode(WireReader reader) {
      Set<Integer> hashes = new LinkedHashSet<>();
      while (reader.getRemaining() > 0) {
        hashes.add(reader.readInt());
      }
      return new SuspensionFetch(hashes);
    }
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final Directory directory;
  private final AssignmentTable table;
  private final Runnable alertAccessListener;
  private final Counters<StaffCounter> counters;
  private final TokenBucket replyBudget = new TokenBucket(10, 10);

  /** Bounds the fetches after a timeout, whose replies may never arrive or be valid. */
  private final TokenBucket lateFetchBudget = new TokenBucket(0.2, 10);

  private final Timer fetchTimer;
  private final Timer timeoutTimer;

  private final WatermarkFile watermarkFile;
  private final ListedSuspension listedSuspension;
  private final SuspensionBroadcaster broadcaster;
  private final UplinkSuspensionPusher uplinkPusher;

  /** The neighbors that have announced {@link #awaitedSum}. They may be waiting too. */
  private final PeerSelector selector = new PeerSelector();

  /** The fetches that arrived during the wait, which are answered again when it ends. */
  private final Map<Neighbor, SuspensionFetch> deferredFetches = new LinkedHashMap<>();

  /** The highest watermark above this node's own, or 0 if nothing is awaited. */
  private long awaitedSum;

  /** The IDs in the watermarks above the table's sum, which this node's own watermark passes on. */
  private final Map<Integer, Long> announcedIds = new LinkedHashMap<>();

  /** The first IDs of {@link #announcedIds}, and then of the table's suspended devices. */
  private Map<Integer, Long> listedIds = Map.of();

  /** The table's sum when {@link #listedIds} was computed. */
  private long listedSum;

  private long timedOutSum;
  private long timedOutUs = Timer.DISTANT_PAST_US;

  /** Whether a watermark of this wait has listed this device. */
  private boolean isListed;

  private int fetchCount;
  private boolean couldReadAlerts;

  SuspensionCatchUp(
      NodeContext context,
      LinkLayer link,
      Directory directory,
      Storage storage,
      LongPredicate confirmationPoller,
      Runnable alertAccessListener) {
    this.context = context;
    this.link = link;
    this.directory = directory;
    this.table = directory.getAssignments();
    this.alertAccessListener = alertAccessListener;
    this.counters = context.getCounters(StaffCounter.class);
    this.fetchTimer = context.createTimer(this::sendFetch);
    this.timeoutTimer = context.createTimer(this::onTimeout);
    this.watermarkFile = new WatermarkFile(storage, "staff-v1-awaited-");
    this.listedSuspension =
        new ListedSuspension(context, table, storage, confirmationPoller, this::updateState);
    this.broadcaster = new SuspensionBroadcaster(context, link, directory);
    this.uplinkPusher = new UplinkSuspensionPusher(context, link, table);
    this.couldReadAlerts = directory.mayReadAlerts(context.getDeviceId());
  }

  void start() {
    link.setAlertPreamble(this::createWatermark);
    link.addBeaconSource(new SuspensionRepeater(table));
    link.registerReplaySafe(Watermark.TYPE, this::onWatermark);
    link.registerReplaySafe(SuspensionFetch.TYPE, this::onFetch);
    directory.addChangeListener(this::updateState);
    directory.addChangeListener(uplinkPusher::onTableChange);
    updateListedIds();
    if (watermarkFile.getVersionSum() > table.getSuspensionVersionSum()) {
      startWait(watermarkFile.getVersionSum());
    }
    updateState();
  }

  private @Nullable Message createWatermark() {
    long versionSum = Math.max(awaitedSum, table.getSuspensionVersionSum());
    if (context.getNowUs() - timedOutUs < TIMED_OUT_ANNOUNCEMENT_US) {
      versionSum = Math.max(versionSum, timedOutSum);
    } else if (awaitedSum == 0 && !announcedIds.isEmpty()) {
      announcedIds.clear();
      updateListedIds();
    }
    broadcaster.onAlertMessage();
    uplinkPusher.onAlertMessage();
    Assignment latest = table.findLatestSuspension();
    if (latest != null) {
      return new Watermark(versionSum, latest.deviceId(), latest.version(), listedIds);
    }
    return versionSum == 0 ? null : new Watermark(versionSum, 0, 0, listedIds);
  }

  private void onWatermark(Neighbor sender, Watermark watermark) {
    long versionSum = watermark.getRequiredSum(table, context.getDeviceId());
    if (versionSum <= table.getSuspensionVersionSum()) {
      return;
    }
    watermark.suspendedVersions().forEach(this::onAnnouncedId);
    long listedVersion = watermark.suspendedVersions().getOrDefault(context.getDeviceId(), 0L);
    boolean listsThisDevice =
        listedVersion > table.getVersion(context.getDeviceId(), Slot.SUSPENSION);
    if (listsThisDevice) {
      listedSuspension.awaitVersion(listedVersion);
      updateState();
    }
    if (versionSum == timedOutSum && !listsThisDevice) {
      fetchAfterTimeout(sender, watermark);
      return;
    }
    if (versionSum > awaitedSum) {
      startWait(versionSum);
    }
    if (listsThisDevice && !isListed) {
      isListed = true;
      timeoutTimer.scheduleAt(context.getNowUs() + LISTED_TIMEOUT_US);
    }
    if (versionSum < awaitedSum) {
      return;
    }
    selector.addPeer(sender);
    if (!fetchTimer.isPending()) {
      scheduleFetch(FIRST_FETCH_DELAY_US);
    }
  }

  /**
   * Asks a {@code sender} that has a missing suspension, without holding alerts back again. The
   * suspended device may depend on this node for it.
   */
  private void fetchAfterTimeout(Neighbor sender, Watermark watermark) {
    if (watermark.latestVersion() > table.getVersion(watermark.latestDeviceId(), Slot.SUSPENSION)
        && sender.isVerified()
        && awaitedSum == 0
        && !fetchTimer.isPending()
        && lateFetchBudget.tryTake(1, context.getNowUs())) {
      selector.getPeers().clear();
      selector.addPeer(sender);
      scheduleFetch(RETRY_US);
    }
  }

  private void onAnnouncedId(int deviceId, long version) {
    if (version
            > Math.max(
                table.getVersion(deviceId, Slot.SUSPENSION),
                announcedIds.getOrDefault(deviceId, 0L))
        && announcedIds.size() < Watermark.MAX_ID_COUNT) {
      announcedIds.put(deviceId, version);
      updateListedIds();
    }
  }

  private void updateListedIds() {
    listedSum = table.getSuspensionVersionSum();
    listedIds = new LinkedHashMap<>(announcedIds);
    for (Assignment suspension : table.listSuspensions()) {
      if (directory.isSuspended(suspension.deviceId())
          && listedIds.size() < Watermark.MAX_ID_COUNT) {
        listedIds.merge(suspension.deviceId(), suspension.version(), Math::max);
      }
    }
  }

  /** A higher {@code versionSum} during a wait does not extend it. */
  private void startWait(long versionSum) {
    if (awaitedSum == 0) {
      counters.increment(StaffCounter.SUSPENSION_CATCH_UPS);
      timeoutTimer.scheduleAt(context.getNowUs() + TIMEOUT_US);
    }
    awaitedSum = versionSum;
    fetchCount = 0;
    selector.getPeers().clear();
    // The file outlasts a successful wait, because the suspensions are synced later.
    watermarkFile.setVersionSum(versionSum);
    updateState();
  }

  private void onTimeout() {
    counters.increment(StaffCounter.SUSPENSION_CATCH_UP_TIMEOUTS);
    timedOutUs = timedOutSum == awaitedSum ? timedOutUs : context.getNowUs();
    timedOutSum = awaitedSum;
    awaitedSum = 0;
    watermarkFile.setVersionSum(0);
    updateState();
  }

  private void updateState() {
    if (awaitedSum <= table.getSuspensionVersionSum()) {
      selector.getPeers().clear();
      awaitedSum = 0;
      isListed = false;
      fetchTimer.cancel();
      timeoutTimer.cancel();
      deferredFetches.forEach(this::answerFetch);
      deferredFetches.clear();
    }
    if (Math.max(awaitedSum, timedOutSum) <= table.getSuspensionVersionSum()
        && !announcedIds.isEmpty()) {
      announcedIds.clear();
      updateListedIds();
    } else if (listedSum != table.getSuspensionVersionSum()) {
      updateListedIds();
    }
    directory.setAwaitingSuspensions(
        (awaitedSum != 0 || listedSuspension.isAwaited())
            && context.getConfig().role() == Role.GUARD);
    boolean mayReadAlerts = directory.mayReadAlerts(context.getDeviceId());
    if (mayReadAlerts && !couldReadAlerts) {
      alertAccessListener.run();
    }
    couldReadAlerts = mayReadAlerts;
  }

  /** Replies are broadcast, so of the neighbors that lack one suspension only the first asks. */
  private void scheduleFetch(long delayUs) {
    long windowUs = CONTENTION_PER_NEIGHBOR_US * (1 + link.getNeighbors(Medium.RADIO).size());
    fetchTimer.scheduleAt(context.getNowUs() + delayUs + context.getRandom().nextLong(windowUs));
  }

  private void sendFetch() {
    selector.getPeers().removeIf(Neighbor::isRemoved);
    if (selector.getPeers().isEmpty()) {
      return;
    }
    // The first announcer is nearer to an informed device, but may not hear this one.
    Neighbor peer =
        fetchCount++ % 2 == 0 ? selector.getPeers().iterator().next() : selector.selectPeer();
    Set<Integer> knownHashes =
        table.listSuspensions().stream()
            .limit(SuspensionFetch.MAX_HASH_COUNT)
            .map(Assignment::getHash)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    link.unicast(peer, TrafficClass.ALERT, new SuspensionFetch(knownHashes), getDeadlineUs());
    if (awaitedSum != 0) {
      scheduleFetch(RETRY_US);
    }
  }

  private void onFetch(Neighbor sender, SuspensionFetch fetch) {
    if (awaitedSum != 0) {
      deferredFetches.put(sender, fetch);
    }
    answerFetch(sender, fetch);
  }

  private void answerFetch(Neighbor sender, SuspensionFetch fetch) {
    List<Assignment> missing = listSuspensionsFor(table, sender.getId());
    missing.removeIf(suspension -> fetch.knownHashes().contains(suspension.getHash()));
    // On an uplink, a replay could direct the reply at any address on the Internet.
    if (missing.isEmpty()
        || sender.isRemoved()
        || (sender.getMedium() == Medium.UPLINK
            ? !sender.isVerified()
            : !replyBudget.tryTake(1, context.getNowUs()))) {
      return;
    }
    BatchReplies.sendBatches(
        link,
        sender,
        TrafficClass.ALERT,
        AssignmentBatch.pack(missing, BATCHES_PER_REPLY),
        getDeadlineUs());
  }

  /** Returns the suspensions of {@code table}: that of {@code deviceId}, then the newest first. */
  static List<Assignment> listSuspensionsFor(AssignmentTable table, int deviceId) {
    List<Assignment> suspensions = table.listSuspensions();
    suspensions.sort(Comparator.comparing(suspension -> suspension.deviceId() != deviceId));
    return suspensions;
  }

  private long getDeadlineUs() {
    return context.getNowUs() + QUEUE_LIFETIME_US;
  }
}
