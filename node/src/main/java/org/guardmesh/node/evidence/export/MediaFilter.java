package org.guardmesh.node.evidence.export;

import java.util.Set;
import java.util.TreeSet;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.node.evidence.RecordedAlert;
import org.jspecify.annotations.Nullable;

/** Decides whose media a selection covers. An incident follows the person who raised its alert. */
final class MediaFilter {
  /** The period in recording time, with every device whose media may be selected. */
  final ExportSelection selection;

  private final Set<Integer> requestedDevices;
  private final @Nullable RecordedAlert alert;

  /** Empty unless the selection is an emergency. */
  private final String emergencyChannel;

  /** Empty unless the selection is an alert of a person who was signed in. */
  final String staffId;

  /** From this time on, the sender's camera and channel belong to another holder's emergency. */
  private final long nextEmergencyMs;

  /** Later media precedes a delayed resolution's upper bound or margin, but not its estimate. */
  private final long estimatedEndMs;

  private final RecordingIndex index;

  /** The period of {@code requested} is on the wall clock. */
  MediaFilter(RecordingIndex index, AlertSelector alerts, ExportSelection requested) {
    ExportSelection incident = alerts.resolveIncident(index.clock.toRecordingPeriod(requested));
    this.index = index;
    requestedDevices = requested.devices();
    alert = index.alertsById.get(incident.alertId());
    emergencyChannel =
        alert != null && alert.isEmergency() ? Talkgroups.getEmergencyName(alert.sender()) : "";
    staffId = getStaffId(alert == null ? null : alert.author());
    nextEmergencyMs =
        alert == null || staffId.isEmpty() || requested.toMs() != Long.MAX_VALUE
            ? Long.MAX_VALUE
            : alerts.findNextDeviceEmergencyMs(alert);
    estimatedEndMs =
        alert == null || requested.toMs() != Long.MAX_VALUE
            ? Long.MAX_VALUE
            : alerts.estimateEndMs(alert);
    Set<Integer> devices = new TreeSet<>(incident.devices());
    if (!staffId.isEmpty()) {
      devices.addAll(index.listHeldDevices(staffId, incident));
    }
    selection =
        new ExportSelection(incident.fromMs(), incident.toMs(), devices, incident.alertId());
  }

  static String getStaffId(@Nullable Identity holder) {
    return holder == null ? "" : holder.staffId();
  }

  /** Returns whether any device can have selected media, also one that is not named. */
  boolean coversAllDevices() {
    return selection.devices().isEmpty() || !emergencyChannel.isEmpty();
  }

  /** Returns whether media with this codec or talkgroup is read at all. */
  boolean isCandidate(int device, boolean isVoice, String label) {
    return selection.includesDevice(device) || (isVoice && label.equals(emergencyChannel));
  }

  /** Returns false for what other people captured on a device that the alert's author also held. */
  boolean isRelated(int device, Frame frame) {
    return alert == null
        || device == alert.sender()
        || isRequested(device, frame)
        || getStaffId(frame.holder()).equals(staffId);
  }

  private boolean isRequested(int device, Frame frame) {
    return requestedDevices.contains(device)
        || (!emergencyChannel.isEmpty() && frame.label().equals(emergencyChannel));
  }

  /** Returns why an incident leaves out {@code frame}, or null if it does not. */
  @Nullable String findOmissionReason(int device, Frame frame) {
    if (alert == null) {
      return null;
    }
    if (frame.runId() == Frame.LIVE_FINAL
        && frame.label().startsWith("call-")
        && Talkgroups.isReserved(frame.label())) {
      return "a private call is no part of an incident; export both parties with --device alone";
    }
    if (frame.timeUs() / 1000 > estimatedEndMs
        && !(frame.isUploaded() && index.getUploads(device).isInexactBoot(frame.bootId()))) {
      return "the resolution arrived late, and by its sender's clock this media is after the"
          + " incident; the option --to includes it";
    }
    String speakerId = getStaffId(frame.holder());
    if (staffId.isEmpty() || speakerId.equals(staffId) || requestedDevices.contains(device)) {
      return null;
    }
    if (frame.timeUs() / 1000 > nextEmergencyMs) {
      return "media of a later emergency of the sender's device; export that alert";
    }
    return isRequested(device, frame) || speakerId.isEmpty()
        ? null
        : "media of another holder of the sender's device; the option --device includes it";
  }
}
