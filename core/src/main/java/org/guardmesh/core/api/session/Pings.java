package org.guardmesh.core.api.session;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.routing.PingApi;

/** Matches ping replies to the requests that wait for them. */
public final class Pings {
  private static final int MAX_PENDING_COUNT = 256;

  /** Above every sequence that a client can give its one-way probes. */
  private static final long FIRST_SEQUENCE = 1L << 53;

  /** A ping's answer. */
  public record Reply(long roundTripUs, int hopCount) {}

  private record Request(int target, long sentUs, Consumer<Optional<Reply>> callback) {}

  private final PingApi ping;
  private final LongSupplier clockUs;
  private final Map<Long, Request> requests = new HashMap<>();
  private long nextSequence = FIRST_SEQUENCE;

  Pings(PingApi ping, LongSupplier clockUs) {
    this.ping = ping;
    this.clockUs = clockUs;
  }

  /** Sends a ping, and returns the task that the caller runs at its timeout. */
  public Runnable send(int target, Consumer<Optional<Reply>> callback) throws RefusedException {
    if (requests.size() == MAX_PENDING_COUNT) {
      throw new RefusedException(
          "rate_limit", MAX_PENDING_COUNT + " pings are waiting for a reply");
    }
    long sequence = nextSequence++;
    Request request = new Request(target, clockUs.getAsLong(), callback);
    ping.sendPing(target, sequence, new byte[0], true);
    requests.put(sequence, request);
    return () -> {
      if (requests.remove(sequence) != null) {
        callback.accept(Optional.empty());
      }
    };
  }

  void onReply(int target, long sequence, int hopCount) {
    Request request = requests.get(sequence);
    if (request != null && request.target() == target) {
      requests.remove(sequence);
      request
          .callback()
          .accept(Optional.of(new Reply(clockUs.getAsLong() - request.sentUs(), hopCount)));
    }
  }
}
