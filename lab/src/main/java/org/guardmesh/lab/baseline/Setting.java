package org.guardmesh.lab.baseline;

import java.util.Locale;

/** A tunable parameter of the baselines. docs/reference/baselines.md lists the defaults. */
enum Setting {
  /** The interval between hellos. */
  HELLO_MS(20, 60_000),
  /** The hello intervals of silence after which a link is lost. */
  HOLD_HELLOS(2, 16),
  /** The share of hellos, in percent, that a link must deliver to be used. */
  MIN_LINK_PERCENT(0, 100),
  /** The interval between topology control messages, originator messages or join queries. */
  UPDATE_MS(100, 600_000),
  /**
   * How long OLSR still advertises a neighbor that no longer selects it. It shortens outages in a
   * small venue, but in the stadium only costs airtime, so the default is 0
   * (journal/design/baselines.md).
   */
  SELECTOR_HOLD_MS(0, 600_000),
  /** The longest time for which a control message waits to be aggregated with others. */
  CONTROL_JITTER_MS(0, 10_000),
  /** The longest random delay before flooded data is rebroadcast. */
  DATA_JITTER_MS(0, 10_000),
  /**
   * The MPRs that must cover each two-hop neighbor (RFC 3626, section 16); 0 selects E-CDS in SMF,
   * and every node in ODMRP.
   */
  MPR_COVERAGE(0, 4),
  /** How long a join reply keeps a node in ODMRP's forwarding group. */
  FORWARDER_HOLD_MS(100, 600_000),
  /** The cost of adding a forwarder, where a lossless hop costs 100. */
  FORWARDER_PENALTY(0, 10_000),
  /** A link costs more if its mean received power is below minus this value. */
  WEAK_SIGNAL_DBM(0, 128),
  /**
   * The interval at which a node chooses its upstream neighbor, and the silence that it reacts to.
   */
  RECOVERY_MS(100, 60_000),
  /** The mean delay before a forwarder's repair request, and between its repetitions. */
  REPAIR_MS(1, 10_000),
  /** The same for a member that does not forward, and so delays nobody else. */
  LEAF_REPAIR_MS(1, 10_000),
  /** How long a missing packet is requested; 0 turns repair off. */
  REPAIR_TIMEOUT_MS(0, 1_500),
  /** The interval between keyframes. */
  KEYFRAME_MS(100, 60_000),
  /** The highest video layer that is sent. */
  MAX_LAYER(0, 2);

  final int min;
  final int max;

  Setting(int min, int max) {
    this.min = min;
    this.max = max;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
