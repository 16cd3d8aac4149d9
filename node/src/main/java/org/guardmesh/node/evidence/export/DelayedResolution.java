package org.guardmesh.node.evidence.export;

import java.util.Objects;
import java.util.stream.Stream;
import org.guardmesh.node.evidence.export.AlertSelector.DatedAlert;

/** Estimates the end of an incident whose resolution has only an upper bound in time. */
final class DelayedResolution {
  private DelayedResolution() {}

  /**
   * Returns the time after which media is no part of {@code incident}, or {@link Long#MAX_VALUE}.
   * The resolver's clock decides the margin, but only the resolution's upper bound, or routine
   * footage of the alert's sender, ends the incident itself.
   */
  static long estimateEndMs(RecordingIndex index, DatedAlert incident, DatedAlert resolution) {
    if (resolution.isPrecise()) {
      return Long.MAX_VALUE;
    }
    SourceUploads resolver = index.getUploads(resolution.alert().sender());
    BootClocks.Bounds bounds =
        resolver.bootClocks.findBounds(resolution.alert(), resolution.receivedMs());
    long estimateMs =
        bounds != null
            ? bounds.plausibleLatestMs()
            : resolver.clockErrors.listErrorsMs(resolution.receivedMs()).stream()
                .map(errorMs -> resolution.alert().createdAtMs() + errorMs)
                .reduce(
                    AlertSelector.getUncorrectedMs(resolution.alert(), resolution.receivedMs()),
                    Math::max);
    long latestMs = resolution.latestMs();
    if (incident.alert().isEmergency()) {
      // A clip that ended just before the alert can have been offered as routine.
      long afterMs = Math.max(estimateMs, incident.latestMs() + AlertSelector.MARGIN_MS);
      SourceUploads sender = index.getUploads(incident.alert().sender());
      latestMs = Math.min(latestMs, sender.findRoutineFootageMs(afterMs));
    }
    // Without a sign of a delay, an early estimate more likely comes from a slow clock.
    boolean isDelayed =
        latestMs < resolution.receivedMs() - AlertSelector.MAX_UNNOTICED_DELAY_MS
            || isInOutage(index, resolution, estimateMs);
    return isDelayed && estimateMs >= incident.earliestMs()
        ? Math.max(latestMs, estimateMs + AlertSelector.MARGIN_MS)
        : Long.MAX_VALUE;
  }

  /** Returns whether an outage explains a delay from {@code estimateMs} to the arrival. */
  private static boolean isInOutage(RecordingIndex index, DatedAlert resolution, long estimateMs) {
    long receivedMs = resolution.receivedMs();
    return (estimateMs < index.getStartMs()
            && receivedMs <= index.getStartMs() + AlertSelector.MAX_UNNOTICED_DELAY_MS)
        || Stream.of(
                index.history.findOutageStartMs(receivedMs),
                index.contacts.findOutageStartMs(resolution.alert().sender(), receivedMs))
            .filter(Objects::nonNull)
            .anyMatch(startMs -> startMs <= estimateMs);
  }
}
