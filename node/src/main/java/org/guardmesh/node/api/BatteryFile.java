package org.guardmesh.node.api;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.input.TextFiles;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** The charge of the device's own battery, from a file such as a power supply's in sysfs. */
public final class BatteryFile {
  private static final long POLL_INTERVAL_S = 5;

  private final Path file;
  private volatile @Nullable Integer percent;
  private boolean hasFailed;

  /** Polls {@code file} until {@code loop} closes, on a thread, because a gauge can be slow. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its executor.
  public static BatteryFile startPolling(Path file, EventLoop loop) {
    BatteryFile battery = new BatteryFile(file);
    ScheduledExecutorService worker =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("battery", true));
    worker.scheduleWithFixedDelay(battery::poll, 0, POLL_INTERVAL_S, TimeUnit.SECONDS);
    loop.getNettyLoop().terminationFuture().addListener(future -> worker.shutdown());
    return battery;
  }

  private BatteryFile(Path file) {
    this.file = file;
  }

  /** Reads {@code file} now. */
  public static int readPercent(Path file) {
    String text = TextFiles.readText(file).strip();
    if (!text.matches("100|\\d{1,2}")) {
      throw new InputException(file + ": expected an integer from 0 to 100");
    }
    return Integer.parseInt(text);
  }

  /** Returns the last charge that was read, or null if that read failed. */
  @Nullable Integer findPercent() {
    return percent;
  }

  private void poll() {
    try {
      percent = readPercent(file);
      hasFailed = false;
    } catch (InputException exception) {
      percent = null;
      if (!hasFailed) {
        Log.warn("battery_file: " + exception.getMessage());
      }
      hasFailed = true;
    }
  }
}
