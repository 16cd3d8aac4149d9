package org.guardmesh.lab.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.ProtocolEvents;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.service.incident.Incident;
import org.guardmesh.core.service.incident.IncidentService;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.client.LogEntry;
import org.guardmesh.lab.client.NodeEvents;
import org.guardmesh.lab.client.NodeSession;
import org.jspecify.annotations.Nullable;

/**
 * Connects a scripted client to a {@link ClientSession} in the same thread, in place of a
 * WebSocket. Requests are queued, and {@link #runPending} runs them without advancing the time.
 */
final class InProcessSession implements NodeSession {
  /** A request that the node can refuse. */
  private interface Request {
    void execute(ClientSession session) throws RefusedException;
  }

  private final Protocol node;
  private final Sessions sessions;
  private final Runnable pendingListener;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final Map<String, String> unsavedTextsById = new HashMap<>();
  private @Nullable ClientSession clientSession;
  private @Nullable NodeEvents clientEvents;
  private @Nullable IncidentService incidents;
  private @Nullable SimulatedArchive archive;

  /**
   * Boots a node with {@code nodeFactory}. {@code pendingListener} runs whenever work is queued.
   */
  InProcessSession(Function<ClientListener, Protocol> nodeFactory, Runnable pendingListener) {
    this.pendingListener = pendingListener;
    ProtocolEvents events = new ProtocolEvents(pendingListener);
    node = nodeFactory.apply(events);
    sessions = new Sessions(node, events);
  }

  Sessions getSessions() {
    return sessions;
  }

  Protocol getNode() {
    return node;
  }

  /** Opens the footage store, unless the node runs a baseline protocol. */
  void openFootage(SimulatedFootage storage) {
    if (!(node instanceof MeshNode mesh)) {
      return;
    }
    try {
      FootageService footage =
          mesh.openFootage(storage, (long) FootageService.DEFAULT_CAPACITY_MIB << 20);
      sessions.addCaptureListener(footage);
      sessions.addCaptureListener(
          storage.ledger().createListener(() -> footage.getRecorders().keySet()));
      if (storage.isRecorder()) {
        archive = new SimulatedArchive(storage);
        footage.startRecorder(archive);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void recordFrame(int source, long number, byte[] payload) {
    if (archive != null) {
      archive.addLiveFrame(source, number, payload);
    }
  }

  /** Opens the session of {@code client}. A relay has none. */
  void setClient(NodeEvents client) {
    clientEvents = client;
    clientSession = sessions.open(new EventAdapter(client));
    clientSession.setListening(true);
    clientSession.subscribeProbes();
  }

  /** Runs queued events and requests until none is left. */
  void runPending() {
    do {
      while (!requests.isEmpty()) {
        try {
          requests.remove().execute(Objects.requireNonNull(clientSession));
        } catch (RefusedException e) {
          // The checker reports the missing result.
        }
      }
    } while (sessions.dispatchEvents());
  }

  private void addRequest(Request request) {
    requests.add(request);
    pendingListener.run();
  }

  @Override
  public long getTimeUs() {
    return sessions.getTimeUs();
  }

  @Override
  public void subscribeAlerts(String cursor) {
    addRequest(session -> session.subscribeAlerts(cursor));
  }

  @Override
  public void submitAlert(String text, boolean isEmergency) {
    submitDraft(AlertApi.Draft.ofText(text, isEmergency));
  }

  @Override
  public void submitOrder(String text, String talkgroup, byte @Nullable [] photo) {
    PhotoId id = null;
    if (photo != null && node instanceof MeshNode mesh) {
      id = PhotoId.compute(photo);
      addRequest(session -> mesh.getOrderPhotos().addPhoto(photo));
    }
    submitDraft(new AlertApi.Draft(AlertApi.Kind.ORDER, "", false, text, talkgroup, null, 0, id));
  }

  @Override
  public void requestOrderPhoto(PhotoId id, long timeoutMs) {
    if (node instanceof MeshNode mesh) {
      Consumer<byte @Nullable []> reply =
          photo ->
              addRequest(session -> Objects.requireNonNull(clientEvents).onOrderPhoto(id, photo));
      addRequest(session -> mesh.getOrderPhotos().readPhoto(id, timeoutMs * 1000, reply));
    }
  }

  @Override
  public void submitButtonPress(String text) {
    submitDraft(
        new AlertApi.Draft(AlertApi.Kind.ALERT, LogEntry.BUTTON_TYPE, true, text, "", null, 0));
  }

  @Override
  public void resolveAlert(String alertId) {
    AlertApi.Draft draft =
        new AlertApi.Draft(AlertApi.Kind.RESOLVE, "", false, "", alertId, null, 0);
    addRequest(session -> node.getAlerts().submitAlert(draft));
  }

  private void submitDraft(AlertApi.Draft draft) {
    addRequest(session -> unsavedTextsById.put(node.getAlerts().submitAlert(draft), draft.text()));
  }

  @Override
  public void confirmOrder(String orderId) {
    AlertApi.Draft draft =
        new AlertApi.Draft(AlertApi.Kind.ACKNOWLEDGE, "", false, "", orderId, null, 0);
    addRequest(session -> node.getAlerts().submitAlert(draft));
  }

  @Override
  public void requestContacts() {
    if (node instanceof MeshNode mesh) {
      addRequest(
          session ->
              Objects.requireNonNull(clientEvents)
                  .onContacts(
                      mesh.getPresence().getContacts().stream()
                          .filter(PresenceService.Contact::isInContact)
                          .map(PresenceService.Contact::deviceId)
                          .toList()));
    }
  }

  @Override
  public void startPublishing(String codec) {
    addRequest(session -> session.startPublishing(codec));
  }

  @Override
  public void publishFrame(VideoFrame frame) {
    addRequest(session -> session.publishFrame(frame));
  }

  @Override
  public void publishPreview(Preview preview) {
    addRequest(session -> session.publishPreview(preview));
  }

  @Override
  public void stopPublishing() {
    addRequest(ClientSession::stopPublishing);
  }

  @Override
  public void watch(int source) {
    addRequest(session -> session.watch(source));
  }

  @Override
  public void unwatch(int source) {
    addRequest(session -> session.unwatch(source));
  }

  @Override
  public void setPinned(int source, boolean isPinned) {
    addRequest(session -> node.getVideo().setPinned(source, isPinned, failure -> {}));
  }

  @Override
  public void requestFeeds() {
    addRequest(
        session ->
            Objects.requireNonNull(clientEvents)
                .onFeeds(
                    node.getVideo().getFeeds().stream().map(VideoApi.Feed::source).toList(),
                    node.getVideo().getPinnedSources()));
  }

  @Override
  public void requestIncidents() {
    if (node instanceof MeshNode mesh) {
      addRequest(session -> reportIncidents(mesh));
    }
  }

  private void reportIncidents(MeshNode mesh) {
    if (incidents == null) {
      incidents = new IncidentService(mesh.getContext(), mesh.getAlerts());
    }
    Map<String, String> incidentIdsByAlertId = new HashMap<>();
    for (Incident incident : incidents.listIncidents()) {
      incident.alerts().forEach(alert -> incidentIdsByAlertId.put(alert.id(), incident.getId()));
    }
    Objects.requireNonNull(clientEvents).onIncidents(incidentIdsByAlertId);
  }

  @Override
  public void setTalkgroups(List<String> talkgroups) {
    addRequest(session -> session.setTalkgroups(talkgroups));
  }

  @Override
  public void pressTalk(String talkgroup, boolean isEmergency) {
    addRequest(
        session -> {
          try {
            session.pressTalk(talkgroup, isEmergency);
          } catch (RefusedException e) {
            session.getListener().onTalkRefused(talkgroup, e.getReason());
          }
        });
  }

  @Override
  public void sendVoice(String talkgroup, VoiceFrame frame) {
    addRequest(session -> session.sendVoice(talkgroup, frame));
  }

  @Override
  public void releaseTalk(String talkgroup) {
    addRequest(session -> session.releaseTalk(talkgroup));
  }

  @Override
  public void sendPing(int target, long sequence, byte[] payload) {
    addRequest(session -> node.getPing().sendPing(target, sequence, payload, false));
  }

  private final class EventAdapter implements SessionListener {
    private final NodeEvents client;

    EventAdapter(NodeEvents client) {
      this.client = client;
    }

    @Override
    public void onAlerts(List<AlertApi.Entry> entries, String cursor, boolean isCurrent) {
      for (AlertApi.Entry entry : entries) {
        AlertApi.Draft content = entry.content();
        if (content.kind() == AlertApi.Kind.CONFIRMED) {
          client.onConfirmed(content.subject(), content.text());
        } else if (content.kind() == AlertApi.Kind.RESOLVE) {
          reportEntry(entry);
        } else {
          client.onAlert(
              entry.cursor(), entry.id(), content.text(), entry.isLate(), entry.isDurable());
          reportEntry(entry);
        }
      }
    }

    @Override
    public void onUrgentAlerts(List<AlertApi.Entry> entries) {
      entries.forEach(this::reportEntry);
    }

    private void reportEntry(AlertApi.Entry entry) {
      AlertApi.Draft content = entry.content();
      client.onEntry(
          new LogEntry(
              entry.id(),
              entry.sender(),
              entry.createdAtMs(),
              content.kind(),
              content.type(),
              content.isEmergency(),
              content.text(),
              content.subject(),
              content.photo()));
    }

    @Override
    public void onAlertStatus(String id, AlertApi.Status status) {
      String text = status == AlertApi.Status.SENDING ? null : unsavedTextsById.remove(id);
      if (text != null) {
        client.onAlertSaved(text, id);
      }
    }

    @Override
    public void onVideoFrame(int source, VideoFrame frame) {
      recordFrame(source, frame.number(), frame.payload());
      client.onVideoFrame(source, frame);
    }

    @Override
    public void onVideoRefused(int source, String reason) {
      client.onVideoRefused(source, reason);
    }

    @Override
    public void onKeyframeRequest() {
      client.onKeyframeRequest();
    }

    @Override
    public void onPreviewRequest() {
      client.onPreviewRequest();
    }

    @Override
    public void onPreview(int source, Preview preview) {
      client.onPreview(source, preview);
    }

    @Override
    public void onTalkGranted(String talkgroup) {
      client.onTalkGranted(talkgroup);
    }

    @Override
    public void onTalkRefused(String talkgroup, String reason) {
      client.onTalkRefused(talkgroup, reason);
    }

    @Override
    public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
      recordFrame(source, frame.number(), frame.payload());
      client.onVoiceFrame(source, talkgroup, frame);
    }

    @Override
    public void onProbe(int source, long sequence, byte[] payload) {
      client.onPing(source, sequence, payload);
    }
  }
}
