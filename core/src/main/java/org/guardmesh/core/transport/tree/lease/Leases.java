package org.guardmesh.core.transport.tree.lease;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.guardmesh.core.transport.egress.Egress;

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

  private static final class Lease {
    private final long startUs;
    private long expiryUs;
    private long renewalWindowUs;

    Lease(long startUs) {
      this.startUs = startUs;
    }
  }

  /** Bounded by the neighbor table: the radio, the LAN, and one entry for each uplink peer. */
  private final Map<Egress, Lease> leases = new LinkedHashMap<>(0);

  List<Egress> getEgresses(long nowUs) {
    leases.values().removeIf(lease -> lease.expiryUs <= nowUs);
    return new ArrayList<>(leases.keySet());
  }

  boolean isLeased(Egress egress, long nowUs) {
    Lease lease = leases.get(egress);
    return lease != null && lease.expiryUs > nowUs;
  }

  /** Renews a lease. Random lengths keep neighbors' leases from expiring together. */
  void renew(Egress egress, long nowUs, SplittableRandom random) {
    Lease lease = leases.get(egress);
    if (lease == null || lease.expiryUs <= nowUs) {
      lease = new Lease(nowUs);
      leases.put(egress, lease);
    }
    long durationUs = Math.min(MAX_DURATION_US, MIN_DURATION_US + nowUs - lease.startUs);
    lease.renewalWindowUs = Math.min(MAX_RENEWAL_WINDOW_US, durationUs * 3 / 5);
    lease.expiryUs = nowUs + durationUs + random.nextLong(durationUs / 2);
  }

  /** Ends an egress's lease soon, unless a remaining child renews it. */
  void shorten(Egress egress, long nowUs) {
    Lease lease = leases.get(egress);
    if (lease != null) {
      lease.renewalWindowUs = NOTICE_US;
      lease.expiryUs = Math.min(lease.expiryUs, nowUs + NOTICE_US);
    }
  }

  boolean isAnyLeased(long nowUs) {
    for (Lease lease : leases.values()) {
      if (lease.expiryUs > nowUs) {
        return true;
      }
    }
    return false;
  }

  /** Returns the value of {@link Advert#isServing} for {@code egress}. */
  boolean isServing(Egress egress, long nowUs) {
    Lease lease = leases.get(egress);
    return lease != null && lease.expiryUs > nowUs + lease.renewalWindowUs;
  }
}
