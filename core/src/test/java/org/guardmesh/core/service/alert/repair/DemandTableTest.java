package org.guardmesh.core.service.alert.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DemandTableTest {
  private final DemandTable table = new DemandTable();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "6, 2", "7, 3"})
  void needsMoreOverheardBroadcastsForMoreRequests(int requestCount, int broadcastCount) {
    for (int count = 0; count < requestCount; count++) {
      table.add(createId(1), 1, 0);
    }
    for (int count = 0; count < broadcastCount; count++) {
      assertThat(table.isEmpty()).isFalse();
      assertThat(table.onOverheard(createId(1))).isTrue();
    }

    assertThat(table.isEmpty()).isTrue();
    assertThat(table.onOverheard(createId(1))).isFalse();
  }

  @Test
  void ranksByWeightAndDemand() {
    table.add(createId(1), 1, 0);
    for (int count = 0; count < 4; count++) {
      table.add(createId(2), 1, 0);
    }
    table.add(createId(3), 4, 0);

    assertThat(table.selectRecords(2, random)).containsExactly(createId(3), createId(2));
  }

  @Test
  void variesTheOrderOfEqualRecords() {
    IntStream.rangeClosed(1, 20).forEach(sender -> table.add(createId(sender), 1, 0));

    assertThat(table.selectRecords(5, random)).isNotEqualTo(table.selectRecords(5, random));
  }

  @Test
  void expiresOnlyRequestsThatWereNotRepeated() {
    table.add(createId(1), 1, 0);
    table.add(createId(2), 1, 0);
    table.add(createId(2), 1, 10);
    table.removeRequestedBefore(10);

    assertThat(table.selectRecords(5, random)).containsExactly(createId(2));
  }

  @Test
  void boundsItsSizeAndStillCountsKnownRecords() {
    IntStream.rangeClosed(1, 600).forEach(sender -> table.add(createId(sender), 1, 0));
    table.add(createId(7), 4, 0);

    assertThat(table.selectRecords(600, random)).hasSize(512).startsWith(createId(7));
  }

  @Test
  void listsEachChainInSequenceOrder() {
    RecordId successor = new RecordId(createId(1).chain(), 2);
    table.add(createId(1), 1, 0);
    table.add(createId(2), 4, 0);
    table.add(successor, 16, 0);

    assertThat(table.selectRecords(3, random)).containsExactly(createId(1), successor, createId(2));
  }

  private static RecordId createId(int sender) {
    return new RecordId(new ChainId(sender, 1), 1);
  }
}
