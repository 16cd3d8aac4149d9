package org.guardmesh.emulator;

import java.util.List;
import java.util.stream.IntStream;

/** Builds small venues for the tests. */
final class TestVenues {
  static final RadioParameters LOSSLESS = new RadioParameters(25, 25, 0, 0, 0, 0, 0, 13, true);

  private TestVenues() {}

  static FieldParameters createField(double shadowSigmaDb, double correlationS, double nakagamiM) {
    return new FieldParameters(
        13.606,
        3.5,
        20,
        13,
        shadowSigmaDb,
        correlationS,
        nakagamiM,
        24,
        Network.MAX_STATIONS,
        true);
  }

  static Station createGuard(double xM, double yM) {
    return new Station(Station.Kind.GUARD, new Point(xM, yM), true);
  }

  static List<Station> createGuardLine(int count, double spacingM) {
    return IntStream.range(0, count).mapToObj(i -> createGuard(i * spacingM, 0)).toList();
  }

  static Venue createVenue(RadioProfile radio, List<Station> stations) {
    return new Venue(stations, List.of(), radio, Patrol.NONE, List.of(), List.of());
  }

  static void powerOn(Network<?> network, Venue venue) {
    for (int station = 0; station < venue.stations().size(); station++) {
      network.setPowerState(station, PowerState.RUNNING);
    }
  }
}
