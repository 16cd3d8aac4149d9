package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class LinkStateDatabaseTest {
  private final TestNetwork network = new TestNetwork(1);
  private final LinkStateDatabase database =
      new LinkStateDatabase(network.addGuards(1).get(0).bootLinkStack().context());

  @Test
  void shouldAcceptANewerSequenceAcrossWraparound() {
    store(10, 0xffff, 0, 5);
    assertThat(database.isNew(createEntry(10, 0, 0))).isTrue();
    assertThat(database.isNew(createEntry(10, 0xffff, 0))).isFalse();
    assertThat(database.isNew(createEntry(10, 0xfffe, 0))).isFalse();
  }

  @Test
  void shouldKeepALocationUntilAnotherMemberAdvertisesTheDevice() {
    assertThat(store(10, 1, 20, 5)).isTrue();
    assertThat(store(10, 2, 10, 6)).isTrue();
    assertThat(database.getLocation(5)).isEqualTo(10);
    store(11, 1, 15, 5);
    assertThat(database.getLocation(5)).isEqualTo(11);
    assertThat(database.getDeviceCount()).isEqualTo(4);
  }

  @Test
  void shouldNotLetALateRecordOverrideANewerLocation() {
    store(10, 1, 5, 5);
    store(11, 1, 50, 5);
    assertThat(database.getLocation(5)).isEqualTo(10);
  }

  @Test
  void shouldExpireARecordAndNotTakeItBack() {
    store(10, 1, 0, 5);
    network.runForMs(260_000);
    database.removeExpired();
    assertThat(database.findRecord(10)).isNull();
    assertThat(database.getDeviceCount()).isZero();
    assertThat(database.isNew(createEntry(10, 1, LinkStateDatabase.MAX_AGE_TICKS - 10))).isFalse();
  }

  @Test
  void shouldAllocateByTheNumberOfDevicesAndNotByTheLargestId() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    storeAndRoute(10);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    storeAndRoute(LinkStateRecord.MAX_ID);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8000);
  }

  private void storeAndRoute(int origin) {
    store(origin, 1, 0, origin - 1);
    LinkStateOutbox outbox = new LinkStateOutbox(database);
    outbox.markChanged(origin, true);
    outbox.takeEntries(100, 0, false, new SplittableRandom(1));
    new RouteTable(new BackboneGraph(database), 1, List.of(), neighbor -> 0, new int[0])
        .findRoute(origin, origin);
  }

  private boolean store(int origin, int sequence, int ageTicks, int... selectorIds) {
    return database.store(createEntry(origin, sequence, ageTicks, selectorIds), origin);
  }

  private static LinkStateUpdate.Entry createEntry(
      int origin, int sequence, int ageTicks, int... selectorIds) {
    LinkStateRecord record =
        new LinkStateRecord(origin, sequence, false, new int[0], new int[0], selectorIds);
    return new LinkStateUpdate.Entry(record, 1, false, false, ageTicks);
  }
}
