package org.guardmesh.node.evidence.export;

import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.jspecify.annotations.Nullable;

/**
 * What a recording shows of one period. Times are Unix milliseconds on the recorder's wall clock,
 * and each list is in order of time.
 *
 * @param incidents one for each alert
 * @param incidentGroups the incidents as the wall groups them
 * @param recorderGaps the times in which the recorder did not run, could not store or got no
 *     uploads
 * @param liveVideoMs the total time with a picture, over all feeds
 */
public record EventSummary(
    long fromMs,
    long toMs,
    int recorder,
    long liveVideoMs,
    List<Incident> incidents,
    List<IncidentGroup> incidentGroups,
    List<PhotoOrder> photoOrders,
    List<VideoWait> videoWaits,
    List<Outage> outages,
    List<MissingFootage> missingFootage,
    List<RecorderGap> recorderGaps) {

  /** A device and its holder at the time, who is null if the recording does not name one. */
  public record Device(int id, @Nullable Identity holder) {}

  /**
   * The first acknowledgement or resolution.
   *
   * @param operator the name that the wall had, or an empty string
   * @param afterMs the longest time that it may have taken
   * @param uncertaintyMs how much shorter that time may be
   */
  public record Reply(Device device, String operator, long afterMs, long uncertaintyMs) {}

  /** Whether the sender's live video reached the recorder during an incident, or why not. */
  public enum PictureState {
    SHOWN,
    /** The recorder asked for the feed, and got no picture. */
    NOT_DELIVERED,
    /** The feed was beyond {@code record_max_feeds}. */
    NOT_WATCHED,
    /** The recorder saw no feed, but has or awaits the device's footage of that time. */
    FOOTAGE_ONLY,
    /** The recorder did not run or store for some of that time. */
    UNKNOWN,
    /** Nothing shows that the camera was on. */
    NONE
  }

  /**
   * An alert, and what followed it.
   *
   * @param raisedMs the earliest time at which it may have been raised
   * @param raisedUncertaintyMs how much later it may have been raised
   * @param uncertaintyMs the most by which any of its times, or its replies', may be too long
   * @param pictureAfterMs null unless {@code picture} is {@link PictureState#SHOWN}
   * @param frozenMs the time without a picture between the first one and the incident's end
   */
  public record Incident(
      String id,
      boolean isEmergency,
      String type,
      String text,
      Device device,
      String position,
      long raisedMs,
      long raisedUncertaintyMs,
      long uncertaintyMs,
      long arrivedAfterMs,
      PictureState picture,
      @Nullable Long pictureAfterMs,
      long frozenMs,
      @Nullable Reply acknowledgement,
      @Nullable Reply resolution) {}

  /**
   * Alerts that command handled together.
   *
   * @param device the sender of the first alert, which also gives {@code position}
   */
  public record IncidentGroup(
      List<String> alertIds,
      Device device,
      String position,
      long raisedMs,
      boolean isOpen,
      @Nullable String owner,
      @Nullable String outcome,
      List<IncidentEvent> events) {}

  /**
   * A dispatch, an operator's change or a guard's answer.
   *
   * @param timeMs the latest time at which it may have been written
   */
  public record IncidentEvent(long timeMs, String type, Device device, String text) {}

  /**
   * An order that carried a photo.
   *
   * @param endedMs null while the order is open
   * @param seenCount the guards who confirmed it
   */
  public record PhotoOrder(
      String id,
      String photo,
      Device device,
      String subject,
      String text,
      long sentMs,
      @Nullable Long endedMs,
      long seenCount,
      List<Sighting> sightings) {}

  /** A guard's "Seen here". */
  public record Sighting(long timeMs, Device device, String position) {}

  public enum WaitKind {
    /** From the recorder's request to the first picture. */
    JOIN,
    FREEZE,
    /** The feed was beyond {@code record_max_feeds}. */
    NOT_WATCHED
  }

  /**
   * A time in which a live feed gave the recorder no picture.
   *
   * @param isEndKnown false if the wait may have lasted beyond {@code endMs}
   * @param reasons those of the API's {@code video_refused}, in order of their first occurrence
   * @param wasOutOfContact whether roll call lost the camera at that time
   * @param wasRecorderStalled whether the wait overlaps a {@link RecorderGap}
   */
  public record VideoWait(
      Device device,
      WaitKind kind,
      long startMs,
      long endMs,
      boolean isEndKnown,
      List<String> reasons,
      boolean wasOutOfContact,
      boolean wasRecorderStalled) {}

  /**
   * A time in which the running recorder heard no report of a device.
   *
   * @param isStartKnown false if it was already missing when the period or a recorder's run began
   * @param isEndKnown false if it was still missing when the period or a recorder's run ended
   * @param position its last reported position, or else its post
   */
  public record Outage(
      Device device,
      long startMs,
      long endMs,
      boolean isStartKnown,
      boolean isEndKnown,
      String position) {}

  /**
   * Footage or a photo that the recording lacks.
   *
   * @param isPending whether the device may still upload it
   */
  public record MissingFootage(
      Device device, long startMs, long endMs, boolean isPending, String detail) {}

  public record RecorderGap(long startMs, long endMs, String detail) {}
}
