package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.guardmesh.core.link.Neighbor;
import org.junit.jupiter.api.Test;

class BackboneElectionTest {
  private static final int MAX_ROUNDS = 30;

  private record MatrixLink(int[][] costs, int selfId, int id, boolean isBackbone)
      implements BackboneElection.Link {
    @Override
    public int getId() {
      return id;
    }

    @Override
    public int getCost() {
      return costs[selfId][id];
    }

    @Override
    public int getCostTo(int deviceId) {
      return costs[id][deviceId];
    }
  }

  @Property(tries = 2000, seed = "1")
  void membersShouldConnectEveryPairThatTheLinksConnect(
      @ForAll long seed,
      @ForAll @IntRange(min = 2, max = 80) int nodeCount,
      @ForAll @IntRange(min = 10, max = 150) int sideM) {
    int[][] costs = createCosts(new SplittableRandom(seed), nodeCount, sideM);
    boolean[] isBackbone = electMembers(costs);
    boolean[] allNodes = new boolean[nodeCount];
    Arrays.fill(allNodes, true);
    for (int origin = 0; origin < nodeCount; origin++) {
      assertThat(findReached(costs, isBackbone, origin))
          .isEqualTo(findReached(costs, allNodes, origin));
    }
  }

  @Test
  void shouldElectFewMembersInADenseVenue() {
    boolean[] isBackbone = electMembers(createCosts(new SplittableRandom(1), 400, 140));
    int memberCount = 0;
    for (boolean value : isBackbone) {
      memberCount += value ? 1 : 0;
    }
    assertThat(memberCount).isBetween(20, 100);
  }

  /** Scatters nodes on a square. Links are clean to 18 m and reach 25 m; a tenth are missing. */
  private static int[][] createCosts(SplittableRandom random, int nodeCount, double sideM) {
    double[] xM = random.doubles(nodeCount, 0, sideM).toArray();
    double[] yM = random.doubles(nodeCount, 0, sideM).toArray();
    int[][] costs = new int[nodeCount][nodeCount];
    for (int first = 0; first < nodeCount; first++) {
      costs[first][first] = Neighbor.UNUSABLE_COST;
      for (int second = 0; second < first; second++) {
        double distanceM = Math.hypot(xM[first] - xM[second], yM[first] - yM[second]);
        int cost = Neighbor.UNIT_COST << (int) Math.max(0, (distanceM - 17) / 1.5);
        boolean isLinked = distanceM <= 25 && random.nextInt(10) > 0;
        costs[first][second] = isLinked ? cost : Neighbor.UNUSABLE_COST;
        costs[second][first] = costs[first][second];
      }
    }
    return costs;
  }

  private static boolean[] electMembers(int[][] costs) {
    boolean[] isBackbone = new boolean[costs.length];
    for (int round = 0; round < MAX_ROUNDS; round++) {
      boolean[] before = isBackbone.clone();
      for (int selfId = 0; selfId < costs.length; selfId++) {
        List<MatrixLink> links = new ArrayList<>();
        for (int id = 0; id < costs.length; id++) {
          if (costs[selfId][id] < Neighbor.UNUSABLE_COST) {
            links.add(new MatrixLink(costs, selfId, id, isBackbone[id]));
          }
        }
        isBackbone[selfId] =
            BackboneElection.isNeeded(
                links, BackboneElection.findEssentialLinks(links), isBackbone[selfId]);
      }
      if (Arrays.equals(before, isBackbone)) {
        return isBackbone;
      }
    }
    throw new AssertionError("the election did not converge in " + MAX_ROUNDS + " rounds");
  }

  private static Set<Integer> findReached(int[][] costs, boolean[] isForwarder, int origin) {
    Set<Integer> reached = new TreeSet<>(List.of(origin));
    ArrayDeque<Integer> senders = new ArrayDeque<>(reached);
    while (!senders.isEmpty()) {
      int sender = senders.remove();
      for (int id = 0; id < costs.length; id++) {
        if (costs[sender][id] < Neighbor.UNUSABLE_COST && reached.add(id) && isForwarder[id]) {
          senders.add(id);
        }
      }
    }
    return reached;
  }
}
