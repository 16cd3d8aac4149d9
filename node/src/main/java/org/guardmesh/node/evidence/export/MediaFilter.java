package org.guardmesh.node.evidence.export;

import java.util.HashSet;
import java.util.List;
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

  /** The selected alert, or every alert of its incident. */
  final List<RecordedAlert> members;

  /** The channels of the emergencies among {@link #members}, and their incident's talkgroup. */
  private final Set<String> incidentTalkgroups = new HashSet<>();

  /** The signed-in authors of {@link #members}. */
  private final Set<String> authorIds = new HashSet<>();

  /** The senders of {@link #members} on which nobody was signed in. */
  private final Set<Integer> anonymousSenders = new HashSet<>();

  /** Empty unless the selection is an alert of a person who was signed in. */
  final String staffId;

  /** From this time on, the sender's camera and channel belong to another holder's emergency. */
  private final long nextEmergencyMs;

  /** Later media precedes a delayed resolution's upper bound or margin, but not its estimate. */
  private final long estimatedEndMs;

  private final RecordingIndex index;

  /** The period of {@code requested} is on the wall clock. */
  MediaFilter(RecordingIndex index, AlertSelector alerts, ExportSelection requested) {
    ExportSelection period = index.clock.toRecordingPeriod(requested);
    ExportSelection incident = alerts.resolveIncident(period);
    this.index = index;
    requestedDevices = requested.devices();
    alert = index.alertsById.get(incident.alertId());
    members =
        alert == null
            ? List.of()
            : requested.isWholeIncident()
                ? alerts.getIncidents().listMembers(alert)
                : List.of(alert);
    staffId = getStaffId(alert == null ? null : alert.author());
    nextEmergencyMs =
        alert == null
                || members.size() > 1
                || staffId.isEmpty()
                || requested.toMs() != Long.MAX_VALUE
            ? Long.MAX_VALUE
            : alerts.findNextDeviceEmergencyMs(alert);
    estimatedEndMs =
        alert == null || members.size() > 1 || requested.toMs() != Long.MAX_VALUE
            ? Long.MAX_VALUE
            : alerts.estimateEndMs(alert);
    if (alert != null) {
      incidentTalkgroups.addAll(alerts.getIncidents().listTalkgroups(alert.id()));
    }
    Set<Integer> devices = new TreeSet<>(incident.devices());
    long fromMs = incident.fromMs();
    long toMs = incident.toMs();
    for (RecordedAlert member : members) {
      ExportSelection part =
          alerts.resolveIncident(
              new ExportSelection(period.fromMs(), period.toMs(), Set.of(), member.id()));
      fromMs = Math.min(fromMs, part.fromMs());
      toMs = Math.max(toMs, part.toMs());
      devices.add(member.sender());
      if (member.isEmergency()) {
        incidentTalkgroups.add(Talkgroups.getEmergencyName(member.sender()));
      }
      String authorId = getStaffId(member.author());
      if (authorId.isEmpty()) {
        anonymousSenders.add(member.sender());
      } else {
        authorIds.add(authorId);
        devices.addAll(index.listHeldDevices(authorId, part));
      }
    }
    selection =
        new ExportSelection(fromMs, toMs, devices, incident.alertId(), requested.isWholeIncident());
  }

  static String getStaffId(@Nullable Identity holder) {
    return holder == null ? "" : holder.staffId();
  }

  /** Returns whether any device can have selected media, also one that is not named. */
  boolean coversAllDevices() {
    return selection.devices().isEmpty() || !incidentTalkgroups.isEmpty();
  }

  /** Returns whether media with this codec or talkgroup is read at all. */
  boolean isCandidate(int device, boolean isVoice, String label) {
    return selection.includesDevice(device) || (isVoice && incidentTalkgroups.contains(label));
  }

  /** Returns false for what other people captured on a device that the alert's author also held. */
  boolean isRelated(int device, Frame frame) {
    return alert == null
        || members.stream().anyMatch(member -> member.sender() == device)
        || isRequested(device, frame)
        || authorIds.contains(getStaffId(frame.holder()));
  }

  private boolean isRequested(int device, Frame frame) {
    return requestedDevices.contains(device) || incidentTalkgroups.contains(frame.label());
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
    if (authorIds.isEmpty()
        || anonymousSenders.contains(device)
        || authorIds.contains(speakerId)
        || requestedDevices.contains(device)) {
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
