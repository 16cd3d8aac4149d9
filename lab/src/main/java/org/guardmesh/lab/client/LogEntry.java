package org.guardmesh.lab.client;

import org.guardmesh.core.service.alert.AlertApi;

/** The fields of an alert log entry that a scripted client acts on. */
public record LogEntry(
    String id,
    int sender,
    long createdAtMs,
    AlertApi.Kind kind,
    String type,
    boolean isEmergency,
    String text,
    String subject) {
  /** The {@code type} of the alerts that the emergency button sends. */
  public static final String BUTTON_TYPE = "emergency";

  boolean isButtonPress() {
    return isEmergency && type.equals(BUTTON_TYPE);
  }
}
