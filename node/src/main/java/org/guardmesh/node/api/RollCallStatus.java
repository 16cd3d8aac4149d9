package org.guardmesh.node.api;

import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.service.presence.DeviceHealth;
import org.guardmesh.core.service.presence.PresenceService;
import org.jspecify.annotations.Nullable;

/** What this node process reports about itself in roll call. */
public final class RollCallStatus implements PresenceService.StatusSource {
  static final String VERSION =
      Objects.requireNonNullElse(
          RollCallStatus.class.getPackage().getImplementationVersion(), "development");

  private static final long LOW_DISK_BYTES = 200L << 20;

  /** A page reports the battery each minute, so an older level is from a page that has closed. */
  private static final long MAX_BATTERY_AGE_US = 300_000_000;

  private final Sessions sessions;
  private final Path dataDirectory;
  private final Supplier<@Nullable String> diskError;
  private @Nullable Integer batteryPercent;
  private long batteryTimeUs;
  private @Nullable BatteryFile batteryFile;
  private Supplier<DeviceHealth.@Nullable Details> details = () -> null;

  public RollCallStatus(
      Sessions sessions, Path dataDirectory, Supplier<@Nullable String> diskError) {
    this.sessions = sessions;
    this.dataDirectory = dataDirectory;
    this.diskError = diskError;
  }

  public void setDetailsSource(Supplier<DeviceHealth.@Nullable Details> source) {
    details = source;
  }

  public void setBatteryFile(BatteryFile file) {
    batteryFile = file;
  }

  void setBatteryPercent(int percent) {
    batteryPercent = percent;
    batteryTimeUs = sessions.getTimeUs();
  }

  @Nullable String getDiskError() {
    return diskError.get();
  }

  @Override
  public boolean isPageOpen() {
    return sessions.isPageOpen();
  }

  @Override
  public DeviceHealth getHealth() {
    return new DeviceHealth(findLowestBatteryPercent(), VERSION, getDiskState(), details.get());
  }

  /** A kit fails when either the device's or its phone's battery is empty. */
  private @Nullable Integer findLowestBatteryPercent() {
    boolean isClientCurrent = sessions.getTimeUs() - batteryTimeUs < MAX_BATTERY_AGE_US;
    return Stream.of(
            isClientCurrent ? batteryPercent : null,
            batteryFile == null ? null : batteryFile.findPercent())
        .filter(Objects::nonNull)
        .min(Integer::compare)
        .orElse(null);
  }

  private DeviceHealth.Disk getDiskState() {
    if (getDiskError() != null) {
      return DeviceHealth.Disk.ERROR;
    }
    return dataDirectory.toFile().getUsableSpace() < LOW_DISK_BYTES
        ? DeviceHealth.Disk.LOW
        : DeviceHealth.Disk.OK;
  }
}
