package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.guardmesh.core.airtime.FlowRank;
import org.jspecify.annotations.Nullable;

/**
 * The outlets on which this node forwards one stream. It keeps no list of children: any join renews
 * the outlet's lease, so the cost of a forwarder does not depend on how many listen to it.
 */
final class Leases {
  /**
   * Most forwarders are recruited to bridge a shadow of about 200 ms, so a first lease is short.
   * Each renewal lasts as long as the outlet has been in use, up to the maximum.
   */
  private static final long MIN_DURATION_US = 550_000;

  private static final long MAX_DURATION_US = 2_400_000;

  /**
   * In the last part of a lease, the advert asks children that have no other forwarder to renew.
   */
  private static final long MAX_RENEWAL_WINDOW_US = 600_000;

  /** Three base frames, each of which tells the remaining children to renew. */
  private static final long NOTICE_US = 420_000;

  private static final int MAX_OUTLET_COUNT = 32;

  /** An outlet and when each of its layers expires. */
  private static final class Lease {
    private final Outlet outlet;
    private final long startUs;
    private final long[] expiriesUs = new long[FlowRank.MAX_LAYER + 1];
    private long renewalWindowUs;

    Lease(Outlet outlet, long startUs) {
      this.outlet = outlet;
      this.startUs = startUs;
    }

    int getLayer(long timeUs) {
      int layer = expiriesUs.length - 1;
      while (layer >= 0 && expiriesUs[layer] <= timeUs) {
        layer--;
      }
      return layer;
    }
  }

  private final List<Lease> leases = new ArrayList<>(0);

  /** Returns the outlets that have leased {@code layer}. */
  List<Outlet> getOutlets(int layer, long nowUs) {
    List<Outlet> outlets = new ArrayList<>(0);
    for (Lease lease : leases) {
      if (lease.getLayer(nowUs) >= layer) {
        outlets.add(lease.outlet);
      }
    }
    return outlets;
  }

  boolean isLeased(Outlet outlet, long nowUs) {
    Lease lease = find(outlet);
    return lease != null && lease.getLayer(nowUs) >= 0;
  }

  /** Renews a lease. Random lengths keep neighbors' leases from expiring together. */
  void renew(Outlet outlet, int layer, long nowUs, SplittableRandom random) {
    leases.removeIf(lease -> lease.getLayer(nowUs) < 0);
    Lease lease = find(outlet);
    if (lease == null) {
      if (leases.size() == MAX_OUTLET_COUNT) {
        return;
      }
      lease = new Lease(outlet, nowUs);
      leases.add(lease);
    }
    long durationUs = Math.min(MAX_DURATION_US, MIN_DURATION_US + nowUs - lease.startUs);
    lease.renewalWindowUs = Math.min(MAX_RENEWAL_WINDOW_US, durationUs * 3 / 5);
    Arrays.fill(
        lease.expiriesUs, 0, layer + 1, nowUs + durationUs + random.nextLong(durationUs / 2));
  }

  /** Ends an outlet's lease soon, unless a remaining child renews it. */
  void shorten(Outlet outlet, long nowUs) {
    Lease lease = find(outlet);
    if (lease != null) {
      lease.renewalWindowUs = NOTICE_US;
      Arrays.setAll(
          lease.expiriesUs, layer -> Math.min(lease.expiriesUs[layer], nowUs + NOTICE_US));
    }
  }

  /** Returns the highest layer that any outlet has leased, or -1. */
  int getLayer(long nowUs) {
    int layer = -1;
    for (int index = 0; index < leases.size(); index++) {
      layer = Math.max(layer, leases.get(index).getLayer(nowUs));
    }
    return layer;
  }

  /** Returns the value of {@link Advert#leasedLayer} for {@code outlet}. */
  int getAdvertisedLayer(Outlet outlet, long nowUs) {
    Lease lease = find(outlet);
    return lease == null ? -1 : lease.getLayer(nowUs + lease.renewalWindowUs);
  }

  private @Nullable Lease find(Outlet outlet) {
    for (Lease lease : leases) {
      if (lease.outlet.equals(outlet)) {
        return lease;
      }
    }
    return null;
  }
}
