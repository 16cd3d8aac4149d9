package org.guardmesh.core.airtime;

/**
 * The loads and times by which flows are admitted, paused and stopped. A radio's <i>load</i> is the
 * mesh's share of the airtime that foreign traffic leaves. See journal/design/flow-controller.md.
 */
final class Thresholds {
  /** Voice that is overdue on a quieter channel has a poor link, and no pause helps it. */
  static final double PAUSE_LOAD = 0.3;

  /** Video is admitted up to this load. Hidden senders make a mesh collapse not far above. */
  static final double VIDEO_LIMIT = 0.37;

  /** Late chunks stop a flow from this load on. */
  static final double LATE_LOAD = 0.42;

  /** Voice is admitted up to this load, because short frames are less exposed to hidden senders. */
  static final double VOICE_LIMIT = 0.47;

  /** Feeds are stopped from this load on, even if nothing is late yet. */
  static final double OVERLOAD = 0.58;

  /** The same for talkers. */
  static final double VOICE_OVERLOAD = 0.7;

  /** The venue's oldest feeds are admitted up to this much above {@link #VIDEO_LIMIT}. */
  static final double MAX_ALLOWANCE = 0.45;

  /** They are stopped at most this much above the other feeds' loads. */
  static final double MAX_TOLERANCE = 0.33;

  /** They keep this share of that tolerance while voice suffers. */
  static final double LATE_VOICE_TOLERANCE_SHARE = 0.6;

  /** Speech up to this load needs no margin. */
  static final double LIGHT_SPEECH_LOAD = 0.08;

  /**
   * Speech expires at a lower load than video, so feeds leave this much more for each unit of it.
   */
  static final double SPEECH_MARGIN_FACTOR = 1.2;

  static final double MAX_SPEECH_MARGIN = 0.13;

  /** A waiting flow needs this much headroom, so that it does not start in a dip of the load. */
  static final double RESUME_MARGIN = 0.08;

  /** A flow that was stopped once may lack this much. Most overloads are a fault's keyframes. */
  static final double RETRY_TOLERANCE = 0.12;

  /** A feed leaves a cell only for a path with this much more headroom than a start needs. */
  static final double OFFLOAD_MARGIN = 0.15;

  /** A longer pause would expire video, so it counts as a stop. Any pause expires voice. */
  static final long MAX_PAUSE_US = 750_000;

  /**
   * The timing of one kind of bottleneck.
   *
   * @param settlingUs the time until the bottleneck shows the effect of a stop
   * @param minHoldUs the least duration of a stop, which doubles while stops recur
   * @param slotUs how long a waiting flow needs headroom, for each position in the start queue
   */
  record Timing(long settlingUs, long minHoldUs, long maxHoldUs, long slotUs) {}

  /** A forwarder resumes a flow before its source does, which has the backoff and the queue. */
  static final Timing RADIO = new Timing(900_000, 1_000_000, 1_000_000, 0);

  static final Timing SOURCE = new Timing(0, 1_000_000, 4_000_000, 200_000);

  /** The capacity of a receiver or a downlink is unknown, and each retry disturbs other feeds. */
  static final Timing FEED_QUEUE = new Timing(1_000_000, 4_000_000, 32_000_000, 4_000_000);

  /** A report reaches a talker in this time, and the talker has the backoff. */
  static final Timing VOICE_QUEUE = new Timing(400_000, 400_000, 400_000, 0);

  /** A stop reaches a source through a choked cell, and shows at the relay, in this time. */
  static final Timing CELL = new Timing(2_000_000, 4_000_000, 32_000_000, 0);

  private Thresholds() {}
}
