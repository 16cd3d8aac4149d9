package org.guardmesh.gateway.patch;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.Floor;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/**
 * Joins one talkgroup to one radio channel. It is half-duplex: while the mesh's speech plays on the
 * radio, and for the echo guard after it, the radio's audio is ignored.
 */
final class Patch implements NodeConnection.Listener {
  private static final long REPORT_INTERVAL_US = 1_000_000;

  private final PatchSettings settings;
  private final Consumer<Boolean> switchListener;
  private final NodeConnection connection;
  private final RadioSocket socket;
  private final RadioOutput output;
  private final VoiceActivation activation;
  private boolean isEnabled;

  /** Whether the node has accepted the last report, so that the talkgroup exists and is public. */
  private boolean isAccepted;

  private @Nullable Boolean isListening;
  private String refusal = "";
  private String loggedFault = "";
  private Map<String, ?> lastReport = Map.of();
  private long nextReportUs = Long.MIN_VALUE;

  /** {@code switchListener} is told each position to which the wall sets the switch. */
  Patch(
      EventLoop loop,
      NodeSettings node,
      PatchSettings settings,
      boolean isEnabled,
      Consumer<Boolean> switchListener) {
    this.settings = settings;
    this.isEnabled = isEnabled;
    this.switchListener = switchListener;
    connection = new NodeConnection(loop, node, "patch " + settings.name(), this);
    activation = new VoiceActivation(settings, connection);
    RadioInput input = new RadioInput(settings.codec(), this::onRadioFrame);
    socket =
        new RadioSocket(
            loop, settings, packet -> input.onPacket(packet, DeviceClock.getLocalTimeUs()));
    output = new RadioOutput(settings.codec(), socket::sendPacket);
  }

  void start() {
    socket.bind();
    connection.open();
  }

  void stop() {
    connection.close();
  }

  /** Applies the timeouts, and reports the state if it has changed or a report is due. */
  void poll() {
    long nowUs = DeviceClock.getLocalTimeUs();
    activation.updateFloor(nowUs);
    Map<String, ?> report = createReport(nowUs);
    if (nowUs >= nextReportUs || !report.equals(lastReport)) {
      nextReportUs = nowUs + REPORT_INTERVAL_US;
      lastReport = report;
      socket.bind();
      connection.call("report_patch", report, this::onReportReply);
      logFault(refusal.isEmpty() ? socket.getFault() : refusal);
    }
  }

  @Override
  public void onConnected() {
    reportNow();
  }

  @Override
  public void onDisconnected() {
    isAccepted = false;
    isListening = null;
    activation.release();
  }

  @Override
  public void onEvent(String name, JsonNode event) {
    if (name.equals("patch_switch")) {
      isEnabled = event.path("enabled").asBoolean();
      Log.info("patch " + settings.name() + ": switched " + (isEnabled ? "on" : "off"));
      switchListener.accept(isEnabled);
      updateSubscription();
      reportNow();
    } else if (name.equals("roster_changed")) {
      reportNow();
    } else {
      activation.onEvent(name, event, DeviceClock.getLocalTimeUs());
    }
  }

  @Override
  public void onFrame(MediaFrames.Message message) {
    long nowUs = DeviceClock.getLocalTimeUs();
    if (isActive()
        && message instanceof MediaFrames.Voice voice
        && isPatched(voice.talkgroup())
        && connection.getClock().getUpperBoundUs(nowUs) < voice.frame().getDeadlineUs()) {
      activation.release();
      output.sendFrame(voice, nowUs);
    }
  }

  /** Of the talkgroup {@code all}, the node delivers only the all-call unless it is selected. */
  private boolean isPatched(String talkgroup) {
    return talkgroup.equals(Talkgroups.ALL)
        || Talkgroups.normalizeName(talkgroup)
            .equals(Talkgroups.normalizeName(settings.talkgroup()));
  }

  private void onRadioFrame(short[] samples, long captureTimeUs) {
    if (isActive() && captureTimeUs >= output.getPlayoutEndUs() + settings.echoGuardUs()) {
      activation.onFrame(samples, captureTimeUs, DeviceClock.getLocalTimeUs());
    }
  }

  private boolean isActive() {
    return isEnabled && isAccepted;
  }

  private void reportNow() {
    nextReportUs = Long.MIN_VALUE;
    poll();
  }

  private void onReportReply(JsonNode reply) {
    isAccepted = reply.has("result");
    refusal = reply.at("/error/message").asText();
    updateSubscription();
  }

  /** A patch that is off selects no talkgroup, and so costs no airtime. */
  private void updateSubscription() {
    boolean isActive = isActive();
    if (!isActive) {
      activation.release();
    }
    if (isListening == null || isListening != isActive) {
      isListening = isActive;
      connection.send(
          "set_talkgroups", "talkgroups", isActive ? List.of(settings.talkgroup()) : List.of());
      connection.send("listen", "enabled", isActive);
    }
  }

  private Map<String, ?> createReport(long nowUs) {
    Floor floor = activation.getFloor();
    String fault = socket.getFault();
    if (!isEnabled) {
      return createReport("off", "");
    } else if (!fault.isEmpty()) {
      return createReport("fault", fault);
    } else if (floor != null) {
      return createReport(
          floor.getRefusal().isEmpty() ? "from_radio" : "refused", floor.getRefusal());
    } else if (nowUs < output.getPlayoutEndUs() + settings.echoGuardUs()) {
      return createReport("to_radio", "");
    }
    return createReport(
        "idle", socket.hasReceivedPacket() ? "" : "the radio gateway has sent nothing yet");
  }

  private Map<String, ?> createReport(String state, String detail) {
    return Json.createObject(
        "name", settings.name(),
        "talkgroup", settings.talkgroup(),
        "enabled", isEnabled,
        "state", state,
        "detail", detail);
  }

  private void logFault(String fault) {
    if (!fault.isEmpty() && !fault.equals(loggedFault)) {
      Log.warn("patch " + settings.name() + ": " + fault);
    }
    loggedFault = fault;
  }
}
