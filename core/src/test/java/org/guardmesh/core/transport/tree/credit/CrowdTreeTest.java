package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.SIBLING_ID;
import static org.guardmesh.core.transport.TransportFixture.SOURCE_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.List;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.junit.jupiter.api.Test;

/** The members of a tree that have many neighbors. */
class CrowdTreeTest {
  private static final int CROWD_COUNT = 130;

  @Test
  void viewerAtTheEndOfALongBranchIsNotUrgent() {
    TransportFixture node = new TransportFixture(1, Role.GUARD, 10);
    node.senderDepth = 12 * SourceDepth.UNIT;
    node.announce(FEED).subscribe(chunk -> {});
    node.sendChunks(0, 3);
    node.takeSent(SymbolRequest.class);

    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0, 1);
    node.runForMs(100);

    assertThat(node.takeMessages(SymbolRequest.class))
        .isNotEmpty()
        .noneMatch(SymbolRequest::isUrgent);
  }

  @Test
  void unansweredViewerInACrowdDefersToTheBranchOfANeighbor() {
    assertThat(countRequestsBesideABranch(CROWD_COUNT)).isLessThanOrEqualTo(10);
    assertThat(countRequestsBesideABranch(10)).isGreaterThan(10);
  }

  private static int countRequestsBesideABranch(int bystanderCount) {
    TransportFixture node = new TransportFixture(1, Role.GUARD, bystanderCount);
    node.announce(FEED).subscribe(chunk -> {});
    node.runForMs(25);
    SymbolRequest request =
        new SymbolRequest(
            FEED, SOURCE_ID, true, true, 0, SourceDepth.UNKNOWN, List.of(), 0, List.of(SIBLING_ID));
    for (int count = 0; count < 100; count++) {
      node.send(DOWNSTREAM_ID, request);
      node.runForMs(20);
    }
    return node.takeMessages(SymbolRequest.class).size();
  }

  @Test
  void hopOfABranchInACrowdLeavesTimeToOverhearItsSiblings() {
    TransportFixture node = new TransportFixture(1, Role.GUARD, CROWD_COUNT);
    node.announce(FEED);
    node.sendChunks(0, 3);
    node.send(DOWNSTREAM_ID, Requests.createRouted(3, DOWNSTREAM_ID));
    node.runForMs(20);
    node.takeSent(Symbol.class);

    long longestUs = 0;
    for (int sequence = 3; sequence < 11; sequence++) {
      long startUs = node.getNowUs();
      node.sendChunks(sequence, 1);
      longestUs = Math.max(longestUs, node.takeSent(Symbol.class).get(0).timeUs() - startUs);
    }

    assertThat(longestUs).isGreaterThan(10_000);
  }
}
