package org.guardmesh.lab.client;

import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.PhotoId;
import org.jspecify.annotations.Nullable;

/** The fields of an alert log entry that a scripted client acts on. */
public record LogEntry(
    String id,
    int sender,
    long createdAtMs,
    AlertApi.Kind kind,
    String type,
    boolean isEmergency,
    String text,
    String subject,
    @Nullable PhotoId photo) {
  /** The {@code type} of the alerts that the emergency button sends. */
  public static final String BUTTON_TYPE = "emergency";

  boolean isButtonPress() {
    return isEmergency && type.equals(BUTTON_TYPE);
  }
}
