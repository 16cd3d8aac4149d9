package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class SendQueueTest {

  private final Counters<SchedulerCounter> counters =
      new TestNetwork(1)
          .addGuards(1)
          .get(0)
          .bootLinkStack()
          .context()
          .getCounters(SchedulerCounter.class);
  private final SendQueue queue = new SendQueue(counters, MessageObserver.NONE);
  private final WireWriter datagram = new WireWriter();

  @Test
  void shouldDropExpiredEntriesOnlyWhenToldTo() {
    add(TrafficClass.VOICE, 10, 99);
    add(TrafficClass.VOICE, 20, 100);
    assertThat(queue.peek(TrafficClass.VOICE).bytes()).hasSize(10);

    queue.dropObsoleteHead(TrafficClass.VOICE, 100);
    assertThat(queue.peek(TrafficClass.VOICE).bytes()).hasSize(20);
    assertThat(counters.get(SchedulerCounter.SEND_DEADLINE_DROPS)).isOne();
  }

  @Test
  void shouldPromoteOnlySmallMessagesToAnotherAccessClass() {
    add(TrafficClass.CONTROL, 160, 0);
    add(TrafficClass.CONTROL, 1, 0);

    assertThat(queue.moveInto(datagram, TrafficClass.CONTROL, null, AccessClass.VO, 0))
        .isEqualTo(160);
    assertThat(queue.moveInto(datagram, TrafficClass.CONTROL, null, AccessClass.BE, 0)).isOne();
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void shouldKeepTheOrderWhenAMessageDoesNotFit() {
    List.of(1000, 1000, 10).forEach(byteCount -> add(TrafficClass.BULK, byteCount, 0));
    assertThat(queue.moveInto(datagram, TrafficClass.BULK, null, AccessClass.BE, 0))
        .isEqualTo(1000);
  }

  @Test
  void shouldBoundEachClassSeparately() {
    for (int count = 0; count < 257; count++) {
      add(TrafficClass.BASE_VIDEO, 1024, 0);
    }
    add(TrafficClass.ALERT, 1024, 0);

    assertThat(counters.get(SchedulerCounter.SEND_QUEUE_FULL_DROPS)).isOne();
    assertThat(queue.getBytesAhead(TrafficClass.ALERT)).isEqualTo(1024);
  }

  @Test
  void shouldNotCountBudgetedControlBytesAheadOfVideo() {
    add(TrafficClass.SIGNAL, 1, 0);
    add(TrafficClass.CONTROL, 10, 0);
    add(TrafficClass.BASE_VIDEO, 100, 0);
    add(TrafficClass.BULK, 1000, 0);
    assertThat(queue.getBytesAhead(TrafficClass.BASE_VIDEO)).isEqualTo(101);
  }

  private void add(TrafficClass trafficClass, int byteCount, long deadlineUs) {
    queue.add(trafficClass, new SendQueue.Entry(new byte[byteCount], null, deadlineUs));
  }
}
