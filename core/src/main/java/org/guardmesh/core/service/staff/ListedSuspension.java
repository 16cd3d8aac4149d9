package org.guardmesh.core.service.staff;

import java.util.function.LongPredicate;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;

/**
 * This device's wait for its own suspension, which a watermark has listed. Watermarks are unsigned,
 * and a suspension can be lost with a screen's disk. The wait therefore also ends once a screen
 * confirms that it has the same assignments.
 */
final class ListedSuspension {
  /** How long after the last listing a screen is asked. Stays within the alerts' deadline. */
  private static final long TIMEOUT_US = 3_500_000;

  private static final long CHECK_INTERVAL_US = 1_000_000;

  private final NodeContext context;
  private final AssignmentTable table;
  private final WatermarkFile file;
  private final LongPredicate confirmationPoller;
  private final Runnable timeoutListener;
  private final Timer timer;
  private long deadlineUs;

  ListedSuspension(
      NodeContext context,
      AssignmentTable table,
      Storage storage,
      LongPredicate confirmationPoller,
      Runnable timeoutListener) {
    this.context = context;
    this.table = table;
    this.file = new WatermarkFile(storage, "staff-v1-listed-");
    this.confirmationPoller = confirmationPoller;
    this.timeoutListener = timeoutListener;
    this.timer = context.createTimer(this::checkTimeout);
    if (isAwaited()) {
      awaitVersion(file.getVersionSum());
    }
  }

  /** Starts the wait for the suspension of {@code version}, or restarts its timeout. */
  void awaitVersion(long version) {
    file.setVersionSum(Math.max(version, file.getVersionSum()));
    deadlineUs = context.getNowUs() + TIMEOUT_US;
    timer.scheduleAt(deadlineUs);
  }

  boolean isAwaited() {
    return file.getVersionSum() > table.getVersion(context.getDeviceId(), Slot.SUSPENSION);
  }

  private void checkTimeout() {
    if (!isAwaited()) {
      return;
    }
    if (confirmationPoller.test(deadlineUs)) {
      file.setVersionSum(0);
      timeoutListener.run();
    } else {
      timer.scheduleAt(context.getNowUs() + CHECK_INTERVAL_US);
    }
  }
}
