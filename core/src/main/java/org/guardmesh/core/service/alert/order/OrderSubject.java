package org.guardmesh.core.service.alert.order;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.wire.WireWriter;

/** Checks whom an order addresses: a talkgroup, or {@code @} and comma-separated device IDs. */
public final class OrderSubject {
  private static final Pattern DEVICE_LIST = Pattern.compile("@[1-9][0-9]{0,4}(,[1-9][0-9]{0,4})*");

  private OrderSubject() {}

  /**
   * Returns who is signed in on the devices that an order lists, by device ID. The order then
   * follows these people. They share the text's room in the record, and keep only their staff IDs
   * if their names do not fit.
   *
   * @param staffIds who held each listed device when the order was written, with an empty string
   *     for nobody, or an empty list for the present holders
   */
  public static Map<Integer, Identity> findHolders(
      AlertApi.Draft draft, List<String> staffIds, Directory directory) throws RefusedException {
    Map<Integer, Identity> holders = new LinkedHashMap<>();
    List<Integer> deviceIds = parseDeviceIds(draft);
    if (!staffIds.isEmpty() && staffIds.size() != deviceIds.size()) {
      throw new RefusedException(
          "invalid",
          "staff_ids has "
              + staffIds.size()
              + " items, but subject lists "
              + deviceIds.size()
              + " devices");
    }
    for (int index = 0; index < deviceIds.size(); index++) {
      int deviceId = deviceIds.get(index);
      holders.put(
          deviceId,
          staffIds.isEmpty()
              ? directory.getIdentity(deviceId)
              : directory.resolveIdentity(deviceId, staffIds.get(index)));
    }
    holders.values().removeIf(holder -> holder.staffId().isEmpty());
    int freeBytes = AlertApi.MAX_TEXT_BYTES - draft.text().getBytes(StandardCharsets.UTF_8).length;
    if (countBytes(holders) > freeBytes) {
      holders.replaceAll((deviceId, holder) -> new Identity("", "", holder.staffId()));
    }
    if (countBytes(holders) > freeBytes) {
      throw new RefusedException(
          "too_large",
          "text and the recipients' staff IDs exceed "
              + AlertApi.MAX_TEXT_BYTES
              + " bytes; shorten text by "
              + (countBytes(holders) - freeBytes)
              + " bytes");
    }
    return holders;
  }

  private static int countBytes(Map<Integer, Identity> holders) {
    WireWriter writer = new WireWriter();
    holders.values().forEach(holder -> holder.encode(writer));
    return writer.getSize() + Short.BYTES * holders.size();
  }

  /** Returns the devices that an order lists, or none if it addresses a talkgroup. */
  public static List<Integer> parseDeviceIds(AlertApi.Draft draft) {
    List<Integer> deviceIds = new ArrayList<>();
    if (draft.kind() == AlertApi.Kind.ORDER && DEVICE_LIST.matcher(draft.subject()).matches()) {
      for (String deviceId : draft.subject().substring(1).split(",", -1)) {
        deviceIds.add(Integer.parseInt(deviceId));
      }
    }
    return deviceIds;
  }

  /** Returns {@code draft}, with the venue's spelling of the talkgroup if it is an order. */
  public static AlertApi.Draft resolveSubject(AlertApi.Draft draft, Directory directory)
      throws RefusedException {
    if (draft.kind() != AlertApi.Kind.ORDER) {
      return draft;
    }
    if (DEVICE_LIST.matcher(draft.subject()).matches()) {
      for (int deviceId : parseDeviceIds(draft)) {
        directory.checkGuard(deviceId);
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
        draft.requestId(),
        draft.photo());
  }
}
