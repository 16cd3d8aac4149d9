package org.guardmesh.core.service.incident;

import java.util.Locale;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.jspecify.annotations.Nullable;

/**
 * What a record of the kind {@link Kind#INCIDENT} does to the incident of its subject. Its stored
 * type is the action's label. A screen appends a slash and a revision, which orders the changes,
 * and to an outcome another slash and the number of alerts that it covers.
 */
public enum IncidentAction {
  /** Joins the incident of the alert whose ID is the text. */
  MERGE,
  /** Moves the alerts of the subject's sender to an incident of their own. */
  SPLIT,
  /** Makes the operator that the text names, or else the screen, the owner. */
  OWN,
  RELEASE,
  NOTE,
  OUTCOME,
  /** Lets gateways send the incident outside the venue. The text names the operator. */
  SHARE,
  UNSHARE,
  /** A guard's answer. Its subject is an alert, or a dispatch. */
  ON_WAY,
  ON_SCENE,
  CANNOT_GO;

  private static final char REVISION_SEPARATOR = '/';

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean isAnswer() {
    return compareTo(ON_WAY) >= 0;
  }

  String formatType(long revision) {
    return getLabel() + REVISION_SEPARATOR + revision;
  }

  static String formatOutcomeType(long revision, int alertCount) {
    return OUTCOME.formatType(revision) + REVISION_SEPARATOR + alertCount;
  }

  /** Returns the action with {@code label}, or null. */
  public static @Nullable IncidentAction findByLabel(String label) {
    for (IncidentAction action : values()) {
      if (action.getLabel().equals(label)) {
        return action;
      }
    }
    return null;
  }

  /** Returns the type that the client submitted, which has no revision. */
  public static String getSubmittedType(Draft draft) {
    int index = draft.kind() == Kind.INCIDENT ? draft.type().indexOf(REVISION_SEPARATOR) : -1;
    return index < 0 ? draft.type() : draft.type().substring(0, index);
  }

  /** Returns the revision of a stored change, or 0 if it has none. */
  static long parseRevision(Draft draft) {
    return parseTypeField(draft, 1, 0);
  }

  /** Returns how many alerts its incident had when a screen stored the outcome {@code draft}. */
  static long parseAlertCount(Draft draft) {
    return parseTypeField(draft, 2, Long.MAX_VALUE);
  }

  private static long parseTypeField(Draft draft, int index, long defaultValue) {
    String[] fields = draft.type().split(String.valueOf(REVISION_SEPARATOR), -1);
    return index < fields.length && fields[index].matches("[0-9]{1,18}")
        ? Long.parseLong(fields[index])
        : defaultValue;
  }
}
