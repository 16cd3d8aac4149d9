package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.Floor;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** The sending half of push-to-talk: the microphone, one floor request, and the floor's tones. */
final class Transmitter {
  private static final long MICROPHONE_TIMEOUT_US = 1_000_000;
  private static final String NO_MICROPHONE = "no_microphone";

  /** Where speech goes. Speech on an emergency channel {@code needsCommand} to listen. */
  record Target(String talkgroup, boolean isEmergency, boolean needsCommand) {}

  private final Executor loop;
  private final NodeConnection connection;
  private final AudioDevice device;
  private final Speaker speaker;
  private final BooleanSupplier isIsolated;
  private @Nullable Target target;
  private @Nullable Floor floor;
  private @Nullable Microphone microphone;
  private long pressCount;
  private long lastFrameUs;
  private boolean hasFrame;
  private String audienceWarning = "";
  private String reportedRefusal = "";
  private boolean wasHeard;
  private long sentFrameCount;
  private long taskFrameCount;
  private Runnable frameTask = () -> {};

  Transmitter(
      Executor loop,
      NodeConnection connection,
      AudioDevice device,
      Speaker speaker,
      BooleanSupplier isIsolated) {
    this.loop = loop;
    this.connection = connection;
    this.device = device;
    this.speaker = speaker;
    this.isIsolated = isIsolated;
  }

  /**
   * Runs {@code task} after {@code frameCount} more frames with the floor, instead of any other.
   */
  void runAfterFrames(long frameCount, Runnable task) {
    taskFrameCount = sentFrameCount + frameCount;
    frameTask = task;
  }

  boolean isTimeLimitReached() {
    return floor != null && floor.getRefusal().equals("time_limit");
  }

  /** Talks to {@code newTarget}, or closes the microphone if it is null. */
  void setTarget(@Nullable Target newTarget) {
    if (Objects.equals(target, newTarget)) {
      return;
    }
    releaseFloor();
    target = newTarget;
    wasHeard = false;
    reportedRefusal = "";
    if (newTarget != null && microphone == null) {
      startMicrophone();
    } else if (newTarget == null && microphone != null) {
      microphone.stop();
      microphone = null;
      pressCount++;
    }
    updateState();
  }

  void onEvent(String name, JsonNode event) {
    if (target != null && floor != null && floor.onEvent(name, event)) {
      audienceWarning = name.equals("talk_audience") ? findAudienceWarning(target, event) : "";
      updateState();
    }
  }

  void onDisconnected() {
    if (floor != null) {
      floor.onDisconnected();
    }
  }

  /** Requests the floor if that is due, and plays a tone for each change of who hears. */
  void updateState() {
    if (target == null) {
      return;
    }
    String refusal;
    if (DeviceClock.getLocalTimeUs() - lastFrameUs > MICROPHONE_TIMEOUT_US) {
      // A floor that carries no speech would block the talkgroup.
      releaseFloor();
      refusal = NO_MICROPHONE;
    } else {
      if (floor == null) {
        floor = new Floor(connection, target.talkgroup(), target.isEmergency());
      }
      floor.request();
      refusal = floor.getRefusal();
    }
    if (refusal.isEmpty()) {
      // An isolated node grants the floor, since nobody contends.
      refusal = isIsolated.getAsBoolean() ? "isolated" : audienceWarning;
    }
    boolean isHeard = refusal.isEmpty() && hasFrame && floor != null && floor.isGranted();
    if (isHeard && !wasHeard) {
      speaker.playCue(Cue.GRANTED);
    } else if (!refusal.isEmpty() && !refusal.equals(reportedRefusal)) {
      speaker.playCue(wasHeard ? Cue.PREEMPTED : Cue.BUSY);
      Log.info("talk on " + target.talkgroup() + ": " + refusal);
    }
    wasHeard = isHeard;
    reportedRefusal = refusal;
  }

  private void startMicrophone() {
    long press = pressCount;
    lastFrameUs = DeviceClock.getLocalTimeUs();
    hasFrame = false;
    microphone =
        new Microphone(
            device,
            (payload, captureTimeUs) ->
                loop.execute(
                    () -> {
                      if (press == pressCount) {
                        onFrame(payload, captureTimeUs);
                      }
                    }));
    microphone.start();
  }

  private void onFrame(byte[] payload, long captureTimeUs) {
    lastFrameUs = DeviceClock.getLocalTimeUs();
    hasFrame = true;
    updateState();
    if (floor != null && floor.isGranted()) {
      floor.sendFrame(sentFrameCount++, captureTimeUs, payload);
      if (sentFrameCount == taskFrameCount) {
        frameTask.run();
      }
    }
  }

  private void releaseFloor() {
    if (floor != null) {
      floor.release();
      floor = null;
    }
    audienceWarning = "";
  }

  /** Returns why those for whom the speech is meant may not hear it, or "". */
  private static String findAudienceWarning(Target target, JsonNode audience) {
    String command = audience.path("command").asText();
    if (command.equals("listening")) {
      return "";
    }
    if (target.needsCommand() || command.equals("not_reached")) {
      return "command " + command;
    }
    return audience.path("has_subscriber").asBoolean() ? "" : "no_listener";
  }
}
