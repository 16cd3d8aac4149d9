package org.guardmesh.lab.scenario;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The names of the metrics that the checker can produce. */
public final class Metrics {
  private static final List<String> PERCENTILE_FAMILIES =
      List.of(
          "video_join",
          "video_uncached_join",
          "video_screen_join",
          "video_freeze",
          "video_age",
          "preview_age",
          "voice_age",
          "voice_gap",
          "talk_grant",
          "talk_emergency_grant",
          "alert_saved",
          "alert_reach",
          "order_confirm",
          "order_receipt",
          "photo_reach",
          "route_outage");

  private static final List<String> SINGLE_METRICS =
      List.of(
          "video_live_share",
          "video_screen_live_share",
          "video_worst_feed_share",
          "video_served_feed_count",
          "video_visible_feed_count",
          "video_served_feed_share",
          "video_visible_feed_share",
          "video_first_feed_join_max_ms",
          "video_first_feed_freeze_max_ms",
          "video_last_feed_join_max_ms",
          "video_last_feed_freeze_max_ms",
          "video_base_share",
          "video_enhancement_share",
          "voice_share",
          "voice_worst_talker_share",
          "voice_emergency_share",
          "voice_all_call_worst_second_share",
          "talk_grant_share",
          "talk_floor_share",
          "talk_overlap_max_ms",
          "order_confirm_share",
          "photo_reach_share",
          "roll_call_share",
          "route_share",
          "shed_inversion_s",
          "shed_inversion_total_s",
          "location_emergency_p90_m",
          "location_emergency_coverage",
          "location_emergency_age_max_ms",
          "airtime_busy_mean",
          "airtime_busy_max",
          "airtime_transmit_s",
          "connected_share");

  private Metrics() {}

  /** Returns every metric name, in ascending order. */
  public static Set<String> listNames() {
    Set<String> names = new TreeSet<>(SINGLE_METRICS);
    for (String family : PERCENTILE_FAMILIES) {
      names.addAll(List.of(family + "_p50_ms", family + "_p99_ms", family + "_max_ms"));
    }
    for (String group : List.of("standing", "walking", "running", "crowd")) {
      for (String prefix : List.of("location_" + group, "location_map_" + group)) {
        names.addAll(List.of(prefix + "_p90_m", prefix + "_coverage"));
      }
    }
    return names;
  }
}
