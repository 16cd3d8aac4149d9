package org.guardmesh.node.evidence;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.platform.NodeContext;

/**
 * Asks uploading devices for a backlog. A clip's offer can be seconds late, which only a faster
 * backlog of its boot shows.
 */
final class ClockRequests {
  /** Two clocks drift apart by 0.15 s at most in this time. */
  private static final long REQUEST_INTERVAL_US = 600_000_000;

  private static final long MAX_PROMPT_ANSWER_US = 500_000;

  /** The delays of the repeats after a slow answer, or none. */
  private static final long[] RETRY_DELAYS_US = {15_000_000, 60_000_000, 240_000_000, 960_000_000};

  /** Asks {@code source} for its backlog, and tells {@code callback} whether it has answered. */
  interface BacklogRequester {
    void requestBacklog(int source, Consumer<Boolean> callback);
  }

  private static final class Request {
    final long bootId;
    final long createdUs;
    int retryCount;
    long dueUs = Long.MAX_VALUE;

    Request(long bootId, long createdUs) {
      this.bootId = bootId;
      this.createdUs = createdUs;
    }
  }

  private final NodeContext context;

  /** The last request to each source. */
  private final Map<Integer, Request> requests = new HashMap<>();

  private BacklogRequester requester = (source, callback) -> {};

  ClockRequests(NodeContext context) {
    this.context = context;
  }

  void setRequester(BacklogRequester newRequester) {
    requester = newRequester;
  }

  void onClipStored(int source, long bootId) {
    Request last = requests.get(source);
    long nowUs = context.getNowUs();
    if (last == null || last.bootId != bootId || nowUs - last.createdUs > REQUEST_INTERVAL_US) {
      Request request = new Request(bootId, nowUs);
      requests.put(source, request);
      sendRequest(source, request);
    }
  }

  /** Repeats at most one request, so that these never displace the requests of an export. */
  void repeatDueRequests() {
    long nowUs = context.getNowUs();
    requests.entrySet().stream()
        .filter(entry -> entry.getValue().dueUs <= nowUs)
        .findFirst()
        .ifPresent(entry -> sendRequest(entry.getKey(), entry.getValue()));
  }

  private void sendRequest(int source, Request request) {
    long sentUs = context.getNowUs();
    request.dueUs = Long.MAX_VALUE;
    requester.requestBacklog(
        source,
        isAnswered -> {
          boolean isPrompt = isAnswered && context.getNowUs() - sentUs <= MAX_PROMPT_ANSWER_US;
          if (!isPrompt && request.retryCount < RETRY_DELAYS_US.length) {
            request.dueUs = sentUs + RETRY_DELAYS_US[request.retryCount++];
          }
        });
  }
}
