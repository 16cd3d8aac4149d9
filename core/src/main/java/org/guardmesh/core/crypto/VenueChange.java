package org.guardmesh.core.crypto;

import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** One change that the venue authority makes. */
@SuppressWarnings("ArrayRecordComponent") // Changes are applied, never compared.
sealed interface VenueChange {
  void encode(WireWriter writer);

  /** Adds a device, or replaces its name, post and talkgroups. */
  record Enrollment(Member member, byte[] publicKey) implements VenueChange {
    private static final int CODE = 1;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      member.encode(writer);
      writer.writeBytes(publicKey);
    }
  }

  /** Excludes a device permanently. */
  record Revocation(int deviceId) implements VenueChange {
    private static final int CODE = 2;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeU16(deviceId);
    }
  }

  /** The venue key of {@code epoch}, for the devices below one index of the {@link KeyTree}. */
  record WrappedKey(int epoch, int treeIndex, byte[] wrappedKey) implements VenueChange {
    private static final int CODE = 3;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeVarint(epoch);
      writer.writeVarint(treeIndex);
      writer.writeBytes(wrappedKey);
    }
  }

  /** Puts {@code epoch} in force. It follows all of that epoch's wrapped keys. */
  record EpochStart(int epoch) implements VenueChange {
    private static final int CODE = 4;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeVarint(epoch);
    }
  }

  /** Sets the roles that may talk on {@code talkgroup}, or that may watch video if it is empty. */
  record Permission(String talkgroup, int roleMask) implements VenueChange {
    private static final int CODE = 5;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeString(talkgroup);
      writer.writeU8(roleMask);
    }
  }

  static VenueChange decode(WireReader reader) {
    int code = reader.readU8();
    return switch (code) {
      case Enrollment.CODE ->
          new Enrollment(Member.decode(reader), reader.readBytes(SigningKey.KEY_BYTES));
      case Revocation.CODE -> new Revocation(reader.readU16());
      case WrappedKey.CODE ->
          new WrappedKey(
              reader.readVarint(Integer.MAX_VALUE),
              reader.readVarint(KeyTree.MAX_INDEX),
              reader.readBytes(KeyTree.KEY_BYTES));
      case EpochStart.CODE -> new EpochStart(reader.readVarint(Integer.MAX_VALUE));
      case Permission.CODE ->
          new Permission(reader.readString(Member.MAX_TALKGROUP_BYTES), reader.readU8());
      default -> throw new MalformedException("unknown venue change " + code);
    };
  }
}
