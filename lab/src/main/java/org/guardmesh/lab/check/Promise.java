package org.guardmesh.lab.check;

import java.util.Locale;

/** The properties that every history must have. */
public enum Promise {
  ALERT_SAVED_EARLY("An alert reported saved is on two other devices or a screen"),
  ALERT_NOT_SAVED("An alert is saved within 5 s of reaching two devices or a screen"),
  ALERT_MISSED("A saved alert reaches everyone who stays connected for 5 s"),
  ALERT_DUPLICATE("Each device shows an alert once"),
  ALERT_ID("Each alert has one ID, and no two share one"),
  ALERT_ORDER("A sender's alerts are shown in send order"),
  VIDEO_STALE("No video is shown more than 1.5 s after capture"),
  PREVIEW_STALE("No preview is shown more than 1.5 s after capture"),
  VOICE_STALE("No voice is played more than 400 ms after capture"),
  VIDEO_UNDECODABLE("Each frame's reference was shown before it"),
  MEDIA_ORDER("Each source's frames only go forward"),
  SILENT_REFUSAL("A viewer or talker who gets nothing is told why"),
  MEDIA_LEAK("Media reaches only those who asked for it"),
  CORRUPT("Clients get the bytes that were sent"),
  ASSIGNMENT_UNDONE("A restart undoes no sign-in, sign-out, move or suspension"),
  ASSIGNMENT_DIVERGED(
      "Devices that stay connected for 12 s agree on holders, zones and suspensions"),
  SUSPENSION_LEAK("A suspended device shows no later alert, and no media once it knows"),
  UNEXPECTED_DOWNTIME("Devices stop only when the scenario stops them"),
  WORKLOAD("The harness issued the scenario's requests and faults");

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  /** Returns the name in reports, such as {@code alert_missed}. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getDescription() {
    return description;
  }
}
