package org.guardmesh.core.transport.tree.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.guardmesh.core.transport.egress.Egress;
import org.jspecify.annotations.Nullable;

/**
 * The egresses on which this node forwards one talker. It keeps no list of children: any join
 * renews the egress's lease, so the cost of a forwarder does not depend on how many listen to it.
 */
final class Leases {
  /**
   * Most forwarders are recruited to bridge a shadow of about 200 ms, so a first lease is short.
   * Each renewal lasts as long as the egress has been in use, up to the maximum.
   */
  private static final long MIN_DURATION_US = 550_000;

  private static final long MAX_DURATION_US = 2_400_000;

  /**
   * In the last part of a lease, the advert asks children that have no other forwarder to renew.
   */
  private static final long MAX_RENEWAL_WINDOW_US = 600_000;

  /** Several chunks, each of which tells the remaining children to renew. */
  private static final long NOTICE_US = 420_000;

  private static final int MAX_EGRESS_COUNT = 32;

  private static final class Lease {
    private final Egress egress;
    private final long startUs;
    private long expiryUs;
    private long renewalWindowUs;

    Lease(Egress egress, long startUs) {
      this.egress = egress;
      this.startUs = startUs;
    }
  }

  private final List<Lease> leases = new ArrayList<>(0);

  List<Egress> getEgresses(long nowUs) {
    List<Egress> egresses = new ArrayList<>(0);
    for (Lease lease : leases) {
      if (lease.expiryUs > nowUs) {
        egresses.add(lease.egress);
      }
    }
    return egresses;
  }

  boolean isLeased(Egress egress, long nowUs) {
    Lease lease = find(egress);
    return lease != null && lease.expiryUs > nowUs;
  }

  /** Renews a lease. Random lengths keep neighbors' leases from expiring together. */
  void renew(Egress egress, long nowUs, SplittableRandom random) {
    leases.removeIf(lease -> lease.expiryUs <= nowUs);
    Lease lease = find(egress);
    if (lease == null) {
      if (leases.size() == MAX_EGRESS_COUNT) {
        return;
      }
      lease = new Lease(egress, nowUs);
      leases.add(lease);
    }
    long durationUs = Math.min(MAX_DURATION_US, MIN_DURATION_US + nowUs - lease.startUs);
    lease.renewalWindowUs = Math.min(MAX_RENEWAL_WINDOW_US, durationUs * 3 / 5);
    lease.expiryUs = nowUs + durationUs + random.nextLong(durationUs / 2);
  }

  /** Ends an egress's lease soon, unless a remaining child renews it. */
  void shorten(Egress egress, long nowUs) {
    Lease lease = find(egress);
    if (lease != null) {
      lease.renewalWindowUs = NOTICE_US;
      lease.expiryUs = Math.min(lease.expiryUs, nowUs + NOTICE_US);
    }
  }

  boolean isAnyLeased(long nowUs) {
    for (int index = 0; index < leases.size(); index++) {
      if (leases.get(index).expiryUs > nowUs) {
        return true;
      }
    }
    return false;
  }

  /** Returns the value of {@link Advert#isServing} for {@code egress}. */
  boolean isServing(Egress egress, long nowUs) {
    Lease lease = find(egress);
    return lease != null && lease.expiryUs > nowUs + lease.renewalWindowUs;
  }

  private @Nullable Lease find(Egress egress) {
    for (Lease lease : leases) {
      if (lease.egress.equals(egress)) {
        return lease;
      }
    }
    return null;
  }
}
