package org.guardmesh.core.service.alert;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.footage.PhotoId;
import org.jspecify.annotations.Nullable;

/** Durable, ordered alerts, and the records that acknowledge and resolve them. */
public interface AlertApi {
  /** The limit of {@link Draft#text}, in UTF-8. With the other limits, a record fits a datagram. */
  int MAX_TEXT_BYTES = 700;

  /** The limit of {@link Draft#type} and {@link ReportedPosition#source}, in UTF-8. */
  int MAX_LABEL_BYTES = 32;

  /** The limit of {@link Draft#subject}, in UTF-8. */
  int MAX_SUBJECT_BYTES = 64;

  /** Alert events. */
  interface Listener {
    /** Signals that {@link #readAlerts} has new entries. */
    void onAlertsAvailable();

    /** Reports progress of an alert that this device submitted. */
    void onAlertStatus(String id, Status status);
  }

  /** What a record means. */
  enum Kind {
    ALERT,
    /** Command's order to a zone or to everyone. */
    ORDER,
    /**
     * An operator's acknowledgement of the alert {@code subject}. From a guard it confirms the
     * order {@code subject}, and then appears only as part of a {@link #CONFIRMED} entry.
     */
    ACKNOWLEDGE,
    /** Closes the alert or order {@code subject}: by command, or by its sender as a false alarm. */
    RESOLVE,
    /**
     * Guards that confirmed the order {@code subject}, as space-separated device IDs in {@code
     * text}. A screen's node writes it; a client cannot.
     */
    CONFIRMED,
    /** An operator's change to the incident of the alert {@code subject}, or a guard's answer. */
    INCIDENT
  }

  /** How far a submitted alert has got. Both {@code SAVED} and {@code DELIVERED} mean saved. */
  enum Status {
    SENDING,
    SAVED,
    DELIVERED
  }

  /**
   * A record's content.
   *
   * @param type a short label, such as {@code fight} or {@code medical}
   * @param subject the ID that an acknowledgement or resolution refers to, an order's talkgroup, or
   *     empty
   * @param position the position that the client reports, if any
   * @param requestId a client-chosen key, or 0; resubmitting it with the same content returns the
   *     first ID
   * @param photo the photo that an order carries, if any
   */
  record Draft(
      Kind kind,
      String type,
      boolean isEmergency,
      String text,
      String subject,
      @Nullable ReportedPosition position,
      long requestId,
      @Nullable PhotoId photo) {
    /** Creates a draft without a photo. */
    public Draft(
        Kind kind,
        String type,
        boolean isEmergency,
        String text,
        String subject,
        @Nullable ReportedPosition position,
        long requestId) {
      this(kind, type, isEmergency, text, subject, position, requestId, null);
    }

    /** Returns a plain alert with {@code text}. */
    public static Draft ofText(String text, boolean isEmergency) {
      return new Draft(Kind.ALERT, "", isEmergency, text, "", null, 0);
    }

    public Draft withPosition(@Nullable ReportedPosition newPosition) {
      return new Draft(kind, type, isEmergency, text, subject, newPosition, requestId, photo);
    }

    public Draft withPhoto(@Nullable PhotoId newPhoto) {
      return new Draft(kind, type, isEmergency, text, subject, position, requestId, newPhoto);
    }
  }

  /**
   * A position with its {@code source}, such as {@code gps}, and its age when it was reported.
   *
   * @param radiusM the whole metres within which the device is nine times in ten; 0 if unknown
   * @param heardBy the devices with the strongest radio links, in ascending order of ID
   */
  record ReportedPosition(
      Position position, String source, long ageMs, int radiusM, List<Integer> heardBy) {
    /** The source of a node's own estimate. */
    public static final String MESH_SOURCE = "mesh";

    public static final int MAX_RADIUS_M = 10_000;
    public static final int MAX_HEARD_BY_COUNT = 3;

    /** Creates a position of unknown accuracy. */
    public ReportedPosition(Position position, String source, long ageMs) {
      this(position, source, ageMs, 0, List.of());
    }

    public boolean isFromMesh() {
      return source.equals(MESH_SOURCE);
    }

    public ReportedPosition addAge(long elapsedMs) {
      return new ReportedPosition(position, source, ageMs + elapsedMs, radiusM, heardBy);
    }
  }

  /**
   * A stored record.
   *
   * @param cursor the value to pass to {@link #readAlerts} to continue after this entry
   * @param receivedAtMs this device's wall clock when it got the record
   * @param isLate whether a record of the same sender that may be later was shown before this one
   * @param isDurable false if the record is only in memory, so that a restart can deliver it again
   * @param author who held the sender when it made the record; null in a record of release 0.3.0
   * @param confirmers in a {@link Kind#CONFIRMED} record, who held each device when it confirmed
   */
  record Entry(
      String cursor,
      String id,
      int sender,
      long createdAtMs,
      long receivedAtMs,
      Position post,
      Draft content,
      boolean isLate,
      boolean isDurable,
      @Nullable Identity author,
      Map<Integer, Identity> confirmers) {
    /** Creates an entry that names nobody. */
    public Entry(
        String cursor,
        String id,
        int sender,
        long createdAtMs,
        long receivedAtMs,
        Position post,
        Draft content,
        boolean isLate,
        boolean isDurable) {
      this(
          cursor,
          id,
          sender,
          createdAtMs,
          receivedAtMs,
          post,
          content,
          isLate,
          isDurable,
          null,
          Map.of());
    }
  }

  /**
   * Open emergencies and orders. Their entries have an empty cursor.
   *
   * @param lastSerial the value to pass to {@link #readUrgentAlerts} to continue, during this boot
   */
  record UrgentPage(List<Entry> entries, long lastSerial) {}

  /**
   * Accepts a record, which is then never dropped, and returns its stable ID.
   *
   * @param ageMs how long the client has held the draft, which its creation time takes into account
   * @throws RefusedException with the reason {@code invalid}, {@code too_large}, {@code
   *     unknown_talkgroup}, {@code suspended}, {@code forbidden}, {@code rate_limit} or {@code
   *     request_id_reused}
   */
  String submitAlert(Draft draft, long ageMs) throws RefusedException;

  /**
   * Returns the ID that an earlier submission of {@code draft} got, or null if there was none.
   *
   * @throws RefusedException with the reason {@code request_id_reused}
   */
  default @Nullable String findSubmission(Draft draft) throws RefusedException {
    return null;
  }

  /** Submits a draft that was created now. */
  default String submitAlert(Draft draft) throws RefusedException {
    return submitAlert(draft, 0);
  }

  /**
   * Returns up to {@code limit} entries after {@code cursor}. An empty cursor, or one that this
   * disk did not issue, reads from the start.
   */
  List<Entry> readAlerts(String cursor, int limit);

  /**
   * Returns up to {@code limit} unresolved emergencies and orders that a reader at {@code cursor}
   * has not read, in order of arrival. They wait neither for their predecessors nor for the disk,
   * and {@link #readAlerts} returns them too, in log order.
   *
   * @param afterSerial 0, or the {@link UrgentPage#lastSerial} of the previous page
   */
  UrgentPage readUrgentAlerts(String cursor, long afterSerial, int limit);

  /** Returns the progress of a record that this device submitted, or null for any other ID. */
  @Nullable Status getAlertStatus(String id);

  /** Returns whether the node has caught up with a peer since it booted. */
  boolean isCurrent();

  /**
   * Returns whether a subscription at {@code cursor} waits, for under a second after a boot or a
   * pause, to learn which of its unread emergencies and orders were resolved meanwhile.
   */
  default boolean isAwaitingResolutions(String cursor) {
    return false;
  }
}
