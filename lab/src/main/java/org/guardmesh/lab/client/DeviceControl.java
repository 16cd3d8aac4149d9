package org.guardmesh.lab.client;

import org.guardmesh.lab.scenario.Disk;

/** The operations that a harness performs on devices. */
public interface DeviceControl {
  /**
   * Starts the node of a device that is down. The harness calls {@link
   * ScenarioDriver#connectClient} once the node answers its API.
   */
  void boot(int deviceId);

  /** Cuts a device's power and prepares its disk. The device can be paused, or already down. */
  void crash(int deviceId, Disk disk);

  /** Stops a running device's node. */
  void pause(int deviceId);

  void resume(int deviceId);

  /** Makes a device's appends fail until {@code endUs}, across restarts. */
  default void fillDisk(int deviceId, long endUs) {
    throw new UnsupportedOperationException("only a simulated disk can be filled");
  }

  /** Steps a device's wall clock, whether or not the device is running. */
  void stepWallClock(int deviceId, long stepMs);
}
