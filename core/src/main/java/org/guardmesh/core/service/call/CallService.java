package org.guardmesh.core.service.call;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.service.call.Call.State;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the two ends of a private call in agreement. The state is soft: each end repeats its own,
 * and a node answers a signal of a call that it does not have with the reason. That repairs a lost
 * signal and a restart alike. The speech itself is on the ends' call channels.
 */
public final class CallService {
  private static final long SIGNAL_INTERVAL_US = 1_000_000;
  private static final long TIMEOUT_US = 60_000_000;
  private static final int MAX_ENDED_COUNT = 64;

  private final NodeContext context;
  private final Router router;
  private final Directory directory;
  private final Timer timer;

  /** Keeps a delayed or repeated signal from starting a call again. */
  private final Map<Long, State> endStatesById = new LinkedHashMap<>();

  private BooleanSupplier pageOpenSource = () -> true;
  private @Nullable Call lastCall;

  public CallService(NodeContext context, Router router, Directory directory) {
    this.context = context;
    this.router = router;
    this.directory = directory;
    timer = context.createTimer(this::onTimer);
    router.register(CallSignal.TYPE, (origin, signal, hopCount) -> onSignal(origin, signal));
    directory.addChangeListener(this::checkHolders);
  }

  public void setPageOpenSource(BooleanSupplier source) {
    pageOpenSource = source;
  }

  /** Returns the open call, or else the last one of this boot. */
  public @Nullable Call getLastCall() {
    return lastCall;
  }

  /** Calls {@code peerId}, or replies to its call. An open call with another device ends. */
  public void startCall(int peerId) throws RefusedException {
    directory.checkNotSuspended(context.getDeviceId());
    if (directory.isSuspended(peerId)) {
      throw new RefusedException(
          "forbidden",
          "command has suspended the device of " + directory.getIdentity(peerId).name());
    }
    if (!mayCall(peerId)) {
      throw new RefusedException("forbidden", "this device may not call device " + peerId);
    }
    Call call = findOpenCall();
    if (call == null || call.peerId != peerId) {
      openCall(context.getRandom().nextLong(), peerId, State.CALLING);
    } else if (call.state == State.RINGING) {
      call.state = State.CONNECTED;
      sendSignal(call);
    }
  }

  public void endCall() {
    closeCall(State.ENDED);
  }

  private @Nullable Call findOpenCall() {
    return lastCall != null && lastCall.state.isOpen() ? lastCall : null;
  }

  private boolean mayCall(int peerId) {
    return directory.getRoster().findMember(peerId) != null
        && !directory.isObserver(peerId)
        && directory.mayTalk(context.getDeviceId(), Talkgroups.getCallName(peerId));
  }

  private String getStaffId(int deviceId) {
    return directory.getIdentity(deviceId).staffId();
  }

  private void openCall(long id, int peerId, State state) {
    closeCall(State.ENDED);
    Identity peer = directory.getIdentity(peerId);
    lastCall =
        new Call(id, peerId, peer, getStaffId(context.getDeviceId()), state, context.getNowUs());
    sendSignal(lastCall);
  }

  private void closeCall(State reason) {
    Call call = findOpenCall();
    if (call != null) {
      call.state = reason;
      addEndedCall(call.id, reason);
      sendSignal(call);
    }
  }

  private void addEndedCall(long id, State reason) {
    endStatesById.put(id, reason);
    if (endStatesById.size() > MAX_ENDED_COUNT) {
      endStatesById.remove(endStatesById.keySet().iterator().next());
    }
  }

  private void checkHolders() {
    Call call = findOpenCall();
    if (call != null
        && !(call.ownStaffId.equals(getStaffId(context.getDeviceId()))
            && call.peer.staffId().equals(getStaffId(call.peerId))
            && isAvailable(context.getDeviceId())
            && isAvailable(call.peerId))) {
      closeCall(State.HOLDER_CHANGED);
    }
  }

  private boolean isAvailable(int deviceId) {
    return directory.mayListen(deviceId, Talkgroups.getCallName(deviceId));
  }

  private void onTimer() {
    Call call = findOpenCall();
    if (call != null && context.getNowUs() - call.peerPageOpenUs > TIMEOUT_US) {
      closeCall(State.TIMED_OUT);
    } else if (call != null) {
      sendSignal(call);
    }
  }

  private void onSignal(int origin, CallSignal signal) {
    Call call = findOpenCall();
    if (call != null && call.peerId == origin && call.id == signal.callId()) {
      updateCall(call, signal);
    } else if (!signal.state().isOpen()) {
      addEndedCall(signal.callId(), signal.state());
    } else {
      State refusal = findRefusal(origin, signal, call);
      if (refusal != null) {
        addEndedCall(signal.callId(), refusal);
        send(origin, new CallSignal(signal.callId(), refusal, false, ""));
      } else if (call == null || call.state != State.CALLING) {
        openCall(signal.callId(), origin, State.RINGING);
      } else if (origin < context.getDeviceId()) {
        // The two have called each other, and the call of the lower device ID counts.
        lastCall = null;
        openCall(signal.callId(), origin, State.CONNECTED);
      }
    }
  }

  private void updateCall(Call call, CallSignal signal) {
    call.heardUs = context.getNowUs();
    call.isPeerPageOpen = signal.isPageOpen();
    if (signal.isPageOpen()) {
      call.peerPageOpenUs = call.heardUs;
    }
    if (!signal.state().isOpen()) {
      closeCall(signal.state());
    } else if (signal.state() == State.CONNECTED && call.state == State.CALLING) {
      call.state = State.CONNECTED;
    }
  }

  /**
   * Returns why {@code signal}, which is not of {@code openCall}, starts no call, or null if it
   * does.
   */
  private @Nullable State findRefusal(int origin, CallSignal signal, @Nullable Call openCall) {
    if (signal.state() != State.CALLING || endStatesById.containsKey(signal.callId())) {
      return endStatesById.getOrDefault(signal.callId(), State.ENDED);
    }
    if (!signal.recipientStaffId().equals(getStaffId(context.getDeviceId()))
        || !isAvailable(context.getDeviceId())
        || !isAvailable(origin)) {
      return State.HOLDER_CHANGED;
    }
    return openCall != null && openCall.peerId != origin ? State.BUSY : null;
  }

  private void sendSignal(Call call) {
    send(
        call.peerId,
        new CallSignal(call.id, call.state, pageOpenSource.getAsBoolean(), call.peer.staffId()));
    timer.scheduleAt(context.getNowUs() + SIGNAL_INTERVAL_US);
  }

  private void send(int peerId, CallSignal signal) {
    router.send(peerId, TrafficClass.SIGNAL, signal);
  }
}
