package org.guardmesh.core.service.voice;

import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.transport.Announcement;
import org.guardmesh.core.transport.Stream;

/**
 * The order of floor claims, which every device evaluates alike, so that no arbiter is needed.
 *
 * <p>Command's emergency precedes a guard's, which precedes a normal claim. Within a level, a claim
 * that has been granted precedes one that has not, and then the lower device ID.
 */
final class Claim {
  static final int NORMAL = 0;
  static final int EMERGENCY = 1;
  static final int COMMAND_EMERGENCY = 2;

  /** A holder repeats its claim at this interval. */
  static final long REFRESH_US = 700_000;

  /** Outlasts one lost repetition; a talker that died frees the floor after it. */
  static final long TIMEOUT_US = 1_600_000;

  private static final String ALL_TALKGROUP = "all";
  private static final long PENDING_TIMEOUT_US = 500_000;

  private Claim() {}

  static int getRank(int level, boolean isGranted) {
    return 2 * level + (isGranted ? 1 : 0);
  }

  /** Returns the rank of a stream's claim. Data proves a grant whose announcement was lost. */
  static int getRank(Stream stream, Keyring keyring) {
    Announcement announcement = stream.getAnnouncement();
    int maxLevel = keyring.isCommand(stream.getSource()) ? COMMAND_EMERGENCY : EMERGENCY;
    int level = announcement == null ? NORMAL : Math.min(announcement.rank() / 2, maxLevel);
    return getRank(level, stream.getState() == Announcement.State.LIVE);
  }

  /**
   * Returns whether a claim is command's emergency call, which every device hears and yields to.
   */
  static boolean isAllCall(Stream stream, Keyring keyring) {
    return stream.getLabel().equals(ALL_TALKGROUP)
        && getRank(stream, keyring) / 2 == COMMAND_EMERGENCY;
  }

  static boolean precedes(int rank, int deviceId, int otherRank, int otherDeviceId) {
    return rank > otherRank || (rank == otherRank && deviceId < otherDeviceId);
  }

  static boolean isAlive(Stream stream, long nowUs) {
    Announcement.State state = stream.getState();
    return state != Announcement.State.ENDED
        && nowUs - stream.getAliveUs()
            < (state == Announcement.State.PENDING ? PENDING_TIMEOUT_US : TIMEOUT_US);
  }
}
