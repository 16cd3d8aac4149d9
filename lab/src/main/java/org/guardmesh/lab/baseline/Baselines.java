package org.guardmesh.lab.baseline;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/** The published protocols that guardmesh is compared with. They run only in the simulator. */
final class Baselines {
  private static final String VIDEO = "keyframe_ms=250,max_layer=0,";

  /** The defaults are the winners of the sweeps in journal/design/baselines.md. */
  private enum Baseline {
    FLOOD(station -> new FloodRouting(), VIDEO + "data_jitter_ms=80"),
    OLSR(
        OlsrRouting::new,
        VIDEO
            + "hello_ms=125,hold_hellos=4,min_link_percent=70,update_ms=2500,"
            + "control_jitter_ms=300,data_jitter_ms=10,mpr_coverage=1,selector_hold_ms=0"),
    BATMAN(
        BatmanRouting::new,
        VIDEO
            + "hello_ms=500,hold_hellos=3,min_link_percent=50,update_ms=5000,"
            + "control_jitter_ms=250,data_jitter_ms=20"),
    SMF(
        SmfRouting::new,
        "keyframe_ms=500,max_layer=0,hello_ms=500,hold_hellos=3,min_link_percent=70,"
            + "data_jitter_ms=60,mpr_coverage=3"),
    ODMRP(
        OdmrpRouting::new,
        "keyframe_ms=4000,max_layer=0,hello_ms=1000,hold_hellos=8,min_link_percent=75,"
            + "mpr_coverage=2,update_ms=3000,control_jitter_ms=15,data_jitter_ms=4,"
            + "forwarder_hold_ms=1500,forwarder_penalty=300,weak_signal_dbm=66,recovery_ms=300,"
            + "repair_ms=14,leaf_repair_ms=220,repair_timeout_ms=1400");

    @SuppressWarnings("ImmutableEnumChecker") // A constructor reference has no state.
    private final Function<Station, Routing> routingFactory;

    private final String defaults;

    Baseline(Function<Station, Routing> routingFactory, String defaults) {
      this.routingFactory = routingFactory;
      this.defaults = defaults;
    }
  }

  private Baselines() {}

  static List<String> listNames() {
    return Arrays.stream(Baseline.values())
        .map(each -> each.name().toLowerCase(Locale.ROOT))
        .toList();
  }

  /**
   * Returns the baseline that {@code specification} names, or null if there is none.
   *
   * @param specification a name with optional settings, such as {@code
   *     olsr:hello_ms=250,update_ms=1000}
   */
  static Protocol.@Nullable Factory findFactory(String specification) {
    String[] parts = specification.split(":", 2);
    int index = listNames().indexOf(parts[0]);
    if (index < 0) {
      return null;
    }
    Baseline baseline = Baseline.values()[index];
    Settings settings = new Settings(baseline.defaults, parts.length > 1 ? parts[1] : "");
    return (config, credentials, host, storage, listener, entropy) -> {
      Station station = new Station(new NodeContext(config, host, entropy), settings);
      return new BaselineNode(station, baseline.routingFactory.apply(station), listener);
    };
  }
}
