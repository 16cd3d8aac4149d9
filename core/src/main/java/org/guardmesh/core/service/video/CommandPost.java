package org.guardmesh.core.service.video;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.site.CommandSites;

/**
 * A screen's part in asking for feeds. Screens share their interests on the LAN, and the interested
 * screen with the lowest ID sends the {@link Demand}s of all. Any other takes over if it stops.
 */
final class CommandPost {
  private static final long INTEREST_INTERVAL_US = 400_000;
  private static final long INTEREST_TIMEOUT_US = 1_000_000;
  private static final long CHECK_INTERVAL_US = 25_000;

  /** A feed that is this much overdue may have lost its path. */
  private static final long STALL_US = 400_000;

  /** A longer stall is a refusal or a partition, or the rounds have repaired the gradient. */
  private static final long MAX_STALL_US = 2_500_000;

  /** A round and a resent chunk cross a long detour in this time. */
  private static final long RECOVERY_TIMEOUT_US = 900_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final CommandGradient gradient;
  private final Keyring keyring;
  private final Router router;
  private final Map<Integer, Long> resendUsBySource = new TreeMap<>();
  static final long GAP_US = 220_000;
  private final CommandSites sites;
  private final FeedDirectory directory;
  private final Pins pins;
  private final Supplier<int[]> watchedSources;
  private final DemandSender demandSender;
  private final Map<Integer, Long> interestUsBySource = new TreeMap<>();
  private final Timer interestTimer;
  private final Timer checkTimer;
  private long lowerScreenUs = Timer.DISTANT_PAST_US;
  private long recoveryUs = Timer.DISTANT_PAST_US;

  CommandPost(
      NodeContext context,
      LinkLayer link,
      RoutingService routing,
      CommandGradient gradient,
      Keyring keyring,
      Storage storage,
      CommandSites sites,
      FeedDirectory directory,
      Supplier<int[]> watchedSources) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.sites = sites;
    this.directory = directory;
    this.watchedSources = watchedSources;
    this.gradient = gradient;
    router = routing.getRouter();
    demandSender = new DemandSender(routing, directory);
    interestTimer = context.createTimer(this::sendInterest);
    checkTimer = context.createTimer(this::check);
    pins =
        new Pins(
            context, link, routing.getFlooder(), keyring, storage, sites, this::onInterestChanged);
    link.register(Interest.TYPE, this::onInterest);
  }

  Pins getPins() {
    return pins;
  }

  /** Publishes a change in this screen's watches or pins. */
  void onInterestChanged() {
    interestTimer.scheduleAt(context.getNowUs());
  }

  void onCameraStarted(int source) {
    demandSender.forget(source);
  }

  private void sendInterest() {
    long nowUs = context.getNowUs();
    Interest interest = new Interest(watchedSources.get());
    addInterests(pins.getSources(), nowUs);
    addInterests(interest.sources(), nowUs);
    if (interest.sources().length > 0 || pins.getSources().length > 0) {
      link.broadcast(Medium.LAN, TrafficClass.SIGNAL, interest, nowUs + INTEREST_INTERVAL_US);
      interestTimer.scheduleAt(nowUs + INTEREST_INTERVAL_US);
      checkTimer.scheduleNoLaterThan(nowUs);
    }
  }

  private void onInterest(Neighbor sender, Interest interest) {
    if (keyring.isCommand(sender.getId())) {
      long nowUs = context.getNowUs();
      // A screen that does not hear this one lacks its interests, and may have no route.
      if (getPrecedence(sender.getId()) < getPrecedence(context.getDeviceId())
          && gradient.getLanMembers().hasTwoWayLink(sender.getId())) {
        lowerScreenUs = nowUs;
      }
      addInterests(interest.sources(), nowUs);
    }
  }

  /** An observer follows every other screen, because sources do not take pins from it. */
  private int getPrecedence(int deviceId) {
    return keyring.getDirectory().isObserver(deviceId) ? deviceId + Member.MAX_ID : deviceId;
  }

  private void addInterests(int[] sources, long nowUs) {
    for (int source : sources) {
      if (interestUsBySource.put(source, nowUs) == null && checkTimer.isPending()) {
        checkTimer.scheduleAt(nowUs);
      }
    }
  }

  private void check() {
    long nowUs = context.getNowUs();
    interestUsBySource.values().removeIf(interestUs -> nowUs - interestUs > INTEREST_TIMEOUT_US);
    if (nowUs - lowerScreenUs < INTEREST_TIMEOUT_US) {
      demandSender.clear();
      return;
    }
    // The screens of a split command join the feeds' trees, which a push would only duplicate.
    Map<Integer, Demand> demands = new TreeMap<>();
    for (int source : interestUsBySource.keySet()) {
      Stream stream = directory.find(source);
      boolean isPushed =
          stream == null ? sites.isServedByPush() : sites.isServedByPush(stream.getState());
      demands.put(source, new Demand(isPushed, pins.contains(source)));
    }
    demands.values().removeIf(Demand.NONE::equals);
    demandSender.update(demands, nowUs);
    resendUsBySource.values().removeIf(resendUs -> nowUs - resendUs > GAP_US);
    if (sites.isServedByPush() && !link.getLoadMonitor().isJammed()) {
      recoverStalledFeed(nowUs);
    }
    if (!interestUsBySource.isEmpty()) {
      checkTimer.scheduleAt(nowUs + CHECK_INTERVAL_US);
    }
  }

  /**
   * Returns the first base chunk that playback lacks, which is the next one unless there is a gap.
   */
  private static int findMissingSequence(ChunkStore chunks) {
    int missingSequence = chunks.getNewestSequence() + 1;
    int firstSequence = Math.max(chunks.getKeySequence() + 1, missingSequence - Integer.SIZE);
    for (int sequence = missingSequence - 1; sequence >= Math.max(1, firstSequence); sequence--) {
      if (chunks.findComplete(0, sequence) == null
          && chunks.findComplete(0, sequence - 1) != null) {
        missingSequence = sequence;
      }
    }
    return missingSequence;
  }

  /**
   * Starts a round for a stalled feed, and asks for its next chunk, which may have died with its
   * custodian.
   */
  private void recoverStalledFeed(long nowUs) {
    for (Stream stream : directory.getStreams()) {
      ChunkStore chunks = stream.getChunks();
      int source = FeedId.fromStream(stream);
      if (stream.getState().isEnded()
          || stream.isRefused()
          || !sites.isServedByPush(stream.getState())
          || !interestUsBySource.containsKey(source)
          || chunks.getKnownSequence() < 0) {
        continue;
      }
      long silenceUs = nowUs - chunks.getLastSymbolUs();
      int sequence = findMissingSequence(chunks);

      if (silenceUs > STALL_US + 2 * chunks.getArrivals().getJitterUs()
          && silenceUs < MAX_STALL_US
          && nowUs - recoveryUs > RECOVERY_TIMEOUT_US) {
        gradient.requestRound();
        router.send(source, TrafficClass.VIDEO_SIGNAL, new ResendRequest(sequence, 1));
        recoveryUs = nowUs;
      } else if (!resendUsBySource.containsKey(source)) {
        requestResend(source, chunks, sequence, nowUs);
      }
    }
  }

  /** Asks for the chunks from {@code firstSequence} on that a later chunk has long overtaken. */
  private void requestResend(int source, ChunkStore chunks, int firstSequence, long nowUs) {
    int mask = 0;
    boolean isOvertaken = false;
    for (int offset = Math.min(ResendRequest.MAX_COUNT, chunks.getNewestSequence() - firstSequence);
        offset >= 0;
        offset--) {
      Chunk chunk = chunks.findComplete(0, firstSequence + offset);
      if (chunk != null) {
        isOvertaken |= nowUs - chunk.getDiscoveredUs() > GAP_US;
      } else if (isOvertaken) {
        mask |= 1 << offset;
      }
    }
    if (mask != 0) {
      resendUsBySource.put(source, nowUs);
      router.send(source, TrafficClass.VIDEO_SIGNAL, new ResendRequest(firstSequence, mask));
    }
  }
}
