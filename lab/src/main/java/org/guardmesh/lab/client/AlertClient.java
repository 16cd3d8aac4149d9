package org.guardmesh.lab.client;

import java.util.HashSet;
import java.util.Set;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Disk;

/** Sends alerts, and reads them by a cursor that survives a crash unless the disk is lost. */
final class AlertClient {
  private static final String KEY_SEPARATOR = " #";

  private final ClientContext context;
  private final Set<String> scenarioMessages;
  private final Set<String> unsavedTexts = new HashSet<>();

  /** The shown alerts that the node marked as not durable, and may therefore deliver again. */
  private final Set<String> volatileIds = new HashSet<>();

  private int sendCount;
  private String cursor = "";

  /** Creates a client. It verifies each alert against the {@code scenarioMessages}. */
  AlertClient(ClientContext context, Set<String> scenarioMessages) {
    this.context = context;
    this.scenarioMessages = scenarioMessages;
  }

  void subscribe() {
    context.getSession().subscribeAlerts(cursor);
  }

  void onCrash(Disk disk) {
    if (disk != Disk.KEEP) {
      cursor = "";
      volatileIds.clear();
    }
  }

  void send(String message, boolean isEmergency) {
    context.getSession().submitAlert(recordSend(message, isEmergency), isEmergency);
  }

  /** Returns the alert's text. */
  String sendButtonPress() {
    String text = recordSend(Action.Emergency.TEXT, true);
    context.getSession().submitButtonPress(text);
    return text;
  }

  void sendOrder(Action.Order order) {
    String text = recordSend(order.text(), false);
    byte[] photo = null;
    if (order.photoBytes() != null) {
      photo = ScriptedPhotos.createJpeg(order.photoBytes(), context.seed, getKey(text));
      context.history.accept(
          new HistoryEvent.PhotoSend(context.clock.getTimeMs(), context.deviceId, getKey(text)));
    }
    context.getSession().submitOrder(text, order.talkgroup(), photo);
  }

  /** Returns the key of a {@code text} that a scripted client has sent. */
  static String getKey(String text) {
    return text.substring(text.lastIndexOf(KEY_SEPARATOR) + KEY_SEPARATOR.length());
  }

  /** Returns the message of a {@code text} that a scripted client has sent. */
  static String removeKey(String text) {
    return text.substring(0, Math.max(0, text.lastIndexOf(KEY_SEPARATOR)));
  }

  /** Returns the text to submit: {@code message} with a new key. */
  private String recordSend(String message, boolean isEmergency) {
    String key = context.deviceId + "." + ++sendCount;
    String text = message + KEY_SEPARATOR + key;
    unsavedTexts.add(text);
    context.history.accept(
        new HistoryEvent.AlertSend(context.clock.getTimeMs(), context.deviceId, key, isEmergency));
    return text;
  }

  void onSaved(String text, String id) {
    if (unsavedTexts.remove(text)) {
      String key = getKey(text);
      context.history.accept(
          new HistoryEvent.AlertSaved(context.clock.getTimeMs(), context.deviceId, key, id));
    }
  }

  void onAlert(String nextCursor, String id, String text, boolean isLate, boolean isDurable) {
    cursor = nextCursor;
    if (volatileIds.contains(id)) {
      return;
    }
    if (!isDurable) {
      volatileIds.add(id);
    }
    if (!scenarioMessages.contains(removeKey(text))) {
      context.reportCorruption("alert " + id + " has a text that was never sent");
    } else {
      String key = getKey(text);
      context.history.accept(
          new HistoryEvent.AlertShow(context.clock.getTimeMs(), context.deviceId, key, id, isLate));
    }
  }
}
