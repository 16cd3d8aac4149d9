package org.guardmesh.core.service.location;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.platform.Position;
import org.junit.jupiter.api.Test;

/**
 * A device far from its post, on a radio without signal strength. Its neighbors' ranges are equal.
 */
class LocatorTest {
  private final Locator locator = new Locator(new Position(300, 0));
  private final List<RangeEstimator> neighbors = new ArrayList<>();

  @Test
  void shouldMoveItsEstimateSlowlyWhileTheChannelIsSaturated() {
    addRing(60, new Position(0, 0), true);
    locator.update(neighbors, 0.3);
    neighbors.clear();
    addRing(60, new Position(60, 0), true);

    locator.update(neighbors, 0.95);
    assertThat(getErrorM(new Position(0, 0))).isLessThan(15);
    for (int index = 0; index < 20; index++) {
      locator.update(neighbors, 0.95);
    }
    assertThat(getErrorM(new Position(60, 0))).isLessThan(2);
  }

  @Test
  void shouldMoveTowardsTheMeanOfACrowdButNotOfAFewDisplacedNeighbors() {
    Position estimate = new Position(0, 0);
    addRing(40, estimate, true);
    addRing(24, new Position(10, 0), false);
    assertThat(CrowdPrior.applyPrior(estimate, neighbors)).isEqualTo(estimate);

    addRing(160, new Position(10, 0), false);

    assertThat(CrowdPrior.applyPrior(estimate, neighbors).getDistanceM(new Position(5, 0)))
        .isLessThan(0.1);
  }

  private double getErrorM(Position expected) {
    return Objects.requireNonNull(locator.findPosition()).getDistanceM(expected);
  }

  private void addRing(int count, Position center, boolean isAtPost) {
    for (int index = 0; index < count; index++) {
      double angle = 2 * Math.PI * index / count;
      Position point =
          new Position(center.xM() + 50 * Math.cos(angle), center.yM() + 50 * Math.sin(angle));
      RangeEstimator neighbor = new RangeEstimator(neighbors.size() + 1, point);
      neighbor.advert =
          isAtPost
              ? LocationAdvert.createAtPost(0)
              : new LocationAdvert(LocationAdvert.NO_ANCHOR, point, 30);
      neighbor.updateRange(0);
      neighbors.add(neighbor);
    }
  }
}
