package org.guardmesh.lab.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the viewers of one camera got. The two shares are the lower of the guards' and the screens',
 * and 0 if no viewer was connected.
 *
 * @param isOffered whether someone requested the running camera for longer than a join may take
 * @param disconnectedViewerCount the requests that never had a path to the running camera
 */
public record FeedResult(
    int source,
    boolean isOffered,
    double liveShare,
    double visibleShare,
    List<Viewer> viewers,
    int disconnectedViewerCount,
    List<Stall> stalls) {
  /** A served feed is live for this share of the requested time, less an allowance per request. */
  static final double MIN_SERVED_SHARE = 0.93;

  static final double MAX_JOIN_MS = 1000;
  private static final double MAX_FREEZE_MS = 1500;

  /** The request at {@code watchMs}. Without a frame, its join and its freeze are infinite. */
  public record Viewer(
      int device, boolean isScreen, double watchMs, double joinMs, double freezeMs) {
    @JsonProperty("has_failed")
    public boolean hasFailed() {
      return joinMs > MAX_JOIN_MS || freezeMs > MAX_FREEZE_MS;
    }
  }

  /**
   * One viewer's long wait for a frame of a camera that was on.
   *
   * @param isJoin whether it waited for its first frame
   * @param durationMs without the time in which the viewer was paused or the camera was off
   * @param isDisconnected whether the wait is short without the time in which the camera was paused
   *     or had no path to the viewer
   * @param refusalReason the reason that stood for longest during the wait
   */
  public record Stall(
      int device,
      boolean isScreen,
      boolean isJoin,
      double startMs,
      double durationMs,
      boolean isDisconnected,
      @Nullable String refusalReason) {}

  public boolean isServed() {
    return liveShare >= MIN_SERVED_SHARE;
  }

  public boolean isVisible() {
    return visibleShare >= MIN_SERVED_SHARE;
  }

  public long countFailedViewers() {
    return viewers.stream().filter(Viewer::hasFailed).count();
  }
}
