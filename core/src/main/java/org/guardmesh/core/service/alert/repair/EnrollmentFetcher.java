package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;

/**
 * Fetches the enrollment of a record's unknown sender ahead of the other venue updates, which
 * arrive in order at a limited rate. It buffers the record's bundle meanwhile. Repair fetches a
 * bundle again that left the buffer unverified.
 */
final class EnrollmentFetcher {
  private static final long BUFFER_LIFETIME_US = 2_000_000;
  private static final int MAX_BUFFERED_COUNT = 32;

  /** Spreads the requests of the neighbors that received one frame. One reply serves them all. */
  private static final long CONTENTION_PER_NEIGHBOR_US = 1_000;

  private static final long RETRY_US = 250_000;
  private static final long UPLINK_RETRY_US = 1_000_000;
  private static final int MAX_REQUESTS_PER_ROUND = 4;

  private record BufferedBundle(Bundle bundle, Neighbor source, long deadlineUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Directory directory;
  private final BiConsumer<Neighbor, Bundle> bundleConsumer;
  private final EnrollmentServer server;
  private final Timer timer;

  /** Newest first. */
  private final ArrayDeque<BufferedBundle> buffer = new ArrayDeque<>(0);

  /** Passes each buffered bundle to {@code bundleConsumer} once all of its senders are known. */
  EnrollmentFetcher(
      NodeContext context,
      LinkLayer link,
      Directory directory,
      BiConsumer<Neighbor, Bundle> bundleConsumer) {
    this.context = context;
    this.link = link;
    this.directory = directory;
    this.bundleConsumer = bundleConsumer;
    this.server = new EnrollmentServer(context, link, directory);
    this.timer = context.createTimer(this::sendRequests);
    link.registerReplaySafe(EnrollmentReply.TYPE, (sender, reply) -> onReply(reply));
    link.addRemovalListener(neighbor -> buffer.removeIf(held -> held.source().equals(neighbor)));
  }

  /** Notes that {@code bundle} has a new record of an unknown sender. */
  void onUnknownSender(Bundle bundle, Neighbor source) {
    long nowUs = context.getNowUs();
    buffer.addFirst(new BufferedBundle(bundle, source, nowUs + BUFFER_LIFETIME_US));
    if (buffer.size() > MAX_BUFFERED_COUNT) {
      buffer.removeLast();
    }
    if (!timer.isPending()) {
      scheduleRequests(nowUs);
    }
  }

  private void onReply(EnrollmentReply reply) {
    directory.addEarlyEnrollments(reply.update());
    releaseBundles();
  }

  private void releaseBundles() {
    server.answerDeferredRequests();
    buffer.removeIf(held -> held.deadlineUs() <= context.getNowUs());
    List<BufferedBundle> released = new ArrayList<>();
    for (int remaining = buffer.size(); remaining > 0; remaining--) {
      BufferedBundle held = buffer.removeLast();
      if (listUnknownIds(held.bundle()).isEmpty()) {
        released.add(held);
      } else {
        buffer.addFirst(held);
      }
    }
    released.forEach(held -> bundleConsumer.accept(held.source(), held.bundle()));
  }

  private void sendRequests() {
    releaseBundles();
    long nowUs = context.getNowUs();
    long retryUs = RETRY_US;
    Set<Integer> requestedIds = new HashSet<>();
    for (BufferedBundle held : buffer) {
      for (int deviceId : listUnknownIds(held.bundle())) {
        if (requestedIds.size() < MAX_REQUESTS_PER_ROUND && requestedIds.add(deviceId)) {
          retryUs = held.source().getMedium() == Medium.UPLINK ? UPLINK_RETRY_US : retryUs;
          link.unicast(
              held.source(), TrafficClass.ALERT, new EnrollmentRequest(deviceId), nowUs + retryUs);
        }
      }
    }
    if (!requestedIds.isEmpty()) {
      scheduleRequests(nowUs + retryUs);
    }
  }

  private void scheduleRequests(long earliestUs) {
    long windowUs = CONTENTION_PER_NEIGHBOR_US * (1 + link.getNeighbors().size());
    timer.scheduleAt(earliestUs + context.getRandom().nextLong(windowUs));
  }

  private List<Integer> listUnknownIds(Bundle bundle) {
    List<Integer> unknownIds = new ArrayList<>();
    for (AlertRecord record : bundle.records()) {
      if (directory.findSigner(record.getId().getSender()) == null) {
        unknownIds.add(record.getId().getSender());
      }
    }
    return unknownIds;
  }
}
