package org.guardmesh.node.wifi;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.guardmesh.node.input.InputException;

/**
 * Configures a device's Wi-Fi interface with {@code iw} and {@code ip}.
 *
 * @param country the ISO 3166-1 code of the regulatory domain, in upper case
 */
public record RadioSetup(
    String interfaceName, int deviceId, Mode mode, String country, int channel, int broadcastMbps) {
  /** The 5 GHz channels on which a radio may transmit without radar detection, in some country. */
  private static final List<Integer> CHANNELS = List.of(36, 40, 44, 48, 149, 153, 157, 161, 165);

  /**
   * With only an active monitor, Linux 6.12 accepts and reports a channel but leaves the radio on
   * 2412 MHz. It does tune the radio while a passive monitor, which came up first, exists too.
   */
  public static final String PASSIVE_MONITOR = "guardmesh-mon";

  private static final int INJECTION_MTU = 1_600;
  private static final int UDP_MTU = 1_500;
  private static final int BROADCAST_HOST_ID = 0xffff;

  /** By default, two absent neighbors' ARP queues nearly fill the unicast socket's buffer. */
  private static final int ARP_QUEUE_LENGTH = 3;

  private static final long COUNTRY_TIMEOUT_MS = 5_000;
  private static final long COUNTRY_POLL_MS = 50;

  /** How the devices exchange frames. Devices in different modes do not hear each other. */
  public enum Mode {
    /** Raw frames on an active monitor interface, for any number of neighbors. */
    INJECTION,
    /** UDP in an ad hoc cell, for up to 128 neighbors. */
    IBSS
  }

  public RadioSetup {
    if (!Set.of(Locale.getISOCountries()).contains(country)) {
      throw new InputException(
          "--country: expected an ISO 3166-1 code such as GB or US, found '" + country + "'");
    }
    if (!CHANNELS.contains(channel)) {
      throw new InputException("--channel: expected one of " + CHANNELS + ", found " + channel);
    }
    if (!interfaceName.matches("\\w[\\w.-]{0,14}")) {
      throw new InputException("radio_interface: '" + interfaceName + "' is not an interface name");
    }
    if (mode == Mode.IBSS && deviceId == BROADCAST_HOST_ID) {
      throw new InputException(
          "device 65535 cannot use --mode ibss: 10.44.255.255 is the broadcast address");
    }
  }

  /** Returns the commands in order. Single spaces separate their arguments. */
  public List<String> listCommands() throws IOException {
    String ip = "ip link set dev " + interfaceName;
    String iw = "iw dev " + interfaceName;
    String macAddress = RadioAddresses.formatMacAddress(RadioAddresses.getMacAddress(deviceId));
    int frequencyMhz = getFrequencyMhz();
    List<String> commands = new ArrayList<>();
    commands.add("iw reg set " + country);
    commands.add(ip + " down");
    commands.add("ip address flush dev " + interfaceName);
    if (WifiDevice.find(PASSIVE_MONITOR) != null) {
      commands.add("iw dev " + PASSIVE_MONITOR + " del");
    }
    if (mode == Mode.INJECTION) {
      // An active monitor acknowledges the unicast frames to its address. It belongs to no BSS.
      commands.add(iw + " set monitor active otherbss");
      commands.add(iw + " interface add " + PASSIVE_MONITOR + " type monitor flags none");
      commands.add("ip link set dev " + PASSIVE_MONITOR + " up");
      commands.add("iw dev " + PASSIVE_MONITOR + " set freq " + frequencyMhz);
      // Linux 6.1 looks up an injected frame's rate in the band on which the monitor came up.
      commands.add("ip link set dev " + PASSIVE_MONITOR + " down");
      commands.add("ip link set dev " + PASSIVE_MONITOR + " up");
      commands.add(ip + " address " + macAddress + " mtu " + INJECTION_MTU + " up");
    } else {
      // mac80211 changes power saving only on an access point's client. A monitor never sleeps.
      commands.add(iw + " set type managed");
      commands.add(ip + " up");
      commands.add(iw + " set power_save off");
      commands.add(ip + " down");
      commands.add(iw + " set type ibss");
      commands.add(ip + " address " + macAddress + " mtu " + UDP_MTU + " up");
      commands.add(
          "%s ibss join guardmesh %d fixed-freq %s mcast-rate %d"
              .formatted(
                  iw,
                  frequencyMhz,
                  RadioAddresses.formatMacAddress(RadioAddresses.BSSID),
                  broadcastMbps));
      commands.add(
          "ip address add " + RadioAddresses.formatIpv4Address(deviceId) + " dev " + interfaceName);
      commands.add(
          "ip ntable change name arp_cache dev " + interfaceName + " queue " + ARP_QUEUE_LENGTH);
      commands.add(iw + " set bitrates legacy-5 " + InjectionSocket.UNICAST_MBPS);
    }
    return commands;
  }

  private int getFrequencyMhz() {
    return 5_000 + 5 * channel;
  }

  /** Runs the commands. Repeating it gives the same state. */
  public void apply() throws IOException, InterruptedException {
    WifiDevice device = WifiDevice.find(interfaceName);
    if (device == null) {
      throw new InputException(
          "radio_interface: " + interfaceName + " is not a Wi-Fi interface; 'iw dev' lists them");
    }
    List<String> commands = listCommands();
    try (Nl80211 driver = new Nl80211(device.index())) {
      runCommand(commands.get(0));
      waitForCountry(driver);
      checkChannel(driver);
    }
    for (String command : commands.subList(1, commands.size())) {
      runCommand(command);
    }
  }

  /** The kernel loads a country's rules asynchronously, and refuses the channel until then. */
  private void waitForCountry(Nl80211 driver) throws IOException, InterruptedException {
    for (long waitedMs = 0; !driver.readCountry().equals(country); waitedMs += COUNTRY_POLL_MS) {
      if (waitedMs >= COUNTRY_TIMEOUT_MS) {
        throw new IOException(
            "the regulatory domain is %s after 'iw reg set %s'; install wireless-regdb and reboot"
                .formatted(driver.readCountry(), country));
      }
      Thread.sleep(COUNTRY_POLL_MS);
    }
  }

  /** A radio's own regulatory rules can restrict a channel that the country allows. */
  private void checkChannel(Nl80211 driver) throws IOException {
    String restriction = driver.findTransmitRestriction(getFrequencyMhz());
    if (restriction != null) {
      throw new InputException(
          "--channel: %s may not transmit on channel %d in country %s: %s; 'iw phy' lists its channels"
              .formatted(interfaceName, channel, country, restriction));
    }
  }

  private static void runCommand(String command) throws IOException, InterruptedException {
    Process process;
    try {
      process = new ProcessBuilder(command.split(" ")).redirectErrorStream(true).start();
    } catch (IOException exception) {
      throw new IOException(
          "cannot run '" + command + "'; install iw and iproute2, and run as root", exception);
    }
    String output =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException("'" + command + "' failed: " + output + getAdvice(command, output));
    }
  }

  private static String getAdvice(String command, String output) {
    if (output.contains("not permitted")) {
      return "; run as root";
    }
    if (output.contains("busy")) {
      return "; stop NetworkManager and wpa_supplicant from managing this radio";
    }
    if (command.contains("monitor active")) {
      return "; this driver has no active monitor mode, so use another radio or --mode ibss";
    }
    return command.contains("freq") ? "; the country or the radio may not allow this channel" : "";
  }
}
