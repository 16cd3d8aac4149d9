package org.guardmesh.lab.run;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Samples a host for its {@link OverloadMonitor}. It waits for no thread that can be overloaded.
 */
final class OverloadSampler {
  static final long PERIOD_MS = 250;

  private final SharedClock clock;
  private final Arbiter arbiter;
  private final List<Distributor> distributors;
  private final SocketDrops emulatorDrops = new SocketDrops();
  private final SocketDrops nodeDrops = new SocketDrops();

  OverloadSampler(SharedClock clock, Arbiter arbiter, List<Distributor> distributors) {
    this.clock = clock;
    this.arbiter = arbiter;
    this.distributors = distributors;
  }

  /** Needs the clock's epoch. The model stops at {@code endUs}, which is no lag. */
  OverloadMonitor.Sample takeSample(long endUs) {
    long timeUs = Math.min(clock.getTimeUs(), endUs);
    long servedUs = arbiter.getModelTimeUs();
    for (Distributor distributor : distributors) {
      servedUs = Math.min(servedUs, distributor.getOldestArrivalUs());
    }
    return new OverloadMonitor.Sample(
        timeUs,
        timeUs - servedUs,
        emulatorDrops.countDrops(collectPorts(Distributor::getEmulatorPorts)),
        nodeDrops.countDrops(collectPorts(Distributor::getNodePorts)),
        arbiter.listLostPeers());
  }

  private Set<Integer> collectPorts(Function<Distributor, Collection<Integer>> getter) {
    return distributors.stream()
        .map(getter)
        .flatMap(Collection::stream)
        .collect(Collectors.toSet());
  }
}
