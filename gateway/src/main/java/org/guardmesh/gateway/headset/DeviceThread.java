package org.guardmesh.gateway.headset;

import java.io.IOException;
import org.guardmesh.node.loop.Daemons;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.storage.IoErrors;

/** A thread that uses a device which can be unplugged, and reopens it until it is stopped. */
abstract class DeviceThread {
  private static final long RETRY_INTERVAL_MS = 250;

  private final String name;
  private String loggedFailure = "";
  private volatile boolean isStopped;

  /** {@code name} identifies the device in the log. */
  DeviceThread(String name) {
    this.name = name;
  }

  /** Opens the device, and uses it until it fails or {@link #isStopped}. */
  abstract void useDevice() throws IOException;

  /** Follows each failure of {@link #useDevice}, on the device's thread. */
  abstract void onFailure();

  final void start() {
    Daemons.start(name, this::run);
  }

  /** Makes the thread end at the device's next input or output. */
  final void stop() {
    isStopped = true;
  }

  final boolean isStopped() {
    return isStopped;
  }

  /** Logs the end of a failure. */
  final void reportWorking() {
    if (!loggedFailure.isEmpty()) {
      loggedFailure = "";
      Log.info(name + ": works again");
    }
  }

  private void run() {
    try {
      while (!isStopped) {
        try {
          useDevice();
        } catch (IOException exception) {
          String failure = IoErrors.describe(exception);
          if (!failure.equals(loggedFailure)) {
            loggedFailure = failure;
            Log.warn(name + ": " + failure + "; retrying");
          }
          onFailure();
          Thread.sleep(RETRY_INTERVAL_MS);
        } catch (RuntimeException defect) {
          Log.error(name + " failed; retrying", defect);
          onFailure();
          Thread.sleep(RETRY_INTERVAL_MS);
        }
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }
}
