package org.guardmesh.core.service.alert;

import java.util.regex.Pattern;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.RefusedException;

/** Checks whom an order addresses: a talkgroup, or {@code @} and comma-separated device IDs. */
final class OrderSubject {
  private static final Pattern DEVICE_LIST = Pattern.compile("@[1-9][0-9]{0,4}(,[1-9][0-9]{0,4})*");

  private OrderSubject() {}

  /** Returns {@code draft}, with the venue's spelling of the talkgroup if it is an order. */
  static AlertApi.Draft resolveSubject(AlertApi.Draft draft, Directory directory)
      throws RefusedException {
    if (draft.kind() != AlertApi.Kind.ORDER) {
      return draft;
    }
    if (DEVICE_LIST.matcher(draft.subject()).matches()) {
      for (String deviceId : draft.subject().substring(1).split(",", -1)) {
        directory.checkGuard(Integer.parseInt(deviceId));
      }
      return draft;
    }
    String talkgroup = directory.resolveTalkgroup(draft.subject());
    if (!talkgroup.equals(Talkgroups.ALL)
        && !directory.getRoster().listTalkgroups().contains(talkgroup)) {
      throw new RefusedException(
          "unknown_talkgroup", "subject '" + talkgroup + "' is a voice channel without members");
    }
    return new AlertApi.Draft(
        draft.kind(),
        draft.type(),
        draft.isEmergency(),
        draft.text(),
        talkgroup,
        draft.position(),
        draft.requestId());
  }
}
