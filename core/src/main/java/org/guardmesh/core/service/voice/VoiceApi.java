package org.guardmesh.core.service.voice;

import java.util.Collection;
import java.util.List;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.RefusedException;

/** Push-to-talk. A device holds at most one talk button for each talkgroup. */
public interface VoiceApi {
  /** Voice events. */
  interface Listener {
    void onTalkGranted(String talkgroup);

    /**
     * Reports that the floor is refused or taken away. A grant may follow until the release.
     *
     * @param reason {@code busy}, {@code preempted}, {@code time_limit}, {@code no_airtime} or
     *     {@code forbidden}
     */
    void onTalkRefused(String talkgroup, String reason);

    /** Reports who hears the speech, within seconds of a grant and then at each change. */
    default void onTalkAudience(String talkgroup, Audience audience) {}

    /**
     * Delivers a frame of a talkgroup that the device listens to: in order, before its deadline.
     */
    void onVoiceFrame(int source, String talkgroup, VoiceFrame frame);

    /** Delivers a frame of command's all-call, which needs no selection. */
    default void onAllCallFrame(int source, VoiceFrame frame) {
      onVoiceFrame(source, Talkgroups.ALL, frame);
    }
  }

  /** Returns the venue's spelling of a talkgroup, or refuses one that does not exist. */
  default String resolveTalkgroup(String name) throws RefusedException {
    return name;
  }

  /** Returns whether only members can hear {@code name}, in any spelling. */
  default boolean isPrivate(String name) {
    return false;
  }

  /** Returns whether {@code talkgroup} is or may be private, and its members are unknown. */
  default boolean isAudienceUnknown(String talkgroup) {
    return false;
  }

  /** Returns whether the press on {@code talkgroup} is refused because that has become public. */
  default boolean hasBecomePublic(String talkgroup) {
    return false;
  }

  /** Refuses a private talkgroup that this device is not a member of. */
  default void checkMembership(String talkgroup) throws RefusedException {}

  /** Presses the talk button. {@code talkgroup} has 1 to 32 bytes. */
  void pressTalk(String talkgroup, boolean isEmergency) throws RefusedException;

  /** Sends speech. A frame that is sent without the floor is counted and dropped. */
  void sendVoice(String talkgroup, VoiceFrame frame) throws RefusedException;

  void releaseTalk(String talkgroup);

  /** Replaces the talkgroups that this device listens to. */
  void setTalkgroups(Collection<String> talkgroups) throws RefusedException;

  List<String> getTalkgroups();

  /**
   * Also delivers every other talkgroup that this device may hear, as a recorder needs. Among many
   * talkers, that is only the public speech which a screen has selected.
   */
  void setMonitoring(boolean isMonitoring);
}
