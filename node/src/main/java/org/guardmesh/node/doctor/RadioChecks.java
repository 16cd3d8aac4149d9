package org.guardmesh.node.doctor;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.guardmesh.node.wifi.Nl80211;
import org.guardmesh.node.wifi.RadioAddresses;
import org.guardmesh.node.wifi.RadioSetup;
import org.guardmesh.node.wifi.WifiDevice;

/** Checks a Wi-Fi interface's mode, country, rate, power saving, station limit and signals. */
final class RadioChecks {
  /** mac80211's IEEE80211_IBSS_MAX_STA_ENTRIES. */
  private static final int MAX_IBSS_STATION_COUNT = 128;

  /**
   * mt7915e, mt7921e/s/u, mt7925e/u, mt798x-wmac and mt7996e. They ignore the radiotap rate, and
   * broadcast at the interface's multicast or basic rate. A monitor has neither, and gets the
   * lowest.
   */
  private static final Pattern FIXED_RATE_DRIVER = Pattern.compile("mt79.*");

  private static final int LOWEST_RATE_MBPS = 6;

  private static final String SETUP_ADVICE = "; run guardmesh radio setup";

  private final WifiDevice device;
  private final int broadcastMbps;
  private final List<Finding> findings;

  /** The checks append to {@code findings}. */
  RadioChecks(WifiDevice device, int broadcastMbps, List<Finding> findings) {
    this.device = device;
    this.broadcastMbps = broadcastMbps;
    this.findings = findings;
  }

  private void addFinding(Verdict verdict, String check, String detail) {
    findings.add(new Finding(verdict, check, detail));
  }

  /** Checks the driver's settings, for a venue of {@code deviceCount} devices. */
  void checkDriver(int deviceCount) throws IOException {
    try (Nl80211 driver = new Nl80211(device.index())) {
      switch (driver.readInterfaceType()) {
        case MONITOR -> checkInjection();
        case IBSS -> {
          addFinding(Verdict.OK, "mode", "UDP over IBSS");
          checkStations(driver, MAX_IBSS_STATION_COUNT, deviceCount);
        }
        case MESH_POINT -> {
          Nl80211.MeshConfig config = driver.readMeshConfig();
          if (config.isForwarding()) {
            addFinding(Verdict.FAIL, "mode", "802.11s floods every broadcast; set mesh_fwding=0");
          } else {
            addFinding(Verdict.OK, "mode", "UDP over 802.11s");
          }
          checkStations(driver, config.maxPeerCount(), deviceCount);
        }
        case OTHER -> {
          addFinding(
              Verdict.WARN,
              "mode",
              device.name() + " reaches other devices only through an access point" + SETUP_ADVICE);
          checkPowerSaving(driver);
          return;
        }
      }
      checkChannel(driver);
    }
  }

  private void checkInjection() throws IOException {
    WifiDevice passiveMonitor = WifiDevice.find(RadioSetup.PASSIVE_MONITOR);
    if (passiveMonitor == null || !passiveMonitor.isUp()) {
      addFinding(
          Verdict.FAIL,
          "mode",
          RadioSetup.PASSIVE_MONITOR
              + " is not up, so the radio may ignore its channel"
              + SETUP_ADVICE);
      return;
    }
    addFinding(
        Verdict.OK,
        "mode",
        "injection, as " + RadioAddresses.formatMacAddress(device.macAddress()));
    addFinding(Verdict.OK, "stations", "injection has no station limit");
    findings.add(judgeInjectionRate(device.readDriverName(), broadcastMbps));
    addFinding(Verdict.OK, "power_save", "a monitor interface never sleeps");
  }

  static Finding judgeInjectionRate(String driverName, int broadcastMbps) {
    if (FIXED_RATE_DRIVER.matcher(driverName).matches() && broadcastMbps != LOWEST_RATE_MBPS) {
      return new Finding(
          Verdict.FAIL,
          "rate",
          ("driver %s ignores broadcast_mbps %d and broadcasts at %d Mbps; use another radio, or"
                  + " set broadcast_mbps = %3$d on every device")
              .formatted(driverName, broadcastMbps, LOWEST_RATE_MBPS));
    }
    return new Finding(
        Verdict.OK,
        "rate",
        "the node requests %d Mbps of driver %s in each broadcast"
            .formatted(broadcastMbps, driverName));
  }

  private void checkChannel(Nl80211 driver) throws IOException {
    String country = driver.readCountry();
    int frequencyMhz = driver.readFrequencyMhz();
    String restriction = driver.findTransmitRestriction(frequencyMhz);
    if (frequencyMhz < 0) {
      addFinding(Verdict.FAIL, "channel", device.name() + " is on no channel" + SETUP_ADVICE);
    } else if (restriction != null) {
      addFinding(
          Verdict.FAIL,
          "channel",
          "Linux transmits nothing on %d MHz in country %s: %s%s"
              .formatted(frequencyMhz, country, restriction, SETUP_ADVICE));
    } else if (frequencyMhz < 5_000) {
      addFinding(Verdict.WARN, "channel", frequencyMhz + " MHz is below 5 GHz" + SETUP_ADVICE);
    } else if (country.equals("00")) {
      addFinding(Verdict.FAIL, "channel", "no country is set" + SETUP_ADVICE);
    } else {
      addFinding(Verdict.OK, "channel", frequencyMhz + " MHz in country " + country);
    }
  }

  private void checkStations(Nl80211 driver, int maxStationCount, int deviceCount)
      throws IOException {
    List<Nl80211.Station> stations = driver.readStations();
    findings.add(judgeStationCount(stations.size(), maxStationCount, deviceCount));
    findings.add(judgeRates(stations, broadcastMbps));
    checkPowerSaving(driver);
  }

  static Finding judgeStationCount(int stationCount, int maxStationCount, int deviceCount) {
    String usage = stationCount + " of " + maxStationCount + " station entries are in use";
    if (deviceCount - 1 <= maxStationCount) {
      return new Finding(Verdict.OK, "stations", usage);
    }
    if (stationCount >= maxStationCount) {
      return new Finding(
          Verdict.FAIL, "stations", usage + ", so further devices are not heard; use injection");
    }
    return new Finding(
        Verdict.WARN,
        "stations",
        usage + ", and the roster's " + deviceCount + " devices can exceed that; use injection");
  }

  /** Linux does not report an interface's own broadcast rate, so this judges the neighbors'. */
  static Finding judgeRates(List<Nl80211.Station> stations, int expectedMbps) {
    List<Nl80211.Station> measured =
        stations.stream().filter(station -> station.rateMbps() > 0).toList();
    if (measured.isEmpty()) {
      return new Finding(Verdict.WARN, "rate", "unknown until a neighbor's node is heard");
    }
    for (Nl80211.Station station : measured) {
      if (station.rateMbps() < expectedMbps) {
        return new Finding(
            Verdict.WARN,
            "rate",
            "%s sends at %d Mbps, below broadcast_mbps %d; check its setup and driver"
                .formatted(
                    RadioAddresses.formatMacAddress(station.macAddress()),
                    station.rateMbps(),
                    expectedMbps));
      }
    }
    return new Finding(
        Verdict.OK, "rate", "every neighbor sends at " + expectedMbps + " Mbps or more");
  }

  private void checkPowerSaving(Nl80211 driver) throws IOException {
    if (driver.isPowerSaving()) {
      addFinding(Verdict.WARN, "power_save", "on, which can delay broadcasts" + SETUP_ADVICE);
    } else {
      addFinding(Verdict.OK, "power_save", "off");
    }
  }

  /** Checks what a running node measures: its {@code radio_signals} status and its counters. */
  void checkMeasurements(Map<?, ?> signals, Map<?, ?> counters) {
    List<Object> missingNames = new ArrayList<>();
    for (String name : List.of("queue_length", "signal_dbm", "busy_us")) {
      if (signals.get(name) == null) {
        missingNames.add(name);
      }
    }
    addFinding(
        Verdict.OK,
        "signals",
        missingNames.isEmpty()
            ? "the driver reports queue length, signal strength and busy time"
            : "the driver has not reported " + missingNames + "; the node uses delay and loss");
    if (counters.get("radio_frames_below_rate") instanceof Number count && count.longValue() > 0) {
      addFinding(
          Verdict.WARN,
          "rate",
          "%d frames arrived below broadcast_mbps %d; check the neighbors' settings and drivers"
              .formatted(count.longValue(), broadcastMbps));
    }
  }
}
