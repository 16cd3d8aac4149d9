package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkStateOutboxTest {

  private static final int ORIGIN = 7;

  private final TestNetwork network = new TestNetwork(1);
  private final LinkStateDatabase database =
      new LinkStateDatabase(network.addGuards(1).get(0).bootLinkStack().context());
  private final LinkStateOutbox outbox = new LinkStateOutbox(database);

  @ParameterizedTest
  @CsvSource({"5, false, 2500", "10, false, 10000", "5, true, 25000", "10, true, 60000"})
  void shouldDelayAChangeByTheSquareOfItsDistance(
      int distance, boolean isMinor, long expectedDelayMs) {
    storeChange(ORIGIN, distance, isMinor, false);
    network.runForMs(expectedDelayMs - 250);
    assertThat(takeOrigins(1400, 0)).isEmpty();
    network.runForMs(375);
    assertThat(takeOrigins(1400, 0)).containsExactly(ORIGIN);
    network.runForMs(250);
    assertThat(takeOrigins(1400, 0)).isEmpty();
  }

  @Test
  void shouldSendAnUrgentChangeAtOnceAndRepeatItOnce() {
    storeChange(ORIGIN, 20, true, true);
    for (List<Integer> expected : List.of(List.of(ORIGIN), List.of(ORIGIN), List.<Integer>of())) {
      assertThat(takeOrigins(1400, 0)).isEqualTo(expected);
      network.runForMs(250);
    }
  }

  @Test
  void shouldKeepAnUnsentMajorChangeMajorWhenAMinorOneReplacesIt() {
    storeChange(ORIGIN, 5, false, false);
    storeChange(ORIGIN, 5, true, false);
    network.runForMs(2750);
    assertThat(takeOrigins(1400, 0)).containsExactly(ORIGIN);
  }

  @Test
  void shouldSendTheMostOverdueChangeFirstWithinTheSizeLimit() {
    storeChange(8, 6, false, false);
    storeChange(9, 5, false, false);
    network.runForMs(4000);
    assertThat(takeOrigins(15, 0)).containsExactly(9);
    assertThat(takeOrigins(15, 0)).containsExactly(8);
  }

  @Test
  void shouldRepairEachRecordInRotation() {
    List.of(8, 9, 10).forEach(origin -> storeChange(origin, 20, true, false));
    List<Integer> origins = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      origins.addAll(takeOrigins(1400, 1));
    }
    assertThat(origins).containsExactlyInAnyOrder(8, 9, 10);
  }

  private void storeChange(int origin, int distance, boolean isMinor, boolean isUrgent) {
    LinkStateRecord record =
        new LinkStateRecord(origin, 1, false, new int[0], new int[0], new int[0]);
    database.store(new LinkStateUpdate.Entry(record, distance, false, isMinor, 0), 2);
    outbox.markChanged(origin, isUrgent);
  }

  private List<Integer> takeOrigins(int maxBytes, int repairBytes) {
    return outbox.takeEntries(maxBytes, repairBytes, false, new SplittableRandom(1)).stream()
        .map(entry -> entry.record().origin())
        .toList();
  }
}
