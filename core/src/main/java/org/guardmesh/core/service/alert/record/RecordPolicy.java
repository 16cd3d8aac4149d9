package org.guardmesh.core.service.alert.record;

import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;

/** Who may write which record. The sender and every receiver apply the same rule. */
public final class RecordPolicy {
  /** Coordinates are stored as 32-bit centimetres. */
  private static final double MAX_COORDINATE_M = 2e7;

  /** The types of the kind {@code INCIDENT} that a guard may write. */
  private static final Set<String> ANSWER_TYPES = Set.of("on_way", "on_scene", "cannot_go");

  private RecordPolicy() {}

  public static boolean isPermitted(Member author, AlertRecord record) {
    if (author.hasAuthority() || !author.role().isAttended()) {
      return author.hasAuthority();
    }
    if (record.getKind() == null) {
      return !record.isExpiry();
    }
    // An observer's node raises an alert if it finds its credentials cloned.
    return record.getKind() == Kind.ALERT
        || (!author.isObserver()
            && isPermittedForGuard(author.id(), record.decodeContent().draft()));
  }

  /** Checks the fields of a client's draft, and that its device may submit it. */
  public static void checkDraft(Role role, int deviceId, Draft draft) throws RefusedException {
    checkLength("text", draft.text(), AlertApi.MAX_TEXT_BYTES);
    checkLength("type", draft.type(), AlertApi.MAX_LABEL_BYTES);
    checkLength("subject", draft.subject(), AlertApi.MAX_SUBJECT_BYTES);
    if (draft.position() != null) {
      checkPosition(draft.position());
    }
    boolean isReference =
        EnumSet.of(Kind.ACKNOWLEDGE, Kind.RESOLVE, Kind.INCIDENT).contains(draft.kind());
    if (isReference && RecordId.parse(draft.subject()) == null) {
      throw new RefusedException("invalid", "subject is not the ID of an alert or order");
    }
    if (draft.photo() != null && draft.kind() != Kind.ORDER) {
      throw new RefusedException(
          "invalid", "photo is a field of orders; an alert names its photo in subject");
    }
    if (draft.kind() == Kind.CONFIRMED) {
      throw new RefusedException(
          "invalid", "kind confirmed is written by the node, not by clients");
    }
    if (!role.isAttended()) {
      throw new RefusedException("forbidden", "only a guard or a screen can submit alerts");
    }
    if (role == Role.GUARD
        && draft.kind() != Kind.ACKNOWLEDGE
        && !isPermittedForGuard(deviceId, draft)) {
      throw new RefusedException(
          "forbidden", "only a screen can give an order or resolve another device's alert");
    }
  }

  private static boolean isPermittedForGuard(int deviceId, Draft draft) {
    if (draft.kind() == Kind.RESOLVE) {
      RecordId subject = RecordId.parse(draft.subject());
      return subject != null && subject.getSender() == deviceId;
    }
    return draft.kind() == Kind.ALERT
        || (draft.kind() == Kind.INCIDENT && ANSWER_TYPES.contains(draft.type()));
  }

  private static void checkPosition(ReportedPosition reported) throws RefusedException {
    checkLength("position.source", reported.source(), AlertApi.MAX_LABEL_BYTES);
    Position position = reported.position();
    if (!(Math.abs(position.xM()) <= MAX_COORDINATE_M
        && Math.abs(position.yM()) <= MAX_COORDINATE_M)) {
      throw new RefusedException("invalid", "position is not within 20,000 km of the origin");
    }
    if (reported.ageMs() < 0) {
      throw new RefusedException("invalid", "position.age_ms is negative: " + reported.ageMs());
    }
  }

  private static void checkLength(String field, String value, int maxBytes)
      throws RefusedException {
    int length = value.getBytes(StandardCharsets.UTF_8).length;
    if (length > maxBytes) {
      throw new RefusedException(
          "too_large", field + " has " + length + " bytes of UTF-8; the limit is " + maxBytes);
    }
  }
}
