package org.guardmesh.core.transport.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.TreeFixture;
import org.guardmesh.core.transport.message.Custody;
import org.junit.jupiter.api.Test;

/** The custody rules, between records that exchange statements directly. */
class CustodyRecordTest {
  private static final int NODE_COUNT = 6;
  private static final int FIRST_ID = 2;
  private static final int SOURCE_COST = 60_000;
  private static final TreeFixture FIXTURE = new TreeFixture(1, NODE_COUNT + 1);

  private record Statement(int senderIndex, Custody custody) {}

  private final List<CustodyRecord> records = new ArrayList<>();

  private void createRecords() {
    records.clear();
    IntStream.range(0, NODE_COUNT).forEach(index -> records.add(new CustodyRecord()));
    records.get(0).offerLocally(CommandPath.MESH);
    records.get(0).answerOffer(false);
  }

  private Statement createStatement(int index, int... candidates) {
    CustodyRecord record = records.get(index);
    return new Statement(
        index, new Custody(record.getPath(), candidates, record.getCost(), 0, false));
  }

  private Statement createOffer(int index, int ownCost, int... candidates) {
    records.get(index).commit(ownCost);
    records.get(index).hold(List.of());
    return createStatement(index, candidates);
  }

  private void deliver(Statement statement, int... receiverIndexes) {
    for (int index : receiverIndexes) {
      if (!records.get(index).supersedes(statement.custody())) {
        records
            .get(index)
            .merge(
                getSender(statement),
                statement.custody(),
                statement.custody().indexOf(index),
                0,
                0);
      }
    }
  }

  private static Neighbor getSender(Statement statement) {
    return FIXTURE.getNeighbor(FIRST_ID + statement.senderIndex());
  }

  private boolean tryClaim(int index) {
    boolean hasClaimed = records.get(index).answerOffer(false);
    if (hasClaimed) {
      records.get(index).holdUntil(0);
    }
    return hasClaimed;
  }

  private List<Integer> listCustodians() {
    return IntStream.range(0, NODE_COUNT)
        .filter(index -> records.get(index).isHolding())
        .boxed()
        .toList();
  }

  @Test
  void earlierCandidateWinsWhenClaimsCross() {
    createRecords();
    deliver(createOffer(0, SOURCE_COST, 2, 1), 1, 2);
    tryClaim(1);
    tryClaim(2);
    Statement laterClaim = createStatement(1);

    deliver(createStatement(2), 0, 1);
    deliver(laterClaim, 0, 2);

    assertThat(listCustodians()).containsExactly(2);
  }

  @Test
  void overhearerOfAClaimAnswersARetryWithoutTakingCustody() {
    createRecords();
    Statement offer = createOffer(0, SOURCE_COST, 1);
    deliver(offer, 1, 2);
    tryClaim(1);
    deliver(createStatement(1), 2);

    deliver(offer, 2);
    records.get(2).addUnlistedOffer(getSender(offer), offer.custody(), 0);
    assertThat(tryClaim(2)).isFalse();
    deliver(createStatement(2), 0);

    assertThat(listCustodians()).containsExactly(1);
  }

  @Test
  void chunkKeepsACustodianAndNeverReturnsAtTheSameCost() {
    int claimCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      claimCount += runRandomExchange(seed);
    }
    assertThat(claimCount).isGreaterThan(2_000);
  }

  /** Loses, repeats and reorders statements while costs fluctuate, and returns the claim count. */
  private int runRandomExchange(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    createRecords();
    List<Statement> sent = new ArrayList<>(List.of(createOffer(0, SOURCE_COST, 1, 2)));
    Map<List<Object>, Integer> claimedCosts = new HashMap<>();
    int claimCount = 0;
    for (int step = 0; step < 600; step++) {
      int index = random.nextInt(NODE_COUNT);
      CustodyRecord record = records.get(index);
      Statement statement = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(6)));
      if (random.nextInt(3) > 0 && statement.senderIndex() != index) {
        deliver(statement, index);
        if (record.getOfferer() == null
            && statement.custody().candidates().length > 0
            && random.nextInt(4) == 0) {
          record.addUnlistedOffer(getSender(statement), statement.custody(), 0);
        }
      } else if (record.getOfferer() != null) {
        if (tryClaim(index)) {
          claimCount++;
          Integer previousCost =
              claimedCosts.put(List.of(index, record.getPath()), record.getCost());
          assertThat(record.getCost())
              .as("seed %d", seed)
              .isLessThan(Objects.requireNonNullElse(previousCost, Integer.MAX_VALUE));
        }
        sent.add(createStatement(index));
      } else if (record.isHolding()) {
        if (record.getPath() == CommandPath.MESH && random.nextInt(40) == 0) {
          record.switchPath(CommandPath.RESEND, SOURCE_COST);
        }
        int[] candidates =
            random
                .ints(0, NODE_COUNT)
                .filter(other -> other != index)
                .distinct()
                .limit(3)
                .toArray();
        sent.add(createOffer(index, record.getCost() + random.nextInt(-40, 40), candidates));
      }
      assertThat(listCustodians()).as("seed %d, step %d", seed, step).isNotEmpty();
    }
    return claimCount;
  }
}
