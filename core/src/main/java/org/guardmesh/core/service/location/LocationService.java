package org.guardmesh.core.service.location;

import java.util.List;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * This device's position: the better of a client's fix and the estimate from its radio neighbors.
 * See docs/internals/positioning.md.
 */
public final class LocationService {
  private static final long UPDATE_INTERVAL_US = 1_000_000;

  /** An emergency triggers an update, unless the last one is newer than this. */
  private static final long MIN_UPDATE_INTERVAL_US = 100_000;

  /** The pages mark older positions as stale. */
  public static final long MAX_FRESH_AGE_MS = 120_000;

  /** The handheld's page sets a fix every 10 s. */
  private static final long MAX_ANCHOR_FIX_AGE_MS = 15_000;

  /** The assumed radius of a fix that states none. */
  private static final int DEFAULT_FIX_RADIUS_M = 5;

  /** The estimate trails a walking guard by this time, because the ranges are averages. */
  private static final double LAG_S = 1.5;

  /** Above this, collisions move an estimate that has no signal strength. */
  private static final double MAX_STEADY_UTILIZATION = 0.75;

  private final NodeContext context;
  private final LinkLayer link;
  private final NeighborRanges ranges;
  private final VelocityEstimator velocityEstimator = new VelocityEstimator();
  private final Timer timer;
  private Runnable updateListener = () -> {};
  private @Nullable Locator locator;
  private @Nullable LocationAdvert advert;
  private long updatedUs;

  // Each position has its age at the time beside it.
  private @Nullable ReportedPosition estimate;
  private long estimateUs;
  private @Nullable ReportedPosition fix;
  private long fixUs;

  private Velocity velocity = Velocity.ZERO;
  private boolean isEstimateSteady = true;

  public LocationService(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    ranges = new NeighborRanges(link);
    timer = context.createTimer(this::onTimer);
    updatedUs = context.getNowUs();
    if (context.getConfig().media().contains(Medium.RADIO)) {
      link.addBeaconSource(this::appendAdvert);
      timer.scheduleAt(updatedUs + UPDATE_INTERVAL_US);
    }
  }

  /** Sets the listener that runs after each periodic update. */
  public void setUpdateListener(Runnable listener) {
    updateListener = listener;
  }

  public void setFix(ReportedPosition position) {
    fix = position;
    fixUs = context.getNowUs();
  }

  /** Returns this device's position with its present age, or null if it has never had one. */
  public @Nullable ReportedPosition findPosition() {
    ReportedPosition agedFix = fix == null ? null : fix.addAge(getElapsedMs(fixUs));
    ReportedPosition agedEstimate = findEstimate();
    if (agedFix == null || agedEstimate == null) {
      return agedFix == null ? agedEstimate : agedFix;
    }
    boolean isFixBetter =
        agedFix.radiusM() == 0
            ? agedFix.ageMs() <= Math.max(MAX_FRESH_AGE_MS, agedEstimate.ageMs())
            : computeAgedRadiusM(agedFix) <= agedEstimate.radiusM();
    return isFixBetter ? agedFix : agedEstimate;
  }

  /** Returns the velocity that belongs to the present estimate. */
  public Velocity getVelocity() {
    return velocity;
  }

  /** Returns whether a change of the estimate means that this device has moved. */
  public boolean isEstimateSteady() {
    return isEstimateSteady;
  }

  /** Returns {@code draft} with a new estimate, if it is an emergency without a client's fix. */
  public Draft locateDraft(Draft draft) {
    ReportedPosition given = draft.position();
    if (draft.kind() != Kind.ALERT
        || !draft.isEmergency()
        || (given != null && !given.isFromMesh())
        || estimate == null) {
      return draft;
    }
    if (context.getNowUs() - updatedUs >= MIN_UPDATE_INTERVAL_US) {
      updateEstimate();
    }
    return draft.withPosition(findEstimate());
  }

  /** An estimate that is no longer renewed widens at walking speed. */
  private @Nullable ReportedPosition findEstimate() {
    if (estimate == null) {
      return null;
    }
    ReportedPosition aged = estimate.addAge(getElapsedMs(estimateUs));
    return estimateUs == updatedUs
        ? aged
        : new ReportedPosition(
            aged.position(), aged.source(), aged.ageMs(), computeAgedRadiusM(aged), aged.heardBy());
  }

  private void onTimer() {
    updateEstimate();
    updateListener.run();
  }

  private void updateEstimate() {
    long nowUs = context.getNowUs();
    double utilization = Math.min(1, link.getLoadMonitor().getUtilization());
    List<RangeEstimator> neighbors = ranges.update((nowUs - updatedUs) / 1e6, utilization);
    updatedUs = nowUs;
    timer.scheduleAt(nowUs + UPDATE_INTERVAL_US);
    Member self = link.getRoster().findMember(context.getDeviceId());
    if (self == null || self.role().isFixedRadio()) {
      advert = self == null ? null : LocationAdvert.createAtPost(0);
      return;
    }
    if (locator == null || !locator.getPost().equals(self.post())) {
      locator = new Locator(self.post());
    }
    locator.update(neighbors, utilization);
    isEstimateSteady = utilization <= MAX_STEADY_UTILIZATION || Locator.hasSignal(neighbors);
    Position point = locator.findPosition();
    velocity = point == null ? Velocity.ZERO : velocityEstimator.addSample(nowUs / 1e6, point);
    if (point != null && self.role() == Role.GUARD) {
      estimate = createEstimate(point, locator.getRadiusM());
      estimateUs = nowUs;
    }
    advert = selectAdvert(locator.createAdvert());
  }

  private ReportedPosition createEstimate(Position point, double radiusM) {
    return new ReportedPosition(
        new Position(
            PointCodec.roundCoordinate(point.xM() + LAG_S * velocity.xMps()),
            PointCodec.roundCoordinate(point.yM() + LAG_S * velocity.yMps()),
            point.level()),
        ReportedPosition.MESH_SOURCE,
        0,
        Velocity.roundRadius(radiusM + LAG_S * velocity.getSpeedMps() / 2),
        ranges.listNearestIds());
  }

  /** A fresh fix makes an anchor of a device that is not one already. */
  private @Nullable LocationAdvert selectAdvert(@Nullable LocationAdvert fromMesh) {
    ReportedPosition position = fromMesh != null && fromMesh.isAnchor() ? null : findPosition();
    return position != null && !position.isFromMesh() && position.ageMs() <= MAX_ANCHOR_FIX_AGE_MS
        ? new LocationAdvert(0, position.position(), computeAgedRadiusM(position))
        : fromMesh;
  }

  private void appendAdvert(Medium medium, List<Message> beacon) {
    if (medium == Medium.RADIO && advert != null) {
      beacon.add(advert);
    }
  }

  private long getElapsedMs(long sinceUs) {
    return (context.getNowUs() - sinceUs) / 1000;
  }

  private static int computeAgedRadiusM(ReportedPosition position) {
    int radiusM = position.radiusM() == 0 ? DEFAULT_FIX_RADIUS_M : position.radiusM();
    return Velocity.roundRadius(radiusM + Velocity.WALKING_SPEED_MPS * position.ageMs() / 1e3);
  }
}
