package org.guardmesh.lab.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The waits of a feed's guards, or of its screens, that started together.
 *
 * @param isJoin whether the viewers waited for their first frame
 * @param durationS the median wait
 * @param viewerPosition the viewer that is nearest to the center of them all
 * @param refusals how many of the viewers were told each reason
 * @param faults the scenario's faults that touched the feed's path at the start
 * @param busiestRadio on the feed's path at the start, if the load was measured
 */
public record Interruption(
    boolean atScreens,
    boolean isJoin,
    double startS,
    double durationS,
    double maxDurationS,
    List<Integer> viewers,
    Location viewerPosition,
    Cause cause,
    Map<String, Integer> refusals,
    List<String> faults,
    @Nullable RadioLoad busiestRadio) {
  /** The first of these that applies is the likely cause. */
  public enum Cause {
    DISCONNECTED("the camera was paused or had no path to the viewers"),
    FAULT("a fault on the path"),
    REFUSED("refused"),
    CONGESTION("a congested path"),
    UNKNOWN("no fault, refusal or congestion was found");

    private final String description;

    Cause(String description) {
      this.description = description;
    }

    @JsonValue
    public String getName() {
      return name().toLowerCase(Locale.ROOT);
    }

    String getDescription() {
      return description;
    }
  }

  /** Where a device was at the time. */
  public record Location(
      int device, @JsonProperty("x_m") double xM, @JsonProperty("y_m") double yM, int level) {
    public String formatText() {
      String position = String.format(Locale.ROOT, "device %d at (%.0f, %.0f)", device, xM, yM);
      return level == 0 ? position : position + " on level " + level;
    }
  }

  /** The share of one second in which a radio sent or sensed mesh frames. */
  public record RadioLoad(Location location, double busyShare) {}
}
