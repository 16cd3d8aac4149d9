package org.guardmesh.core.service.revocation;

import java.util.ArrayDeque;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.DatagramCodec;

/**
 * Keeps the datagrams of a neighbor that changed its key before this node got the update, and asks
 * for that update. A key change thus delays them by at most a round trip, and loses none.
 *
 * <p>The datagrams are not authenticated yet. They pass through the whole receive path later, where
 * the delay counts towards their age.
 */
final class NewEpochBuffer {
  /** Asks a device for the venue updates that this node lacks. */
  interface Requester {
    void requestUpdates(Medium medium, long address);
  }

  /** Over 100 ms of a full channel, and at most 400 kB. */
  private static final int CAPACITY = 256;

  /** Exceeds the round trip of a choked cell. */
  private static final long LIFETIME_US = 2_000_000;

  /** A larger lead is a device's long absence, a retired key, or another venue. */
  private static final int MAX_EPOCH_LEAD = 8;

  private static final long MIN_RETRY_US = 20_000;
  private static final long MIN_UPLINK_RETRY_US = 200_000;
  private static final long MAX_RETRY_US = 1_600_000;

  private record Entry(Medium medium, long address, Datagram datagram, long expiryUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Keyring keyring;
  private final Requester requester;
  private final Counters<SecurityCounter> counters;
  private final Timer requestTimer;
  private final Timer drainTimer;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);
  private long retryUs;
  private long nextRequestUs;

  NewEpochBuffer(NodeContext context, LinkLayer link, Keyring keyring, Requester requester) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.requester = requester;
    this.counters = context.getCounters(SecurityCounter.class);
    this.requestTimer = context.createTimer(this::sendRequest);
    this.drainTimer = context.createTimer(this::drainEntries);
  }

  /** Buffers {@code datagram} if its epoch is slightly ahead, and returns whether it did. */
  boolean offer(Medium medium, long address, Datagram datagram) {
    int lead =
        Math.floorMod(
            DatagramCodec.peekEpoch(datagram.getBytes()) - keyring.getSendEpoch(),
            Keyring.RECOVERY_EPOCH);
    if (lead > MAX_EPOCH_LEAD || keyring.getRoster().isRevoked(context.getDeviceId())) {
      return false;
    }
    if (entries.size() == CAPACITY) {
      entries.remove();
      counters.increment(SecurityCounter.VENUE_BUFFERED_DATAGRAM_DROPS);
    }
    long nowUs = context.getNowUs();
    entries.add(new Entry(medium, address, datagram, nowUs + LIFETIME_US));
    drainTimer.scheduleNoLaterThan(nowUs + LIFETIME_US);
    if (!requestTimer.isPending()) {
      // The pushed update normally arrives first. The random part spreads the neighbors' requests.
      long pushDelayUs = RevocationPusher.getMaxDelayUs(link);
      long waitUs = pushDelayUs + context.getRandom().nextLong(pushDelayUs);
      requestTimer.scheduleAt(Math.max(nextRequestUs, nowUs + waitUs));
    }
    return true;
  }

  /** Processes the buffered datagrams as soon as the current one has been handled. */
  void onKeyChanged() {
    retryUs = 0;
    nextRequestUs = 0;
    drainTimer.scheduleAt(context.getNowUs());
  }

  /** Asks the sender that was heard last, so that a one-way link does not get every retry. */
  private void sendRequest() {
    Entry newest = entries.peekLast();
    if (newest != null) {
      long minimumUs = newest.medium() == Medium.UPLINK ? MIN_UPLINK_RETRY_US : MIN_RETRY_US;
      retryUs = Math.max(minimumUs, Math.min(MAX_RETRY_US, 2 * retryUs));
      nextRequestUs = context.getNowUs() + retryUs;
      requester.requestUpdates(newest.medium(), newest.address());
    }
  }

  /** Passes on the datagrams whose key is known, and drops the expired ones. */
  private void drainEntries() {
    long nowUs = context.getNowUs();
    for (int remaining = entries.size(); remaining > 0; remaining--) {
      Entry entry = entries.remove();
      if (keyring.getVenueKey(DatagramCodec.peekEpoch(entry.datagram().getBytes())) != null) {
        counters.increment(SecurityCounter.VENUE_BUFFERED_DATAGRAMS);
        link.onDatagram(entry.medium(), entry.address(), entry.datagram(), Host.SIGNAL_UNAVAILABLE);
      } else if (entry.expiryUs() <= nowUs) {
        counters.increment(SecurityCounter.VENUE_BUFFERED_DATAGRAM_DROPS);
      } else {
        entries.add(entry);
      }
    }
    if (!entries.isEmpty()) {
      drainTimer.scheduleNoLaterThan(nowUs + LIFETIME_US);
    }
  }
}
