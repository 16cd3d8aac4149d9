package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The meters, admission and termination in a closed loop, with flows that obey the cutoff. */
class NeighborhoodTest {
  private static final long STEP_US = 100_000;
  private static final double CAPACITY = 0.5;
  private static final double OVERLOAD_DELAY_US = 100_000;

  private static final class Neighborhood {
    private final Termination termination = new Termination();
    private final Map<FlowMeter, Double> baseShares = new LinkedHashMap<>();
    private Cutoffs cutoffs = Cutoffs.NONE;
    private double load;
    private long nowUs;

    FlowMeter addFlow(FlowClass flowClass, double baseShare) {
      long rank = FlowRank.create(flowClass, baseShares.size(), 1);
      FlowMeter flow = new FlowMeter(rank, rank < FlowRank.FIRST_VIDEO ? 0 : FlowRank.MAX_LAYER);
      baseShares.put(flow, baseShare);
      return flow;
    }

    int getLevel(FlowMeter flow) {
      int maxLevel = flow.isVoice() ? FlowRank.BASE_LEVEL : FlowRank.MAX_LEVEL;
      return Math.min(maxLevel, FlowRank.getGrantedLevel(flow.getRank(), cutoffs.getSendCutoff()));
    }

    /**
     * Returns the mean load. Chunks wait {@code overloadDelayUs} while the load exceeds the
     * capacity.
     */
    double run(int stepCount, double overloadDelayUs) {
      double loadSum = 0;
      for (int step = 0; step < stepCount; step++) {
        nowUs += STEP_US;
        load = 0;
        baseShares.forEach(this::send);
        baseShares
            .keySet()
            .forEach(flow -> flow.update(cutoffs.getSendCutoff(), load / CAPACITY, STEP_US, nowUs));
        List<FlowMeter> flows = new ArrayList<>(baseShares.keySet());
        double delayUs = load > CAPACITY ? overloadDelayUs : 0;
        flows.stream()
            .filter(flow -> delayUs > 0 && !flow.isVoice() && getLevel(flow) > 0)
            .forEach(FlowMeter::onLateChunk);
        long admission =
            AdmissionPlanner.findCutoff(
                flows,
                new AdmissionPlanner.Budget(CAPACITY, 0.7 * CAPACITY, 0, delayUs, 0, false),
                cutoffs.termination());
        termination.update(flows, new ChannelState(load, 0, delayUs), admission, nowUs);
        cutoffs = new Cutoffs(admission, termination.getCutoff());
        loadSum += load;
      }
      return loadSum / stepCount;
    }

    private void send(FlowMeter flow, double baseShare) {
      for (int level = FlowRank.BASE_LEVEL; level <= getLevel(flow); level++) {
        int layer = FlowRank.getLayer(level);
        double share = layer == 0 ? baseShare : layer * baseShare / FlowRank.SLICE_COUNT;
        flow.charge(layer, false, share * STEP_US, nowUs);
        load += share;
      }
    }
  }

  @Property(seed = "1", tries = 60)
  void overloadSettlesNearTheCapacityAndSparesVoice(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Neighborhood neighborhood = new Neighborhood();
    FlowMeter oldest = neighborhood.addFlow(FlowClass.BASE, 0.05);
    for (int count = 4 + random.nextInt(44); count > 0; count--) {
      neighborhood.addFlow(FlowClass.BASE, random.nextDouble(0.03, 0.06));
    }
    FlowMeter voice = neighborhood.addFlow(FlowClass.VOICE, 0.03);
    neighborhood.run(100, OVERLOAD_DELAY_US);

    assertThat(neighborhood.run(100, OVERLOAD_DELAY_US)).isBetween(2 * CAPACITY / 3, CAPACITY);
    assertThat(neighborhood.getLevel(oldest)).isPositive();
    assertThat(neighborhood.getLevel(voice)).isPositive();
  }

  @Test
  void bestFeedIsAdmittedBeyondTheEstimate() {
    Neighborhood neighborhood = new Neighborhood();
    FlowMeter best = neighborhood.addFlow(FlowClass.BASE, 1.8 * CAPACITY);
    FlowMeter second = neighborhood.addFlow(FlowClass.BASE, 0.05);

    neighborhood.run(50, 0);

    assertThat(neighborhood.cutoffs.admission()).isBetween(best.getRank() + 1, second.getRank());
  }

  @Test
  void loadBetweenTheThresholdsRefusesProbesAndTerminatesNothing() {
    Neighborhood neighborhood = new Neighborhood();
    List<FlowMeter> feeds =
        IntStream.range(0, 9)
            .mapToObj(index -> neighborhood.addFlow(FlowClass.BASE, 0.05))
            .toList();

    neighborhood.run(100, 0);

    assertThat(feeds).allMatch(feed -> neighborhood.getLevel(feed) == FlowRank.BASE_LEVEL);
    assertThat(neighborhood.cutoffs.admission())
        .isBetween(feeds.get(6).getRank(), feeds.get(8).getRank());
  }

  @Test
  void estimateWithoutDelayTerminatesNothing() {
    Neighborhood neighborhood = new Neighborhood();
    IntStream.range(0, 20).forEach(index -> neighborhood.addFlow(FlowClass.BASE, 0.05));

    neighborhood.run(100, 0);

    assertThat(neighborhood.cutoffs.termination()).isEqualTo(FlowRank.NO_CUTOFF);
  }

  @Test
  void emergencyFeedDisplacesTheNewestRoutineOne() {
    Neighborhood neighborhood = new Neighborhood();
    List<FlowMeter> feeds =
        IntStream.range(0, 4)
            .mapToObj(index -> neighborhood.addFlow(FlowClass.BASE, 0.11))
            .toList();
    neighborhood.run(50, 0);

    FlowMeter emergency = neighborhood.addFlow(FlowClass.EMERGENCY_BASE, 0.11);
    neighborhood.run(50, OVERLOAD_DELAY_US);

    assertThat(neighborhood.getLevel(emergency)).isEqualTo(FlowRank.BASE_LEVEL);
    assertThat(feeds).extracting(neighborhood::getLevel).containsExactly(1, 1, 1, 0);
  }

  @Test
  void noCutoffRefusesAnEmergencyCall() {
    assertThat(new Cutoffs(0, 0).admission())
        .isGreaterThan(FlowRank.create(FlowClass.EMERGENCY_VOICE, FlowRank.MAX_START, 0xffff));
  }
}
