package org.guardmesh.core.transport.tree.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TreeFixture.OWN_ID;
import static org.guardmesh.core.transport.TreeFixture.createForwarderAdvert;
import static org.guardmesh.core.transport.TreeFixture.createOverhearerAdvert;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.transport.TestStream;
import org.guardmesh.core.transport.TreeFixture;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.repair.Upstream;
import org.guardmesh.core.transport.tree.lease.SupplierSelector.Choice;
import org.junit.jupiter.api.Test;

class SupplierSelectorTest {
  private final TreeFixture node = new TreeFixture(1, 8);
  private final SupplierSelector selector = new SupplierSelector(node.upstreams, node.store);

  @Test
  void nodeThatOverhearsAForwarderSendsNoJoin() {
    Upstream forwarder = node.addAdvert(2, createForwarderAdvert(50, 0, 5));
    node.addAdvert(3, createOverhearerAdvert(20, 5));

    assertThat(selector.select(false, 0, node.getNowUs()))
        .isEqualTo(new Choice(forwarder, false, false));
  }

  @Test
  void renewalIsPreferredToANewForwarder() {
    Upstream expiring =
        node.addAdvert(2, new Advert(TreeFixture.STREAM, 50, 0, false, true, true, 5, -1, -1, 0));
    node.addAdvert(3, createOverhearerAdvert(20, 5));

    assertThat(selector.select(false, 0, node.getNowUs()))
        .isEqualTo(new Choice(expiring, true, false));
  }

  @Test
  void betterLinkIsRecruitedOnlyAfterRepeatedRepairs() {
    Upstream lossy = TreeFixture.degradeLink(node.addAdvert(2, createForwarderAdvert(50, 0, 5)), 4);
    Upstream clean = node.addAdvert(3, createOverhearerAdvert(50, 5));

    assertThat(selector.select(false, 0.2, node.getNowUs()).supplier()).isSameAs(lossy);
    assertThat(selector.select(false, 0.9, node.getNowUs()).supplier()).isSameAs(clean);
  }

  @Test
  void starvedForwarderAcceptsOnlyALiveNeighborWithNewerData() {
    TestStream.addChunk(node.store, 0, 5, new byte[1], false, node.getNowUs(), node.getNowUs());
    node.addAdvert(2, createForwarderAdvert(10, 0, 5));
    node.addAdvert(3, new Advert(TreeFixture.STREAM, 10, 0, true, true, false, 9, -1, -1, 0));
    assertThat(selector.selectAhead(node.getNowUs())).isNull();

    Upstream ahead = node.addAdvert(4, createOverhearerAdvert(500, 6));
    assertThat(selector.selectAhead(node.getNowUs()).supplier()).isSameAs(ahead);
  }

  @Test
  void forwarderLeavesABranchThatCostsFarMoreThanOverheardData() {
    TestStream.addChunk(node.store, 0, 5, new byte[1], false, node.getNowUs(), node.getNowUs());
    node.upstreams.setParent(node.addAdvert(2, createForwarderAdvert(400, 0, 5)));
    Upstream custodian = node.addAdvert(3, createOverhearerAdvert(200, 5));

    assertThat(selector.select(true, 0, node.getNowUs()))
        .isEqualTo(new Choice(custodian, true, false));
  }

  @Test
  void silentForwarderIsForgotten() {
    node.addAdvert(2, createForwarderAdvert(50, 0, 5));

    assertThat(selector.select(false, 0, node.getNowUs() + Upstream.ADVERT_LIFETIME_US)).isNull();
  }

  @Property(tries = 200, seed = "1")
  void descendantIsNeverChosenWhateverItsCost(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Set<Integer> subtreeIds = new HashSet<>(Set.of(OWN_ID));
    for (int deviceId = 2; deviceId <= 8; deviceId++) {
      int parent = random.nextInt(deviceId);
      if (subtreeIds.contains(parent)) {
        subtreeIds.add(deviceId);
      }
      node.addAdvert(deviceId, createForwarderAdvert(random.nextInt(1, 500), parent, 5));
    }

    Choice choice = selector.select(true, random.nextDouble(), node.getNowUs());

    if (subtreeIds.size() == 8) {
      assertThat(choice).isNull();
    } else {
      assertThat(choice.supplier().getNeighbor().getId()).isNotIn(subtreeIds);
    }
  }
}
