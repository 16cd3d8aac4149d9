package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Requests of one kind, by device and subject {@code S} (a source or a talkgroup). */
final class RequestLog<S, R extends Request> {
  private final Map<Integer, Map<S, List<R>>> requestsByDevice = new HashMap<>();
  private final List<R> requests = new ArrayList<>();

  /** Starts a request, unless the device has one in force for {@code subject}. */
  void open(int device, S subject, Supplier<R> factory) {
    R latest = getLatest(device, subject);
    if (latest == null || !latest.isOpen()) {
      R request = factory.get();
      requests.add(request);
      requestsByDevice
          .computeIfAbsent(device, unused -> new HashMap<>())
          .computeIfAbsent(subject, unused -> new ArrayList<>())
          .add(request);
    }
  }

  void close(int device, S subject, double timeMs) {
    R latest = getLatest(device, subject);
    if (latest != null && latest.isOpen()) {
      latest.endMs = timeMs;
    }
  }

  void closeAll(int device, double timeMs) {
    for (S subject : requestsByDevice.getOrDefault(device, Map.of()).keySet()) {
      close(device, subject, timeMs);
    }
  }

  @Nullable R getLatest(int device, S subject) {
    List<R> matches = getRequests(device, subject);
    return matches.isEmpty() ? null : matches.get(matches.size() - 1);
  }

  /** Returns the time in which {@code device} had a request for {@code subject} in force. */
  Spans getSpans(int device, S subject) {
    return getRequests(device, subject).stream()
        .map(Request::getSpan)
        .reduce(Spans.EMPTY, Spans::union);
  }

  /** Returns every request, in order of start. */
  List<R> getRequests() {
    return requests;
  }

  List<R> getRequests(int device, S subject) {
    return requestsByDevice.getOrDefault(device, Map.of()).getOrDefault(subject, List.of());
  }
}
