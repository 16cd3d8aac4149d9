package org.guardmesh.node.evidence;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.presence.PresenceService;
import org.jspecify.annotations.Nullable;

/** Records when each device leaves this screen's roll call, returns, or changes its holder. */
final class ContactLog {
  /** It starts when the device was last heard, or at 0 if it never was. */
  private record Outage(long startMs, long detectedUs, Identity holder, String position) {}

  /** Two reports in a row have not arrived. */
  private static final long OVERDUE_MS = 13_000;

  private final NodeContext context;
  private final PresenceService presence;
  private final Directory directory;
  private final Recording recording;
  private final Map<Integer, Outage> outages = new HashMap<>();
  private final Map<Integer, Identity> holders = new HashMap<>();

  /** The devices that have ever reported. A first report is stored as an outage without a start. */
  private final Set<Integer> knownDevices = new HashSet<>();

  ContactLog(
      NodeContext context, PresenceService presence, Directory directory, Recording recording) {
    this.context = context;
    this.presence = presence;
    this.directory = directory;
    this.recording = recording;
    presence.getContacts().forEach(contact -> knownDevices.add(contact.deviceId()));
    recording.setSegmentListener(this::repeatOutages);
  }

  void recordChanges() {
    long nowMs = recording.getWallTimeMs();
    for (PresenceService.Contact contact : presence.getContacts()) {
      int device = contact.deviceId();
      Identity holder = directory.getIdentity(device);
      if (knownDevices.add(device) && contact.isInContact() && !outages.containsKey(device)) {
        recording.addOutage(device, 0, nowMs, holder, "");
      }
      if (!holder.equals(holders.put(device, holder))) {
        recording.addHolder(device);
      }
      Outage outage = outages.get(device);
      if (!contact.isInContact()) {
        openOutage(device, contact);
      } else if (outage != null
          && 1000 * contact.silenceMs() < context.getNowUs() - outage.detectedUs) {
        outages.remove(device);
        recording.addOutage(
            device, outage.startMs, nowMs - contact.silenceMs(), outage.holder, outage.position);
      }
    }
  }

  /** An export cannot wait for roll call's timeout to learn which devices are silent. */
  void recordOverdueDevices() {
    presence.getContacts().stream()
        .filter(contact -> contact.silenceMs() > OVERDUE_MS)
        .forEach(contact -> openOutage(contact.deviceId(), contact));
  }

  /** A device that did not answer a request is out of contact until its next report. */
  void onUnanswered(int device) {
    outages.remove(device);
    openOutage(
        device,
        presence.getContacts().stream()
            .filter(contact -> contact.deviceId() == device)
            .findAny()
            .orElse(null));
  }

  /** Records each open outage again, so that it outlasts the removal of earlier segments. */
  private void repeatOutages() {
    outages.forEach(
        (device, outage) ->
            recording.addOutage(device, outage.startMs, 0, outage.holder, outage.position));
  }

  /** Records every present outage again, after records were dropped. */
  void reset() {
    outages.clear();
    holders.clear();
  }

  void openOutage(int device, PresenceService.@Nullable Contact contact) {
    Member member = directory.getRoster().findMember(device);
    if (member != null && !outages.containsKey(device)) {
      Outage outage =
          new Outage(
              contact == null ? 0 : recording.getWallTimeMs() - contact.silenceMs(),
              context.getNowUs(),
              directory.getIdentity(device),
              RecordedAlert.formatLocation(
                  directory, contact == null ? null : contact.position(), member.post()));
      outages.put(device, outage);
      recording.addOutage(device, outage.startMs, 0, outage.holder, outage.position);
    }
  }
}
