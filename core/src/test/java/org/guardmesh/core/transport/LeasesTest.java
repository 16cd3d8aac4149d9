package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.airtime.FlowRank;
import org.junit.jupiter.api.Test;

class LeasesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void outletGetsOnlyTheLayersThatItLeased() {
    Leases leases = new Leases();
    leases.renew(Outlet.RADIO, 0, 0, random);
    leases.renew(Outlet.LAN, 2, 0, random);

    assertThat(leases.getOutlets(0, 1)).containsExactly(Outlet.RADIO, Outlet.LAN);
    assertThat(leases.getOutlets(1, 1)).containsExactly(Outlet.LAN);
  }

  @Test
  void firstLeaseIsShortAndAnOldOutletsIsLong() {
    Leases leases = new Leases();
    leases.renew(Outlet.RADIO, 0, 0, random);
    assertThat(leases.isLeased(Outlet.RADIO, 1_000_000)).isFalse();

    for (long nowUs = 500_000; nowUs <= 3_000_000; nowUs += 500_000) {
      leases.renew(Outlet.RADIO, 0, nowUs, random);
    }
    assertThat(leases.isLeased(Outlet.RADIO, 5_000_000)).isTrue();
  }

  @Test
  void leavingChildGivesTheOthersTimeToRenew() {
    Leases leases = new Leases();
    leases.renew(Outlet.RADIO, 2, 0, random);
    leases.shorten(Outlet.RADIO, 0);

    assertThat(leases.getAdvertisedLayer(Outlet.RADIO, 0)).isEqualTo(-1);
    assertThat(leases.getLayer(400_000)).isEqualTo(2);
    assertThat(leases.getLayer(500_000)).isEqualTo(-1);
  }

  @Property(tries = 200, seed = "1")
  void advertisedLayerLastsTwoMoreBaseFramesAndEveryLeaseEnds(@ForAll long seed) {
    SplittableRandom events = new SplittableRandom(seed);
    Leases leases = new Leases();
    long[] promisedUntilUs = new long[FlowRank.MAX_LAYER + 1];
    for (long nowUs = 0; nowUs < 20_000_000; nowUs += 20_000) {
      int event = events.nextInt(100);
      if (event < 5) {
        leases.renew(Outlet.RADIO, events.nextInt(FlowRank.MAX_LAYER + 1), nowUs, events);
      } else if (event == 5) {
        leases.shorten(Outlet.RADIO, nowUs);
      }
      Arrays.fill(
          promisedUntilUs, 0, leases.getAdvertisedLayer(Outlet.RADIO, nowUs) + 1, nowUs + 267_000);
      for (int layer = leases.getLayer(nowUs) + 1; layer <= FlowRank.MAX_LAYER; layer++) {
        assertThat(promisedUntilUs[layer]).isLessThanOrEqualTo(nowUs);
      }
    }
    assertThat(leases.getLayer(24_000_000)).isEqualTo(-1);
  }
}
