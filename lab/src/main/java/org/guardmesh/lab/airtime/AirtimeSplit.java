package org.guardmesh.lab.airtime;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code airtime.json}: a simulation's radio frames by purpose, after the warm-up.
 *
 * @param bottleneck the busiest radio
 * @param command the busiest radio on the LAN, if there is one
 * @param airtimeMsBySecond for each second, the venue's time on air by traffic class
 */
public record AirtimeSplit(
    List<Usage> overall,
    @Nullable Hotspot bottleneck,
    @Nullable Hotspot command,
    List<Map<String, Double>> airtimeMsBySecond) {
  /**
   * One purpose. Every attempt of a unicast counts.
   *
   * @param frames the frames whose first message has this purpose
   * @param bytes of UDP payload
   * @param share of the airtime of all rows
   */
  public record Usage(
      String trafficClass,
      String message,
      long frames,
      long messages,
      long bytes,
      double airtimeMs,
      double share) {}

  /**
   * One radio in its busiest interval, with the frames that it and the radios it senses sent.
   *
   * @param busyShare the share of the interval in which it sent or sensed mesh frames
   */
  public record Hotspot(
      int device,
      @JsonProperty("x_m") double xM,
      @JsonProperty("y_m") double yM,
      int startS,
      int endS,
      double busyShare,
      List<Usage> usage) {}
}
