package org.guardmesh.lab.capacity;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Device;

/** The trials of a roster with {@code addedRadios}. */
public record Capacity(List<Device> addedRadios, int feedCount, List<Trial> trials) {
  double getMeanServedCount() {
    return trials.stream().mapToInt(Trial::servedCount).average().orElseThrow();
  }

  /** Returns whether at most one feed is missed for each three trials. */
  boolean isSufficient() {
    int missedCount = trials.stream().mapToInt(trial -> feedCount - trial.servedCount()).sum();
    return 3 * missedCount <= trials.size();
  }

  long countRadios(Role role) {
    return addedRadios.stream().filter(radio -> radio.role() == role).count();
  }

  public Trial getWorstTrial() {
    return Collections.min(trials, Comparator.comparingInt(Trial::servedCount));
  }
}
