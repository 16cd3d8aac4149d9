package org.guardmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubnetSelectorTest {
  private final SubnetSelector selector = new SubnetSelector(2);

  @Test
  void sendsOneBroadcastASecondToASubnetWhoseSendersAreAlsoOnTheFirst() {
    selector.onDatagram(1, 7, 0);
    selector.onDatagram(0, 7, 0);
    selector.onDatagram(1, 7, 0);
    assertThat(countBroadcasts(0)).isEqualTo(50);
    assertThat(countBroadcasts(1)).isEqualTo(5);
  }

  @Test
  void sendsEveryBroadcastToASubnetWithASenderOfItsOwn() {
    selector.onDatagram(1, 8, 0);
    selector.onDatagram(1, 7, 0);
    selector.onDatagram(0, 7, 0);
    assertThat(countBroadcasts(1)).isEqualTo(50);
  }

  private int countBroadcasts(int subnetIndex) {
    int count = 0;
    for (long nowUs = 0; nowUs < 5_000_000; nowUs += 100_000) {
      count += selector.trySelect(subnetIndex, nowUs) ? 1 : 0;
    }
    return count;
  }
}
