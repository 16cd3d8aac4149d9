package org.guardmesh.core.routing.gradient;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/** This node's {@link AnypathCost}, smoothed over beacons and raised by unanswered parts. */
public final class AnypathGradient {
  /** A link's predicted odds of loss are multiplied by this, because hidden senders add to them. */
  private static final double LOSS_ODDS_FACTOR = 8;

  private static final double MAX_DELIVERY = 0.9;
  // The loss that a link's cost level stands for.
  private static final double BEST_LOSS = 0.08;
  private static final double LOSS_PER_LEVEL = 0.04;

  /** Each beacon moves the cost this much, unless it jumps by more than half a transmission. */
  private static final double GAIN = 0.5;

  /** A lossy link drops out of the gradient for a beacon or two. */
  private static final long HOLD_US = 2_000_000;

  /** A standby forwards only after retries, so it advertises this much more than its cost. */
  private static final int STANDBY_COST = 2 * AnypathCost.UNIT;

  private static final long FAILING_AGE_US = 800_000;
  private static final int PENALTY_STEP = AnypathCost.UNIT / 4;
  private static final int MAX_PENALTY = 2 * AnypathCost.UNIT;
  private static final double PENALTY_DURATION_US = 2_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final BooleanSupplier isCommand;
  private final LongSupplier pathAgeUs;
  private final AnypathCost candidates = new AnypathCost();
  private int cost = CommandGradient.NO_PATH;
  private long confirmedUs = Timer.DISTANT_PAST_US;
  private double candidateCount;
  private boolean isStandby;
  private int penalty;
  private long penaltyUs = Timer.DISTANT_PAST_US;

  AnypathGradient(
      NodeContext context, LinkLayer link, BooleanSupplier isCommand, LongSupplier pathAgeUs) {
    this.pathAgeUs = pathAgeUs;
    this.context = context;
    this.link = link;
    this.isCommand = isCommand;
  }

  /** Returns this node's cost over the radio, or {@link CommandGradient#NO_PATH}. */
  public int getCost() {
    return isCommand.getAsBoolean() ? 0 : Math.min(CommandGradient.NO_PATH, cost + getPenalty());
  }

  /** Returns how many closer neighbors are expected to receive a broadcast. */
  public double getCandidateCount() {
    return candidateCount;
  }

  /**
   * Raises the cost for a while, because the links to closer neighbors are worse than measured. In
   * a chain, that would only turn parts back.
   */
  public void onPartUnanswered() {
    if (getCandidateCount() > 0 && link.getNeighbors(Medium.RADIO).size() > 2) {
      penalty = Math.min(MAX_PENALTY, getPenalty() + PENALTY_STEP);
      penaltyUs = context.getNowUs();
    }
  }

  /**
   * Returns whether command is probably cut off: parts go unanswered, and its ticks have stopped.
   */
  public boolean isFailing() {
    return getPenalty() > MAX_PENALTY / 2 && pathAgeUs.getAsLong() > FAILING_AGE_US;
  }

  /** Returns whether enough peers forward the parts that this node receives. */
  public boolean isStandby() {
    return isStandby;
  }

  /** Returns the cost without the penalty for unanswered parts. */
  public int getPathCost() {
    return isCommand.getAsBoolean() ? 0 : cost;
  }

  /** The penalty is left out, or each round would add up those of a whole path. */
  int getAdvertisedCost() {
    return Math.min(CommandGradient.NO_PATH, getPathCost() + (isStandby ? STANDBY_COST : 0));
  }

  void setStandby(boolean isStandby) {
    this.isStandby = isStandby;
  }

  /** Returns the cost through the adverts from {@code minRound} on. */
  int compute(AdvertTable adverts, CommandTicks ticks, long minRound) {
    candidates.clear();
    long nowUs = context.getNowUs();
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      GradientAdvert advert = adverts.find(neighbor, minRound);
      if (advert != null && !ticks.isStale(advert, nowUs)) {
        int linkCost = neighbor.getStableCost();
        if (linkCost != CommandGradient.NO_PATH) {
          candidates.add(advert.anypathCost(), predictDelivery(linkCost));
        }
      }
    }
    return candidates.compute();
  }

  /** Moves the cost towards {@code sample}, which the last {@link #compute} has returned. */
  void update(int sample) {
    long nowUs = context.getNowUs();
    candidateCount = candidates.getCandidateCount();
    confirmedUs = sample == CommandGradient.NO_PATH ? confirmedUs : nowUs;
    if (sample != CommandGradient.NO_PATH || nowUs - confirmedUs >= HOLD_US) {
      cost =
          Math.abs(sample - cost) > AnypathCost.UNIT / 2
              ? sample
              : cost + (int) (GAIN * (sample - cost));
    }
  }

  /** Link costs double with every second level, from {@link Neighbor#UNIT_COST}. */
  private static double predictDelivery(int linkCost) {
    int doublingCount =
        Integer.numberOfLeadingZeros(Neighbor.UNIT_COST) - Integer.numberOfLeadingZeros(linkCost);
    double loss = BEST_LOSS + LOSS_PER_LEVEL * (2 * doublingCount + Integer.bitCount(linkCost) - 1);
    return MAX_DELIVERY * (1 - loss) / (1 - loss + LOSS_ODDS_FACTOR * loss);
  }

  private int getPenalty() {
    return (int)
        (penalty * Math.max(0, 1 - (context.getNowUs() - penaltyUs) / PENALTY_DURATION_US));
  }
}
