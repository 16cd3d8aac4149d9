package org.guardmesh.core.airtime;

import java.util.function.DoubleSupplier;
import java.util.function.LongToDoubleFunction;
import org.guardmesh.core.platform.NodeContext;

/**
 * A stream's two bottlenecks as its source sees them: the radio around it, and the path to command.
 * Both are decided before the first frame, from headroom that is already known.
 */
public final class SourceAdmission {
  /** A feed that fits by less than this would probably be stopped at the next fault. */
  private static final double SAFETY_MARGIN = 0.035;

  private final NodeContext context;
  private final RadioAirtime airtime;
  private final VenueFeeds feeds;
  private final DoubleSupplier pathHeadroom;
  private final FlowController treeController = createController(this::getTreeHeadroom);
  private final FlowController pathController = createController(this::getPathHeadroom);
  private final Flow tree = new Flow(FlowRank.NO_CUTOFF);
  private final Flow path = new Flow(FlowRank.NO_CUTOFF);
  private boolean isStoppedInJam;
  private boolean isOffloaded;

  /** {@code pathHeadroom} supplies the least {@link RadioAirtime#getFeedHeadroom} on the path. */
  public SourceAdmission(NodeContext context, RadioAirtime airtime, DoubleSupplier pathHeadroom) {
    this.context = context;
    this.airtime = airtime;
    this.pathHeadroom = pathHeadroom;
    feeds = airtime.getFeeds();
  }

  /** Returns the state around the source, without which nobody gets the stream. */
  public FlowState getTreeState() {
    return tree.state;
  }

  /** Returns the state of the push to command. */
  public FlowState getPathState() {
    return path.state;
  }

  /** Decides on a stream of {@code rank}, and on its path only if {@code isCommandBound}. */
  public void request(long rank, boolean isCommandBound) {
    // A refusal says nothing about a pin or an emergency.
    if (FlowRank.isPromoted(tree.getRank(), rank) && isStopped()) {
      release();
    }
    tree.setRank(rank);
    path.setRank(rank);
    if (!isCommandBound && path.state.isAdmitted()) {
      pathController.release(path);
    }
    airtime.updateIfDue();
    boolean isJammed = airtime.getMeter().isJammed();
    if (isStoppedInJam && !isJammed && airtime.getBaseLoad() < Thresholds.PAUSE_LOAD) {
      // The cause has gone, so the backoff no longer applies.
      release();
    }
    isStoppedInJam = isStopped() && (isStoppedInJam || isJammed);

    treeController.requestAdmission(tree, context.getNowUs());
    if (isCommandBound && !tree.state.isStopped()) {
      pathController.requestAdmission(path, context.getNowUs());
    }
  }

  /** Applies a forwarder's stop: of the whole stream if {@code isTree}, or else of its push. */
  public void onRemoteLimit(boolean isTree) {
    if (isTree) {
      treeController.onRemoteLimit(tree, context.getNowUs());
      pathController.release(path);
    } else {
      pathController.onRemoteLimit(path, context.getNowUs());
    }
  }

  /** Sets whether a cell carries the push to command, which then has less need of the radio. */
  public void setOffloaded(boolean isOffloaded) {
    this.isOffloaded = isOffloaded;
  }

  /** Has the next {@link #request} decide anew. */
  public void release() {
    treeController.release(tree);
    pathController.release(path);
  }

  private boolean isStopped() {
    return tree.state.isStopped() || path.state.isStopped();
  }

  private FlowController createController(LongToDoubleFunction headroom) {
    return new FlowController(
        new Bottleneck() {
          @Override
          public double getHeadroom(long rank) {
            return headroom.applyAsDouble(rank);
          }

          @Override
          public boolean allowsEarlyRetry() {
            return !airtime.getMeter().isJammed();
          }

          @Override
          public int countWaitingBefore(long rank) {
            return feeds.countRefusedBefore(rank);
          }
        },
        Thresholds.SOURCE);
  }

  /** Nothing is gained by resuming a feed that nobody watches. */
  private double getTreeHeadroom(long rank) {
    return tree.state.isStopped() && FlowRank.getFlowClass(rank) == FlowClass.UNREQUESTED_BASE
        ? -1
        : airtime.getHeadroom(rank, tree.state.isShed()) - getReservedLoad(rank, false);
  }

  /** The path advertises its headroom for the last rank, to which the yielding feeds add. */
  private double getPathHeadroom(long rank) {
    return pathHeadroom.getAsDouble()
        + airtime.getMeter().getStartAllowance(rank, path.state.isShed())
        + feeds.countYieldingTo(rank) * CongestionMeter.FEED_LOAD
        - getReservedLoad(rank, true)
        - (isOffloaded ? Thresholds.OFFLOAD_MARGIN : 0);
  }

  private double getReservedLoad(long rank, boolean isPath) {
    return feeds.sumUnmeasured(rank, isPath, context.getNowUs()) * airtime.getMeter().getStartLoad()
        + SAFETY_MARGIN;
  }
}
