package org.guardmesh.node.wifi;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Host;
import org.jspecify.annotations.Nullable;

/**
 * Reads the state of one Wi-Fi interface, without privileges. A call can wait for the driver, so it
 * must not run on the event loop. The constants are those of {@code linux/nl80211.h}.
 */
public final class Nl80211 implements AutoCloseable {
  private static final int CMD_GET_WIPHY = 1;
  private static final int CMD_GET_INTERFACE = 5;
  private static final int CMD_GET_STATION = 17;
  private static final int CMD_GET_MESH_CONFIG = 28;
  private static final int CMD_GET_REG = 31;
  private static final int CMD_GET_SURVEY = 50;
  private static final int CMD_GET_POWER_SAVE = 62;
  private static final int ATTR_IFINDEX = 3;
  private static final int ATTR_IFTYPE = 5;
  private static final int ATTR_MAC = 6;
  private static final int ATTR_STA_INFO = 21;
  private static final int ATTR_WIPHY_BANDS = 22;
  private static final int ATTR_REG_ALPHA2 = 33;
  private static final int ATTR_MESH_CONFIG = 35;
  private static final int ATTR_WIPHY_FREQ = 38;
  private static final int ATTR_SURVEY_INFO = 84;
  private static final int ATTR_PS_STATE = 93;
  private static final int ATTR_SPLIT_WIPHY_DUMP = 174;
  private static final int BAND_ATTR_FREQS = 1;
  private static final int FREQUENCY_ATTR_FREQ = 1;
  private static final int FREQUENCY_ATTR_DISABLED = 2;
  private static final int FREQUENCY_ATTR_NO_IR = 3;
  private static final int FREQUENCY_ATTR_RADAR = 5;
  private static final int IFTYPE_ADHOC = 1;
  private static final int IFTYPE_MONITOR = 6;
  private static final int IFTYPE_MESH_POINT = 7;
  private static final int STA_INFO_SIGNAL = 7;
  private static final int STA_INFO_RX_BITRATE = 14;
  private static final int RATE_INFO_BITRATE32 = 5;
  private static final int SURVEY_INFO_FREQUENCY = 1;
  private static final int SURVEY_INFO_TIME = 4;
  private static final int SURVEY_INFO_TIME_BUSY = 5;
  private static final int MESHCONF_MAX_PEER_LINKS = 4;
  private static final int MESHCONF_FORWARDING = 19;

  /** The interface types that matter to a mesh. {@code OTHER} includes an access point's client. */
  public enum InterfaceType {
    MONITOR,
    IBSS,
    MESH_POINT,
    OTHER
  }

  /**
   * An entry of the kernel's station table, with the values of its last received frame.
   *
   * @param signalDbm the received power, or {@link Host#SIGNAL_UNAVAILABLE}
   * @param rateMbps the rate, or 0 if the driver reports none
   */
  public record Station(long macAddress, int signalDbm, int rateMbps) {}

  /** The settings of an 802.11s interface. */
  public record MeshConfig(int maxPeerCount, boolean isForwarding) {}

  /** The cumulative times for which the radio has been on a channel, and has found it busy. */
  record Survey(long activeMs, long busyMs) {}

  private final GenericNetlink netlink;
  private final byte[] interfaceIndex;

  public Nl80211(int interfaceIndex) throws IOException {
    netlink = new GenericNetlink("nl80211");
    this.interfaceIndex =
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.nativeOrder())
            .putInt(interfaceIndex)
            .array();
  }

  private NetlinkAttributes requestOne(int command) throws IOException {
    return netlink.requestOne(command, ATTR_IFINDEX, interfaceIndex);
  }

  public InterfaceType readInterfaceType() throws IOException {
    return switch ((int) requestOne(CMD_GET_INTERFACE).getNumber(ATTR_IFTYPE)) {
      case IFTYPE_MONITOR -> InterfaceType.MONITOR;
      case IFTYPE_ADHOC -> InterfaceType.IBSS;
      case IFTYPE_MESH_POINT -> InterfaceType.MESH_POINT;
      default -> InterfaceType.OTHER;
    };
  }

  /** Returns the channel's center frequency, or a negative value if the interface has none. */
  public int readFrequencyMhz() throws IOException {
    return (int) requestOne(CMD_GET_INTERFACE).getNumber(ATTR_WIPHY_FREQ);
  }

  /** Returns the system's regulatory domain, which is {@code 00} until a country is set. */
  public String readCountry() throws IOException {
    ByteBuffer code = requestOne(CMD_GET_REG).getBytes(ATTR_REG_ALPHA2);
    return StandardCharsets.US_ASCII.decode(code).toString().replace("\0", "");
  }

  /**
   * Returns why the radio may not start a transmission on {@code frequencyMhz}, or null if it may.
   * Linux tunes a monitor to such a channel, and then drops each injected frame without an error.
   */
  public @Nullable String findTransmitRestriction(int frequencyMhz) throws IOException {
    for (NetlinkAttributes part :
        netlink.requestDump(CMD_GET_WIPHY, ATTR_IFINDEX, interfaceIndex, ATTR_SPLIT_WIPHY_DUMP)) {
      for (NetlinkAttributes band : part.getNested(ATTR_WIPHY_BANDS).listElements()) {
        for (NetlinkAttributes channel : band.getNested(BAND_ATTR_FREQS).listElements()) {
          if (channel.getNumber(FREQUENCY_ATTR_FREQ) == frequencyMhz) {
            return describeRestriction(channel);
          }
        }
      }
    }
    return "the radio has no such channel";
  }

  private static @Nullable String describeRestriction(NetlinkAttributes channel) {
    if (channel.hasFlag(FREQUENCY_ATTR_DISABLED)) {
      return "the channel is disabled";
    }
    if (channel.hasFlag(FREQUENCY_ATTR_RADAR)) {
      return "the channel needs radar detection";
    }
    return channel.hasFlag(FREQUENCY_ATTR_NO_IR)
        ? "the channel is flagged NO_IR (no initiating radiation)"
        : null;
  }

  public boolean isPowerSaving() throws IOException {
    return requestOne(CMD_GET_POWER_SAVE).getNumber(ATTR_PS_STATE) == 1;
  }

  public MeshConfig readMeshConfig() throws IOException {
    NetlinkAttributes config = requestOne(CMD_GET_MESH_CONFIG).getNested(ATTR_MESH_CONFIG);
    return new MeshConfig(
        (int) config.getNumber(MESHCONF_MAX_PEER_LINKS),
        config.getNumber(MESHCONF_FORWARDING) == 1);
  }

  public List<Station> readStations() throws IOException {
    List<Station> stations = new ArrayList<>();
    for (NetlinkAttributes entry :
        netlink.requestDump(CMD_GET_STATION, ATTR_IFINDEX, interfaceIndex)) {
      NetlinkAttributes info = entry.getNested(ATTR_STA_INFO);
      ByteBuffer signal = info.getBytes(STA_INFO_SIGNAL);
      stations.add(
          new Station(
              RadioAddresses.readMacAddress(entry.getBytes(ATTR_MAC), 0),
              signal.hasRemaining() ? signal.get() : Host.SIGNAL_UNAVAILABLE,
              (int) (info.getNested(STA_INFO_RX_BITRATE).getNumber(RATE_INFO_BITRATE32) / 10)));
    }
    return stations;
  }

  /** Returns the survey of one channel, or null if the driver reports no busy time for it. */
  @Nullable Survey findSurvey(int frequencyMhz) throws IOException {
    for (NetlinkAttributes entry :
        netlink.requestDump(CMD_GET_SURVEY, ATTR_IFINDEX, interfaceIndex)) {
      NetlinkAttributes info = entry.getNested(ATTR_SURVEY_INFO);
      if (info.getNumber(SURVEY_INFO_FREQUENCY) == frequencyMhz) {
        long activeMs = info.getNumber(SURVEY_INFO_TIME);
        long busyMs = info.getNumber(SURVEY_INFO_TIME_BUSY);
        return activeMs < 0 || busyMs < 0 ? null : new Survey(activeMs, busyMs);
      }
    }
    return null;
  }

  @Override
  public void close() {
    netlink.close();
  }
}
