package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.gateway.connector.StateDirectory;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;

/** The headset's session with its node. Everything runs on one event loop. */
final class Headset implements NodeConnection.Listener {
  private static final long POLL_INTERVAL_MS = 1_000;
  private static final long STATUS_TIMEOUT_US = 2_500_000;
  private static final int POLLS_PER_EXPIRY_CHECK = 30;

  private final NodeConnection connection;
  private final Speaker speaker;
  private final Situation situation = new Situation();
  private final OpenRecords records = situation.getRecords();
  private final EmergencyOutbox outbox;
  private final TalkChoice choice;
  private final Transmitter transmitter;
  private final Alarms alarms;
  private final Keys keys;
  private final RateLimitedLog log = new RateLimitedLog();

  /** The incident talkgroups with speech since the last poll. A merge renames one mid-sentence. */
  private final Set<String> busyIncidentTalkgroups = new HashSet<>();

  private Set<String> selectedTalkgroups = Set.of();

  /** Whether the node has told the pages that this headset plays. */
  private boolean isPlaying;

  /** The fields of the status for which the roster was last requested, and was last received. */
  private List<?> requestedRosterKey = List.of();

  private List<?> rosterKey = List.of();
  private boolean areIncidentsStale;
  private boolean isIncidentRequestDue;
  private String firstRecordId = "";
  private long pollCount;
  private long responsiveUntilUs = Long.MIN_VALUE;

  /** Whether the talk key is held, and waits for a status. */
  private boolean isPressPending;

  Headset(
      EventLoop loop,
      NodeSettings node,
      AudioDevice device,
      Speaker speaker,
      StateDirectory state) {
    this.speaker = speaker;
    connection = new NodeConnection(loop, node, "headset", this);
    outbox = new EmergencyOutbox(connection, state, () -> speaker.playCue(Cue.SENT));
    choice = new TalkChoice(situation, state);
    transmitter =
        new Transmitter(
            loop,
            connection,
            device,
            speaker,
            () -> !isNodeResponsive() || situation.getHolder().isIsolated());
    alarms = new Alarms(situation, this::playAlarm);
    keys = new Keys(connection, situation, choice, outbox, transmitter, speaker::playCue);
  }

  void start(EventLoop loop) {
    connection.open();
    var unused =
        loop.scheduleWithFixedDelay(this::poll, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  void stop() {
    transmitter.setTarget(null);
    connection.close();
  }

  void onTalkKey(boolean isPressed) {
    isPressPending = isPressed;
    if (isPressed && isNodeResponsive()) {
      // A private call that began since the last poll must take the key.
      query(
          "get_status",
          Map.of(),
          status -> {
            onStatus(status);
            completePress(isReady());
          });
    } else {
      isPressPending = false;
      keys.onTalkKey(isPressed, false);
    }
  }

  private void completePress(boolean isReady) {
    if (isPressPending) {
      isPressPending = false;
      keys.onTalkKey(true, isReady);
    }
  }

  private boolean isNodeResponsive() {
    return connection.isConnected() && DeviceClock.getLocalTimeUs() < responsiveUntilUs;
  }

  void onEmergencyKey() {
    keys.onEmergencyKey(isNodeResponsive());
  }

  @Override
  public void onConnected() {
    outbox.submitPresses();
    poll();
    connection.send("subscribe_alerts", "cursor", records.getCursor());
    connection.send("listen");
  }

  @Override
  public void onDisconnected() {
    isPlaying = false;
    requestedRosterKey = rosterKey = List.of();
    selectedTalkgroups = Set.of();
    areIncidentsStale = true;
    outbox.onDisconnected();
    transmitter.onDisconnected();
    completePress(false);
    keys.updateTransmitter();
  }

  @Override
  public void onEvent(String name, JsonNode event) {
    switch (name) {
      case "urgent_alerts" -> records.onUrgentAlerts(event);
      case "alerts" -> onAlerts(event);
      case "alert_status" -> outbox.onStatus(event);
      case "roster_changed" -> query("get_status", Map.of(), this::onStatus);
      case "headset_update" -> {
        choice.onPageUpdate(event);
        alarms.setAnsweredOrders(event.path("answered_orders"));
      }
      default -> transmitter.onEvent(name, event);
    }
    updateState();
  }

  @Override
  public void onFrame(MediaFrames.Message message) {
    if (isPlaying && message instanceof MediaFrames.Voice voice) {
      long nowUs = DeviceClock.getLocalTimeUs();
      long remainingUs =
          voice.frame().getDeadlineUs() - connection.getClock().getUpperBoundUs(nowUs);
      speaker.playFrame(
          voice.source() + "/" + voice.talkgroup(),
          new JitterBuffer.Frame(
              voice.frame().number(), nowUs, nowUs + remainingUs, voice.frame().payload()));
      if (TalkChoice.isIncidentTalkgroup(voice.talkgroup())) {
        busyIncidentTalkgroups.add(voice.talkgroup());
      }
    }
  }

  private void poll() {
    try {
      outbox.submitPresses();
      if (!isNodeResponsive()) {
        completePress(false);
      }
      boolean isWorking = speaker.isWorking();
      connection.call(
          "attach_headset",
          Map.of("playing", isWorking),
          reply -> {
            isPlaying = isWorking && reply.has("result");
            if (reply.has("error")) {
              log.warn("the headset plays nothing: " + reply.at("/error/message").asText());
            }
          });
      query("get_status", Map.of(), this::onStatus);
      if (++pollCount % POLLS_PER_EXPIRY_CHECK == 0) {
        query("read_alerts", Map.of("limit", 1), this::checkExpiry);
      }
      isIncidentRequestDue = true;
      updateState();
      busyIncidentTalkgroups.clear();
    } catch (RuntimeException defect) {
      // An exception would cancel the periodic task.
      Log.error("the headset's poll failed", defect);
    }
  }

  /** Calls {@code operation}, passes its result to {@code handler}, and acts on the change. */
  private void query(String operation, Map<String, ?> fields, Consumer<JsonNode> handler) {
    connection.call(
        operation,
        fields,
        reply -> {
          handler.accept(reply.path("result"));
          updateState();
        });
  }

  private void onStatus(JsonNode status) {
    situation.setStatus(status);
    responsiveUntilUs = DeviceClock.getLocalTimeUs() + STATUS_TIMEOUT_US;
    // A venue's roster is large, and changes with every sign-in of another guard.
    List<?> key =
        List.of(
            status.path("roster_version"),
            status.path("staff_id"),
            status.path("zone"),
            status.path("suspended"),
            status.path("awaiting_assignments"));
    if (!key.equals(requestedRosterKey)) {
      requestedRosterKey = key;
      query(
          "get_roster",
          Map.of(),
          roster -> {
            situation.setRoster(roster);
            rosterKey = key;
            selectedTalkgroups = Set.of();
          });
    }
  }

  private void onAlerts(JsonNode event) {
    if (firstRecordId.isEmpty()) {
      firstRecordId = event.at("/alerts/0/id").asText();
    }
    for (OpenRecords.Item item : records.onAlerts(event)) {
      keys.onClosed(item);
      alarms.onClosed(item);
    }
    for (JsonNode entry : event.path("alerts")) {
      String kind = entry.path("kind").asText();
      areIncidentsStale |= !kind.equals("confirmed");
      if (kind.equals("resolve")) {
        outbox.removePress(entry.path("subject").asText());
      }
    }
  }

  /** No event reports that records have expired, but the oldest one changes. */
  private void checkExpiry(JsonNode page) {
    String firstId = page.at("/alerts/0/id").asText();
    if (records.isCurrent() && !firstId.equals(firstRecordId)) {
      // Events before the reply belong to the earlier subscription.
      query(
          "subscribe_alerts",
          Map.of(),
          result -> {
            records.clear();
            firstRecordId = "";
          });
    }
  }

  private boolean isReady() {
    return !rosterKey.isEmpty() && rosterKey.equals(requestedRosterKey);
  }

  private void playAlarm(Cue cue) {
    if (isPlaying) {
      speaker.playCue(cue);
      Log.info("alarm: " + cue.name().toLowerCase(Locale.ROOT));
    }
  }

  private void updateState() {
    keys.updateTransmitter();
    if (!isReady()) {
      return;
    }
    choice.updateChoice();
    if (isPlaying && speaker.isWorking()) {
      alarms.updateAlarms(DeviceClock.getLocalTimeUs());
    }
    if (areIncidentsStale && isIncidentRequestDue) {
      areIncidentsStale = isIncidentRequestDue = false;
      query("get_incidents", Map.of("closed_limit", 0), situation::setIncidents);
    }
    selectTalkgroups();
  }

  private void selectTalkgroups() {
    Set<String> talkgroups = new TreeSet<>(situation.getOwnTalkgroups());
    talkgroups.add(choice.getTalkgroup());
    talkgroups.removeIf(name -> !situation.isAudible(name) && !name.equals("all"));
    talkgroups.addAll(situation.listEmergencyChannels());
    talkgroups.addAll(busyIncidentTalkgroups);
    Transmitter.Target incident = situation.findIncidentTarget();
    if (incident != null) {
      talkgroups.add(incident.talkgroup());
    }
    if (!talkgroups.equals(selectedTalkgroups)) {
      selectedTalkgroups = talkgroups;
      connection.call(
          "set_talkgroups",
          Map.of("talkgroups", talkgroups),
          reply -> {
            // The roster has just changed, and the next update selects again.
            if (reply.has("error")) {
              selectedTalkgroups = Set.of();
              log.warn("cannot listen: " + reply.at("/error/message").asText());
            }
          });
    }
  }
}
