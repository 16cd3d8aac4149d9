package org.guardmesh.core.routing.gradient;

import static org.guardmesh.core.routing.gradient.CommandGradient.NO_PATH;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Costs to command that one flood builds from nothing. They contain no dead end that is older than
 * that flood, whereas the beacons' costs take seconds to rise behind a break. They ignore load.
 *
 * <p>A node delays its copy in proportion to the link's cost, so that the cheapest path arrives
 * first, and not the one with the longest links. See journal/custody-on-a-fading-radio.md.
 */
final class FloodGradient {
  /** Long enough for the beacons' costs to settle. */
  private static final long LIFETIME_US = 4_000_000;

  /** After this long, an older tick means that command's counter has restarted. */
  private static final long TICK_MEMORY_US = 60_000_000;

  private static final long DELAY_PER_COST_US = 130;
  private static final long JITTER_US = 2_000;
  private static final long QUEUE_LIFETIME_US = 100_000;

  /** A node stays silent after this many copies from close neighbors that cost no less. */
  private static final int REDUNDANT_COPY_COUNT = 6;

  private static final int CLOSE_LINK_COST = 2 * Neighbor.UNIT_COST;

  /** A node repeats its copy until it hears the flood continue beyond it. */
  private static final int MAX_SEND_COUNT = 3;

  private static final long REPEAT_INTERVAL_US = 25_000;

  /** A long link that shadowing favors at present would draw every chunk, and then fail. */
  private static final int MAX_LINK_GAIN = 2;

  /**
   * A node hears few copies, which does not mean that it has few paths. With half of the beacons'
   * charge for that, the two costs agree where nothing is broken.
   */
  private static final int MAX_EXCESS_COST = 8;

  private record Entry(int tick, int cost) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final BooleanSupplier isCommand;
  private final Timer timer;
  private final BestCosts bestCosts = new BestCosts();
  private final Map<Neighbor, Entry> entries = new HashMap<>();
  private IntConsumer resendListener = sequence -> {};
  private @Nullable CostFlood flood;
  private long startUs = Timer.DISTANT_PAST_US;
  private long expiryUs = Timer.DISTANT_PAST_US;
  private int advertisedCost;
  private int peerCopyCount;
  private int sendCount;
  private boolean hasContinued;

  FloodGradient(NodeContext context, LinkLayer link, BooleanSupplier isCommand) {
    this.context = context;
    this.link = link;
    this.isCommand = isCommand;
    timer = context.createTimer(this::forward);
    link.register(CostFlood.TYPE, this::onCopy);
    link.addRemovalListener(entries::remove);
    link.addBeaconSource(this::appendCost);
  }

  /** Sets the receiver of the sequence number in each flood that names this device. */
  void setResendListener(IntConsumer listener) {
    resendListener = listener;
  }

  /** Starts a flood from all of command's radios. */
  void originate(CostFlood newFlood) {
    adopt(newFlood);
    advertisedCost = 0;
    broadcast(Medium.LAN, newFlood);
    timer.scheduleAt(context.getNowUs());
  }

  /** Returns this node's cost, or {@link CommandGradient#NO_PATH} without a recent flood. */
  int getOwnCost(long nowUs) {
    return nowUs < expiryUs ? computeCost(false) : NO_PATH;
  }

  /** Returns when the latest flood reached this node. */
  long getStartUs() {
    return startUs;
  }

  /** Returns the neighbor's cost, or {@link CommandGradient#NO_PATH}. */
  int getCost(Neighbor neighbor) {
    Entry entry = entries.get(neighbor);
    return entry == null ? NO_PATH : entry.cost();
  }

  /** Raises a known cost. A lower one may stem from an earlier flood, and would open a dead end. */
  void raiseCost(Neighbor neighbor, int cost) {
    entries.computeIfPresent(
        neighbor,
        (unused, entry) ->
            new Entry(entry.tick(), Math.max(entry.cost(), Math.min(NO_PATH, cost))));
  }

  private void setCost(Neighbor neighbor, int cost) {
    if (flood != null && neighbor.getMedium() == Medium.RADIO && !neighbor.isRemoved()) {
      entries.put(neighbor, new Entry(flood.tick(), Math.min(NO_PATH, cost)));
    }
  }

  private int computeCost(boolean ignoresEarlierFloods) {
    bestCosts.clear();
    int tick = Objects.requireNonNull(flood).tick();
    // A rarely heard device is no candidate, so a cost through it would make this node a dead end.
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      Entry entry = entries.get(neighbor);
      if (entry != null && (entry.tick() == tick || !ignoresEarlierFloods)) {

        bestCosts.add(
            entry.cost() + Math.max(neighbor.getCost(), neighbor.getStableCost() / MAX_LINK_GAIN));
      }
    }
    return isCommand.getAsBoolean() ? 0 : bestCosts.getMean(MAX_EXCESS_COST);
  }

  private void adopt(CostFlood newFlood) {
    flood = newFlood;
    startUs = context.getNowUs();
    advertisedCost = NO_PATH;
    peerCopyCount = 0;
    sendCount = 0;
    hasContinued = false;
    timer.cancel();
  }

  private void onCopy(Neighbor sender, CostFlood copy) {
    long nowUs = context.getNowUs();
    int tickDistance = flood == null ? 1 : copy.tick() - flood.tick();
    if (tickDistance < 0 && nowUs - startUs < TICK_MEMORY_US) {
      return;
    }
    if (tickDistance != 0) {
      adopt(copy);
    }
    setCost(sender, copy.cost());
    int linkCost = sender.getCost();
    advertisedCost = computeCost(true);
    if (sendCount == 0 && advertisedCost != NO_PATH) {
      timer.scheduleNoLaterThan(
          nowUs + linkCost * DELAY_PER_COST_US + context.getRandom().nextLong(JITTER_US));
    }
    if (sender.getMedium() == Medium.RADIO) {
      hasContinued |= copy.cost() > advertisedCost;
      peerCopyCount +=
          linkCost <= CLOSE_LINK_COST && copy.cost() > advertisedCost - Neighbor.UNIT_COST / 2
              ? 1
              : 0;
    }
  }

  private void forward() {
    CostFlood current = Objects.requireNonNull(flood);
    long nowUs = context.getNowUs();

    boolean isFirst = sendCount++ == 0;
    if (peerCopyCount < REDUNDANT_COPY_COUNT && (isFirst || !hasContinued)) {
      context
          .getCounters(GradientCounter.class)
          .increment(GradientCounter.GRADIENT_FLOOD_COPIES_SENT);
      broadcast(Medium.RADIO, current.withCost(advertisedCost));
      if (sendCount < MAX_SEND_COUNT) {
        timer.scheduleAt(nowUs + REPEAT_INTERVAL_US + context.getRandom().nextLong(JITTER_US));
      }
    }
    if (isFirst) {
      entries.values().removeIf(entry -> entry.tick() != current.tick());
      expiryUs = nowUs + LIFETIME_US;
      if (current.source() == context.getDeviceId()) {
        resendListener.accept(current.sequence());
      }
    }
  }

  /**
   * Most nodes stay silent in the flood, so it leaves each with few and poor candidates. Beacons
   * add the others.
   */
  private void appendCost(Medium medium, List<Message> beacon) {
    int cost = context.getNowUs() < expiryUs ? computeCost(true) : NO_PATH;
    if (medium == Medium.RADIO && flood != null && cost != NO_PATH) {
      beacon.add(flood.withCost(cost));
    }
  }

  private void broadcast(Medium medium, CostFlood copy) {
    link.broadcast(medium, TrafficClass.VIDEO_SIGNAL, copy, context.getNowUs() + QUEUE_LIFETIME_US);
  }
}
