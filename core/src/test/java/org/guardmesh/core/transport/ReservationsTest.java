package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReservationsTest {
  private static final long START_US = 5_000_000;

  private final Reservations reservations = new Reservations();

  @Test
  void nothingIsReservedAtFirst() {
    assertThat(reservations.getCount(0)).isZero();
  }

  @Test
  void feedsThatStartTogetherAddUp() {
    IntStream.range(0, 14).forEach(stream -> reservations.add(stream, true, START_US));

    assertThat(reservations.getCount(START_US)).isCloseTo(14, within(1e-9));
  }

  @Test
  void reservationFadesAsTheMetersTakeOver() {
    reservations.add(1, true, START_US);

    assertThat(reservations.getCount(START_US + 300_000)).isStrictlyBetween(0.0, 1.0);
    assertThat(reservations.getCount(START_US + 3_000_000)).isZero();
  }

  @Test
  void feedHasOneReservationUntilItIsCancelled() {
    reservations.add(1, true, START_US);
    reservations.add(1, true, START_US);
    reservations.add(2, true, START_US);

    reservations.cancel(2);

    assertThat(reservations.getCount(START_US)).isEqualTo(1.0);
  }

  @Test
  void fullTableKeepsTheNewestStarts() {
    IntStream.range(0, 1_000).forEach(stream -> reservations.add(stream, true, 0));

    reservations.add(1_000, true, START_US);

    assertThat(reservations.getCount(START_US)).isEqualTo(1.0);
  }
}
