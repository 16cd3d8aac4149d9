package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

final class LinkStateScopeTest {
  private final TestDevice.LinkStack stack = new TestNetwork(1).addGuards(1).get(0).bootLinkStack();
  private final LinkStateDatabase database = new LinkStateDatabase(stack.context());
  private final LinkStateScope scope = new LinkStateScope(stack.context(), stack.link(), database);

  @Test
  void keepsTheFullRadiusInOneVenue() {
    storeRings(20);

    assertThat(database.getRadius()).isEqualTo(LinkStateScope.MAX_RADIUS);
    assertThat(database.getDeviceCount()).isEqualTo(30 * 20);
  }

  @Test
  void passesOnOnlyTheNearestRecordsAndRemovesTheFarthest() {
    storeRings(40);

    assertThat(database.getRadius()).isEqualTo(20);
    assertThat(database.createEntryAt(database.findOriginIndex(1900))).isNotNull();
    assertThat(database.createEntryAt(database.findOriginIndex(2000))).isNull();
    assertThat(database.getLocation(2200)).isEqualTo(2200);
    assertThat(database.getLocation(2300)).isZero();
    assertThat(database.getDeviceCount()).isEqualTo(22 * 40);
  }

  @Test
  void passesOnARecordOnceAShorterPathHasBroughtItIntoScope() {
    storeRings(40);

    assertThat(database.shortenDistance(createEntry(2100, 20), 1)).isFalse();
    assertThat(database.shortenDistance(createEntry(2100, 18), 1)).isTrue();
    assertThat(database.createEntryAt(database.findOriginIndex(2100)).distance()).isEqualTo(19);
  }

  /**
   * Stores {@code ringSize} records at each distance from 1 to 30, with IDs from 100 times that.
   */
  private void storeRings(int ringSize) {
    for (int distance = 1; distance <= 30; distance++) {
      for (int index = 0; index < ringSize; index++) {
        database.store(createEntry(100 * distance + index, distance), 2);
      }
    }
    scope.updateRadius();
  }

  private static LinkStateUpdate.Entry createEntry(int origin, int distance) {
    LinkStateRecord record =
        new LinkStateRecord(origin, 1, false, new int[0], new int[0], new int[0]);
    return new LinkStateUpdate.Entry(record, distance, false, false, 0);
  }
}
