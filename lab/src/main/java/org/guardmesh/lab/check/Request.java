package org.guardmesh.lab.check;

/** A camera, viewing or button press, from its start event to its end event or a crash. */
class Request {
  final int device;
  final double startMs;

  /** Infinite while the request is in force. */
  double endMs = Double.POSITIVE_INFINITY;

  String refusalReason = "no reply";

  Request(int device, double startMs) {
    this.device = device;
    this.startMs = startMs;
  }

  final boolean isOpen() {
    return endMs == Double.POSITIVE_INFINITY;
  }

  final Spans getSpan() {
    return Spans.of(startMs, endMs);
  }

  final void reportUnserved(Findings findings, String subject) {
    findings.addUnserved(
        Unserved.UNSERVED_REQUESTS,
        "device %d requested %s at %.1f s: %s",
        device,
        subject,
        startMs / 1000,
        refusalReason);
  }
}
