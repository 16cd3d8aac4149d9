package org.guardmesh.core.service.alert.receipt;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.LogEntry;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.repair.DigestAnnouncer;

/**
 * Obtains receipts for this device's own records, of this boot and earlier ones, until each is
 * saved and delivered to command.
 */
public final class SaveTracker implements AlertLog.Observer {

  /** Keeps the query off the path to command while an incident's first keyframe is on it. */
  private static final long QUERY_DELAY_US = 250_000;

  private static final long FIRST_QUERY_RETRY_US = 1_000_000;
  private static final long MAX_QUERY_RETRY_US = 16_000_000;
  private static final long UNSAVED_QUERY_RETRY_US = 500_000;

  /** How long a sender waits for {@link StormReceipts} before it asks for itself. */
  private static final long STORM_QUERY_DELAY_US = 2_500_000;

  /** Leaves over 2 s of the deadline for a screen's receipt. */
  private static final long WITNESS_TIMEOUT_US = 2_000_000;

  private static final int MAX_QUERY_DEFERRALS = 3;

  private static final int FIRST_FLOODED_ATTEMPT = 2;

  /** Bounds the floods of a long partition, or of a venue whose screens cannot write. */
  private static final int MAX_FLOODED_QUERY_COUNT = 10;

  /** The wait before records of an earlier boot are followed up, and the poll for a route. */
  private static final long IDLE_POLL_US = 1_000_000;

  /** The receipts for one chain. Each count is a prefix of it. */
  private static final class Progress {
    final Chain chain;
    final Backoff witnessRetry = ReceiptRequester.createRetry();
    final Backoff queryRetry = new Backoff(FIRST_QUERY_RETRY_US, MAX_QUERY_RETRY_US);
    int bestWitness;
    int bestWitnessCount;
    int secondWitnessCount;
    int savedCount;
    int deliveredCount;
    int queryDeferralCount;
    int floodedQueryCount;
    long firstRequestUs;

    /** Whether the requests on a working channel are unanswered, as among full disks. */
    boolean lacksWitnesses;

    Progress(Chain chain) {
      this.chain = chain;
    }

    void addWitness(int witness, int count) {
      if (witness != bestWitness) {
        secondWitnessCount = Math.max(secondWitnessCount, Math.min(count, bestWitnessCount));
      }
      if (count > bestWitnessCount) {
        bestWitness = witness;
        bestWitnessCount = count;
      }
    }

    LogFrame toFrame() {
      return new LogFrame.Progress(new RecordId(chain.getId(), savedCount), deliveredCount);
    }
  }

  private final NodeContext context;
  private final AlertLink link;
  private final Router router;
  private final Flooder flooder;
  private final PeerSelector peers;
  private final Keyring keyring;
  private final AlertLog log;
  private final AlertApi.Listener listener;
  private final ChainTable chains;
  private final DigestAnnouncer announcer;
  private final ReceiptRequester requester;
  private final Counters<AlertCounter> counters;
  private final Timer timer;
  private final Map<ChainId, Progress> progressByChain = new LinkedHashMap<>();

  public SaveTracker(
      NodeContext context,
      AlertLink link,
      RoutingService routing,
      PeerSelector peers,
      Keyring keyring,
      AlertLog log,
      AlertApi.Listener listener,
      DigestAnnouncer announcer) {
    this.context = context;
    this.link = link;
    this.router = routing.getRouter();
    this.flooder = routing.getFlooder();
    this.peers = peers;
    this.keyring = keyring;
    this.log = log;
    this.listener = listener;
    this.chains = log.getChains();
    this.announcer = announcer;
    this.requester = new ReceiptRequester(context, link, peers, log, announcer);
    this.counters = context.getCounters(AlertCounter.class);
    this.timer = context.createTimer(this::onTimer);
  }

  /** Returns the status of one of this device's records. */
  public Status getStatus(RecordId id) {
    Chain chain = chains.findChain(id.chain());
    Progress progress = progressByChain.get(id.chain());
    // A screen signed the watermark of an expired record, so the record had reached command.
    if ((chain != null && id.sequence() <= chain.getExpiredCount())
        || (progress != null && id.sequence() <= progress.deliveredCount)) {
      return Status.DELIVERED;
    }
    return progress != null && id.sequence() <= progress.savedCount ? Status.SAVED : Status.SENDING;
  }

  /** Asks for receipts now that the published records of {@code chain} are flooded. */
  public void onFlooded(ChainId chain) {
    Progress progress = progressByChain.get(chain);
    if (progress != null) {
      long nowUs = context.getNowUs();
      progress.floodedQueryCount = 0;
      progress.witnessRetry.advanceTo(nowUs + requester.drawFirstDelayUs());
      if (progress.queryRetry.getAttemptCount() == 0 && progress.queryDeferralCount == 0) {
        progress.queryRetry.advanceTo(nowUs + QUERY_DELAY_US);
      } else {
        progress.queryRetry.advanceTo(nowUs + STORM_QUERY_DELAY_US);
      }
      timer.scheduleAt(nowUs);
    }
  }

  public void onReceipt(Receipt receipt) {
    int signer = receipt.signed().getSigner();
    for (Progress progress : progressByChain.values()) {
      requester.onReceiptHeard(progress.witnessRetry);
      if (progress.witnessRetry.getDueUs() != Timer.NEVER) {
        timer.scheduleNoLaterThan(progress.witnessRetry.getDueUs());
      }
    }
    for (RecordId head : receipt.heads()) {
      Progress progress = progressByChain.get(head.chain());
      if (progress == null || !isUseful(progress, signer, head.sequence())) {
        continue;
      }
      if (!keyring.verify(Receipt.PURPOSE, receipt.signed())) {
        counters.increment(AlertCounter.ALERT_DROPPED_SIGNATURE);
        return;
      }
      int count = Math.min(head.sequence(), progress.chain.getPublishedCount());
      progress.addWitness(signer, count);
      updateProgress(progress, keyring.hasAuthority(signer) ? count : 0);
    }
  }

  @Override
  public void onRestored(LogFrame frame) {
    if (frame instanceof LogFrame.Entry entry) {
      onAppended(entry.record());
    } else if (frame instanceof LogFrame.Progress saved) {
      Progress progress = progressByChain.get(saved.saved().chain());
      if (progress != null) {
        progress.savedCount = Math.max(progress.savedCount, saved.saved().sequence());
        progress.deliveredCount = Math.max(progress.deliveredCount, saved.deliveredCount());
      }
    }
  }

  @Override
  public void onAppended(AlertRecord record) {
    if (record.getId().getSender() == context.getDeviceId() && !record.isExpiry()) {
      Progress progress =
          progressByChain.computeIfAbsent(
              record.getId().chain(),
              id -> new Progress(Objects.requireNonNull(chains.findChain(id))));
      long dueUs = context.getNowUs() + IDLE_POLL_US;
      progress.witnessRetry.advanceTo(dueUs);
      progress.queryRetry.advanceTo(
          record.getId().chain().bootId() == log.getWriterId()
              ? dueUs + STORM_QUERY_DELAY_US
              : dueUs);
      timer.scheduleNoLaterThan(dueUs);
    }
  }

  @Override
  public void onSynced(AlertRecord record) {
    if (record.getId().getSender() == context.getDeviceId()) {
      Progress progress = progressByChain.get(record.getId().chain());
      if (progress != null) {
        updateProgress(progress, 0);
      }
    }
  }

  @Override
  public void saveState(List<LogFrame> frames) {
    progressByChain.values().removeIf(progress -> progress.chain.isExpired());
    for (Progress progress : progressByChain.values()) {
      if (progress.savedCount > 0) {
        frames.add(progress.toFrame());
      }
    }
  }

  private boolean isUseful(Progress progress, int signer, int count) {
    boolean isCommand = keyring.hasAuthority(signer);
    return count > (isCommand ? progress.deliveredCount : progress.savedCount)
        && signer != context.getDeviceId()
        && peers.isWitness(signer);
  }

  /** Applies the rule for saving, after command has confirmed {@code commandCount} records. */
  private void updateProgress(Progress progress, int commandCount) {
    int replicatedCount = Math.min(progress.secondWitnessCount, progress.chain.getSyncedCount());
    int savedCount = Math.max(progress.savedCount, Math.max(replicatedCount, commandCount));
    boolean isScreen = context.getConfig().role() == Role.SCREEN;
    int deliveredCount = Math.max(progress.deliveredCount, isScreen ? savedCount : commandCount);
    if (savedCount == progress.savedCount && deliveredCount == progress.deliveredCount) {
      return;
    }
    int previousSavedCount = progress.savedCount;
    int previousDeliveredCount = progress.deliveredCount;
    progress.savedCount = savedCount;
    progress.deliveredCount = deliveredCount;
    progress.witnessRetry.resetAttempts();
    if (deliveredCount > previousDeliveredCount) {
      progress.queryRetry.resetAttempts();
      progress.queryDeferralCount = 0;
    }
    if (!log.getWriter().isFailing()) {
      log.getWriter().appendDeferred(progress.toFrame());
    }
    reportStatuses(progress.chain, previousDeliveredCount, deliveredCount, Status.DELIVERED);
    reportStatuses(
        progress.chain, Math.max(previousSavedCount, deliveredCount), savedCount, Status.SAVED);
  }

  private void reportStatuses(Chain chain, int previousCount, int count, Status status) {
    for (int sequence = previousCount + 1; sequence <= count; sequence++) {
      LogEntry entry = chain.findEntry(sequence);
      if (entry != null && entry.getKind() != null) {
        listener.onAlertStatus(entry.getId().toString(), status);
      }
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    for (Progress progress : progressByChain.values()) {
      Chain chain = progress.chain;
      int settledCount = Math.max(progress.savedCount, progress.secondWitnessCount);
      if (chain.getPublishedCount() <= Math.max(settledCount, chain.getExpiredCount())) {
        progress.witnessRetry.setDueUs(Timer.NEVER);
        progress.lacksWitnesses = false;
      } else if (progress.witnessRetry.getDueUs() <= nowUs) {
        requestWitnesses(progress, nowUs);
      }
      if (chain.getPublishedCount() <= Math.max(progress.deliveredCount, chain.getExpiredCount())) {
        progress.queryRetry.setDueUs(Timer.NEVER);
      } else if (progress.queryRetry.getDueUs() <= nowUs) {
        sendDeliveryQuery(progress, nowUs);
      }
      long dueUs = Math.min(progress.witnessRetry.getDueUs(), progress.queryRetry.getDueUs());
      if (dueUs != Timer.NEVER) {
        timer.scheduleNoLaterThan(dueUs);
      }
    }
  }

  private void requestWitnesses(Progress progress, long nowUs) {
    if (progress.witnessRetry.getAttemptCount() == 0) {
      progress.firstRequestUs = nowUs;
    }
    requester.sendRequest(progress.chain.getPublishedHead(), progress.witnessRetry);
    boolean lacksWitnesses =
        nowUs - progress.firstRequestUs >= WITNESS_TIMEOUT_US
            && !isContended()
            && !link.isSaturated();
    if (lacksWitnesses && !progress.lacksWitnesses) {
      progress.queryRetry.advanceTo(nowUs);
    }
    progress.lacksWitnesses = lacksWitnesses;
  }

  /** On a crowded channel routes fail and each query floods, so neighbors' receipts go first. */
  private boolean isContended() {
    return link.getContention().isHigh() || announcer.isCrowdBurst() || link.isCongested();
  }

  private void sendDeliveryQuery(Progress progress, long nowUs) {
    boolean isContended = isContended();
    // Without the sender's own copy or two witnesses, only a screen's receipt can save the record.
    boolean needsScreen = log.getWriter().isFailing() || progress.lacksWitnesses;
    if (!needsScreen
        && ((announcer.isStorm() && progress.queryDeferralCount == 0)
            || (isContended && progress.queryDeferralCount < MAX_QUERY_DEFERRALS))) {
      progress.queryDeferralCount++;
      progress.queryRetry.setDueUs(
          nowUs + STORM_QUERY_DELAY_US + context.getRandom().nextLong(STORM_QUERY_DELAY_US));
      return;
    }
    if (needsScreen
        && requester.tryAskNeighborScreens(
            progress.chain.getPublishedHead(), progress.queryRetry)) {
      return;
    }
    int attempt = progress.queryRetry.getAttemptCount();
    Integer screen = peers.selectScreen(attempt);
    if (screen != null && attempt == 0) {
      progress.floodedQueryCount = 0;
    }
    // Routes can take seconds to recover, or to cross a weak link that floods cross at once.
    boolean isFlooded =
        needsScreen
            && !isContended
            && (screen == null || attempt >= FIRST_FLOODED_ATTEMPT)
            && progress.floodedQueryCount < MAX_FLOODED_QUERY_COUNT;
    if (screen == null && !isFlooded) {
      progress.queryRetry.resetAttempts();
      progress.queryRetry.setDueUs(
          nowUs + IDLE_POLL_US + context.getRandom().nextLong(IDLE_POLL_US));
      return;
    }
    counters.increment(AlertCounter.ALERT_DELIVERY_QUERIES);
    DeliveryQuery query = new DeliveryQuery(progress.chain.getPublishedHead());
    if (screen != null) {
      router.send(screen, TrafficClass.ALERT, query);
    }
    if (isFlooded) {
      progress.floodedQueryCount++;
      flooder.flood(TrafficClass.ALERT, query, Flooder.UNLIMITED_HOPS);
    }
    progress.queryRetry.onAttempt(context);
    if (needsScreen) {
      progress.queryRetry.advanceTo(
          nowUs + UNSAVED_QUERY_RETRY_US + context.getRandom().nextLong(UNSAVED_QUERY_RETRY_US));
    }
  }
}
