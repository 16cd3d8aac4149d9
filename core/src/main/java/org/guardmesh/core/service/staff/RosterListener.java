package org.guardmesh.core.service.staff;

import java.util.List;

/** Hears of changes of the roster, and of sign-ins, moves and suspensions. */
public interface RosterListener {
  /**
   * Called at once for a change of this device, and otherwise at most once a second.
   *
   * @param ownTalkgroups the talkgroups that this device is now a member of
   */
  default void onRosterChanged(int rosterVersion, List<String> ownTalkgroups) {}
}
