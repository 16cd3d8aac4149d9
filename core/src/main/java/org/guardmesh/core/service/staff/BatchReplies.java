package org.guardmesh.core.service.staff;

import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;

/** Sends the assignments that a neighbor has fetched. */
final class BatchReplies {
  /** A broadcast also serves the neighbors that lack the same, but the radio does not retry it. */
  private static final double MIN_BROADCAST_DELIVERY = 0.7;

  private BatchReplies() {}

  static void sendBatches(
      LinkLayer link,
      Neighbor requester,
      TrafficClass trafficClass,
      List<AssignmentBatch> batches,
      long deadlineUs) {
    boolean isBroadcast =
        requester.getMedium() == Medium.RADIO
            && requester.getDeliveryRatio() >= MIN_BROADCAST_DELIVERY;
    for (AssignmentBatch batch : batches) {
      if (isBroadcast) {
        link.broadcast(Medium.RADIO, trafficClass, batch, deadlineUs);
      } else {
        link.unicast(requester, trafficClass, batch, deadlineUs);
      }
    }
  }
}
