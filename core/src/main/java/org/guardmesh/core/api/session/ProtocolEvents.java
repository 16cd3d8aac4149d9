package org.guardmesh.core.api.session;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.CaptureListener;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.Audience;
import org.guardmesh.core.service.voice.VoiceFrame;

/**
 * Queues the protocol's events, because their handlers may call the protocol and it forbids that.
 */
public final class ProtocolEvents implements ClientListener {
  private final ArrayDeque<Consumer<Sessions>> events = new ArrayDeque<>();
  private final Runnable pendingListener;

  /** For a driver that calls {@link Sessions#dispatchEvents} after every poll. */
  public ProtocolEvents() {
    this(() -> {});
  }

  /** Runs {@code pendingListener} whenever an event is queued. */
  public ProtocolEvents(Runnable pendingListener) {
    this.pendingListener = pendingListener;
  }

  /** Delivers the queued events, and returns whether there were any. */
  boolean dispatchTo(Sessions sessions) {
    boolean hasEvents = !events.isEmpty();
    while (!events.isEmpty()) {
      events.removeFirst().accept(sessions);
    }
    return hasEvents;
  }

  /** Queues an event of the session layer behind those of the protocol. */
  void add(Consumer<Sessions> event) {
    events.add(event);
    pendingListener.run();
  }

  @Override
  public void onAlertsAvailable() {
    add(sessions -> sessions.getOpenSessions().forEach(ClientSession::onAlertsAvailable));
  }

  @Override
  public void onAlertStatus(String id, AlertApi.Status status) {
    add(
        sessions ->
            sessions.getOpenSessions().forEach(session -> session.onAlertStatus(id, status)));
  }

  @Override
  public void onVideoFrame(int source, VideoFrame frame) {
    add(sessions -> sessions.getFeeds().onFrame(source, frame));
  }

  @Override
  public void onVideoRefused(int source, String reason) {
    add(sessions -> sessions.getFeeds().onRefused(source, reason));
  }

  @Override
  public void onKeyframeRequest() {
    add(sessions -> sessions.getCamera().onKeyframeRequest());
  }

  @Override
  public void onPreviewRequest() {
    add(sessions -> sessions.getCamera().onPreviewRequest());
  }

  @Override
  public void onCameraDemand(int source, boolean isDemanded) {
    add(sessions -> sessions.getFixedCameras().onDemand(source, isDemanded));
  }

  @Override
  public void onPreview(int source, Preview preview) {
    add(sessions -> sessions.getFeeds().onPreview(source, preview));
  }

  @Override
  public void onTalkGranted(String talkgroup) {
    add(sessions -> sessions.getTalkButtons().onGranted(talkgroup));
  }

  @Override
  public void onTalkRefused(String talkgroup, String reason) {
    add(sessions -> sessions.getTalkButtons().onRefused(talkgroup, reason));
  }

  @Override
  public void onTalkAudience(String talkgroup, Audience audience) {
    add(
        sessions ->
            sessions
                .getTalkButtons()
                .onAudience(
                    talkgroup,
                    audience,
                    sessions.getCaptureListeners().stream()
                        .anyMatch(CaptureListener::isStoringFootage)));
  }

  @Override
  public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
    add(sessions -> sessions.onVoiceFrame(new Speech(source, talkgroup, false, frame), null));
  }

  @Override
  public void onAllCallFrame(int source, VoiceFrame frame) {
    add(sessions -> sessions.onVoiceFrame(new Speech(source, Talkgroups.ALL, true, frame), null));
  }

  @Override
  public void onPing(int source, long sequence, byte[] payload) {
    add(
        sessions ->
            sessions
                .getOpenSessions()
                .forEach(session -> session.onProbe(source, sequence, payload)));
  }

  @Override
  public void onPingReply(int target, long sequence, int hopCount) {
    add(sessions -> sessions.getPings().onReply(target, sequence, hopCount));
  }

  @Override
  public void onRosterChanged(int rosterVersion, List<String> ownTalkgroups) {
    events.add(
        sessions -> {
          sessions.getTalkgroups().setMembership(ownTalkgroups);
          sessions.getOpenSessions().forEach(session -> session.onRosterChanged(rosterVersion));
        });
  }
}
