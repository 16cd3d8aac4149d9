package org.guardmesh.core.api.session;

import java.util.Collection;
import java.util.List;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.Discard;
import org.guardmesh.core.service.video.FixedCameraApi.FixedCamera;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceApi;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.jspecify.annotations.Nullable;

/** One client's subscriptions, watches, camera and talk buttons. Closing it releases them all. */
public final class ClientSession {
  /** Small enough that a backlog of alerts interleaves with media and timers. */
  private static final int ALERTS_PER_EVENT = 50;

  private final Sessions sessions;
  private final SessionListener listener;
  private @Nullable String alertCursor;
  private long urgentSerial;
  private boolean isAlertEventDue;
  private boolean wasNodeCurrent;
  private boolean isMonitoring;
  private boolean isSubscribedToProbes;

  ClientSession(Sessions sessions, SessionListener listener) {
    this.sessions = sessions;
    this.listener = listener;
  }

  /** Streams the alerts after {@code cursor}, and the status changes of this device's alerts. */
  public void subscribeAlerts(String cursor) {
    alertCursor = cursor;
    urgentSerial = 0;
    isAlertEventDue = true;
  }

  public void subscribeProbes() {
    isSubscribedToProbes = true;
  }

  /** Starts or stops the delivery of voice frames. */
  public void setListening(boolean isListening) {
    sessions.getTalkgroups().setListening(listener, isListening);
  }

  /** Selects the talkgroups that this session hears, in place of the device's defaults. */
  public void setTalkgroups(Collection<String> talkgroups) throws RefusedException {
    sessions.getTalkgroups().select(listener, talkgroups);
  }

  /**
   * Starts or stops the delivery of every talkgroup that the device may hear. One session at most
   * uses this.
   */
  public void setMonitoring(boolean isMonitoring) {
    this.isMonitoring = isMonitoring;
    sessions.getProtocol().getVoice().setMonitoring(isMonitoring);
  }

  /** Takes the device's camera, unless another session holds it. */
  public void startPublishing(String codec) throws RefusedException {
    sessions.getCamera().start(listener, codec);
    sessions.getCaptureListeners().forEach(capture -> capture.onCameraStarted(codec));
  }

  public void publishFrame(VideoFrame frame) throws RefusedException {
    sessions.getCamera().publishFrame(listener, frame);
    sessions.getCaptureListeners().forEach(capture -> capture.onVideoCaptured(frame));
  }

  /** Passes a frame that is of no use to viewers to the capture listeners only. */
  public void storeFrame(VideoFrame frame) throws RefusedException {
    sessions.getCamera().checkStoredFrame(listener, frame);
    sessions.getCaptureListeners().forEach(capture -> capture.onVideoCaptured(frame));
  }

  /** Tells the capture listeners of media that this client could not hand over. */
  public void reportDiscard(Discard discard) {
    if (!sessions.getProtocol().isSuspended()) {
      sessions.getCaptureListeners().forEach(capture -> capture.onMediaDiscarded(discard));
    }
  }

  public void publishPreview(Preview preview) throws RefusedException {
    sessions.getCamera().publishPreview(listener, preview);
  }

  public void stopPublishing() {
    sessions.getCamera().stop(listener);
  }

  /** Replaces the device's fixed cameras, unless another session publishes them. */
  public void setCameras(List<FixedCamera> cameras, String codec) throws RefusedException {
    sessions.getFixedCameras().setCameras(listener, cameras, codec);
  }

  /** A fixed camera's frames are not footage: the venue's video system records them. */
  public void publishCameraFrame(int source, VideoFrame frame) throws RefusedException {
    sessions.getFixedCameras().publishFrame(listener, source, frame);
  }

  /** Requests a feed. Repeating the call restarts this session's delivery at a keyframe. */
  public void watch(int source) throws RefusedException {
    sessions.getFeeds().watch(listener, source);
  }

  /** Asks a watched source for a keyframe, without interrupting delivery. */
  public void requestKeyframe(int source) {
    sessions.getProtocol().getVideo().requestKeyframe(source);
  }

  public void unwatch(int source) {
    sessions.getFeeds().unwatch(listener, source);
  }

  public void pressTalk(String talkgroup, boolean isEmergency) throws RefusedException {
    sessions.getTalkButtons().press(listener, talkgroup, isEmergency);
  }

  public void sendVoice(String talkgroup, VoiceFrame frame) throws RefusedException {
    sessions.getTalkButtons().sendVoice(listener, talkgroup, frame);
    if (!sessions.getTalkButtons().hasBecomePublic(talkgroup)) {
      notifyCaptureListeners(talkgroup, frame);
    }
  }

  /** Passes speech that cannot be sent to the capture listeners. It needs no talk button. */
  public void storeVoice(String talkgroup, VoiceFrame frame) throws RefusedException {
    long offset =
        sessions.getTalkButtons().isHeldByOther(listener, talkgroup)
            ? VoiceFrame.CONCURRENT_NUMBER_OFFSET
            : 0;
    notifyCaptureListeners(
        talkgroup, new VoiceFrame(frame.number() + offset, frame.captureTimeUs(), frame.payload()));
  }

  private void notifyCaptureListeners(String talkgroup, VoiceFrame frame) throws RefusedException {
    if (sessions.getProtocol().isSuspended()) {
      return;
    }
    VoiceApi voice = sessions.getProtocol().getVoice();
    String name = voice.resolveTalkgroup(talkgroup);
    // The footage store would take a talkgroup whose `private` update is lost for a public one.
    if (!voice.isAudienceUnknown(name)) {
      sessions.getCaptureListeners().forEach(capture -> capture.onVoiceCaptured(name, frame));
    }
  }

  public void releaseTalk(String talkgroup) {
    sessions.getTalkButtons().release(listener, talkgroup);
  }

  public void close() {
    sessions.removeSession(this);
    sessions.getTalkgroups().removeClient(listener);
    stopPublishing();
    sessions.getFixedCameras().removeClient(listener);
    sessions.getFeeds().unwatchAll(listener);
    sessions.getTalkButtons().releaseAll(listener);
  }

  public SessionListener getListener() {
    return listener;
  }

  /**
   * Speech of this device passes only between its RTP gateway or a radio patch and its other
   * clients, unless it is an all-call: a gateway or a second page would echo its own talker. The
   * recorder stores it at its capture.
   */
  boolean isAudible(Speech speech, @Nullable SessionListener localTalker) {
    boolean isSelected = sessions.getTalkgroups().isAudible(listener, speech);
    if (localTalker == null) {
      return isMonitoring || isSelected;
    }
    return isSelected
        && !isMonitoring
        && !localTalker.equals(listener)
        && (speech.isAllCall() || localTalker.isInteractive() != listener.isInteractive());
  }

  void onAlertsAvailable() {
    isAlertEventDue = true;
  }

  void onAlertStatus(String id, AlertApi.Status status) {
    if (alertCursor != null) {
      listener.onAlertStatus(id, status);
    }
  }

  void onRosterChanged(int rosterVersion) {
    if (alertCursor != null || isMonitoring || sessions.getTalkgroups().isListening(listener)) {
      listener.onRosterChanged(rosterVersion);
    }
  }

  boolean isDisplayingAlerts() {
    return alertCursor != null && listener.isAttended();
  }

  void onProbe(int source, long sequence, byte[] payload) {
    if (isSubscribedToProbes) {
      listener.onProbe(source, sequence, payload);
    }
  }

  /** Delivers one batch of alerts if one is due, and returns whether it did. */
  boolean deliverAlerts() {
    if (alertCursor == null || !listener.canAcceptMedia() || sessions.getProtocol().isBooting()) {
      return false;
    }
    AlertApi alerts = sessions.getProtocol().getAlerts();
    if (alerts.isAwaitingResolutions(alertCursor)) {
      return false;
    }
    if (deliverUrgentAlerts(alerts, alertCursor)) {
      return true;
    }
    boolean isDue = isAlertEventDue || alerts.isCurrent() != wasNodeCurrent;
    int batchSize = isDue ? listener.getAlertBatchSize(ALERTS_PER_EVENT) : 0;
    if (batchSize == 0) {
      return false;
    }
    AlertPage page = AlertPage.read(alerts, alertCursor, batchSize);
    alertCursor = page.cursor();
    isAlertEventDue = page.entries().size() == batchSize;
    wasNodeCurrent = alerts.isCurrent();
    listener.onAlerts(page.entries(), page.cursor(), page.isCurrent());
    return true;
  }

  private boolean deliverUrgentAlerts(AlertApi alerts, String cursor) {
    AlertApi.UrgentPage page = alerts.readUrgentAlerts(cursor, urgentSerial, ALERTS_PER_EVENT);
    urgentSerial = page.lastSerial();
    if (page.entries().isEmpty()) {
      return false;
    }
    listener.onUrgentAlerts(page.entries());
    return true;
  }
}
