package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NeighborCutoffsTest {
  @Test
  void cutoffNeedsAQuorumOfDistinctRecentNeighbors() {
    NeighborCutoffs cutoffs = new NeighborCutoffs();
    long strict = 0;
    long mild = FlowRank.getFirst(FlowClass.LAYER_2);
    cutoffs.add(1, strict, 0);
    cutoffs.add(1, strict, 0);
    assertThat(cutoffs.combine(FlowRank.NO_CUTOFF, 2, 1, 0)).isEqualTo(FlowRank.NO_CUTOFF);

    cutoffs.add(2, mild, 0);

    assertThat(cutoffs.combine(FlowRank.NO_CUTOFF, 2, 1, 0)).isEqualTo(mild);
    assertThat(cutoffs.combine(FlowRank.NO_CUTOFF, 2, 1, NeighborCutoffs.LIFETIME_US + 1))
        .isEqualTo(FlowRank.NO_CUTOFF);
  }
}
