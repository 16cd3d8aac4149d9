package org.guardmesh.node.wifi;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.guardmesh.core.platform.Host;
import org.guardmesh.node.loop.Log;

/**
 * Samples a Wi-Fi driver's busy time and station table on a thread of its own, because a driver may
 * wait for its firmware or for a lock before it replies.
 */
public final class DriverSampler implements AutoCloseable {
  /** The interval of the station table, and of the busy time while the driver reports none. */
  private static final long SLOW_INTERVAL_US = 1_000_000;

  private final BusyTime busyTime = new BusyTime();
  private volatile Map<Long, Integer> signalDbmByMacAddress = Map.of();
  private volatile boolean isClosed;

  private DriverSampler() {}

  public static DriverSampler start(WifiDevice device) {
    DriverSampler sampler = new DriverSampler();
    Thread thread = new Thread(() -> sampler.sampleWithRetries(device), "driver-sampler");
    thread.setDaemon(true);
    thread.start();
    return sampler;
  }

  private static long getTimeUs() {
    return System.nanoTime() / 1_000;
  }

  private void sampleWithRetries(WifiDevice device) {
    boolean hasWarned = false;
    while (!isClosed) {
      try (Nl80211 driver = new Nl80211(device.index())) {
        sampleUntilClosed(driver);
      } catch (IOException exception) {
        signalDbmByMacAddress = Map.of();
        if (!hasWarned) {
          hasWarned = true;
          Log.warn("cannot read the signals of " + device.name() + ": " + exception.getMessage());
        }
        LockSupport.parkNanos(1_000 * SLOW_INTERVAL_US);
      }
    }
  }

  private void sampleUntilClosed(Nl80211 driver) throws IOException {
    while (!isClosed) {
      long endUs = getTimeUs() + SLOW_INTERVAL_US;
      Map<Long, Integer> signals = new HashMap<>();
      for (Nl80211.Station station : driver.readStations()) {
        signals.put(station.macAddress(), station.signalDbm());
      }
      signalDbmByMacAddress = signals;
      int frequencyMhz = driver.readFrequencyMhz();
      while (!isClosed && getTimeUs() < endUs) {
        Nl80211.Survey survey = driver.findSurvey(frequencyMhz);
        if (survey != null) {
          busyTime.addSample(getTimeUs(), survey);
        }
        LockSupport.parkNanos(
            1_000 * (survey == null ? SLOW_INTERVAL_US : BusyTime.SAMPLE_INTERVAL_US));
      }
    }
  }

  /** See {@link Host#getRadioBusyUs}. */
  public long getBusyUs() {
    return busyTime.getBusyUs(getTimeUs());
  }

  /** Returns a station's recent received power, or {@link Host#SIGNAL_UNAVAILABLE}. */
  public int getSignalDbm(long macAddress) {
    return signalDbmByMacAddress.getOrDefault(macAddress, Host.SIGNAL_UNAVAILABLE);
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
