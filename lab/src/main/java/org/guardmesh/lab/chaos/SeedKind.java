package org.guardmesh.lab.chaos;

/** What a chaos seed tests. */
public enum SeedKind {
  /** Every promise, under random requests and faults. */
  FAULTS,
  /** The loss order and the absence of collapse; see {@link LoadSweep}. */
  LOAD,
  /** Every promise, under a random crisis and faults; see {@link ChaosCrisis}. */
  CRISIS;

  /** Returns the kind of {@code seed} in a campaign that has all of them. */
  static SeedKind select(long seed) {
    return switch (Math.floorMod(seed, 20)) {
      case 0 -> LOAD;
      case 10 -> CRISIS;
      default -> FAULTS;
    };
  }
}
