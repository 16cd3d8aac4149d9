package org.guardmesh.lab.client;

import java.util.List;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to one boot of its node. No method blocks or calls back: results arrive
 * later, on the harness thread, as {@link NodeEvents}.
 */
public interface NodeSession {
  /** Returns the device's monotonic clock, on which frames carry their capture times. */
  long getTimeUs();

  /** Requests every alert after {@code cursor}, present and future; empty means from the start. */
  void subscribeAlerts(String cursor);

  /** Submits an alert; {@link NodeEvents#onAlertSaved} later reports the same {@code text}. */
  void submitAlert(String text, boolean isEmergency);

  /** Submits an order, whose {@code text} is reported as that of an alert is. */
  void submitOrder(String text, String talkgroup, byte @Nullable [] photo);

  /** Requests one {@link NodeEvents#onOrderPhoto}, unless no open order has the photo. */
  void requestOrderPhoto(PhotoId id, long timeoutMs);

  void confirmOrder(String orderId);

  /** Requests one {@link NodeEvents#onContacts}. */
  void requestContacts();

  /** Submits the emergency button's alert, whose {@code text} is reported as any alert's is. */
  void submitButtonPress(String text);

  void resolveAlert(String alertId);

  void startPublishing(String codec);

  void publishFrame(VideoFrame frame);

  void publishPreview(Preview preview);

  void stopPublishing();

  void watch(int source);

  void unwatch(int source);

  void setPinned(int source, boolean isPinned);

  /** Requests one {@link NodeEvents#onFeeds}. */
  void requestFeeds();

  /** Requests one {@link NodeEvents#onIncidents}, which a baseline protocol never gives. */
  void requestIncidents();

  void setTalkgroups(List<String> talkgroups);

  void pressTalk(String talkgroup, boolean isEmergency);

  void sendVoice(String talkgroup, VoiceFrame frame);

  void releaseTalk(String talkgroup);

  /** Sends a probe that requests no reply. */
  void sendPing(int target, long sequence, byte[] payload);
}
