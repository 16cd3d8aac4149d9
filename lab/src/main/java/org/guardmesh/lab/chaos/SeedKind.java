package org.guardmesh.lab.chaos;

/** What a chaos seed tests. */
public enum SeedKind {
  /** Every promise, under random requests and faults. */
  FAULTS,
  /** The loss order and the absence of collapse; see {@link LoadSweep}. */
  LOAD;

  private static final int LOAD_INTERVAL_SEEDS = 20;

  /** Returns the kind of {@code seed} in a campaign that has both. */
  static SeedKind select(long seed) {
    return seed % LOAD_INTERVAL_SEEDS == 0 ? LOAD : FAULTS;
  }
}
