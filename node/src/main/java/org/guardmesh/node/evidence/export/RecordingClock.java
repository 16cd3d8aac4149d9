package org.guardmesh.node.evidence.export;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.jspecify.annotations.Nullable;

/**
 * Joins the monotonic clocks of a recorder's runs into one recording time, in microseconds, which
 * no step of its wall clock affects. It follows one reading of the recording.
 */
final class RecordingClock {
  private static final long WALL_TOLERANCE_MS = 20;

  /** The wall time less the recording time, from each recording time at which that changed. */
  private final TreeMap<Long, Long> wallOffsetsMs = new TreeMap<>();

  private @Nullable EvidenceRecord previous;
  private long runOffsetUs;

  /** Returns the recording time of the next record. */
  long advance(EvidenceRecord record) {
    if (previous != null && record.type() == EvidenceRecord.RecordType.START) {
      long downtimeUs = 1000 * Math.max(0, record.wallTimeMs() - previous.wallTimeMs());
      runOffsetUs += previous.clockUs() + downtimeUs - record.clockUs();
    }
    previous = record;
    long timeUs = record.clockUs() + runOffsetUs;
    if (wallOffsetsMs.isEmpty()
        || Math.abs(record.wallTimeMs() - toWallTimeMs(timeUs)) > WALL_TOLERANCE_MS) {
      wallOffsetsMs.put(timeUs, record.wallTimeMs() - timeUs / 1000);
    }
    return timeUs;
  }

  long toWallTimeMs(long timeUs) {
    Map.Entry<Long, Long> offset = wallOffsetsMs.floorEntry(timeUs);
    return timeUs / 1000
        + Objects.requireNonNullElse(offset, wallOffsetsMs.firstEntry()).getValue();
  }
}
