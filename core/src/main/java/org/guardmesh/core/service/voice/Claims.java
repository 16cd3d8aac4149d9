package org.guardmesh.core.service.voice;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.message.Announcement;

/**
 * The floor claims of other devices, this device's released ones and its all-call, and their order.
 * Every device evaluates it alike, so no arbiter is needed.
 *
 * <p>The levels are command's all-call, its other emergencies, a guard's emergency and a normal
 * claim. Within a level, a claim that has been granted precedes one that has not, then the one that
 * has waited longer, and then the lower device ID.
 */
final class Claims {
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

  static boolean isAlive(Stream claim, long nowUs) {
    return !claim.getState().isEnded() && nowUs < getEndUs(claim.getState());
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

  boolean hasGuardClaim() {
    return streams.stream()
        .anyMatch(
            claim -> isAlive(claim, context.getNowUs()) && !keyring.isCommand(claim.getSource()));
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
    return getPrecedence(claim).level() == Precedence.ALL_CALL;
  }

  /** Returns the level of an emergency claim by {@code deviceId} on {@code talkgroup}. */
  int getEmergencyLevel(int deviceId, String talkgroup) {
    if (!keyring.isCommand(deviceId)) {
      return Precedence.EMERGENCY;
    }
    return talkgroup.equals(ALL_TALKGROUP) ? Precedence.ALL_CALL : Precedence.COMMAND_EMERGENCY;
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
  boolean isOutranked(String talkgroup, Precedence precedence, int deviceId) {
    for (Stream claim : streams) {
      if (contendsFor(claim, talkgroup) && isAlive(claim, context.getNowUs())) {
        int order = getPrecedence(claim).compareTo(precedence);
        if (order > 0 || (order == 0 && claim.getSource() < deviceId)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the latest time, up to now, at which a granted claim of at least {@code level} held the
   * floor of {@code talkgroup}, or {@link Timer#DISTANT_PAST_US}.
   */
  long getLastHeldUs(String talkgroup, int level) {
    long heldUs = Timer.DISTANT_PAST_US;
    for (Stream claim : streams) {
      Precedence precedence = getPrecedence(claim);
      if (contendsFor(claim, talkgroup) && precedence.isGranted() && precedence.level() >= level) {
        heldUs = Math.max(heldUs, getEndUs(claim.getState()));
      }
    }
    return Math.min(heldUs, context.getNowUs());
  }

  /** Data proves a grant whose announcement was lost. */
  private Precedence getPrecedence(Stream claim) {
    Announcement announcement = claim.getState().getAnnouncement();
    int maxLevel = getEmergencyLevel(claim.getSource(), claim.getState().getLabel());
    Precedence announced =
        Precedence.decode(announcement == null ? 0 : announcement.precedence(), maxLevel);
    return claim.getState().getPhase() == Announcement.Phase.LIVE
        ? Precedence.createGranted(announced.level())
        : announced;
  }

  /** Returns when a claim was released, or when it times out without another sign of life. */
  private static long getEndUs(StreamState state) {
    return switch (state.getPhase()) {
      case PENDING -> state.getAliveUs() + PENDING_TIMEOUT_US;
      case LIVE -> state.getAliveUs() + getTimeoutUs(state);
      case ENDED -> state.getAnnouncedUs();
    };
  }

  /** Outlasts one lost repetition; a talker that died frees the floor after it. */
  private static long getTimeoutUs(StreamState state) {
    Announcement announcement = state.getAnnouncement();
    return 2 * Math.max(MIN_REFRESH_US, announcement == null ? 0 : announcement.intervalUs())
        + TIMEOUT_MARGIN_US;
  }
}
