package org.guardmesh.core.service.location;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.ReceptionTally;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.jspecify.annotations.Nullable;

/** The ranges and adverts of the devices that the radio has heard lately. */
final class NeighborRanges {
  private static final double MAX_SILENCE_S = 9;
  private static final Comparator<RangeEstimator> BY_RANGE =
      Comparator.comparingDouble(RangeEstimator::getLogRange);

  private final LinkLayer link;
  private final Map<Integer, RangeEstimator> estimatorsById = new HashMap<>();
  private final List<RangeEstimator> sorted = new ArrayList<>();

  NeighborRanges(LinkLayer link) {
    this.link = link;
    // A guard who walks past is heard before the handshake, and a replay is one outlier.
    link.registerReplaySafe(LocationAdvert.TYPE, this::onAdvert);
  }

  /** Takes the last {@code elapsedS} of measurements. Returns the neighbors, nearest first. */
  List<RangeEstimator> update(double elapsedS, double utilization) {
    RangeEstimator.Step step = RangeEstimator.Step.of(elapsedS);
    sorted.forEach(estimator -> estimator.applyStep(step));
    for (Neighbor neighbor : link.getRadioEntries()) {
      ReceptionTally tally = neighbor.getTally();
      boolean isHeard = tally.getBeaconCount() > 0 || !Float.isNaN(tally.getMeanSignalDbm());
      RangeEstimator estimator = isHeard ? findOrAddEstimator(neighbor.getId()) : null;
      if (estimator != null) {
        // After a pause of this process, the tally holds frames from before it.
        if (elapsedS <= MAX_SILENCE_S) {
          estimator.addTally(step, tally, neighbor.getBeaconIntervalUs() / 1e6);
        }
        tally.reset();
      }
    }
    sorted.removeIf(
        estimator ->
            estimator.getSilenceS() > MAX_SILENCE_S
                && estimatorsById.remove(estimator.deviceId, estimator));
    sorted.forEach(estimator -> estimator.updateRange(utilization));
    sorted.sort(BY_RANGE);
    return sorted;
  }

  /** Returns the IDs of the nearest neighbors, in ascending order. */
  List<Integer> listNearestIds() {
    List<Integer> ids = new ArrayList<>();
    int count = Math.min(sorted.size(), ReportedPosition.MAX_HEARD_BY_COUNT);
    sorted.subList(0, count).forEach(estimator -> ids.add(estimator.deviceId));
    ids.sort(null);
    return ids;
  }

  private void onAdvert(Neighbor sender, LocationAdvert advert) {
    RangeEstimator estimator =
        sender.getMedium() == Medium.RADIO ? findOrAddEstimator(sender.getId()) : null;
    if (estimator != null) {
      estimator.advert = advert;
      estimator.isAdvertNew = true;
    }
  }

  private @Nullable RangeEstimator findOrAddEstimator(int deviceId) {
    RangeEstimator estimator = estimatorsById.get(deviceId);
    Member member = estimator == null ? link.getRoster().findMember(deviceId) : null;
    if (member != null) {
      estimator = new RangeEstimator(deviceId, member.post());
      estimatorsById.put(deviceId, estimator);
      sorted.add(estimator);
    }
    return estimator;
  }
}
