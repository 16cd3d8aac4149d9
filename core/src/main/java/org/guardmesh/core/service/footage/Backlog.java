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
 */
public record Backlog(
    long wallTimeMs, boolean isCapturing, List<Range> ranges, @Nullable Offer offer)
    implements Message {
  static final MessageType<Backlog> TYPE = new MessageType<>(1, Backlog::decode);
  static final int MAX_RANGE_COUNT = 24;

  private static final int NO_OFFER_FLAG = 16;

  /** The first clip of a last range that stands for all the ranges that do not fit. */
  public static final ClipId UNLISTED = new ClipId(-1, 0);

  /** {@code clipCount} consecutive clips without a pause, and how long ago they began and ended. */
  public record Range(ClipId first, int clipCount, long startAgeUs, long endAgeUs) {
    boolean contains(ClipId id) {
      return id.bootId() == first.bootId()
          && id.index() >= first.index()
          && id.index() - first.index() < clipCount;
    }
  }

  /**
   * The clip to upload next.
   *
   * @param isAgeExact false for a clip of an earlier boot, whose age only the wall clock tells
   * @param isUrgent whether it is a photo or an emergency's footage, or an export awaits it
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
    writer.writeU8((isCapturing ? 1 : 0) | (offer == null ? NO_OFFER_FLAG : offer.getFlags()));
    writer.writeVarint(ranges.size());
    for (Range range : ranges) {
      range.first.encode(writer);
      writer.writeU16(range.clipCount);
      writer.writeLong(range.startAgeUs);
      writer.writeLong(range.endAgeUs);
    }
    if (offer != null) {
      offer.id.encode(writer);
      writer.writeLong(offer.ageUs);
    }
    writer.writeLong(wallTimeMs);
  }

  public static Backlog decode(WireReader reader) {
    int flags = reader.readU8();
    List<Range> ranges = new ArrayList<>();
    for (int remaining = reader.readVarint(MAX_RANGE_COUNT); remaining > 0; remaining--) {
      ranges.add(
          new Range(ClipId.decode(reader), reader.readU16(), reader.readLong(), reader.readLong()));
    }
    Offer offer =
        (flags & NO_OFFER_FLAG) != 0
            ? null
            : new Offer(
                ClipId.decode(reader),
                reader.readLong(),
                (flags & 2) != 0,
                (flags & 4) != 0,
                (flags & 8) != 0);
    return new Backlog(reader.readLong(), (flags & 1) != 0, ranges, offer);
  }
}
