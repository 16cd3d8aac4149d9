package org.guardmesh.core.transport.tree.credit;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;

/**
 * How much of each chunk this node sends on the radio unasked, as a multiple of the chunk's size.
 * Each request that the node answers raises it, and it falls ever faster while there are none. It
 * therefore follows what the neighbors lack, and a forwarder that nobody needs stops by itself.
 */
final class Credit {
  private static final double GAIN = 0.45;
  private static final double MAX = 1.75;

  /** A neighbor that lacks more of a chunk has had an outage, which says little about the next. */
  private static final double MAX_DEFICIT = 0.4;

  /** A hop of a branch has no other supplier beside it, so it sends a parity symbol too. */
  private static final double BRANCH = 1.3;

  /** The fall for each base chunk. Overload adds to it, or losses would feed themselves. */
  private static final double DECAY = 0.022;

  private static final double OVERLOAD_DECAY = 0.1;

  /** The fall grows by its first value with each this many chunks without a request. */
  private static final double ACCELERATION_COUNT = 6;

  /** After a prune, a chunk is sent with this share, so that any remaining neighbor asks. */
  private static final double PROBE_SHARE = 0.5;

  private static final int MAX_REQUESTER_COUNT = 4;

  /** The neighbors whose requests most recently raised the credit, oldest first. */
  private final List<Neighbor> requesters = new ArrayList<>(0);

  private double value;
  private int quietCount;
  private int probeCount = -1;

  double get() {
    return value;
  }

  /** Returns the share of the next chunk to send. */
  double getShare() {
    return probeCount < 0 ? value : Math.min(value, PROBE_SHARE);
  }

  /**
   * Records an answer to a neighbor that lacked the share {@code deficit} of a chunk.
   *
   * @param overload 0 on a channel with room, and 1 on an overloaded one
   */
  void onAnswer(Neighbor requester, double deficit, double overload) {
    addRequester(requester);
    value = Math.min(MAX, value + GAIN * Math.min(MAX_DEFICIT, deficit) * (1 - overload / 2));
  }

  /** Records a request from a neighbor that depends on this node alone. */
  void onBranch(Neighbor requester) {
    addRequester(requester);
    value = Math.max(value, BRANCH);
  }

  void clear() {
    value = 0;
  }

  /** Records a base chunk, which lowers the credit by {@code scale} times the usual fall. */
  void onChunk(double overload, double scale) {
    double decay = scale * (DECAY + OVERLOAD_DECAY * overload);
    value =
        probeCount >= 1 ? 0 : Math.max(0, value - decay * (1 + quietCount++ / ACCELERATION_COUNT));
    probeCount += probeCount < 0 ? 0 : 1;
  }

  /**
   * Records that a requester has left. The credit ends at once only if that was the last one and a
   * viewer has left. Otherwise a neighbor that never had to ask may depend on it, which a probe
   * shows.
   */
  void onPrune(Neighbor neighbor, boolean isFinal) {
    if (requesters.remove(neighbor) && (isFinal || requesters.isEmpty())) {
      value = isFinal && requesters.isEmpty() ? 0 : value;
      probeCount = Math.max(0, probeCount);
    }
  }

  private void addRequester(Neighbor requester) {
    if (value == 0) {
      requesters.clear();
    }
    requesters.remove(requester);
    requesters.add(requester);
    if (requesters.size() > MAX_REQUESTER_COUNT) {
      requesters.remove(0);
    }
    quietCount = 0;
    probeCount = -1;
  }
}
