package org.guardmesh.node.evidence.export;

import static org.guardmesh.node.evidence.export.SourceUploads.TOLERANCE_US;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;

/**
 * The transit time that all backlogs of a boot may share, which makes each of its clips late.
 *
 * @param estimateUs by the source's wall clock, or 0 if the round trips rule that value out
 */
record SharedDelay(long estimateUs, long maxUs) {
  static final SharedDelay NONE = new SharedDelay(0, 0);

  /** On a congested path: 8 s on an uplink, and 1 s on each of several radio hops. */
  static final long MAX_CONGESTED_TRANSIT_US = 15_000_000;

  /**
   * A backlog's arrival, less the transit time that faster backlogs have measured.
   *
   * @param wallDelayUs the remaining transit time, if both wall clocks agree
   */
  record Arrival(Backlog backlog, long timeUs, long measuredDelayUs, long wallDelayUs) {}

  /**
   * Returns {@link #NONE} if a round trip, or the agreement of the two wall clocks, shows that one
   * of {@code arrivals} was prompt. {@code storedTimesUs} has the time at which each clip was first
   * stored.
   */
  static SharedDelay compute(List<Arrival> arrivals, Map<ClipId, Long> storedTimesUs) {
    long maxUs = MAX_CONGESTED_TRANSIT_US;
    long downloadUs = Long.MAX_VALUE;
    long wallDelayUs = Long.MAX_VALUE;
    ClipId offeredId = null;
    for (Arrival arrival : arrivals) {
      Long storedUs = storedTimesUs.get(offeredId);
      if (offeredId != null && storedUs != null && isAnswer(arrival, offeredId, storedUs)) {
        maxUs = Math.min(maxUs, arrival.timeUs - arrival.measuredDelayUs - storedUs);
      }
      Backlog.Offer offer = arrival.backlog.offer();
      if (offer != null && !offer.id().equals(offeredId)) {
        offeredId = offer.id();
        Long downloadedUs = storedTimesUs.get(offeredId);
        if (downloadedUs != null && downloadedUs >= arrival.timeUs) {
          downloadUs = Math.min(downloadUs, downloadedUs - arrival.timeUs);
        }
      }
      if (arrival.wallDelayUs >= -TOLERANCE_US) {
        wallDelayUs = Math.min(wallDelayUs, arrival.wallDelayUs);
      }
    }
    if (Math.min(maxUs, wallDelayUs) <= TOLERANCE_US) {
      return NONE;
    }
    // A download takes a round trip too, but not that of its offer, so it is no bound.
    return new SharedDelay(wallDelayUs <= Math.min(maxUs, downloadUs) ? wallDelayUs : 0, maxUs);
  }

  /**
   * Returns whether the backlog was sent after the recorder had stored clip {@code id}. A source
   * lists a clip until its receipt, and repeats no offer within 2 s of a block request.
   */
  private static boolean isAnswer(Arrival arrival, ClipId id, long storedUs) {
    return arrival.timeUs >= storedUs
        && (arrival.timeUs - storedUs <= TOLERANCE_US
            || arrival.backlog.ranges().stream()
                .noneMatch(range -> range.contains(id) || range.first().equals(Backlog.UNLISTED)));
  }
}
