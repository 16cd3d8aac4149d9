package org.guardmesh.core.transport.tree.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.transport.egress.Egress;
import org.junit.jupiter.api.Test;

class LeasesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void eachEgressExpiresByItself() {
    Leases leases = new Leases();
    leases.renew(Egress.RADIO, 0, random);
    leases.renew(Egress.LAN, 500_000, random);

    assertThat(leases.getEgresses(500_000)).containsExactly(Egress.RADIO, Egress.LAN);
    assertThat(leases.getEgresses(1_000_000)).containsExactly(Egress.LAN);
  }

  @Test
  void firstLeaseIsShortAndAnOldEgressesIsLong() {
    Leases leases = new Leases();
    leases.renew(Egress.RADIO, 0, random);
    assertThat(leases.isLeased(Egress.RADIO, 1_000_000)).isFalse();

    for (long nowUs = 500_000; nowUs <= 3_000_000; nowUs += 500_000) {
      leases.renew(Egress.RADIO, nowUs, random);
    }
    assertThat(leases.isLeased(Egress.RADIO, 5_000_000)).isTrue();
  }

  @Test
  void leavingChildGivesTheOthersTimeToRenew() {
    Leases leases = new Leases();
    leases.renew(Egress.RADIO, 0, random);
    leases.shorten(Egress.RADIO, 0);

    assertThat(leases.isServing(Egress.RADIO, 0)).isFalse();
    assertThat(leases.isAnyLeased(400_000)).isTrue();
    assertThat(leases.isAnyLeased(500_000)).isFalse();
  }

  @Property(tries = 200, seed = "1")
  void advertisedLeaseLastsFourMoreChunksAndEveryLeaseEnds(@ForAll long seed) {
    SplittableRandom events = new SplittableRandom(seed);
    Leases leases = new Leases();
    long promisedUntilUs = 0;
    for (long nowUs = 0; nowUs < 20_000_000; nowUs += 20_000) {
      int event = events.nextInt(100);
      if (event < 5) {
        leases.renew(Egress.RADIO, nowUs, events);
      } else if (event == 5) {
        leases.shorten(Egress.RADIO, nowUs);
      }
      promisedUntilUs = leases.isServing(Egress.RADIO, nowUs) ? nowUs + 267_000 : promisedUntilUs;
      if (nowUs < promisedUntilUs) {
        assertThat(leases.isAnyLeased(nowUs)).isTrue();
      }
    }
    assertThat(leases.isAnyLeased(24_000_000)).isFalse();
  }
}
