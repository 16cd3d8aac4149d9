package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds of 300 kbps ask for a cell with 250 ms of delay, 300 ms of jitter and 10% loss. */
class CellBottleneckTest {
  private static final long STEP_US = 10_000;
  private static final long GRANT_DELAY_US = 400_000;
  private static final int SOURCE_BYTES_PER_SECOND = 37_500;
  private static final int SYMBOL_BYTES = 1_250;
  private static final int DATAGRAM_BYTES = SYMBOL_BYTES + 88;

  private record Event(long timeUs, Runnable action) {}

  /** One cell's uplink queue. */
  private static final class Cell {
    final int kbps;
    long busyUntilUs;

    Cell(int kbps) {
      this.kbps = kbps;
    }
  }

  private final class Feed {
    final CellFlow flow = new CellFlow(this::sendGrant);
    final Cell cell;
    final long rank;

    boolean isSending;
    double symbolCredit;
    int serial;

    Feed(Cell cell, FlowClass flowClass) {
      this.cell = cell;

      rank = FlowRank.create(flowClass, feeds.size(), feeds.size() + 1);
      feeds.add(this);
    }

    void sendGrant() {
      boolean isAdmitted = flow.isAdmitted();
      events.add(new Event(nowUs + GRANT_DELAY_US, () -> isSending = isAdmitted));
    }

    void runStep() {
      if (nowUs % 300_000 == 0) {
        long delayUs = transmit(100);
        events.add(new Event(nowUs + 250_000 + delayUs, () -> receiveRequest(delayUs)));
      }
      double bytesPerStep = SOURCE_BYTES_PER_SECOND * (1 + flow.getParityShare()) * STEP_US / 1e6;
      symbolCredit += isSending ? bytesPerStep / SYMBOL_BYTES : 0;
      // The symbols of a frame leave together.
      for (; nowUs % 130_000 == 0 && symbolCredit >= 1; symbolCredit--) {
        long delayUs = transmit(DATAGRAM_BYTES);
        int sentSerial = serial++;
        if (random.nextDouble() >= loss) {
          events.add(
              new Event(
                  nowUs + 250_000 + delayUs,
                  () -> flow.onSymbol(sentSerial, SYMBOL_BYTES, delayUs, nowUs)));
        }
      }
    }

    /** Returns the datagram's delay above the least. */
    long transmit(int byteCount) {
      cell.busyUntilUs = Math.max(cell.busyUntilUs, nowUs) + 8_000L * byteCount / cell.kbps;
      return cell.busyUntilUs - nowUs + random.nextLong(300_000);
    }

    void receiveRequest(long delayUs) {
      flow.onRequest(rank, SOURCE_BYTES_PER_SECOND, delayUs, nowUs);
      bottleneck.add(flow);
      bottleneck.update(hasOverdueAlerts, hasBridge, nowUs);
    }
  }

  private final CellBottleneck bottleneck = new CellBottleneck();
  private final List<Feed> feeds = new ArrayList<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeUs));
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowUs;
  private double loss = 0.1;
  private boolean hasOverdueAlerts;
  private boolean hasBridge;
  private int otherMediaBytesPerSecond;

  @ParameterizedTest
  @CsvSource({"256, 0", "1000, 2", "1500, 3", "20000, 8"})
  void admitsAsManyFeedsAsTheCellCarries(int kbps, int expectedCount) {
    Cell cell = new Cell(kbps);
    addFeeds(cell, 8);
    runForS(20);

    assertThat(listAdmitted()).hasSize(expectedCount);
    assertThat(cell.busyUntilUs - nowUs).isLessThan(200_000);
  }

  @Test
  void queueInOneCellStopsNoFeedOfAnother() {
    addFeeds(new Cell(700), 1);
    Feed excess = new Feed(feeds.get(0).cell, FlowClass.BASE);
    runForS(0.3);
    Feed other = new Feed(new Cell(20_000), FlowClass.BASE);
    runForS(5);

    assertThat(listAdmitted()).contains(other).doesNotContain(excess);
  }

  @Test
  void pinTakesTheCapacityOfTheLastFeed() {
    Cell cell = new Cell(1500);
    addFeeds(cell, 3);
    runForS(10);
    Feed pinned = new Feed(cell, FlowClass.PINNED_BASE);
    runForS(6);

    assertThat(listAdmitted()).containsExactly(feeds.get(0), feeds.get(1), pinned);
  }

  @Test
  void oldestFeedKeepsTheCellBesideNewerOnesOfItsClass() {
    Cell cell = new Cell(1500);
    Feed oldest = new Feed(cell, FlowClass.BASE);
    runForS(2);
    assertThat(listAdmitted()).containsExactly(oldest);

    addFeeds(cell, 3);
    runForS(8);
    assertThat(listAdmitted()).hasSize(3).contains(oldest);
  }

  @Test
  void overdueAlertsStopAllFeedsUntilTheBackoffHasPassed() {
    addFeeds(new Cell(1500), 2);
    runForS(3);
    hasOverdueAlerts = true;
    runForS(1);
    assertThat(listAdmitted()).isEmpty();

    hasOverdueAlerts = false;
    runForS(5);
    assertThat(listAdmitted()).hasSize(2);
  }

  @Test
  void bridgeLetsOnlyOneFeedTestANarrowCell() {
    hasBridge = true;
    addFeeds(new Cell(256), 3);
    for (int step = 0; step < 100; step++) {
      runForS(0.1);
      assertThat(listAdmitted()).hasSizeLessThan(2);
    }
    assertThat(listAdmitted()).isEmpty();
  }

  @Test
  void mediaWithoutAnotherPathDisplacesAFeed() {
    addFeeds(new Cell(1500), 3);
    runForS(10);
    otherMediaBytesPerSecond = 30_000;
    runForS(10);

    assertThat(listAdmitted()).hasSizeBetween(1, 2);
  }

  @Test
  void parityFollowsTheLoss() {
    addFeeds(new Cell(20_000), 1);
    runForS(30);
    assertThat(feeds.get(0).flow.getParityShare()).isCloseTo(0.3, withinPercentage(15));

    loss = 0;
    runForS(150);
    assertThat(feeds.get(0).flow.getParityShare()).isLessThan(0.1);
  }

  private void addFeeds(Cell cell, int count) {
    for (int index = 0; index < count; index++) {
      new Feed(cell, FlowClass.BASE);
    }
  }

  private List<Feed> listAdmitted() {
    return feeds.stream().filter(feed -> feed.flow.isAdmitted()).toList();
  }

  private void runForS(double durationS) {
    for (long endUs = nowUs + (long) (durationS * 1e6); nowUs < endUs; nowUs += STEP_US) {
      while (!events.isEmpty() && events.element().timeUs() <= nowUs) {
        events.remove().action().run();
      }
      feeds.forEach(Feed::runStep);
      if (otherMediaBytesPerSecond > 0) {
        int byteCount = (int) (otherMediaBytesPerSecond * STEP_US / 1_000_000);
        feeds.get(0).transmit(byteCount);
        bottleneck.onOtherMedia(byteCount, nowUs);
      }
    }
  }
}
