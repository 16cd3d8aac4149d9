package org.guardmesh.core.service.staff;

import java.util.List;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/** Limits the rate of {@link RosterListener} events, because each makes clients read the roster. */
final class RosterNotifier {
  private static final long MIN_INTERVAL_US = 1_000_000;

  private record OwnState(Identity identity, List<String> talkgroups, boolean isSuspended) {
    static OwnState read(Directory directory, int deviceId) {
      return new OwnState(
          directory.getIdentity(deviceId),
          directory.getTalkgroups(deviceId),
          directory.isSuspended(deviceId));
    }
  }

  private final NodeContext context;
  private final Directory directory;
  private final RosterListener listener;
  private final Timer timer;
  private OwnState reportedState;
  private long nextEventUs;

  RosterNotifier(NodeContext context, Directory directory, RosterListener listener) {
    this.context = context;
    this.directory = directory;
    this.listener = listener;
    this.reportedState = OwnState.read(directory, context.getDeviceId());
    this.timer = context.createTimer(this::sendEvent);
  }

  void onDirectoryChanged() {
    OwnState state = OwnState.read(directory, context.getDeviceId());
    if (state.equals(reportedState)) {
      timer.scheduleNoLaterThan(Math.max(nextEventUs, context.getNowUs()));
    } else {
      reportedState = state;
      sendEvent();
    }
  }

  private void sendEvent() {
    timer.cancel();
    nextEventUs = context.getNowUs() + MIN_INTERVAL_US;
    listener.onRosterChanged(directory.getRoster().getVersion(), reportedState.talkgroups());
  }
}
