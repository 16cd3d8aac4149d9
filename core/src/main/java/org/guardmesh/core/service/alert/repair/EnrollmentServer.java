package org.guardmesh.core.service.alert.repair;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.TokenBucket;

/**
 * Answers the requests of {@link EnrollmentFetcher}. A flood is forwarded before it is verified, so
 * a request can precede this node's own copy of the enrollment, and is then deferred.
 */
final class EnrollmentServer {
  /** With a whole update in each reply, this is under 2% of the airtime. */
  private static final int REPLY_RATE_PER_S = 20;

  /** One broadcast answers the requests that were queued at the time. */
  private static final long MIN_REPEAT_INTERVAL_US = 100_000;

  private static final long LIFETIME_US = 2_000_000;
  private static final int MAX_DEFERRED_COUNT = 256;

  private record Request(Neighbor sender, int deviceId) {}

  private record Broadcast(int updateIndex, long timeUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Directory directory;
  private final TokenBucket replyBudget = new TokenBucket(REPLY_RATE_PER_S, REPLY_RATE_PER_S);
  private final Map<Request, Long> deadlinesByDeferredRequest = new LinkedHashMap<>();
  private final Map<Medium, Broadcast> lastBroadcasts = new EnumMap<>(Medium.class);

  EnrollmentServer(NodeContext context, LinkLayer link, Directory directory) {
    this.context = context;
    this.link = link;
    this.directory = directory;
    link.registerReplaySafe(EnrollmentRequest.TYPE, this::onRequest);
    link.addRemovalListener(
        neighbor ->
            deadlinesByDeferredRequest.keySet().removeIf(held -> held.sender().equals(neighbor)));
  }

  /** Answers the deferred requests whose enrollment has arrived, and drops the expired ones. */
  void answerDeferredRequests() {
    deadlinesByDeferredRequest.values().removeIf(deadlineUs -> deadlineUs <= context.getNowUs());
    List<Request> requests = new ArrayList<>(deadlinesByDeferredRequest.keySet());
    for (Request request : requests) {
      VenueUpdate update = directory.findEnrollmentUpdate(request.deviceId());
      if (update != null) {
        deadlinesByDeferredRequest.remove(request);
        sendReply(request.sender(), update);
      }
    }
  }

  private void onRequest(Neighbor sender, EnrollmentRequest request) {
    // A node that knows its updates to be of a second history offers none.
    if (directory.getRoster().isSecondHistory()) {
      return;
    }
    deadlinesByDeferredRequest.put(
        new Request(sender, request.deviceId()), context.getNowUs() + LIFETIME_US);
    answerDeferredRequests();
    if (deadlinesByDeferredRequest.size() > MAX_DEFERRED_COUNT) {
      deadlinesByDeferredRequest.remove(deadlinesByDeferredRequest.keySet().iterator().next());
    }
  }

  private void sendReply(Neighbor requester, VenueUpdate update) {
    long nowUs = context.getNowUs();
    Medium medium = requester.getMedium();
    Broadcast last = lastBroadcasts.get(medium);
    boolean isDuplicate =
        last != null
            && last.updateIndex() == update.getIndex()
            && nowUs < last.timeUs() + MIN_REPEAT_INTERVAL_US;
    if (isDuplicate || !replyBudget.tryTake(1, nowUs)) {
      return;
    }
    EnrollmentReply reply = new EnrollmentReply(update);
    if (medium == Medium.UPLINK) {
      link.unicast(requester, TrafficClass.ALERT, reply, nowUs + LIFETIME_US);
    } else {
      lastBroadcasts.put(medium, new Broadcast(update.getIndex(), nowUs));
      link.broadcast(medium, TrafficClass.ALERT, reply, nowUs + LIFETIME_US);
    }
  }
}
