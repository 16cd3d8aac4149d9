package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A source's report of the clips that a recorder has not signed for, and its offer of the next one.
 *
 * @param wallTimeMs the source's wall clock, from which a recorder learns its error
 * @param isCapturing whether the newest clip is still growing
 * @param offer null in an answer to a {@link FootageRequest} while no clip is ready
 * @param bootId the source's present boot, whose clips have exact ages, or {@link #UNKNOWN_BOOT_ID}
 * @param droppedRanges for each boot, the span from the first to the last clip that was dropped
 * @param mayHaveEmergencySpeech false if no listed or dropped clip has speech on an emergency
 *     channel
 * @param clock null in a recording of release 0.5.0 or earlier
 */
public record Backlog(
    long wallTimeMs,
    boolean isCapturing,
    List<Range> ranges,
    @Nullable Offer offer,
    long bootId,
    List<Range> droppedRanges,
    boolean mayHaveEmergencySpeech,
    @Nullable ClockReport clock)
    implements Message {
  static final MessageType<Backlog> TYPE = new MessageType<>(1, Backlog::decode);
  static final int MAX_RANGE_COUNT = 24;

  private static final int NO_OFFER_FLAG = 16;
  private static final int BOOT_FLAG = 32;
  private static final int NO_EMERGENCY_SPEECH_FLAG = 64;
  private static final int CLOCK_FLAG = 128;

  /** The {@code bootId} of a backlog that release 0.5.0 or earlier recorded. */
  public static final long UNKNOWN_BOOT_ID = -2;

  /** The first clip of a last range that stands for all the ranges that do not fit. */
  public static final ClipId UNLISTED = new ClipId(-1, 0);

  /** Creates a backlog with only the fields of release 0.5.0. */
  public Backlog(long wallTimeMs, boolean isCapturing, List<Range> ranges, @Nullable Offer offer) {
    this(wallTimeMs, isCapturing, ranges, offer, UNKNOWN_BOOT_ID, List.of(), true, null);
  }

  /**
   * What relates the times in the source's alerts to {@code wallTimeMs}.
   *
   * @param stepMs the most by which the wall clock's error differed in an alert of this boot
   */
  public record ClockReport(long uptimeMs, long stepMs) {}

  /** {@code clipCount} consecutive clips without a pause, and how long ago they began and ended. */
  public record Range(ClipId first, int clipCount, long startAgeUs, long endAgeUs) {
    public boolean contains(ClipId id) {
      return id.bootId() == first.bootId()
          && id.index() >= first.index()
          && id.index() - first.index() < clipCount;
    }
  }

  /**
   * The clip to upload next.
   *
   * @param isAgeExact false for a clip of an earlier boot, whose age only the wall clock tells
   * @param isUrgent whether it is a photo or an emergency's footage
   * @param hasPriority whether it is an emergency's footage, or an export awaits it
   */
  public record Offer(
      ClipId id, long ageUs, boolean isAgeExact, boolean isUrgent, boolean hasPriority) {
    private int getFlags() {
      return (isAgeExact ? 2 : 0) | (isUrgent ? 4 : 0) | (hasPriority ? 8 : 0);
    }
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(
        (isCapturing ? 1 : 0)
            | (offer == null ? NO_OFFER_FLAG : offer.getFlags())
            | BOOT_FLAG
            | (clock == null ? 0 : CLOCK_FLAG)
            | (mayHaveEmergencySpeech ? 0 : NO_EMERGENCY_SPEECH_FLAG));
    encodeRanges(ranges, writer);
    if (offer != null) {
      offer.id.encode(writer);
      writer.writeLong(offer.ageUs);
    }
    writer.writeLong(wallTimeMs);
    writer.writeLong(bootId);
    encodeRanges(droppedRanges, writer);
    if (clock != null) {
      writer.writeLong(clock.uptimeMs);
      writer.writeLong(clock.stepMs);
    }
  }

  private static void encodeRanges(List<Range> ranges, WireWriter writer) {
    writer.writeVarint(ranges.size());
    for (Range range : ranges) {
      range.first.encode(writer);
      writer.writeU16(range.clipCount);
      writer.writeLong(range.startAgeUs);
      writer.writeLong(range.endAgeUs);
    }
  }

  private static List<Range> decodeRanges(WireReader reader, int maxCount) {
    List<Range> ranges = new ArrayList<>();
    for (int remaining = reader.readVarint(maxCount); remaining > 0; remaining--) {
      ranges.add(
          new Range(ClipId.decode(reader), reader.readU16(), reader.readLong(), reader.readLong()));
    }
    return ranges;
  }

  public static Backlog decode(WireReader reader) {
    int flags = reader.readU8();
    List<Range> ranges = decodeRanges(reader, MAX_RANGE_COUNT);
    Offer offer =
        (flags & NO_OFFER_FLAG) != 0
            ? null
            : new Offer(
                ClipId.decode(reader),
                reader.readLong(),
                (flags & 2) != 0,
                (flags & 4) != 0,
                (flags & 8) != 0);
    boolean hasBoot = (flags & BOOT_FLAG) != 0;
    return new Backlog(
        reader.readLong(),
        (flags & 1) != 0,
        ranges,
        offer,
        hasBoot ? reader.readLong() : UNKNOWN_BOOT_ID,
        hasBoot ? decodeRanges(reader, DroppedClips.MAX_BOOT_COUNT) : List.of(),
        (flags & NO_EMERGENCY_SPEECH_FLAG) == 0,
        (flags & CLOCK_FLAG) == 0 ? null : new ClockReport(reader.readLong(), reader.readLong()));
  }
}
