package org.guardmesh.lab.client;

import java.util.List;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;

/**
 * What a node reports to its client. A refused {@link NodeSession#pressTalk} is reported through
 * {@link #onTalkRefused}; other refused requests have no event, and appear as missing results.
 */
public interface NodeEvents extends VideoApi.Listener, VoiceApi.Listener {
  /** Delivers the next alert of the subscription, with the cursor that follows it. */
  void onAlert(String cursor, String id, String text, boolean isLate, boolean isDurable);

  /** Reports that an alert submitted in this session is saved. Repeated reports are ignored. */
  void onAlertSaved(String text, String id);

  /** Reports an order, as urgent and again in log order. {@link #onAlert} delivers it too. */
  void onOrder(String id, String text, String talkgroup);

  /** Delivers a {@code confirmed} entry, whose {@code guardIds} are separated by spaces. */
  void onConfirmed(String orderId, String guardIds);

  void onContacts(List<Integer> inContactIds);

  void onPing(int source, long sequence, byte[] payload);
}
