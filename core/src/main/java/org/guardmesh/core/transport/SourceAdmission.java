package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.AdmissionController;
import org.guardmesh.core.airtime.CongestionMeter;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.message.Announcement;

/** A stream's two reservations at its source: around the source, and on the path to command. */
final class SourceAdmission {
  /** Below this load, the jam during which a stream was refused has ended. */
  private static final double IDLE_LOAD = 0.3;

  /** For this long after a jam, a forwarder whose meter lags may still stop the stream. */
  private static final long JAM_RECOVERY_US = 3_000_000;

  /** The path's headroom arrives late, so only this many stopped feeds may return on it early. */
  private static final int MAX_EARLY_RETURN_COUNT = 2;

  /** A path of up to this cost lies within the feed's tree, so it adds little load. */
  private static final int MAX_LOCAL_PATH_COST = 7 * AnypathCost.UNIT / 2;

  /** A routine feed that fits by less than this would probably be stopped at the next fault. */
  private static final double SAFETY_MARGIN = 0.035;

  private final RadioAirtime airtime;
  private final CommandGradient gradient;
  private final Reservations reservations;
  private final StreamTable streams;
  private final AdmissionController tree = new AdmissionController();
  private final AdmissionController path = new AdmissionController();
  private long jammedUs = Timer.DISTANT_PAST_US;

  SourceAdmission(
      RadioAirtime airtime,
      CommandGradient gradient,
      Reservations reservations,
      StreamTable streams) {
    this.airtime = airtime;
    this.gradient = gradient;
    this.reservations = reservations;
    this.streams = streams;
  }

  boolean hasPathReservation() {
    return path.isAdmitted();
  }

  Announcement.Refusal getRefusal() {
    return tree.isRefused()
        ? Announcement.Refusal.ALL
        : path.isRefused() ? Announcement.Refusal.COMMAND : Announcement.Refusal.NONE;
  }

  boolean hasJamEnded(long nowUs) {
    return nowUs - jammedUs < JAM_RECOVERY_US
        && airtime.getBaseLoad() < IDLE_LOAD
        && !airtime.getMeter().isJammed();
  }

  /** Decides on a stream of {@code rank}, and on its path only if {@code isCommandBound}. */
  void reserve(long rank, boolean isCommandBound, long nowUs) {
    if (!isCommandBound && path.isAdmitted()) {
      path.release();
    }
    if (tree.isAdmitted() && (path.isAdmitted() || !isCommandBound)) {
      return;
    }
    airtime.updateIfDue();
    CongestionMeter meter = airtime.getMeter();
    jammedUs = getRefusal() != Announcement.Refusal.NONE && meter.isJammed() ? nowUs : jammedUs;
    int waitingCount = streams.countRefusedBefore(rank);
    if (waitingCount >= MAX_EARLY_RETURN_COUNT) {
      path.requireFullHeadroom();
    }
    if (hasJamEnded(nowUs)) {
      tree.endHold();
      path.endHold();
      waitingCount = 0;
    }

    double allowance = meter.getAllowance(rank);
    double treeHeadroom = meter.getHeadroom(rank) + allowance;
    double pathHeadroom = 1;
    // A pin or an emergency takes its airtime from routine feeds, which the terminator stops.
    if (FlowRank.getFlowClass(rank).compareTo(FlowClass.BASE) >= 0) {
      treeHeadroom -= getReservedLoad(reservations.getCount(nowUs));
      if (hasLongMeshPath()) {
        pathHeadroom =
            gradient.getPathHeadroom().getHeadroom()
                + allowance
                - getReservedLoad(reservations.getCommandBoundCount(nowUs));
      }
    }
    tree.update(staysSuspended(rank) ? -1 : treeHeadroom, waitingCount, nowUs);
    if (isCommandBound && !tree.isRefused()) {
      path.update(pathHeadroom, waitingCount, nowUs);
    }
  }

  private double getReservedLoad(double startingFeedCount) {
    return startingFeedCount * airtime.getMeter().getStartLoad() + SAFETY_MARGIN;
  }

  /** Stops the whole stream if {@code isTree}, and otherwise only its push to command. */
  void terminate(boolean isTree, long nowUs) {
    if (isTree) {
      tree.terminate(nowUs);
      path.release();
    } else {
      path.terminate(nowUs);
    }
  }

  /** Has the next {@link #reserve} decide anew. */
  void release() {
    tree.release();
    path.release();
  }

  /** Nothing is gained by resuming a feed that nobody wants, or one that a jam would stop again. */
  private boolean staysSuspended(long rank) {
    return tree.isRefused()
        && (FlowRank.getFlowClass(rank) == FlowClass.UNREQUESTED_BASE
            || (airtime.getMeter().isJammed() && streams.countFeedsBefore(rank) > 0));
  }

  private boolean hasLongMeshPath() {
    return gradient.getBestPath() == CommandPath.MESH
        && gradient.getAnypath().getCost() > MAX_LOCAL_PATH_COST;
  }
}
