package org.guardmesh.node.evidence.export;

import org.jspecify.annotations.Nullable;

/** Finds the footage that a device may hold, but could not report while it was out of contact. */
final class UnreportedFootage {
  /** A device that stays in contact for this long has offered what it captured. */
  private static final long OFFER_TIMEOUT_MS = 300_000;

  private UnreportedFootage() {}

  /** Returns a pending row, or null if the recording accounts for that period of {@code device}. */
  static Timeline.@Nullable Row findWarning(
      RecordingIndex index, int device, ExportSelection selection) {
    long backlogUs = index.getUploads(device).getBacklogUs();
    long reportMs = backlogUs == Long.MIN_VALUE ? 0 : index.clock.toWallTimeMs(backlogUs);
    long endMs = Math.min(selection.toMs(), index.getEndMs());
    for (ContactHistory.Outage outage : index.contacts.listOutages(device)) {
      if (reportMs < Math.min(endMs, outage.detectedMs())
          && outage.startMs() - OFFER_TIMEOUT_MS < endMs
          && outage.endMs() >= selection.fromMs()
          && outage.endMs() > index.getEndMs() - ContactHistory.CATCH_UP_MS) {
        long startMs = Math.max(selection.fromMs(), reportMs);
        return Timeline.Row.createNote(
            startMs > 0 ? startMs : outage.startMs() > 0 ? outage.startMs() : endMs,
            endMs,
            Timeline.PENDING,
            device,
            outage.holder(),
            "the device may hold footage that it has not reported: " + describeOutage(outage));
      }
    }
    return null;
  }

  private static String describeOutage(ContactHistory.Outage outage) {
    if (outage.endMs() != ContactHistory.NOT_ENDED) {
      return "it was out of contact until " + Timeline.formatTime(outage.endMs());
    }
    return outage.startMs() == 0
        ? "it is out of contact"
        : "it has been out of contact since " + Timeline.formatTime(outage.startMs());
  }
}
