package org.guardmesh.lab.timing;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One request's wait for its first frame, and its parts.
 *
 * @param limitMs absent on the ideal profile, and without a radio route between the posts
 * @param captureWaitMs until the capture of the first frame that was shown, if any was
 * @param coreWaitMs how long a real node's event loop waited for a core
 */
public record JoinTime(
    int device,
    boolean isScreen,
    double watchMs,
    double joinMs,
    @Nullable Double limitMs,
    @Nullable Integer hopCount,
    @Nullable Double captureWaitMs,
    @Nullable Double coreWaitMs) {
  /** The first of these that applies took most of a join. */
  public enum Delay {
    NO_FRAME("no live frame arrived"),
    PATH("the length of its path: it is within twice its limit"),
    CORE("its process waited for a core"),
    CAPTURE("it waited for the capture of a keyframe"),
    TRANSFER("the keyframe's transfer");

    private final String description;

    Delay(String description) {
      this.description = description;
    }

    @JsonValue
    public String getName() {
      return name().toLowerCase(Locale.ROOT);
    }

    public String getDescription() {
      return description;
    }
  }

  public Delay findMainDelay() {
    if (Double.isInfinite(joinMs)) {
      return Delay.NO_FRAME;
    } else if (limitMs != null && joinMs <= 2 * limitMs) {
      return Delay.PATH;
    } else if (coreWaitMs != null && coreWaitMs >= joinMs / 2) {
      return Delay.CORE;
    }
    return captureWaitMs != null && captureWaitMs >= joinMs / 2 ? Delay.CAPTURE : Delay.TRANSFER;
  }
}
