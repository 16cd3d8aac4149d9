package org.guardmesh.core.service.presence;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.SnapshotFile;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.location.CrowdMotion;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A screen's latest report of each device. It is stored, because a missing guard never repeats
 * their last position.
 */
final class ContactTable {
  private static final String FILE_PREFIX = "contacts-v1-";

  /** With the delay for each device, writes stay under 10 kB/s in a venue of any size. */
  private static final long MIN_WRITE_DELAY_US = 500_000;

  private static final long WRITE_DELAY_PER_DEVICE_US = 4_000;

  private final NodeContext context;
  private final SnapshotFile file;
  private final CrowdMotion crowdMotion = new CrowdMotion();
  private final Map<Integer, Report> reportsByDevice = new TreeMap<>();
  private final Map<Integer, Long> healthTimesUsByDevice = new TreeMap<>();

  ContactTable(NodeContext context, Storage storage) {
    this.context = context;
    Counters<PresenceCounter> counters = context.getCounters(PresenceCounter.class);
    this.file =
        new SnapshotFile(
            context,
            storage,
            FILE_PREFIX,
            this::encodeReports,
            () -> counters.increment(PresenceCounter.PRESENCE_STORAGE_FAILURES));
    file.setMergeListener(older -> restoreReports(new WireReader(older)));
    byte[] stored = file.load();
    if (stored.length > 0) {
      restoreReports(new WireReader(stored));
    }
  }

  /** Returns the reports in order of device ID. */
  Collection<Report> getReports() {
    return reportsByDevice.values();
  }

  /** Returns the age of a device's health, or null if none has arrived since this boot. */
  @Nullable Long findHealthAgeMs(int deviceId) {
    Long timeUs = healthTimesUsByDevice.get(deviceId);
    return timeUs == null ? null : (context.getNowUs() - timeUs) / 1000;
  }

  /** Returns where the device of {@code report} probably is now. */
  @Nullable ReportedPosition predictPosition(Report report) {
    long nowUs = context.getNowUs();
    PositionUpdate update = report.getPositionAt(nowUs);
    if (update == null) {
      return null;
    }
    long silenceMs = (nowUs - report.createdUs()) / 1000;
    double driftM = crowdMotion.estimateDriftM(update.position().position(), silenceMs, nowUs);
    return update.velocity().predictPosition(update.position(), silenceMs, driftM);
  }

  void addReport(Report report) {
    Report previous = reportsByDevice.get(report.deviceId());
    Report merged = reportsByDevice.merge(report.deviceId(), report, Report::merge);
    if (previous != null && previous.position() != null && merged.position() != null) {
      crowdMotion.addChange(
          previous.position().position(), merged.position().position(), context.getNowUs());
    }
    if (report.health() != null && report.health().equals(merged.health())) {
      healthTimesUsByDevice.merge(report.deviceId(), report.createdUs(), Math::max);
    }
    file.scheduleWrite(MIN_WRITE_DELAY_US + WRITE_DELAY_PER_DEVICE_US * reportsByDevice.size());
  }

  private byte[] encodeReports() {
    WireWriter writer = new WireWriter();
    writer.writeLong(context.getHost().getWallTimeMs());
    for (Report report : reportsByDevice.values()) {
      writer.writeU16(report.deviceId());
      writer.writeVarint((context.getNowUs() - report.createdUs()) / 1000);
      report.shiftClock(-report.createdUs()).encode(writer);
    }
    return writer.toByteArray();
  }

  /**
   * Only the wall clock spans a restart. If it has stepped back, the downtime is unknown, and no
   * stored report counts as contact.
   */
  private void restoreReports(WireReader reader) {
    long downtimeUs = 1000 * (context.getHost().getWallTimeMs() - reader.readLong());
    long storedUs = context.getNowUs() - (downtimeUs < 0 ? Report.MAX_AGE_US : downtimeUs);
    while (reader.getRemaining() > 0) {
      int deviceId = reader.readU16();
      long createdUs = storedUs - 1000 * reader.readVarint();
      reportsByDevice.putIfAbsent(deviceId, Report.decode(deviceId, reader).shiftClock(createdUs));
    }
  }
}
