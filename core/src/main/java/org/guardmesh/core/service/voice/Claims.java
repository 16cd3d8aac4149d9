package org.guardmesh.core.service.voice;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.transport.Announcement;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.StreamState;

/**
 * The floor claims of other devices, and their order. Every device evaluates it alike, so no
 * arbiter is needed.
 *
 * <p>Command's emergency precedes a guard's, which precedes a normal claim. Within a level, a claim
 * that has been granted precedes one that has not, and then the lower device ID.
 */
final class Claims {
  static final int NORMAL = 0;
  static final int EMERGENCY = 1;
  static final int COMMAND_EMERGENCY = 2;

  private static final long MIN_REFRESH_US = 700_000;

  /** All holders together repeat their claims about five times a second at most. */
  private static final long REFRESH_PER_CLAIM_US = 200_000;

  private static final long MAX_REFRESH_US = 4_000_000;
  private static final long TIMEOUT_MARGIN_US = 200_000;
  private static final long PENDING_TIMEOUT_US = 500_000;
  private static final String ALL_TALKGROUP = "all";

  private final NodeContext context;
  private final Keyring keyring;
  private final Set<Stream> streams = new LinkedHashSet<>();

  Claims(NodeContext context, Keyring keyring) {
    this.context = context;
    this.keyring = keyring;
  }

  static int getPrecedence(int level, boolean isGranted) {
    return 2 * level + (isGranted ? 1 : 0);
  }

  static boolean isAlive(Stream claim, long nowUs) {
    StreamState state = claim.getState();
    return !state.isEnded()
        && nowUs - state.getAliveUs()
            < (state.getPhase() == Announcement.Phase.PENDING
                ? PENDING_TIMEOUT_US
                : getTimeoutUs(state));
  }

  /** Returns whether a claim has gone unrepeated for so long that other devices have dropped it. */
  static boolean hasLapsed(Stream claim, long nowUs) {
    return nowUs - claim.getState().getAnnouncedUs() > getTimeoutUs(claim.getState());
  }

  void add(Stream claim) {
    streams.add(claim);
  }

  void remove(Stream claim) {
    streams.remove(claim);
  }

  void forEach(Consumer<Stream> action) {
    streams.forEach(action);
  }

  int countAlive() {
    return (int) streams.stream().filter(claim -> isAlive(claim, context.getNowUs())).count();
  }

  /** Returns the interval at which a holder floods its claim. */
  long getRefreshIntervalUs() {
    return Math.max(
        MIN_REFRESH_US, Math.min(MAX_REFRESH_US, (countAlive() + 1) * REFRESH_PER_CLAIM_US));
  }

  /**
   * Returns whether a claim is command's emergency call, which every device hears and yields to.
   */
  boolean isAllCall(Stream claim) {
    return claim.getState().getLabel().equals(ALL_TALKGROUP)
        && getPrecedence(claim) / 2 == COMMAND_EMERGENCY;
  }

  boolean contendsFor(Stream claim, String talkgroup) {
    return claim.getState().getLabel().equals(talkgroup) || isAllCall(claim);
  }

  /** Returns whether {@code claim} is pending, and will not be granted. */
  boolean isLosing(Stream claim) {
    return claim.getState().getPhase() == Announcement.Phase.PENDING
        && isOutranked(claim.getState().getLabel(), getPrecedence(claim), claim.getSource());
  }

  /** Returns whether a live claim on {@code talkgroup} precedes that of {@code deviceId}. */
  boolean isOutranked(String talkgroup, int precedence, int deviceId) {
    for (Stream claim : streams) {
      int other =
          contendsFor(claim, talkgroup) && isAlive(claim, context.getNowUs())
              ? getPrecedence(claim)
              : -1;
      if (other > precedence || (other == precedence && claim.getSource() < deviceId)) {
        return true;
      }
    }
    return false;
  }

  /** Data proves a grant whose announcement was lost. */
  private int getPrecedence(Stream claim) {
    Announcement announcement = claim.getState().getAnnouncement();
    int maxLevel = keyring.isCommand(claim.getSource()) ? COMMAND_EMERGENCY : EMERGENCY;
    int level = announcement == null ? NORMAL : Math.min(announcement.precedence() / 2, maxLevel);
    return getPrecedence(level, claim.getState().getPhase() == Announcement.Phase.LIVE);
  }

  /** Outlasts one lost repetition; a talker that died frees the floor after it. */
  private static long getTimeoutUs(StreamState state) {
    Announcement announcement = state.getAnnouncement();
    return 2 * Math.max(MIN_REFRESH_US, announcement == null ? 0 : announcement.intervalUs())
        + TIMEOUT_MARGIN_US;
  }
}
