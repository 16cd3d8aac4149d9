package org.guardmesh.node.wifi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A Linux Wi-Fi interface, as sysfs describes it. */
public record WifiDevice(
    String name, int index, boolean isMonitor, boolean isUp, long macAddress, int mtu) {
  private static final String ARPHRD_IEEE80211_RADIOTAP = "803";
  private static final int IFF_UP = 1;

  /** Returns interface {@code name}, or null if it does not exist or is not a Wi-Fi interface. */
  public static @Nullable WifiDevice find(String name) throws IOException {
    Path directory = Path.of("/sys/class/net", name);
    if (!Files.isDirectory(directory)) {
      return null;
    }
    boolean isMonitor = readAttribute(directory, "type").equals(ARPHRD_IEEE80211_RADIOTAP);
    if (!isMonitor && !Files.isDirectory(directory.resolve("phy80211"))) {
      return null;
    }
    return new WifiDevice(
        name,
        Integer.parseInt(readAttribute(directory, "ifindex")),
        isMonitor,
        (Integer.decode(readAttribute(directory, "flags")) & IFF_UP) != 0,
        Long.parseLong("0" + readAttribute(directory, "address").replace(":", ""), 16),
        Integer.parseInt(readAttribute(directory, "mtu")));
  }

  /** Returns the name of the kernel driver, such as {@code ath9k}, or "" if sysfs has none. */
  public String readDriverName() throws IOException {
    Path link = Path.of("/sys/class/net", name, "device/driver");
    return Files.isSymbolicLink(link) ? Files.readSymbolicLink(link).toFile().getName() : "";
  }

  private static String readAttribute(Path directory, String name) throws IOException {
    return Files.readString(directory.resolve(name)).strip();
  }
}
