package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/** A recorder's requests to sources: for a report, or for the footage that an export awaits. */
public final class FootageRequester {
  private static final long RETRY_INTERVAL_US = 600_000;
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** A source forgets a request when it restarts, and may have been out of contact. */
  private static final long REPEAT_INTERVAL_US = 10_000_000;

  private static final long LIFETIME_US = 3_600_000_000L;

  /** Bounds the memory, and the repeats to about six small packets a second. */
  private static final int MAX_REQUEST_COUNT = 64;

  private static final class Request {
    final int source;
    final FootageRequest period;
    final long createdUs;

    /** Null once it has been called. */
    @Nullable Consumer<Boolean> callback;

    int attemptCount;
    long dueUs;

    Request(int source, FootageRequest period, long createdUs, Consumer<Boolean> callback) {
      this.source = source;
      this.period = period;
      this.createdUs = createdUs;
      this.callback = callback;
      dueUs = createdUs;
    }

    boolean hasPeriod() {
      return period.startAgeUs() >= period.endAgeUs();
    }

    FootageRequest createMessage(long nowUs) {
      long elapsedUs = nowUs - createdUs;
      return new FootageRequest(period.startAgeUs() + elapsedUs, period.endAgeUs() + elapsedUs);
    }

    void notifyCallback(boolean isAnswered) {
      Consumer<Boolean> waiting = callback;
      callback = null;
      if (waiting != null) {
        waiting.accept(isAnswered);
      }
    }
  }

  private final NodeContext context;
  private final UploadChannel channel;
  private final Timer timer;

  /** From oldest to newest. */
  private final List<Request> requests = new ArrayList<>();

  FootageRequester(NodeContext context, UploadChannel channel) {
    this.context = context;
    this.channel = channel;
    timer = context.createTimer(this::onTimer);
  }

  /**
   * Asks {@code source} for its backlog, which the archive then stores. {@code callback} learns
   * within 2.4 s whether it has answered.
   */
  public void requestBacklog(int source, Consumer<Boolean> callback) {
    addRequest(source, new FootageRequest(-1, 0), callback);
  }

  /**
   * Has {@code source} upload its clips between two ages with priority. The request repeats until
   * the source has none of them left, for an hour at most.
   */
  public void requestFootage(int source, long startAgeUs, long endAgeUs) {
    addRequest(source, new FootageRequest(startAgeUs, endAgeUs), isAnswered -> {});
  }

  private void addRequest(int source, FootageRequest period, Consumer<Boolean> callback) {
    if (requests.size() == MAX_REQUEST_COUNT) {
      requests.remove(0).notifyCallback(false);
    }
    requests.add(new Request(source, period, context.getNowUs(), callback));
    timer.scheduleNoLaterThan(context.getNowUs());
  }

  void onBacklog(int source, Backlog backlog) {
    for (Request request : new ArrayList<>(requests)) {
      if (request.source == source) {
        FootageRequest period = request.createMessage(context.getNowUs());
        if (backlog.ranges().stream()
            .noneMatch(range -> period.overlaps(range.startAgeUs(), range.endAgeUs()))) {
          requests.remove(request);
        }
        request.notifyCallback(true);
      }
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    for (Request request : new ArrayList<>(requests)) {
      if (request.dueUs <= nowUs) {
        if (request.attemptCount++ == MAX_ATTEMPT_COUNT) {
          request.notifyCallback(false);
        }
        boolean isWaiting = request.callback != null;
        if (!isWaiting && (!request.hasPeriod() || nowUs - request.createdUs > LIFETIME_US)) {
          requests.remove(request);
          continue;
        }
        channel.send(request.source, request.createMessage(nowUs), true);
        request.dueUs = nowUs + (isWaiting ? RETRY_INTERVAL_US : REPEAT_INTERVAL_US);
      }
      timer.scheduleNoLaterThan(request.dueUs);
    }
  }
}
