package org.guardmesh.lab.sim;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.client.NodeEvents;
import org.guardmesh.lab.client.NodeSession;
import org.jspecify.annotations.Nullable;

/**
 * Connects a scripted client to a {@link Protocol} in the same thread. Requests and events are both
 * queued, because neither side accepts a call from within its own call, and {@link #runPending}
 * runs them without advancing the time.
 */
final class InProcessSession implements NodeSession, ClientListener {
  private static final int ALERT_PAGE_SIZE = 256;

  /** A request that the node can refuse. */
  private interface Request {
    void execute(Protocol node) throws RefusedException;
  }

  private final Host host;
  private final Runnable pendingListener;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final ArrayDeque<Consumer<NodeEvents>> events = new ArrayDeque<>();
  private final Map<String, String> unsavedTextsById = new HashMap<>();
  private @Nullable NodeEvents client;
  private String alertCursor = "";
  private boolean isAlertReadPending;

  /** Creates a session that runs {@code pendingListener} whenever it queues work. */
  InProcessSession(Host host, Runnable pendingListener) {
    this.host = host;
    this.pendingListener = pendingListener;
  }

  /** Sets the receiver of events. Without one, as on a relay, events are dropped. */
  void setClient(NodeEvents client) {
    this.client = client;
  }

  /** Runs queued events and requests until none is left. */
  void runPending(Protocol node) {
    while (!events.isEmpty() || !requests.isEmpty()) {
      while (!events.isEmpty()) {
        events.remove().accept(Objects.requireNonNull(client));
      }
      while (!requests.isEmpty()) {
        try {
          requests.remove().execute(node);
        } catch (RefusedException e) {
          // The checker reports the missing result.
        }
      }
    }
  }

  private void addRequest(Request request) {
    requests.add(request);
    pendingListener.run();
  }

  private void addEvent(Consumer<NodeEvents> event) {
    if (client != null) {
      events.add(event);
      pendingListener.run();
    }
  }

  @Override
  public long getTimeUs() {
    return host.getTimeUs();
  }

  @Override
  public void subscribeAlerts(String cursor) {
    alertCursor = cursor;
    isAlertReadPending = true;
    addRequest(this::readAlerts);
  }

  @Override
  public void submitAlert(String text, boolean isEmergency) {
    addRequest(
        node ->
            unsavedTextsById.put(
                node.getAlerts().submitAlert(AlertApi.Draft.ofText(text, isEmergency)), text));
  }

  @Override
  public void startPublishing(String codec) {
    addRequest(node -> node.getVideo().startPublishing(codec));
  }

  @Override
  public void publishFrame(VideoFrame frame) {
    addRequest(node -> node.getVideo().publishFrame(frame));
  }

  @Override
  public void stopPublishing() {
    addRequest(node -> node.getVideo().stopPublishing());
  }

  @Override
  public void watch(int source) {
    addRequest(node -> node.getVideo().watch(source));
  }

  @Override
  public void unwatch(int source) {
    addRequest(node -> node.getVideo().unwatch(source));
  }

  @Override
  public void setPinned(int source, boolean isPinned) {
    addRequest(node -> node.getVideo().setPinned(source, isPinned));
  }

  @Override
  public void pressTalk(String talkgroup, boolean isEmergency) {
    addRequest(
        node -> {
          try {
            node.getVoice().pressTalk(talkgroup, isEmergency);
          } catch (RefusedException e) {
            onTalkRefused(talkgroup, e.getReason());
          }
        });
  }

  @Override
  public void sendVoice(String talkgroup, VoiceFrame frame) {
    addRequest(node -> node.getVoice().sendVoice(talkgroup, frame));
  }

  @Override
  public void releaseTalk(String talkgroup) {
    addRequest(node -> node.getVoice().releaseTalk(talkgroup));
  }

  @Override
  public void sendPing(int target, long sequence, byte[] payload) {
    addRequest(node -> node.getPing().sendPing(target, sequence, payload, false));
  }

  @Override
  public void onAlertsAvailable() {
    if (client != null && !isAlertReadPending) {
      isAlertReadPending = true;
      addRequest(this::readAlerts);
    }
  }

  @Override
  public void onAlertStatus(String id, AlertApi.Status status) {
    if (status != AlertApi.Status.SENDING) {
      addEvent(
          receiver -> {
            String text = unsavedTextsById.remove(id);
            if (text != null) {
              receiver.onAlertSaved(text, id);
            }
          });
    }
  }

  @Override
  public void onVideoFrame(int source, VideoFrame frame) {
    addEvent(receiver -> receiver.onVideoFrame(source, frame));
  }

  @Override
  public void onVideoRefused(int source, String reason) {
    addEvent(receiver -> receiver.onVideoRefused(source, reason));
  }

  @Override
  public void onKeyframeRequest() {
    addEvent(NodeEvents::onKeyframeRequest);
  }

  @Override
  public void onTalkGranted(String talkgroup) {
    addEvent(receiver -> receiver.onTalkGranted(talkgroup));
  }

  @Override
  public void onTalkRefused(String talkgroup, String reason) {
    addEvent(receiver -> receiver.onTalkRefused(talkgroup, reason));
  }

  @Override
  public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
    addEvent(receiver -> receiver.onVoiceFrame(source, talkgroup, frame));
  }

  @Override
  public void onPing(int source, long sequence, byte[] payload) {
    addEvent(receiver -> receiver.onPing(source, sequence, payload));
  }

  @Override
  public void onPingReply(int target, long sequence, int hopCount) {
    // Scripted probes request no reply.
  }

  private void readAlerts(Protocol node) {
    isAlertReadPending = false;
    List<AlertApi.Entry> page = node.getAlerts().readAlerts(alertCursor, ALERT_PAGE_SIZE);
    for (AlertApi.Entry entry : page) {
      alertCursor = entry.cursor();
      addEvent(
          receiver ->
              receiver.onAlert(entry.cursor(), entry.id(), entry.content().text(), entry.isLate()));
    }
    if (page.size() == ALERT_PAGE_SIZE) {
      onAlertsAvailable();
    }
  }
}
