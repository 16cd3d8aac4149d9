package org.guardmesh.core.service.footage;

/**
 * What a recorder announces about itself.
 *
 * @param freeMib the disk space that the recording can still use
 */
public record RecorderStatus(State state, int freeMib) {
  /** Whether a recorder stores what it receives. The ordinal is the wire code. */
  public enum State {
    RECORDING,
    DISK_FULL,
    /** Writes fail for another cause, or are too slow. */
    DISK_ERROR,
    /** The recorder was shut down, or its announcements have stopped. */
    OFFLINE
  }
}
