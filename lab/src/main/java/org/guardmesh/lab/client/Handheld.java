package org.guardmesh.lab.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Disk;

/** What the handheld's page does about emergencies: the guard's own, and those nearby. */
final class Handheld {
  private static final double OPEN_MICROPHONE_S = 10;
  private static final int MAX_NEARBY_CHANNEL_COUNT = 3;
  private static final double NEARBY_M = 75;

  private final ClientContext context;
  private final AlertClient alerts;
  private final Microphone microphone;
  private final Speaker speaker;
  private final OpenAlerts emergencies = new OpenAlerts();

  /** When the guard cancels each own emergency, by its text. */
  private final Map<String, Long> endUsByText = new HashMap<>();

  /** The alerts whose cancellation was submitted in this session. */
  private final Set<String> cancelledIds = new HashSet<>();

  private long lastEndUs = Long.MIN_VALUE;

  Handheld(ClientContext context, AlertClient alerts, Microphone microphone, Speaker speaker) {
    this.context = context;
    this.alerts = alerts;
    this.microphone = microphone;
    this.speaker = speaker;
  }

  /** Opens the microphone and sends the alert. The caller has started the camera. */
  void pressEmergency(long endUs) {
    microphone.openForDuration(getOwnChannel(), OPEN_MICROPHONE_S);
    endUsByText.put(alerts.sendButtonPress(), endUs);
    lastEndUs = Math.max(lastEndUs, endUs);
    context.clock.schedule(endUs, this::update);
  }

  void onEntry(LogEntry entry) {
    if ((entry.isButtonPress() || entry.kind() == AlertApi.Kind.RESOLVE)
        && emergencies.applyEntry(entry)) {
      update();
    }
  }

  void onCrash(Disk disk) {
    cancelledIds.clear();
    if (disk != Disk.KEEP) {
      emergencies.clear();
    }
  }

  /** Cancels the own emergencies that have ended, and selects the channels to hear. */
  void update() {
    if (!context.isRunning()) {
      return;
    }
    long nowUs = context.clock.getTimeUs();
    if (nowUs >= lastEndUs) {
      microphone.close(getOwnChannel());
    }
    List<Integer> senders = new ArrayList<>();
    List<LogEntry> audible = new ArrayList<>();
    for (LogEntry alert : emergencies.listAlerts()) {
      if (alert.sender() == context.deviceId) {
        senders.add(alert.sender());
        if (nowUs >= endUsByText.getOrDefault(alert.text(), Long.MAX_VALUE)
            && cancelledIds.add(alert.id())) {
          context.getSession().resolveAlert(alert.id());
        }
      } else if (isNearby(alert)) {
        addAudible(audible, alert);
      }
    }
    audible.forEach(alert -> senders.add(alert.sender()));
    speaker.setEmergencySenders(senders);
  }

  /** Follows selectAudibleEmergencies of the page. */
  private static void addAudible(List<LogEntry> audible, LogEntry alert) {
    audible.removeIf(other -> other.sender() == alert.sender());
    if (audible.size() == MAX_NEARBY_CHANNEL_COUNT
        && Math.abs(alert.createdAtMs() - audible.get(0).createdAtMs())
            >= 1000 * OPEN_MICROPHONE_S) {
      audible.remove(0);
    }
    if (audible.size() < MAX_NEARBY_CHANNEL_COUNT) {
      audible.add(alert);
    }
  }

  private boolean isNearby(LogEntry alert) {
    Device sender = context.getDevice(alert.sender());
    return sender.getZone().equals(context.device.getZone())
        || sender.estimateWalkM(context.device) <= NEARBY_M;
  }

  private String getOwnChannel() {
    return Talkgroups.getEmergencyName(context.deviceId);
  }
}
