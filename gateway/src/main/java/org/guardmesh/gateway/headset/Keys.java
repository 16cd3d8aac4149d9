package org.guardmesh.gateway.headset;

import java.util.function.Consumer;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.gateway.headset.OpenRecords.Item;
import org.guardmesh.gateway.headset.Transmitter.Target;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** What the talk key and the emergency key do. */
final class Keys {
  private static final long OPEN_MICROPHONE_FRAME_COUNT =
      Situation.OPEN_MICROPHONE_MS * 1_000 / VoiceEncoder.FRAME_US;

  private final NodeConnection connection;
  private final Situation situation;
  private final TalkChoice choice;
  private final EmergencyOutbox outbox;
  private final Transmitter transmitter;
  private final Consumer<Cue> player;
  private @Nullable Target heldTarget;
  private boolean isTalkKeyHeld;

  /** The request ID of the emergency whose microphone is open, or 0. */
  private long openRequestId;

  Keys(
      NodeConnection connection,
      Situation situation,
      TalkChoice choice,
      EmergencyOutbox outbox,
      Transmitter transmitter,
      Consumer<Cue> player) {
    this.connection = connection;
    this.situation = situation;
    this.choice = choice;
    this.outbox = outbox;
    this.transmitter = transmitter;
    this.player = player;
  }

  /** {@code isReady} is whether the situation is known, without which a press is refused. */
  void onTalkKey(boolean isPressed, boolean isReady) {
    if (isPressed == isTalkKeyHeld) {
      return;
    }
    isTalkKeyHeld = isPressed;
    heldTarget = null;
    if (isPressed && openRequestId != 0) {
      heldTarget = choice.getEmergencyTarget();
    } else if (isPressed) {
      heldTarget = isReady ? choice.takeTarget() : null;
      if (heldTarget == null) {
        player.accept(Cue.BUSY);
      } else if (situation.isCallRinging() && isHeldInCall()) {
        connection.send("start_call", "peer", situation.getCall().at("/peer/id").asInt());
      }
    }
    updateTransmitter();
  }

  void onEmergencyKey(boolean isNodeResponsive) {
    Holder holder = situation.getHolder();
    if (isNodeResponsive && holder.isSuspended()) {
      // Otherwise a finder's presses would all be raised at the reinstatement.
      Log.warn("the emergency key was pressed, but the device is suspended");
      player.accept(Cue.BUSY);
      return;
    }
    openRequestId =
        outbox.addPress(holder.getDeviceId() == 0 ? choice.getLastStaffId() : holder.getStaffId());
    transmitter.runAfterFrames(
        OPEN_MICROPHONE_FRAME_COUNT,
        () -> {
          openRequestId = 0;
          updateTransmitter();
        });
    // The busy tone says that the press waits for the node, or for a neighbor.
    player.accept(isNodeResponsive && !holder.isIsolated() ? Cue.SENT : Cue.BUSY);
    if (situation.isCallOpen()) {
      connection.send("end_call");
    }
    if (isTalkKeyHeld) {
      heldTarget = choice.getEmergencyTarget();
    }
    updateTransmitter();
  }

  /** Closes the open microphone if {@code item}, which has been resolved, opened it. */
  void onClosed(Item item) {
    int deviceId = situation.getHolder().getDeviceId();
    if (item.getKey().equals(OpenRecords.formatKey(deviceId, openRequestId))) {
      openRequestId = 0;
    }
  }

  /** Opens and closes the microphone as the keys and the situation require. */
  void updateTransmitter() {
    Holder holder = situation.getHolder();
    if (holder.isSuspended()) {
      openRequestId = 0;
    }
    if (isHeldInCall() && !(situation.isCallOpen() && choice.getCallTarget().equals(heldTarget))) {
      heldTarget = null;
      player.accept(Cue.PREEMPTED);
    }
    if (openRequestId != 0 && transmitter.isTimeLimitReached()) {
      transmitter.setTarget(null);
    }
    Target target = openRequestId != 0 ? choice.getEmergencyTarget() : heldTarget;
    // The emergency channel's name has the device's ID, which the first status gives.
    transmitter.setTarget(holder.getDeviceId() == 0 ? null : target);
    transmitter.updateState();
  }

  private boolean isHeldInCall() {
    return heldTarget != null && heldTarget.talkgroup().matches("call-\\d+");
  }
}
