package org.guardmesh.lab.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import org.guardmesh.lab.scenario.Disk;
import org.jspecify.annotations.Nullable;

/** One line of a history. docs/reference/scenarios.md specifies the kinds and their fields. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "event")
public sealed interface HistoryEvent {
  /** Returns the time on the harness clock. */
  @JsonProperty("t")
  double timeMs();

  /** Returns the device at which the event happened, or 0 for an event of the whole run. */
  default int device() {
    return 0;
  }

  /** The client submits an alert. */
  @JsonTypeName("alert_send")
  record AlertSend(double timeMs, int device, String key, boolean emergency)
      implements HistoryEvent {}

  /** The sender's client is told that the alert is saved. */
  @JsonTypeName("alert_saved")
  record AlertSaved(double timeMs, int device, String key, String id) implements HistoryEvent {}

  /** A client is given an alert. */
  @JsonTypeName("alert_show")
  record AlertShow(double timeMs, int device, String key, String id, boolean late)
      implements HistoryEvent {}

  /** A screen's client starts to submit the order {@code key} with a photo. */
  @JsonTypeName("photo_send")
  record PhotoSend(double timeMs, int device, String key) implements HistoryEvent {}

  /** A client is given the photo of the order {@code key}. */
  @JsonTypeName("photo_show")
  record PhotoShow(double timeMs, int device, String key) implements HistoryEvent {}

  /** A guard confirms the order {@code id}. */
  @JsonTypeName("order_confirm")
  record OrderConfirm(double timeMs, int device, String id) implements HistoryEvent {}

  /** A client is told that {@code guards} have confirmed the order {@code id}. */
  @JsonTypeName("confirmation_show")
  record ConfirmationShow(double timeMs, int device, String id, List<Integer> guards)
      implements HistoryEvent {}

  /** A screen's client reads which devices are in contact. */
  @JsonTypeName("roll_call")
  record RollCall(double timeMs, int device, List<Integer> inContact) implements HistoryEvent {}

  /** The simulator follows the routes from a device to the {@code reached} and {@code missed}. */
  @JsonTypeName("route_trace")
  record RouteTrace(double timeMs, int device, List<Integer> reached, List<Integer> missed)
      implements HistoryEvent {}

  /** The camera starts. */
  @JsonTypeName("publish")
  record Publish(double timeMs, int device) implements HistoryEvent {}

  /** The camera stops. */
  @JsonTypeName("unpublish")
  record Unpublish(double timeMs, int device) implements HistoryEvent {}

  /** The camera submits a frame; {@code ref} is null for a keyframe. */
  @JsonTypeName("video_capture")
  record VideoCapture(
      double timeMs, int device, long frame, int layer, @Nullable Long ref, int bytes)
      implements HistoryEvent {}

  /** A viewer's request starts. */
  @JsonTypeName("watch")
  record Watch(double timeMs, int device, int source) implements HistoryEvent {}

  /** A viewer's request ends. */
  @JsonTypeName("unwatch")
  record Unwatch(double timeMs, int device, int source) implements HistoryEvent {}

  /** A viewer shows a whole frame. */
  @JsonTypeName("video_show")
  record VideoShow(double timeMs, int device, int source, long frame) implements HistoryEvent {}

  /** The camera submits a preview. */
  @JsonTypeName("preview_capture")
  record PreviewCapture(double timeMs, int device, long frame, int bytes) implements HistoryEvent {}

  /** A viewer shows a preview. */
  @JsonTypeName("preview_show")
  record PreviewShow(double timeMs, int device, int source, long frame) implements HistoryEvent {}

  /** A viewer is told why it gets no video. */
  @JsonTypeName("video_refused")
  record VideoRefused(double timeMs, int device, int source, String reason)
      implements HistoryEvent {}

  /** The talk button is pressed. */
  @JsonTypeName("talk")
  record Talk(double timeMs, int device, String talkgroup, boolean emergency)
      implements HistoryEvent {}

  /** The floor is granted. */
  @JsonTypeName("talk_grant")
  record TalkGrant(double timeMs, int device, String talkgroup) implements HistoryEvent {}

  /** The talk button is released. */
  @JsonTypeName("talk_end")
  record TalkEnd(double timeMs, int device, String talkgroup) implements HistoryEvent {}

  /** The floor is refused or revoked. */
  @JsonTypeName("talk_refused")
  record TalkRefused(double timeMs, int device, String talkgroup, String reason)
      implements HistoryEvent {}

  /** The microphone submits a frame. */
  @JsonTypeName("voice_capture")
  record VoiceCapture(double timeMs, int device, String talkgroup, long frame)
      implements HistoryEvent {}

  /** A listener plays a frame. */
  @JsonTypeName("voice_play")
  record VoicePlay(double timeMs, int device, int source, long frame) implements HistoryEvent {}

  /** The client replaces the talkgroups that it hears. */
  @JsonTypeName("listen")
  record Listen(double timeMs, int device, List<String> talkgroups) implements HistoryEvent {}

  /** A listener plays a frame of a talkgroup that it has selected and is not a member of. */
  @JsonTypeName("selected_voice_play")
  record SelectedVoicePlay(double timeMs, int device, int source, long frame)
      implements HistoryEvent {}

  /** A probe is sent. */
  @JsonTypeName("ping_send")
  record PingSend(double timeMs, int device, int target, long sequence) implements HistoryEvent {}

  /** A probe arrives. */
  @JsonTypeName("ping_receive")
  record PingReceive(double timeMs, int device, int source, long sequence)
      implements HistoryEvent {}

  /** A client received bytes that differ from those sent. */
  @JsonTypeName("corrupt")
  record Corrupt(double timeMs, int device, String detail) implements HistoryEvent {}

  /** The client makes the staff request at {@code index} of the scenario's events. */
  @JsonTypeName("staff_request")
  record StaffRequest(double timeMs, int device, int index) implements HistoryEvent {}

  /** The reply to that request: {@link #DURABLE}, {@link #NOT_DURABLE}, or a refusal's reason. */
  @JsonTypeName("staff_reply")
  record StaffReply(double timeMs, int device, int index, String outcome) implements HistoryEvent {
    public static final String DURABLE = "durable";
    public static final String NOT_DURABLE = "not_durable";
  }

  /** What the node reports of the devices that staff requests name, at boot and after a change. */
  @JsonTypeName("staff_view")
  record StaffView(
      double timeMs,
      int device,
      Map<Integer, String> holders,
      Map<Integer, String> zones,
      List<Integer> suspended,
      boolean awaitingAssignments)
      implements HistoryEvent {}

  /** The device loses power. */
  @JsonTypeName("crash")
  record Crash(double timeMs, int device, Disk disk) implements HistoryEvent {}

  /** The node first answers its API after a crash. */
  @JsonTypeName("restart")
  record Restart(double timeMs, int device) implements HistoryEvent {}

  /** The device's processes stop. */
  @JsonTypeName("pause")
  record Pause(double timeMs, int device) implements HistoryEvent {}

  /** The device's processes continue. */
  @JsonTypeName("resume")
  record Resume(double timeMs, int device) implements HistoryEvent {}

  /** The connected components of running devices, other than the largest. */
  @JsonTypeName("components")
  record Components(double timeMs, List<List<Integer>> groups) implements HistoryEvent {}

  /** The use of the radio channel during the preceding second. */
  @JsonTypeName("airtime")
  record Airtime(double timeMs, double busyMean, double busyMax, double transmitMs)
      implements HistoryEvent {}

  /** A reported position of the device is compared with the true one. */
  @JsonTypeName("location")
  record Location(
      double timeMs,
      int device,
      LocationGroup group,
      boolean atCommand,
      double errorM,
      int radiusM,
      boolean levelCorrect,
      @Nullable Long ageMs)
      implements HistoryEvent {}

  /** The last line. */
  @JsonTypeName("end")
  record End(double timeMs) implements HistoryEvent {}
}
