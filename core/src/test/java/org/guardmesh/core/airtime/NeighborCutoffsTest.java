package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NeighborCutoffsTest {
  @Test
  void cutoffNeedsAQuorumOfDistinctRecentNeighbors() {
    NeighborCutoffs cutoffs = new NeighborCutoffs();
    Cutoffs strict = new Cutoffs(0, 0);
    Cutoffs mild = new Cutoffs(FlowRank.getFirst(FlowClass.LAYER_2), FlowRank.NO_CUTOFF);
    cutoffs.add(1, strict, 0);
    cutoffs.add(1, strict, 0);
    assertThat(cutoffs.combine(Cutoffs.NONE, 2, 1, 0)).isEqualTo(Cutoffs.NONE);

    cutoffs.add(2, mild, 0);

    assertThat(cutoffs.combine(Cutoffs.NONE, 2, 1, 0)).isEqualTo(mild);
    assertThat(cutoffs.combine(Cutoffs.NONE, 2, 1, NeighborCutoffs.LIFETIME_US + 1))
        .isEqualTo(Cutoffs.NONE);
  }
}
