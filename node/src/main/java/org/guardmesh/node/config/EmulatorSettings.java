package org.guardmesh.node.config;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/**
 * The settings with which a launcher attaches a node to the emulator instead of real interfaces.
 *
 * @param relayIds the relays' device IDs, which are their emulated addresses
 */
public record EmulatorSettings(
    InetSocketAddress address,
    int localPort,
    Set<Medium> media,
    List<Long> relayIds,
    Path signalsFile,
    long clockOriginUs,
    double clockDriftPpm,
    long wallClockOffsetMs) {

  static @Nullable EmulatorSettings read(ConfigFile file) {
    String address = file.findString("emulator");
    if (address == null) {
      return null;
    }
    Set<Medium> media = EnumSet.noneOf(Medium.class);
    for (String name : file.getList("emulator_media")) {
      try {
        media.add(Medium.valueOf(name.toUpperCase(Locale.ROOT)));
      } catch (IllegalArgumentException exception) {
        throw file.createError("emulator_media", "must list radio, lan or uplink, not " + name);
      }
    }
    List<Long> relayIds = new ArrayList<>();
    for (String relayId : file.getList("emulator_relays")) {
      relayIds.add((long) file.parseU16("emulator_relays", relayId));
    }
    return new EmulatorSettings(
        file.parseAddress("emulator", address),
        file.getInt("emulator_local_port", 0, 65_535, 0),
        media,
        relayIds,
        file.getPath("emulator_signals", "signals"),
        file.has("clock_origin_us") ? file.getLong("clock_origin_us", -(1L << 47), 1L << 47) : 0,
        file.getDouble("clock_drift_ppm", -1_000, 1_000, 0),
        Math.round(file.getDouble("wall_clock_offset_ms", -1e12, 1e12, 0)));
  }
}
