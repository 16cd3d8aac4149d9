package org.guardmesh.core.service.footage;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Flooder;

/** The recorders that this device has heard of since it booted, or awaited before. */
final class RecorderTable {
  /** Each further recorder costs the airtime of every upload again. */
  static final int MAX_UPLOAD_TARGET_COUNT = 2;

  /** Clips are kept for a recorder until no device that announces has heard it for this long. */
  static final long ABSENCE_TIMEOUT_US = 3_600_000_000L;

  /** A recorder is offline once this many announcement intervals have passed without one. */
  private static final int TIMEOUT_INTERVAL_COUNT = 4;

  private record Entry(RecorderAnnouncement announcement, long heardUs, long expiryUs) {}

  private final NodeContext context;
  private final Keyring keyring;
  private final Map<Integer, Entry> entries = new TreeMap<>();

  private final RecorderMarkers markers;

  /** The recorders of the previous boot. Their absence counts from this boot's start. */
  private final List<Integer> restoredIds;

  private final long bootUs;
  private boolean hasClips;

  RecorderTable(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      Keyring keyring,
      RecorderMarkers markers) {
    this.markers = markers;
    restoredIds = markers.listIds();
    bootUs = context.getNowUs();
    this.context = context;
    this.keyring = keyring;
    link.register(
        RecorderAnnouncement.TYPE,
        (sender, announcement) -> onAnnouncement(sender.getId(), announcement, true));
    flooder.register(
        RecorderAnnouncement.TYPE,
        (origin, announcement, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            onAnnouncement(
                origin, announcement, sender.getMedium() == Medium.LAN && sender.getId() == origin);
          }
        });
  }

  void onAnnouncement(int recorder, RecorderAnnouncement announcement, boolean isOnLan) {
    if (keyring.hasAuthority(recorder)) {
      long nowUs = context.getNowUs();
      long intervalUs =
          isOnLan ? RecorderAnnouncer.LAN_INTERVAL_US : RecorderAnnouncer.MAX_FLOOD_INTERVAL_US;
      entries.put(
          recorder, new Entry(announcement, nowUs, nowUs + TIMEOUT_INTERVAL_COUNT * intervalUs));
      storeMarkers();
    }
  }

  /** Stores the awaited recorders before the first frame of an empty store is written. */
  void onFrameCaptured() {
    if (!hasClips) {
      updateMarkers(true);
    }
  }

  void updateMarkers(boolean newHasClips) {
    hasClips = newHasClips;
    storeMarkers();
  }

  /** Only a device with clips, and a screen, which may announce its peers, need the markers. */
  private void storeMarkers() {
    Set<Integer> ids = new TreeSet<>();
    if (hasClips || keyring.isCommand(context.getDeviceId())) {
      ids.addAll(listExpectedSigners());
      ids.addAll(listPeers());
      ids.remove(context.getDeviceId());
    }
    markers.storeIds(ids);
  }

  /** Returns each recorder's status by device ID, in ascending order. */
  Map<Integer, RecorderStatus> getStatuses() {
    Map<Integer, RecorderStatus> statuses = new TreeMap<>();
    entries.forEach(
        (recorder, entry) -> {
          if (keyring.hasAuthority(recorder)) {
            statuses.put(
                recorder,
                context.getNowUs() < entry.expiryUs
                    ? entry.announcement.status()
                    : new RecorderStatus(RecorderStatus.State.OFFLINE, 0));
          }
        });
    return statuses;
  }

  /** Returns the other recorders that this one has heard lately, for its announcement. */
  List<Integer> listPeers() {
    return listLowestIds(streamRecentIds().filter(recorder -> recorder != context.getDeviceId()));
  }

  /** Returns the recorders, working or not, whose receipts a clip awaits besides the targets'. */
  List<Integer> listExpectedSigners() {
    return listLowestIds(
        Stream.concat(
            streamRecentIds(),
            entries.values().stream()
                .filter(entry -> context.getNowUs() < entry.expiryUs)
                .flatMap(entry -> entry.announcement.peers().stream())));
  }

  private Stream<Integer> streamRecentIds() {
    return Stream.concat(
        restoredIds.stream().filter(unused -> context.getNowUs() - bootUs < ABSENCE_TIMEOUT_US),
        entries.entrySet().stream()
            .filter(entry -> context.getNowUs() - entry.getValue().heardUs < ABSENCE_TIMEOUT_US)
            .map(Map.Entry::getKey));
  }

  private List<Integer> listLowestIds(Stream<Integer> recorders) {
    return recorders
        .filter(keyring::isCommand)
        .distinct()
        .sorted()
        .limit(MAX_UPLOAD_TARGET_COUNT)
        .collect(Collectors.toList());
  }

  /** Returns the working recorders that clips are offered to. */
  List<Integer> listUploadTargets() {
    return getStatuses().entrySet().stream()
        .filter(entry -> entry.getValue().state() == RecorderStatus.State.RECORDING)
        .map(Map.Entry::getKey)
        .limit(MAX_UPLOAD_TARGET_COUNT)
        .collect(Collectors.toList());
  }
}
