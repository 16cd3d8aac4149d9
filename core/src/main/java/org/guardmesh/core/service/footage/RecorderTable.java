package org.guardmesh.core.service.footage;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Flooder;

/** The recorders that this device has heard of since it booted. */
final class RecorderTable {
  /** Each further recorder costs the airtime of every upload again. */
  private static final int MAX_UPLOAD_TARGET_COUNT = 2;

  /** A recorder is offline once this many announcement intervals have passed without one. */
  private static final int TIMEOUT_INTERVAL_COUNT = 4;

  private record Entry(RecorderStatus status, long expiryUs) {}

  private final NodeContext context;
  private final Keyring keyring;
  private final Map<Integer, Entry> entries = new TreeMap<>();

  RecorderTable(NodeContext context, LinkLayer link, Flooder flooder, Keyring keyring) {
    this.context = context;
    this.keyring = keyring;
    link.register(RecorderStatus.TYPE, (sender, status) -> setStatus(sender.getId(), status, true));
    flooder.register(
        RecorderStatus.TYPE,
        (origin, status, sender, cost, isFirstCopy) -> {
          if (isFirstCopy) {
            setStatus(origin, status, sender.getMedium() == Medium.LAN && sender.getId() == origin);
          }
        });
  }

  void setStatus(int recorder, RecorderStatus status, boolean isOnLan) {
    if (keyring.isCommand(recorder)) {
      long intervalUs =
          isOnLan ? RecorderAnnouncer.LAN_INTERVAL_US : RecorderAnnouncer.MAX_FLOOD_INTERVAL_US;
      entries.put(
          recorder, new Entry(status, context.getNowUs() + TIMEOUT_INTERVAL_COUNT * intervalUs));
    }
  }

  /** Returns each recorder's status by device ID, in ascending order. */
  Map<Integer, RecorderStatus> getStatuses() {
    Map<Integer, RecorderStatus> statuses = new TreeMap<>();
    entries.forEach(
        (recorder, entry) -> {
          if (keyring.isCommand(recorder)) {
            statuses.put(
                recorder,
                context.getNowUs() < entry.expiryUs
                    ? entry.status
                    : new RecorderStatus(RecorderStatus.State.OFFLINE, 0));
          }
        });
    return statuses;
  }

  /** Returns the recorders that must sign for a clip before it is deleted. */
  List<Integer> listUploadTargets() {
    return getStatuses().entrySet().stream()
        .filter(entry -> entry.getValue().state() == RecorderStatus.State.RECORDING)
        .map(Map.Entry::getKey)
        .limit(MAX_UPLOAD_TARGET_COUNT)
        .collect(Collectors.toList());
  }
}
