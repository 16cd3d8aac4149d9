package org.guardmesh.core.service.location;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.location.PositionSolver.Solution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device at the edge of two levels of anchors, so that their centroid is far from it. */
class DeliverySolverTest {
  private static final Position TRUTH = new Position(2, 60, 1);
  private static final Position POST = new Position(300, 0);

  @ParameterizedTest
  @ValueSource(doubles = {15, 21, 32})
  void shouldLocateWithoutACalibratedReach(double reachM) {
    assertThat(solveLevel(createAnchors(reachM), 1).position().getDistanceM(TRUTH)).isLessThan(3);
  }

  @Test
  void shouldPreferTheTrueLevel() {
    List<Reference> anchors = createAnchors(21);

    assertThat(solveLevel(anchors, 1).logEvidence())
        .isGreaterThan(solveLevel(anchors, 0).logEvidence() + 10);
  }

  @Test
  void shouldIgnoreAnchorsBehindAWall() {
    List<Reference> anchors = createAnchors(21);
    anchors.replaceAll(
        anchor ->
            anchor.position().yM() > 66
                    && anchor.position().yM() < 78
                    && anchor.position().xM() < 14
                ? createAnchor(anchor.position(), 0.05)
                : anchor);

    assertThat(solveLevel(anchors, 1).position().getDistanceM(TRUTH)).isLessThan(3);
  }

  private static Solution solveLevel(List<Reference> anchors, int level) {
    return new DeliverySolver(anchors, level, 0, 0).solve(POST, 100, null);
  }

  private static List<Reference> createAnchors(double reachM) {
    List<Reference> anchors = new ArrayList<>();
    for (int level = 0; level <= 1; level++) {
      for (int xM = 0; xM <= 120; xM += 7) {
        for (int yM = 0; yM <= 120; yM += 7) {
          double distanceM = Math.hypot(xM - TRUTH.xM(), yM - TRUTH.yM());
          double ratio = (level == TRUTH.level() ? 1 : 2.3) * distanceM / reachM;
          double delivery = 1 / (1 + Math.pow(ratio, 3.5));
          if (delivery > 0.03) {
            anchors.add(createAnchor(new Position(xM, yM, level), delivery));
          }
        }
      }
    }
    return anchors;
  }

  private static Reference createAnchor(Position position, double delivery) {
    return new Reference(position, 3, 0, 0, 1, delivery);
  }
}
