package org.guardmesh.core.service.alert.record;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** What a record says. Clients see only {@link Content}. */
public sealed interface RecordBody {
  void encode(WireWriter writer);

  static RecordBody decode(WireReader reader) {
    int code = reader.readU8();
    return switch (code) {
      case Merge.CODE -> new Merge(RecordId.decodeAll(reader));
      case Merge.EARLIER_BOOT_CODE -> new Merge(reader.readLong(), RecordId.decodeAll(reader));
      case Expiry.CODE -> new Expiry(RecordId.decodeAll(reader));
      default -> Content.decode(code, reader);
    };
  }

  /**
   * States that the whole of its chain was written after {@code earlierHeads}. Unlike a record's
   * own heads they are not predecessors, so a lost one blocks nothing. See {@code ChainMerger}.
   *
   * @param bootId null, or an earlier boot of the sender, of whose chain this is stated instead
   */
  record Merge(@Nullable Long bootId, List<RecordId> earlierHeads) implements RecordBody {
    private static final int CODE = 16;
    private static final int EARLIER_BOOT_CODE = 18;

    public Merge(List<RecordId> earlierHeads) {
      this(null, earlierHeads);
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(bootId == null ? CODE : EARLIER_BOOT_CODE);
      if (bootId != null) {
        writer.writeLong(bootId);
      }
      RecordId.encodeAll(earlierHeads, writer);
    }
  }

  /** A screen's statement that each chain has expired through the given record. */
  record Expiry(List<RecordId> watermarks) implements RecordBody {
    private static final int CODE = 17;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      RecordId.encodeAll(watermarks, writer);
    }
  }

  /**
   * A client's draft with the sender's wall clock, post and holder. Its code is the kind's ordinal.
   */
  record Content(
      long createdAtMs,
      Position post,
      Draft draft,
      @Nullable Identity author,
      Map<Integer, Identity> confirmers)
      implements RecordBody {
    private static final int EMERGENCY_FLAG = 1;
    private static final int POSITION_FLAG = 2;
    private static final int REQUEST_ID_FLAG = 4;
    private static final int AUTHOR_FLAG = 8;
    private static final int CONFIRMERS_FLAG = 16;
    private static final int LEVELS_FLAG = 32;
    private static final int ACCURACY_FLAG = 64;
    private static final int PHOTO_FLAG = 128;
    private static final double CENTIMETRES_PER_METRE = 100;

    @Override
    public void encode(WireWriter writer) {
      ReportedPosition position = draft.position();
      boolean hasLevels =
          post.level() != 0 || (position != null && position.position().level() != 0);
      boolean hasAccuracy =
          position != null && (position.radiusM() > 0 || !position.heardBy().isEmpty());
      writer.writeU8(draft.kind().ordinal());
      writer.writeU8(
          (draft.isEmergency() ? EMERGENCY_FLAG : 0)
              | (position != null ? POSITION_FLAG : 0)
              | (draft.requestId() != 0 ? REQUEST_ID_FLAG : 0)
              | (author != null ? AUTHOR_FLAG : 0)
              | (hasAccuracy ? ACCURACY_FLAG : 0)
              | (draft.photo() != null ? PHOTO_FLAG : 0)
              | (hasLevels ? LEVELS_FLAG : 0)
              | (confirmers.isEmpty() ? 0 : CONFIRMERS_FLAG));
      writer.writeVarint(Math.max(0, createdAtMs));
      encodePosition(post, hasLevels, writer);
      writer.writeString(draft.type());
      writer.writeString(draft.text());
      writer.writeString(draft.subject());
      if (position != null) {
        encodePosition(position.position(), hasLevels, writer);
        writer.writeString(position.source());
        writer.writeVarint(position.ageMs());
        if (hasAccuracy) {
          writer.writeVarint(position.radiusM());
          IdList.writeList(writer, position.heardBy());
        }
      }
      if (draft.requestId() != 0) {
        writer.writeLong(draft.requestId());
      }
      if (draft.photo() != null) {
        draft.photo().encode(writer);
      }
      if (author != null) {
        author.encode(writer);
      }
      confirmers.forEach(
          (deviceId, identity) -> {
            writer.writeU16(deviceId);
            identity.encode(writer);
          });
    }

    private static Content decode(int code, WireReader reader) {
      Kind[] kinds = Kind.values();
      if (code >= kinds.length) {
        throw new MalformedException("unknown record kind " + code);
      }
      int flags = reader.readU8();
      long createdAtMs = reader.readVarint();
      boolean hasLevels = (flags & LEVELS_FLAG) != 0;
      boolean hasAccuracy = (flags & ACCURACY_FLAG) != 0;
      Position post = decodePosition(reader, hasLevels);
      String type = reader.readString(AlertApi.MAX_LABEL_BYTES);
      String text = reader.readString(AlertApi.MAX_TEXT_BYTES);
      String subject = reader.readString(AlertApi.MAX_SUBJECT_BYTES);
      ReportedPosition position =
          (flags & POSITION_FLAG) == 0
              ? null
              : new ReportedPosition(
                  decodePosition(reader, hasLevels),
                  reader.readString(AlertApi.MAX_LABEL_BYTES),
                  reader.readVarint(),
                  hasAccuracy ? reader.readVarint(ReportedPosition.MAX_RADIUS_M) : 0,
                  hasAccuracy
                      ? IdList.readList(reader, ReportedPosition.MAX_HEARD_BY_COUNT)
                      : List.of());
      long requestId = (flags & REQUEST_ID_FLAG) == 0 ? 0 : reader.readLong();
      boolean isEmergency = (flags & EMERGENCY_FLAG) != 0;
      PhotoId photo = (flags & PHOTO_FLAG) == 0 ? null : PhotoId.decode(reader);
      Draft draft =
          new Draft(kinds[code], type, isEmergency, text, subject, position, requestId, photo);
      Identity author = (flags & AUTHOR_FLAG) == 0 ? null : Identity.decode(reader);
      Map<Integer, Identity> confirmers = new LinkedHashMap<>();
      while ((flags & CONFIRMERS_FLAG) != 0 && reader.getRemaining() > 0) {
        confirmers.put(reader.readU16(), Identity.decode(reader));
      }
      return new Content(createdAtMs, post, draft, author, confirmers);
    }

    public static void encodePosition(Position position, boolean hasLevel, WireWriter writer) {
      writer.writeInt((int) Math.rint(position.xM() * CENTIMETRES_PER_METRE));
      writer.writeInt((int) Math.rint(position.yM() * CENTIMETRES_PER_METRE));
      if (hasLevel) {
        writer.writeU16(position.level() & 0xffff);
      }
    }

    private static Position decodePosition(WireReader reader, boolean hasLevel) {
      return new Position(
          reader.readInt() / CENTIMETRES_PER_METRE,
          reader.readInt() / CENTIMETRES_PER_METRE,
          hasLevel ? (short) reader.readU16() : 0);
    }
  }
}
