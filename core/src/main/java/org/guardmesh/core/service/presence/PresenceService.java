package org.guardmesh.core.service.presence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.location.LocationService;
import org.guardmesh.core.transport.site.CommandSites;
import org.jspecify.annotations.Nullable;

/** Roll call: reports this device to command, and on a screen collects the reports. */
public final class PresenceService {
  /** Three reports fit in {@link Report#MAX_AGE_US}, with time for the longest path. */
  private static final long MEAN_INTERVAL_US = 6_000_000;

  /**
   * Health goes in two consecutive reports of this many, so that one may be lost, and in the next
   * report after a change of state. Any report then follows health by at most 33 s, so a device
   * that is in contact has health under 63 s old.
   */
  private static final int HEALTH_PERIOD = 7;

  /** The state of this device that only its driver knows. */
  public interface StatusSource {
    /** Returns whether a client is connected that shows alerts to a person. */
    boolean isPageOpen();

    DeviceHealth getHealth();
  }

  /**
   * What command knows of one device.
   *
   * @param silenceMs the time since the last evidence that the device was in contact
   * @param position its last position, if any, extrapolated to the present, with its current age
   * @param utilization the radio load around the device, 0 to 1
   * @param isPageOpen {@link StatusSource#isPageOpen} at the last contact
   * @param healthAgeMs the age of {@code health}, or null if it predates this screen's boot
   */
  public record Contact(
      int deviceId,
      long silenceMs,
      boolean isInContact,
      AlertApi.@Nullable ReportedPosition position,
      double utilization,
      boolean isPageOpen,
      @Nullable DeviceHealth health,
      @Nullable Long healthAgeMs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final ReportForwarder forwarder;
  private final SiteReporter siteReporter;
  private final ReportRouter reportRouter;
  private final BooleanSupplier hasOpenEmergency;
  private final LocationService location;
  private final PositionSelector positionSelector;
  private final Timer timer;
  private final ContactTable contactTable;
  private @Nullable StatusSource statusSource;
  private @Nullable DeviceHealth reportedHealth;
  private int reportsUntilHealth;

  public PresenceService(
      NodeContext context,
      LinkLayer link,
      CommandGradient gradient,
      RoutingService routing,
      CommandSites sites,
      LocationService location,
      Storage storage,
      BooleanSupplier hasOpenEmergency) {
    this.hasOpenEmergency = hasOpenEmergency;
    this.location = location;
    this.positionSelector = new PositionSelector(location);
    location.setUpdateListener(this::onLocationUpdated);
    this.contactTable = new ContactTable(context, storage);
    this.context = context;
    this.link = link;
    this.forwarder = new ReportForwarder(context, link, gradient, routing, this::collect);
    this.siteReporter =
        new SiteReporter(context, routing, sites, gradient.getLanMembers(), this::storeReport);
    this.reportRouter = new ReportRouter(routing.getRouter(), gradient, forwarder);
    this.timer = context.createTimer(this::submitOwnReport);
    timer.scheduleAt(context.getNowUs() + context.getRandom().nextLong(MEAN_INTERVAL_US));
  }

  /**
   * Sets a client's position of this device. Only the first 16 ASCII letters, digits, hyphens and
   * underscores of its source are kept.
   *
   * @throws IllegalArgumentException if a coordinate is not finite or the age is negative
   */
  public void setPosition(AlertApi.ReportedPosition position) {
    Position point = position.position();
    if (!Float.isFinite((float) point.xM()) || !Float.isFinite((float) point.yM())) {
      throw new IllegalArgumentException("position " + point + " is not finite");
    }
    if (position.ageMs() < 0) {
      throw new IllegalArgumentException("position ageMs " + position.ageMs() + " is negative");
    }
    String source = position.source().replaceAll("[^A-Za-z0-9_-]", "");
    source = source.substring(0, Math.min(source.length(), PositionUpdate.MAX_SOURCE_BYTES));
    long ageMs = Math.min(position.ageMs(), Integer.MAX_VALUE);
    location.setFix(
        new AlertApi.ReportedPosition(point, source, ageMs, position.radiusM(), List.of()));
  }

  /** Returns the position that this device reports, with its present age. */
  public AlertApi.@Nullable ReportedPosition findOwnPosition() {
    return location.findPosition();
  }

  public void setStatusSource(StatusSource source) {
    statusSource = source;
  }

  /** Returns, on a screen, every device that has ever reported to it, by ID. */
  public List<Contact> getContacts() {
    long nowUs = context.getNowUs();
    List<Contact> contacts = new ArrayList<>();
    for (Report report : contactTable.getReports()) {
      long silenceUs = nowUs - report.createdUs();
      contacts.add(
          new Contact(
              report.deviceId(),
              silenceUs / 1000,
              silenceUs < Report.MAX_AGE_US,
              contactTable.predictPosition(report),
              report.utilizationPercent() / 100.0,
              report.isPageOpen(),
              report.health(),
              contactTable.findHealthAgeMs(report.deviceId())));
    }
    contacts.sort(Comparator.comparingInt(Contact::deviceId));
    return contacts;
  }

  private void submitOwnReport() {
    long nowUs = context.getNowUs();
    long jitterUs = context.getRandom().nextLong(MEAN_INTERVAL_US / 5);
    timer.scheduleAt(nowUs + MEAN_INTERVAL_US * 9 / 10 + jitterUs);
    DeviceHealth health = statusSource == null ? null : selectHealth(statusSource.getHealth());
    Report report =
        createReport(
            positionSelector.selectPeriodic(hasOpenEmergency.getAsBoolean(), nowUs), health);
    forwarder.submit(report);
    reportRouter.submitOwnReport(report);
  }

  private void onLocationUpdated() {
    PositionUpdate position = positionSelector.selectUrgent(context.getNowUs());
    if (position != null) {
      forwarder.submit(createReport(position, null));
    }
  }

  private Report createReport(@Nullable PositionUpdate position, @Nullable DeviceHealth health) {
    int percent = (int) Math.round(100 * Math.min(1, link.getLoadMonitor().getUtilization()));
    boolean isPageOpen = statusSource != null && statusSource.isPageOpen();
    return new Report(
        context.getDeviceId(), context.getNowUs(), percent, position, isPageOpen, health);
  }

  /** Returns {@code health} if the next report is to carry it. */
  private @Nullable DeviceHealth selectHealth(DeviceHealth health) {
    if (--reportsUntilHealth > 0 && reportedHealth != null && reportedHealth.hasSameState(health)) {
      return reportsUntilHealth == 1 ? health : null;
    }
    reportedHealth = health;
    reportsUntilHealth = HEALTH_PERIOD;
    return health;
  }

  private void collect(Report report) {
    storeReport(report);
    siteReporter.submitReport(report);
  }

  private void storeReport(Report report) {
    if (context.getConfig().role() == Role.SCREEN) {
      contactTable.addReport(report);
    }
  }
}
