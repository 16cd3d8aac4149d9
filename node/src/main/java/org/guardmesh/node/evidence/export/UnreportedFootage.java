package org.guardmesh.node.evidence.export;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the footage that a device may hold, but could not report while it was out of contact. */
final class UnreportedFootage {
  /** A device that stays in contact for this long has offered what it captured. */
  private static final long OFFER_TIMEOUT_MS = 300_000;

  /** The same for emergency footage, whose offers have priority: 8 s, and two retries of 16 s. */
  private static final long EMERGENCY_OFFER_TIMEOUT_MS = 40_000;

  private UnreportedFootage() {}

  /**
   * Returns whether {@code sender} and the recorder were in contact for long enough to offer all
   * footage of its emergency from {@code startMs} to {@code endMs}. Only a report since {@code
   * startMs} shows that the sender knew of the recorder.
   */
  static boolean hasOfferedEmergencyFootage(
      RecordingIndex index, int sender, long startMs, long endMs) {
    long reportMs = index.getUploads(sender).getBacklogUs() / 1000;
    long fromMs = Math.min(reportMs, endMs);
    long toMs = endMs + EMERGENCY_OFFER_TIMEOUT_MS;
    return reportMs >= startMs
        && fromMs >= index.getStartMs()
        && !index.history.mayLackUploadsFrom(fromMs)
        && index.isObserved(sender, fromMs, toMs);
  }

  /** Returns a pending row, or null if the recording accounts for that period of {@code device}. */
  static Timeline.@Nullable Row findWarning(
      RecordingIndex index, int device, ExportSelection selection) {
    long backlogUs = index.getUploads(device).getBacklogUs();
    long reportMs = backlogUs == Long.MIN_VALUE ? 0 : backlogUs / 1000;
    long endMs = Math.min(selection.toMs(), index.getEndMs());
    for (ContactHistory.Outage outage : index.contacts.listOutages(device)) {
      boolean mayContinue = index.contacts.mayContinue(outage);
      long returnMs = mayContinue ? ContactHistory.NOT_ENDED : outage.endMs();
      if (reportMs < Math.min(endMs, outage.detectedMs())
          && outage.endMs() >= selection.fromMs()
          && returnMs > index.getEndMs() - ContactHistory.CATCH_UP_MS
          && index.measureContactMs(device, endMs, outage.startMs()) < OFFER_TIMEOUT_MS) {
        long startMs = Math.max(selection.fromMs(), reportMs);
        return Timeline.Row.createNote(
            startMs > 0 ? startMs : outage.startMs() > 0 ? outage.startMs() : endMs,
            endMs,
            Timeline.PENDING,
            device,
            outage.holder(),
            "the device may hold footage that it has not reported: "
                + describeOutage(outage, mayContinue, index.clock));
      }
    }
    return null;
  }

  /**
   * Returns a gap row if {@code device} was out of contact, and may have first reported and
   * uploaded that period in a later part of the recording that is damaged or missing.
   */
  static Timeline.@Nullable Row findDamageWarning(
      RecordingIndex index, int device, ExportSelection selection) {
    for (Timeline.Row damage : index.history.getDamageRows()) {
      long reportMs =
          index.getUploads(device).findPreviousBacklogUs(1000 * damage.startMs()) / 1000;
      long startMs = Math.max(selection.fromMs(), Math.max(reportMs, index.getStartMs()));
      // Damage without a duration is the end of the recording, which may be a write in progress.
      if (damage.startMs() < damage.endMs()
          && startMs < selection.toMs()
          && selection.toMs() < damage.startMs()
          && !index.isObserved(device, startMs, damage.startMs() - 1)
          && index.measureContactMs(device, selection.toMs(), damage.startMs())
              < OFFER_TIMEOUT_MS) {
        return Timeline.Row.createNote(
            startMs,
            selection.toMs(),
            Timeline.GAP,
            device,
            index.findHolder(device, selection.toMs()),
            "footage that the device uploaded later may be lost: " + damage.detail());
      }
    }
    return null;
  }

  /** Returns the other devices that may have fallen silent in the period, or shortly before it. */
  static List<Integer> listSilencedDevices(RecordingIndex index, ExportSelection selection) {
    return index.contacts.listOutages().stream()
        .filter(outage -> outage.device() != index.recorder)
        .filter(
            outage ->
                outage.startMs() + OFFER_TIMEOUT_MS > index.getStartMs()
                    && selection.overlaps(outage.startMs(), findRelevanceEndMs(index, outage)))
        .map(ContactHistory.Outage::device)
        .toList();
  }

  /** A device that was in contact when a recorder's gap began may have been so until its end. */
  private static long findRelevanceEndMs(RecordingIndex index, ContactHistory.Outage outage) {
    return index.history.getRows().stream()
        .filter(row -> row.event().equals(Timeline.GAP))
        .filter(row -> row.startMs() <= outage.startMs() + AlertSelector.MAX_UNNOTICED_DELAY_MS)
        .mapToLong(Timeline.Row::endMs)
        .reduce(outage.startMs() + OFFER_TIMEOUT_MS, Math::max);
  }

  /**
   * Returns a pending row for a {@code device} that could not be asked, unless it reported after
   * the period or roll call had time to miss it.
   */
  static Timeline.@Nullable Row findUnaskedWarning(
      RecordingIndex index, int device, ExportSelection selection) {
    long reportMs = index.getUploads(device).getBacklogUs() / 1000;
    if (selection.toMs()
        < Math.max(reportMs, index.getEndMs() - AlertSelector.MAX_UNNOTICED_DELAY_MS)) {
      return null;
    }
    long endMs = Math.min(selection.toMs(), index.getEndMs());
    return Timeline.Row.createNote(
        Math.max(selection.fromMs(), Math.max(reportMs, index.getStartMs())),
        endMs,
        Timeline.PENDING,
        device,
        index.findHolder(device, endMs),
        "the device may hold footage that it has not reported: no working recorder could ask it");
  }

  private static String describeOutage(
      ContactHistory.Outage outage, boolean mayContinue, RecordingClock clock) {
    if (!mayContinue) {
      return "it was out of contact until "
          + Timeline.formatTime(clock.toWallTimeMs(outage.endMs()));
    }
    return outage.startMs() == 0
        ? "it is out of contact"
        : "it has been out of contact since "
            + Timeline.formatTime(clock.toWallTimeMs(outage.startMs()));
  }
}
