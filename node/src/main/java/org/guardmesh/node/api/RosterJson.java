package org.guardmesh.node.api;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.service.presence.DeviceHealth;
import org.guardmesh.core.service.presence.PresenceService;
import org.jspecify.annotations.Nullable;

/** The API's representation of devices, their holders, talkgroups and roll call. */
final class RosterJson {
  private RosterJson() {}

  /** Describes the venue, with the permissions of the device {@code deviceId}. */
  static Map<String, ?> formatRoster(Directory directory, int deviceId) {
    Roster roster = directory.getRoster();
    List<?> talkgroups =
        roster.listTalkgroups().stream()
            .map(
                name ->
                    Json.createObject(
                        "name", name,
                        "may_talk", directory.mayTalk(deviceId, name),
                        "may_listen", directory.mayListen(deviceId, name),
                        "private", roster.isPrivate(name)))
            .toList();
    List<?> devices =
        roster.listMembers().stream().map(member -> formatDevice(directory, member)).toList();
    return Json.createObject(
        "devices",
        devices,
        "talkgroups",
        talkgroups,
        "staff_count",
        roster.listStaff().size(),
        "may_watch",
        directory.mayWatch(deviceId));
  }

  static Map<String, @Nullable Object> formatDevice(Directory directory, Member member) {
    Map<String, @Nullable Object> device =
        formatHolder(member.id(), directory.getIdentity(member.id()));
    device.putAll(
        Json.createObject(
            "device_name", member.name(),
            "role", member.role(),
            "observer", member.isObserver(),
            "post", AlertJson.formatPoint(member.post()),
            "talkgroups", directory.getTalkgroups(member.id()),
            "suspended", directory.isSuspended(member.id())));
    return device;
  }

  static Map<String, @Nullable Object> formatHolder(int deviceId, Identity identity) {
    Map<String, @Nullable Object> holder = Json.createObject("id", deviceId);
    holder.putAll(formatIdentity(identity));
    return holder;
  }

  static Map<String, @Nullable Object> formatIdentity(Identity identity) {
    return Json.createObject(
        "name", identity.name(), "zone", identity.zone(), "staff_id", identity.staffId());
  }

  static Map<String, ?> formatContact(
      PresenceService.Contact contact, boolean isOnLan, long wallTimeMs) {
    DeviceHealth health = contact.health();
    DeviceHealth.Details details = health == null ? null : health.details();
    return Json.createObject(
        "id",
        contact.deviceId(),
        "in_contact",
        contact.isInContact(),
        "silence_ms",
        contact.silenceMs(),
        "last_heard_at_ms",
        wallTimeMs - contact.silenceMs(),
        "position",
        AlertJson.formatPosition(contact.position()),
        "utilization",
        contact.utilization(),
        "page_open",
        contact.isPageOpen(),
        "on_lan",
        isOnLan,
        "battery_percent",
        health == null ? null : health.batteryPercent(),
        "version",
        health == null ? null : health.version(),
        "disk",
        health == null ? null : health.disk(),
        "roster_version",
        details == null ? null : details.rosterVersion(),
        "pending_footage_mib",
        details == null ? null : details.pendingFootageMib(),
        "healthy",
        details == null ? null : !details.hasFault(),
        "health_age_ms",
        contact.healthAgeMs());
  }
}
