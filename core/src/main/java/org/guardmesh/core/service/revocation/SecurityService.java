package org.guardmesh.core.service.revocation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.crypto.VenueVersion;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the venue authority's updates from neighbor to neighbor, and applies them to the keyring.
 *
 * <p>A node sends with a new key as soon as it holds it. Every device that can read such a datagram
 * holds the key too, so its content is never forwarded under an old one. No traffic is lost: {@link
 * RevocationPusher} floods the update, a neighbor that lags keeps the datagrams in its {@link
 * NewEpochBuffer}, and the old key stays accepted for datagrams in flight. A device that was away
 * hears an unknown epoch, and asks through {@link KeyRecovery}.
 */
public final class SecurityService {
  /** Covers a peer behind a choked cell: the update, one retry, and its datagrams in flight. */
  private static final long RETIREMENT_DELAY_US = 3_000_000;

  /** The version is in every beacon for this long after a difference, and in few otherwise. */
  private static final long ADVERTISE_US = 3_000_000;

  /** Shorter than the 15 s that the command-line tools wait for a reply. */
  private static final long SYNC_TIMEOUT_US = 10_000_000;

  private static final int IDLE_BEACON_PERIOD = 8;
  static final int UPDATES_PER_REPLY = 8;
  private static final long QUEUE_LIFETIME_US = 500_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Keyring keyring;
  private final List<UpdateFiles> copies = new ArrayList<>();
  private final Counters<SecurityCounter> counters;
  private final RevocationPusher pusher;
  private final KeyRecovery recovery;
  private final NewEpochBuffer buffer;
  private final UpdateFetcher fetcher;
  private final BootKeyCheck bootCheck;

  private final Timer retirementTimer;
  private final TokenBucket replyBudget = new TokenBucket(200, 200);

  private int beaconCount;
  private long advertiseUntilUs;

  /**
   * Applies the updates in any of {@code storages} and the read-only {@code archives} to {@code
   * keyring}, and joins the exchange.
   */
  public SecurityService(
      NodeContext context,
      LinkLayer link,
      Keyring keyring,
      List<Storage> storages,
      List<? extends Storage> archives) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.counters = context.getCounters(SecurityCounter.class);
    this.pusher = new RevocationPusher(context, link);
    this.recovery = new KeyRecovery(context, link, keyring);
    this.buffer = new NewEpochBuffer(context, link, keyring, recovery::requestUpdates);
    this.fetcher = new UpdateFetcher(context, link, keyring);
    this.retirementTimer = context.createTimer(keyring::retireOldKeys);
    this.advertiseUntilUs = context.getNowUs() + ADVERTISE_US;
    storages.forEach(storage -> copies.add(new UpdateFiles(context, storage, keyring)));
    List<UpdateFiles> sources = new ArrayList<>(copies);
    archives.forEach(archive -> sources.add(new UpdateFiles(context, archive, keyring)));
    sources.forEach(UpdateFiles::restore);
    copies.forEach(UpdateFiles::start);
    this.bootCheck = new BootKeyCheck(context, link, keyring, recovery::requestUpdates);
    bootCheck.start();
    recovery.onRosterChanged();
    link.addBeaconSource(this::appendVersion);
    link.registerReplaySafe(VenueVersion.TYPE, this::onVersion);
    link.registerReplaySafe(UpdateRequest.TYPE, this::onRequest);
    link.registerReplaySafe(
        VenueUpdate.TYPE, (sender, update) -> onUpdate(update, sender.getMedium()));
    link.setUnknownEpochListener(this::onUnknownEpoch);
    link.registerRecovery(VenueUpdate.TYPE, (medium, address, update) -> onUpdate(update, medium));
  }

  /** Adds {@code extension} to this boot's key check. Call it before the first poll. */
  public void extendBootCheck(BootCheckExtension extension) {
    bootCheck.setExtension(extension);
  }

  public Keyring getKeyring() {
    return keyring;
  }

  /**
   * Applies an update that an administrator supplies, unless this node has it, and spreads it.
   *
   * @throws RefusedException if it is not this venue's, or is out of order
   */
  public void submitUpdate(byte[] encodedUpdate) throws RefusedException {
    Roster roster = keyring.getRoster();
    try {
      VenueUpdate update = VenueUpdate.decode(new WireReader(encodedUpdate));
      if (update.getIndex() >= roster.getVersion()) {
        apply(update);
      } else if (!isConsistent(update, roster)) {
        throw new RefusedException(
            "invalid", "the node has a different venue update " + update.getIndex());
      }
    } catch (MalformedException invalid) {
      throw new RefusedException("invalid", String.valueOf(invalid.getMessage()));
    }
  }

  /**
   * Writes the updates now, and passes null to {@code completion} once a copy is durable. It fails
   * if every copy does, or after {@link #SYNC_TIMEOUT_US}.
   */
  public void syncUpdates(Storage.Completion completion) {
    Sync sync = new Sync(completion);
    copies.forEach(copy -> copy.sync(sync));
  }

  /** Waits for all copies concurrently, so that a stalled disk cannot delay a working one. */
  private final class Sync implements Storage.Completion {
    private final Storage.Completion completion;
    private final Timer timeoutTimer =
        context.createTimer(
            () -> finish(new IOException("the sync of the venue updates timed out")));
    private int pendingCopyCount = copies.size();
    private boolean isFinished;

    Sync(Storage.Completion completion) {
      this.completion = completion;
      timeoutTimer.scheduleAt(context.getNowUs() + SYNC_TIMEOUT_US);
    }

    @Override
    public void onComplete(@Nullable IOException failure) {
      if (failure == null || --pendingCopyCount == 0) {
        finish(failure);
      }
    }

    private void finish(@Nullable IOException failure) {
      if (!isFinished) {
        isFinished = true;
        timeoutTimer.cancel();
        completion.onComplete(failure);
      }
    }
  }

  /** An update before the last checkpoint cannot be compared any more. */
  private static boolean isConsistent(VenueUpdate update, Roster roster) {
    return update.getIndex() < roster.getFirstUpdateIndex()
        ? roster.isAuthentic(update)
        : update.hasSameSignature(roster.getUpdatesFrom(update.getIndex()).get(0));
  }

  private void onUpdate(VenueUpdate update, Medium medium) {
    if (!fetcher.offerUpdate(update)) {
      counters.increment(SecurityCounter.VENUE_UPDATE_DROPPED_INVALID);
      return;
    }
    try {
      for (VenueUpdate next = fetcher.pollUpdate(); next != null; next = fetcher.pollUpdate()) {
        apply(next);
        bootCheck.onUpdateReceived(next);
      }
      Roster roster = keyring.getRoster();
      if (roster.isAuthentic(update)
          && (update.getIndex() > roster.getVersion()
              ? update.isKeyUpdate()
              : roster.lacksKeyChange(update))) {
        applyEarly(update);
      }
    } catch (MalformedException invalid) {
      counters.increment(SecurityCounter.VENUE_UPDATE_DROPPED_INVALID);
      fetcher.onUpdateRefused();
      return;
    }
    pusher.onCopyReceived(update, medium);
  }

  private void apply(VenueUpdate update) {
    Roster next = keyring.getRoster().apply(List.of(update));
    if (keyring.getRoster().isContradictedBy(update)) {
      throw new MalformedException(
          "venue update " + update.getIndex() + " omits a revocation that the node has");
    }
    if (keyring.getRoster().isOfOtherHistory(update)) {
      throw new MalformedException(
          "venue update " + update.getIndex() + " continues another history than the node's");
    }
    adoptRoster(recovery.applyEarlyUpdates(next));
  }

  /** Takes a key update whose predecessors are missing, or are of another history. */
  private void applyEarly(VenueUpdate update) {
    Roster next = recovery.addEarlyUpdate(update);
    if (next.getEpoch() > keyring.getRoster().getEpoch()) {
      adoptRoster(next);
    } else if (update.findStartedEpoch() > keyring.getKnownEpoch()) {
      keyring.requireEpoch(update.findStartedEpoch());
      copies.forEach(UpdateFiles::write);
    }
    bootCheck.onUpdateReceived(update);
  }

  private void adoptRoster(Roster next) {
    long nowUs = context.getNowUs();
    Roster previous = keyring.getRoster();
    boolean hasNewKey = keyring.setRoster(next);
    counters.increment(SecurityCounter.VENUE_UPDATES_APPLIED);
    pusher.onApplied(previous, next);
    if (hasNewKey) {
      counters.increment(SecurityCounter.VENUE_KEY_CHANGES);
      retirementTimer.scheduleAt(nowUs + RETIREMENT_DELAY_US);
      buffer.onKeyChanged();
    }
    if (next.getEpoch() > previous.getEpoch()) {
      // Storage keeps call order, so no restart finds a later alert on the disk without this key.
      copies.forEach(UpdateFiles::write);
    } else {
      copies.forEach(UpdateFiles::scheduleWrite);
    }
    recovery.onRosterChanged();
    // The later updates of a long transfer wait for the regular beacons.
    if (hasNewKey || nowUs >= advertiseUntilUs) {
      link.requestBeacon(Medium.RADIO);
      link.requestBeacon(Medium.LAN);
    }
    advertiseUntilUs = nowUs + ADVERTISE_US;
  }

  private void appendVersion(Medium medium, List<Message> beacon) {
    if (medium != Medium.RADIO
        || ++beaconCount % IDLE_BEACON_PERIOD == 0
        || context.getNowUs() < advertiseUntilUs) {
      beacon.add(createVersion());
    }
  }

  private void onVersion(Neighbor sender, VenueVersion message) {
    int version = keyring.getRoster().getVersion();
    if (message.version() < version) {
      advertiseUntilUs = context.getNowUs() + ADVERTISE_US;
    } else if (message.version() > version) {
      fetcher.onAdvertised(sender, message.version());
    }
  }

  private void onRequest(Neighbor sender, UpdateRequest request) {
    if (request.version() >= createVersion().version()) {
      return;
    }
    List<VenueUpdate> missing =
        new ArrayList<>(keyring.getRoster().getUpdatesFrom(request.version()));
    missing.removeIf(request::isHeld);
    long deadlineUs = context.getNowUs() + QUEUE_LIFETIME_US;
    sendUpdates(
        missing,
        answer -> {
          if (sender.getMedium() == Medium.UPLINK) {
            link.unicast(sender, TrafficClass.BULK, answer, deadlineUs);
          } else {
            link.broadcast(sender.getMedium(), TrafficClass.BULK, answer, deadlineUs);
          }
        });
  }

  private boolean onUnknownEpoch(Medium medium, long address, Datagram datagram) {
    if (buffer.offer(medium, address, datagram)) {
      return true;
    }
    recovery.onUnknownEpoch(medium, address);
    return false;
  }

  /** Ends an incomplete reply with this node's version, which prompts the next request. */
  private void sendUpdates(List<VenueUpdate> updates, Consumer<Message> reply) {
    int updateCount = Math.min(updates.size(), UPDATES_PER_REPLY);
    if (!replyBudget.tryTake(updateCount, context.getNowUs())) {
      counters.add(SecurityCounter.VENUE_UPDATE_DROPPED_RATE_LIMIT, updateCount);
      return;
    }
    updates.subList(0, updateCount).forEach(reply);
    if (updateCount < updates.size()) {
      reply.accept(createVersion());
    }
  }

  /** A node that knows its updates to be of a second history offers none. */
  private VenueVersion createVersion() {
    Roster roster = keyring.getRoster();
    return new VenueVersion(roster.isSecondHistory() ? 0 : roster.getVersion());
  }
}
