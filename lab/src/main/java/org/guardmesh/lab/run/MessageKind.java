package org.guardmesh.lab.run;

/**
 * The messages between the coordinator and a shard, and between two hosts' arbiters. Times are
 * microseconds; devices are 16-bit IDs.
 */
enum MessageKind {
  /**
   * Shard or arbiter: its shard or host index (32 bits), and the fingerprint of its scenario, seed
   * and hosts (32 bits).
   */
  JOIN,
  /** Coordinator: the reason for refusing a join as text. */
  ABORT,
  /** Shard: its own clock. Coordinator: that value again, then the coordinator's clock. */
  CLOCK,
  /** Shard: all of its processes are loaded and wait for their boot. */
  STANDBY,
  /** Coordinator: every arbiter is listening. Shard: its host's arbiter has reached all others. */
  CONNECT,
  /** Coordinator: its clock at time 0 of the scenario. */
  START,
  /** Shard: its clock, and one history event as JSON. */
  EVENT,
  /** Shard: a time before which it records no more events. */
  WATERMARK,
  /** Shard: whether frames were lost (8 bits), and the text of an {@link OverloadWarning}. */
  WARNING,
  /** Shard: its {@link ShardResult}, as JSON. */
  RESULT,
  /** Arbiter: a {@link Submission}. */
  SUBMISSION,
  /** Arbiter: an {@link AirFrame}. */
  AIR_FRAME,
  /** First host's arbiter: its lag, the shard (32 bits), the receiver, and a {@link Submission}. */
  DELIVERY,
  /** Arbiter: device and power state. */
  POWER,
  /** Arbiter: nothing, once a second. */
  HEARTBEAT
}
