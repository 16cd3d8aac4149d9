package org.guardmesh.lab.client;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports to its client. A refused {@link NodeSession#pressTalk} is reported through
 * {@link #onTalkRefused}; other refused requests have no event, and appear as missing results.
 */
public interface NodeEvents extends VideoApi.Listener, VoiceApi.Listener {
  /** Delivers the next alert of the subscription, with the cursor that follows it. */
  void onAlert(String cursor, String id, String text, boolean isLate, boolean isDurable);

  /** Reports that an alert submitted in this session is saved. Repeated reports are ignored. */
  void onAlertSaved(String text, String id);

  /** Delivers a {@code confirmed} entry, whose {@code guardIds} are separated by spaces. */
  void onConfirmed(String orderId, String guardIds);

  /** Answers {@link NodeSession#requestOrderPhoto}, with null after its timeout. */
  void onOrderPhoto(PhotoId id, byte @Nullable [] photo);

  void onContacts(List<Integer> inContactIds);

  /** Reports an entry of any kind. An urgent one comes again in log order. */
  void onEntry(LogEntry entry);

  void onIncidents(Map<String, String> incidentIdsByAlertId);

  void onFeeds(List<Integer> liveSources, List<Integer> pinnedSources);

  void onPing(int source, long sequence, byte[] payload);
}
