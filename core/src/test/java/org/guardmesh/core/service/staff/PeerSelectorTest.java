package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

final class PeerSelectorTest {
  @Test
  void alternatesBetweenTwoWayNeighborsAndSkipsAOneWayNeighbor() {
    StaffedChain chain = new StaffedChain();
    SessionClient requester = chain.getClient(2);
    chain
        .getNetwork()
        .setLink(
            Medium.RADIO,
            chain.getClient(4).getDevice(),
            requester.getDevice(),
            TestNetwork.Link.CLEAN);
    chain.runForMs(5000);
    PeerSelector selector = new PeerSelector();
    requester.getNode().getLink().getNeighbors().forEach(selector::addPeer);

    List<Integer> selectedIds =
        Stream.generate(() -> selector.selectPeer().getId()).limit(6).toList();

    assertThat(selector.getPeers()).hasSize(3);
    assertThat(selectedIds).containsExactlyInAnyOrder(1, 1, 1, 3, 3, 3);
  }
}
