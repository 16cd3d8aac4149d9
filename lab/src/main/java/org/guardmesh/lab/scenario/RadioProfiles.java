package org.guardmesh.lab.scenario;

import java.util.List;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.RadioParameters;
import org.guardmesh.emulator.RadioProfile;
import org.guardmesh.node.input.YamlMapping;

/** Parses a scenario's {@code profile} and {@code radio} keys. */
final class RadioProfiles {
  static final double MAX_RANGE_M = 10_000;

  private static final List<String> IDEAL_KEYS =
      List.of(
          "range_m",
          "sense_range_m",
          "base_loss",
          "edge_loss",
          "shadow_ms",
          "shadow_share",
          "one_way_share");
  private static final List<String> FIELD_KEYS =
      List.of(
          "tx_power_dbm",
          "exponent",
          "wall_loss_db",
          "shadow_sigma_db",
          "shadow_correlation_s",
          "nakagami_m",
          "broadcast_mbps",
          "max_stations");
  private static final List<Integer> BROADCAST_RATES_MBPS = List.of(6, 12, 24);
  private static final double MIN_NAKAGAMI_M = 0.5;

  private RadioProfiles() {}

  static RadioProfile parseProfile(YamlMapping root) {
    Profile profile = root.has("profile") ? root.getEnum("profile", Profile.class) : Profile.IDEAL;
    return root.getMapping(
        "radio",
        radio -> profile == Profile.FIELD ? parseField(radio) : parseIdeal(radio),
        profile.getDefaults());
  }

  private static RadioParameters parseIdeal(YamlMapping radio) {
    rejectKeys(radio, FIELD_KEYS, "this key needs 'profile: field'");
    RadioParameters defaults = RadioParameters.DEFAULTS;
    double rangeM = radio.getDouble("range_m", 1, MAX_RANGE_M, defaults.rangeM());
    return new RadioParameters(
        rangeM,
        radio.getDouble("sense_range_m", rangeM, MAX_RANGE_M, rangeM),
        radio.getDouble("base_loss", 0, 1, defaults.baseLoss()),
        radio.getDouble("edge_loss", 0, 1, defaults.edgeLoss()),
        radio.getDouble("shadow_ms", 1, 3_600_000, defaults.shadowMs()),
        radio.getDouble("shadow_share", 0, 0.99, defaults.shadowShare()),
        radio.getDouble("one_way_share", 0, 1, defaults.oneWayShare()),
        parseLevelLossDb(radio),
        radio.getBoolean("signals", defaults.signals()));
  }

  private static FieldParameters parseField(YamlMapping radio) {
    rejectKeys(radio, IDEAL_KEYS, "this key belongs to the ideal profile, not to 'profile: field'");
    FieldParameters defaults = FieldParameters.DEFAULTS;
    double nakagamiM = radio.getDouble("nakagami_m", 0, 1000, defaults.nakagamiM());
    if (nakagamiM > 0 && nakagamiM < MIN_NAKAGAMI_M) {
      throw radio.createValueError("nakagami_m", "0, or at least " + MIN_NAKAGAMI_M);
    }
    int broadcastMbps = radio.getInt("broadcast_mbps", 0, 10_000, defaults.broadcastMbps());
    if (!BROADCAST_RATES_MBPS.contains(broadcastMbps)) {
      throw radio.createValueError("broadcast_mbps", "one of " + BROADCAST_RATES_MBPS);
    }
    return new FieldParameters(
        radio.getDouble("tx_power_dbm", -30, 40, defaults.txPowerDbm()),
        radio.getDouble("exponent", 1.5, 8, defaults.exponent()),
        radio.getDouble("wall_loss_db", 0, 1000, defaults.wallLossDb()),
        parseLevelLossDb(radio),
        radio.getDouble("shadow_sigma_db", 0, 20, defaults.shadowSigmaDb()),
        radio.getDouble("shadow_correlation_s", 0.001, 1e6, defaults.shadowCorrelationS()),
        nakagamiM,
        broadcastMbps,
        radio.getInt("max_stations", 1, Network.MAX_STATIONS, defaults.maxStations()),
        radio.getBoolean("signals", defaults.signals()));
  }

  private static double parseLevelLossDb(YamlMapping radio) {
    return radio.getDouble("level_loss_db", 0, 1000, RadioProfile.DEFAULT_LEVEL_LOSS_DB);
  }

  private static void rejectKeys(YamlMapping radio, List<String> keys, String message) {
    for (String key : radio.getKeys()) {
      if (keys.contains(key)) {
        throw radio.createError(key, message);
      }
    }
  }
}
