package org.guardmesh.core.crypto;

import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** One change that the venue authority makes. */
@SuppressWarnings("ArrayRecordComponent") // Changes are applied, never compared.
sealed interface VenueChange {
  void encode(WireWriter writer);

  /** Returns whether this change belongs to the {@link KeyHistory}. */
  default boolean isKeyChange() {
    return this instanceof Revocation || this instanceof WrappedKey || this instanceof EpochStart;
  }

  /**
   * Adds a device, or replaces its name, post and talkgroups.
   *
   * @param zoneVersion the roster version that last changed the device's zone, or 0
   */
  record Enrollment(Member member, byte[] publicKey, int zoneVersion) implements VenueChange {
    private static final int CODE = 1;

    /** The format with a {@code zoneVersion} other than 0. */
    private static final int ZONE_VERSION_CODE = 20;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(zoneVersion == 0 ? CODE : ZONE_VERSION_CODE);
      member.encode(writer);
      writer.writeBytes(publicKey);
      if (zoneVersion != 0) {
        writer.writeVarint(zoneVersion);
      }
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

  /**
   * Adds a person to the staff list, or replaces the entry with the same staff ID.
   *
   * @param listingVersion the roster version since which the staff ID has had this key without
   *     interruption. A sign-in is valid only for the listing under which it was made.
   * @param listingTimeMs the authority's wall clock at {@code listingVersion}, or 0 if unknown
   * @param zoneVersion the roster version that last changed the person's zone, or 0
   */
  record StaffEntry(
      Person person,
      byte[] publicKey,
      boolean hasLongCode,
      int listingVersion,
      long listingTimeMs,
      int zoneVersion)
      implements VenueChange {
    private static final int CODE = 21;

    /** The format whose {@code listingTimeMs} and {@code zoneVersion} are 0. */
    private static final int UNDATED_CODE = 11;

    /** The format that release 0.4.0 stored, whose {@code listingVersion} is 0. */
    private static final int UNVERSIONED_CODE = 6;

    @Override
    public void encode(WireWriter writer) {
      boolean isUndated = listingTimeMs == 0 && zoneVersion == 0;
      writer.writeU8(isUndated ? UNDATED_CODE : CODE);
      person.encode(writer);
      writer.writeBytes(publicKey);
      writer.writeU8(hasLongCode ? 1 : 0);
      writer.writeVarint(listingVersion);
      if (!isUndated) {
        writer.writeVarint(listingTimeMs);
        writer.writeVarint(zoneVersion);
      }
    }
  }

  /** Removes a person from the staff list, which ends their sign-in. */
  record StaffRemoval(String staffId) implements VenueChange {
    private static final int CODE = 7;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeString(staffId);
    }
  }

  /** Makes a talkgroup exist even without members, and sets whether it is private. */
  record TalkgroupDeclaration(String name, boolean isPrivate) implements VenueChange {
    private static final int CODE = 8;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeString(name);
      writer.writeU8(isPrivate ? 1 : 0);
    }
  }

  /**
   * Starts a checkpoint: changes that restate the whole roster, so that no earlier update is
   * needed. It is the first change of its update.
   */
  record CheckpointStart() implements VenueChange {
    static final int CODE = 9;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
    }
  }

  /** Ends a checkpoint, and removes the people that it did not restate. */
  record CheckpointEnd() implements VenueChange {
    private static final int CODE = 10;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
    }
  }

  /**
   * States that the history of this update had the {@link Roster#getDigest digest} {@code digest}
   * at {@code version}. It changes nothing, and lets a node refuse a checkpoint of another history.
   */
  record Ancestor(int version, int digest) implements VenueChange {
    private static final int CODE = 22;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeVarint(version);
      writer.writeInt(digest);
    }
  }

  static VenueChange decode(WireReader reader) {
    int code = reader.readU8();
    return switch (code) {
      case Enrollment.CODE, Enrollment.ZONE_VERSION_CODE ->
          new Enrollment(
              Member.decode(reader),
              reader.readBytes(SigningKey.KEY_BYTES),
              code == Enrollment.CODE ? 0 : reader.readVarint(Integer.MAX_VALUE));
      case Revocation.CODE -> new Revocation(reader.readU16());
      case WrappedKey.CODE ->
          new WrappedKey(
              reader.readVarint(Integer.MAX_VALUE),
              reader.readVarint(KeyTree.MAX_INDEX),
              reader.readBytes(KeyTree.KEY_BYTES));
      case EpochStart.CODE -> new EpochStart(reader.readVarint(Integer.MAX_VALUE));
      case Permission.CODE ->
          new Permission(reader.readString(Member.MAX_TALKGROUP_BYTES), reader.readU8());
      case StaffEntry.CODE, StaffEntry.UNDATED_CODE, StaffEntry.UNVERSIONED_CODE ->
          new StaffEntry(
              Person.decode(reader),
              reader.readBytes(SigningKey.KEY_BYTES),
              reader.readU8() != 0,
              code == StaffEntry.UNVERSIONED_CODE ? 0 : reader.readVarint(Integer.MAX_VALUE),
              code == StaffEntry.CODE ? reader.readVarint() : 0,
              code == StaffEntry.CODE ? reader.readVarint(Integer.MAX_VALUE) : 0);
      case StaffRemoval.CODE -> new StaffRemoval(reader.readString(Person.MAX_STAFF_ID_BYTES));
      case TalkgroupDeclaration.CODE ->
          new TalkgroupDeclaration(
              reader.readString(Member.MAX_TALKGROUP_BYTES), reader.readU8() != 0);
      case CheckpointStart.CODE -> new CheckpointStart();
      case CheckpointEnd.CODE -> new CheckpointEnd();
      case Ancestor.CODE -> new Ancestor(reader.readVarint(Integer.MAX_VALUE), reader.readInt());
      default -> throw new MalformedException("unknown venue change " + code);
    };
  }
}
