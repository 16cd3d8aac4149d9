package org.guardmesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Walls and levels. */
class ObstacleTest {
  private static final FieldParameters STEADY = TestVenues.createField(0, 2, 0);

  static Stream<RadioProfile> listProfiles() {
    return Stream.of(TestVenues.LOSSLESS, STEADY);
  }

  /** A floor of 13 dB shortens the range from 25 m to 10.6 m, and two to 4.5 m. */
  @ParameterizedTest
  @MethodSource("listProfiles")
  void floorsAndHeightsShortenTheRange(RadioProfile radio) {
    Harness harness =
        new Harness(
            radio,
            List.of(
                createGuard(0, 0, 0),
                createGuard(9, 0, 1),
                createGuard(10, 0, -1),
                createGuard(0, 0, 2),
                createGuard(20, 0, 0)));

    assertThat(harness.findHearers(0)).containsExactly(1, 4);
  }

  @ParameterizedTest
  @MethodSource("listProfiles")
  void wallWithALevelStandsOnlyThere(RadioProfile radio) {
    List<Station> stations =
        List.of(
            createGuard(0, 0, 0),
            createGuard(15, 0, 0),
            createGuard(0, 0, 3),
            createGuard(15, 0, 3));
    List<Wall> walls = List.of(new Wall(5, -5, 5, 5, 3));
    Harness harness =
        new Harness(new Venue(stations, walls, radio, Patrol.NONE, List.of(), List.of()), 1);

    assertThat(harness.findHearers(0)).containsExactly(1);
    assertThat(harness.findHearers(2)).isEmpty();
    assertThat(harness.network.findMinorComponents()).containsExactly(List.of(2), List.of(3));
  }

  @Test
  void linksAgreeWithTheLinkBudgetAmongManyWallsAsStationsMove() {
    SplittableRandom random = new SplittableRandom(1);
    List<Station> stations =
        Stream.generate(
                () -> createGuard(random.nextDouble(50), random.nextDouble(50), random.nextInt(2)))
            .limit(100)
            .toList();
    List<Wall> walls = Stream.generate(() -> drawWall(random)).limit(100).toList();
    Venue venue = new Venue(stations, walls, STEADY, new Patrol(2, 10), List.of(), List.of());
    Mobility mobility = new Mobility(venue, random, 0);
    FieldPropagation propagation = new FieldPropagation(venue, STEADY, mobility, 1, 0);
    LinkBudget budget = new LinkBudget(STEADY, walls);
    IntFunction<Station> locator =
        index -> createGuard(mobility.xM[index], mobility.yM[index], mobility.levels[index]);

    int linkCount = 0;
    for (int step = 0; step < 1000; step++) {
      propagation.advanceTo(step * Mobility.STEP_US);
      int first = step % stations.size();
      int[] expected =
          IntStream.range(0, first)
              .filter(second -> budget.isLinked(locator.apply(first), locator.apply(second)))
              .toArray();
      assertThat(
              IntStream.range(0, first)
                  .filter(second -> propagation.isTwoWay(first, second))
                  .toArray())
          .isEqualTo(expected);
      linkCount += expected.length;
    }
    assertThat(linkCount).isGreaterThan(1000);
  }

  private static Wall drawWall(SplittableRandom random) {
    double xM = random.nextDouble(50);
    double yM = random.nextDouble(50);
    return new Wall(
        xM, yM, xM + random.nextInt(-5, 6), yM + random.nextInt(-5, 6), random.nextInt(2));
  }

  private static Station createGuard(double xM, double yM, int level) {
    return new Station(
        Station.Kind.GUARD, new Point(xM, yM), new Elevation(level, 4.0 * level), true);
  }
}
