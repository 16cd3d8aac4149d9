package org.guardmesh.core.service.revocation;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;

/**
 * Exchanges updates under the recovery key with devices of another key epoch. It sends the
 * revocations and the current key ahead of the other updates, which then follow under that key.
 */
final class KeyRecovery {
  private static final long MIN_INTERVAL_US = 100_000;
  private static final long MAX_INTERVAL_US = 1_600_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Keyring keyring;
  private final Counters<SecurityCounter> counters;
  private final Timer announcementTimer;
  private final RecoveryBudget promptBudget = new RecoveryBudget(2);
  private final RecoveryBudget requestBudget = new RecoveryBudget(10);
  private final RecoveryBudget updateBudget = new RecoveryBudget(20);

  /**
   * Authentic key updates that arrived ahead of the roster's version, or that its history omits.
   */
  private final NavigableMap<Integer, VenueUpdate> earlyUpdates = new TreeMap<>();

  private long nextPromptUs;
  private final Backoff promptBackoff = new Backoff(MIN_INTERVAL_US, MAX_INTERVAL_US);
  private final Backoff announcementBackoff = new Backoff(2 * MIN_INTERVAL_US, MAX_INTERVAL_US);

  KeyRecovery(NodeContext context, LinkLayer link, Keyring keyring) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.counters = context.getCounters(SecurityCounter.class);
    this.announcementTimer = context.createTimer(this::announceVersion);
    link.registerRecovery(RecoveryRequest.TYPE, this::onRequest);
  }

  /** Holds an authentic key update, and returns the roster with the key change if it is whole. */
  Roster addEarlyUpdate(VenueUpdate update) {
    if (earlyUpdates.putIfAbsent(update.getIndex(), update) != null) {
      return keyring.getRoster();
    }
    if (earlyUpdates.size() > RecoveryRequest.MAX_HELD_COUNT) {
      earlyUpdates.pollLastEntry();
    }
    return applyEarlyUpdates(keyring.getRoster());
  }

  /** Returns {@code roster} with the key change that the held updates complete, if any. */
  Roster applyEarlyUpdates(Roster roster) {
    earlyUpdates
        .headMap(roster.getVersion())
        .values()
        .removeIf(update -> !roster.lacksKeyChange(update));
    return roster.applyKeyUpdates(earlyUpdates.values());
  }

  void onRosterChanged() {
    promptBackoff.resetAttempts();
    if (isRevoked()) {
      announcementBackoff.resetAttempts();
      announcementTimer.scheduleNoLaterThan(context.getNowUs() + MIN_INTERVAL_US);
    }
  }

  /** Either side may be the one that is behind, or the datagram may be from another venue. */
  void onUnknownEpoch(Medium medium, long address) {
    long nowUs = context.getNowUs();
    // A guard that is behind hears nothing from a relay, so the relay prompts each one.
    if (medium == Medium.UPLINK) {
      if (promptBudget.tryTake(medium, address, nowUs)) {
        requestUpdates(medium, address);
      }
    } else if (nowUs >= nextPromptUs) {
      nextPromptUs = nowUs + promptBackoff.takeIntervalUs();
      requestUpdates(medium, address);
    }
  }

  /** Sends a request. The caller limits the rate. */
  void requestUpdates(Medium medium, long address) {
    counters.increment(SecurityCounter.VENUE_RECOVERY_REQUESTS);
    Roster roster = keyring.getRoster();
    link.sendRecovery(
        medium,
        address,
        new RecoveryRequest(
            roster.getVersion(), roster.getEpoch(), new ArrayList<>(earlyUpdates.keySet())));
  }

  /**
   * Neighbors drop the beacons of a revoked node, which may be the only one that has the rest of
   * the key change.
   */
  private void announceVersion() {
    for (Medium medium : List.of(Medium.RADIO, Medium.LAN)) {
      if (context.getConfig().media().contains(medium)) {
        requestUpdates(medium, Host.BROADCAST);
      }
    }
    if (context.getConfig().role() == Role.GUARD && context.getHost().isUplinkAttached()) {
      context.getConfig().relayAddresses().forEach(relay -> requestUpdates(Medium.UPLINK, relay));
    }
    announcementTimer.scheduleAt(context.getNowUs() + announcementBackoff.takeIntervalUs());
  }

  private void onRequest(Medium medium, long address, RecoveryRequest request) {
    long nowUs = context.getNowUs();
    List<VenueUpdate> missing = listMissingUpdates(request);
    int replyCount = Math.min(missing.size(), SecurityService.UPDATES_PER_REPLY);
    int sentCount = 0;
    while (sentCount < replyCount && updateBudget.tryTake(medium, address, nowUs)) {
      link.sendRecovery(medium, address, missing.get(sentCount++));
    }
    counters.add(SecurityCounter.VENUE_UPDATE_DROPPED_RATE_LIMIT, replyCount - sentCount);
    Roster roster = keyring.getRoster();
    boolean isBehind =
        request.epoch() > roster.getEpoch()
            || (request.epoch() == roster.getEpoch() && request.version() > roster.getVersion());
    // After an incomplete reply, this node's own request prompts the peer's next one.
    boolean isIncomplete = sentCount > 0 && sentCount < missing.size();
    if ((isBehind || isIncomplete) && requestBudget.tryTake(medium, address, nowUs)) {
      requestUpdates(medium, address);
    }
  }

  private List<VenueUpdate> listMissingUpdates(RecoveryRequest request) {
    Roster roster = keyring.getRoster();
    boolean lacksKey = request.epoch() < roster.getEpoch();
    if (lacksKey && request.heldIndexes().size() < RecoveryRequest.MAX_HELD_COUNT) {
      List<VenueUpdate> missing = omitHeld(roster.listKeyUpdates(request.version()), request);
      // The version of a peer with a second history says nothing about its key updates.
      return missing.isEmpty()
          ? omitHeld(roster.listKeyUpdatesAfterEpoch(request.epoch()), request)
          : missing;
    }
    return (lacksKey || isRevoked())
            && !roster.isSecondHistory()
            && request.version() < roster.getVersion()
        ? roster.getUpdatesFrom(request.version())
        : List.of();
  }

  private static List<VenueUpdate> omitHeld(List<VenueUpdate> updates, RecoveryRequest request) {
    List<VenueUpdate> missing = new ArrayList<>(updates);
    missing.removeIf(update -> request.heldIndexes().contains(update.getIndex()));
    return missing;
  }

  private boolean isRevoked() {
    return keyring.getRoster().isRevoked(context.getDeviceId());
  }
}
