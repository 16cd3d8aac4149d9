package org.guardmesh.core.crypto;

import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** What an {@link Assignment} states. */
public sealed interface AssignmentBody {
  /** Assignments replace each other only within one slot of one device or person. */
  enum Slot {
    HOLDER,
    RELEASE,
    TRANSFER,
    SUSPENSION
  }

  Slot getSlot();

  void encode(WireWriter writer);

  /**
   * A move from {@code rosterZone} to {@code zone}. It lapses when the roster gives the guard
   * another zone.
   *
   * @param rosterVersion the version of the screen's roster at the move
   */
  record ZoneChange(String rosterZone, String zone, int rosterVersion) {
    public static final ZoneChange NONE = new ZoneChange("", "", 0);

    private void encode(WireWriter writer) {
      writer.writeString(rosterZone);
      writer.writeString(zone);
      writer.writeVarint(rosterVersion);
    }

    private static ZoneChange decode(WireReader reader, boolean hasRosterVersion) {
      return new ZoneChange(
          reader.readValidString(Member.MAX_TALKGROUP_BYTES),
          reader.readValidString(Member.MAX_TALKGROUP_BYTES),
          hasRosterVersion ? reader.readVarint(Integer.MAX_VALUE) : 0);
    }
  }

  /** A {@link ZoneChange} with the version of its {@link Transfer}. */
  record Move(ZoneChange zoneChange, long version) {
    public static final Move NONE = new Move(ZoneChange.NONE, 0);
  }

  /**
   * A person holds the signing device.
   *
   * @param zoneChange the move that the person brings along from their previous device
   * @param transferVersion only a {@link Transfer} with a higher version applies to this sign-in
   * @param listingVersion the value of {@link Roster#getListingVersion} on the signing device
   * @param knownVersion the highest version of any sign-in or sign-out that the signing device had
   * @param wallTimeMs the signing device's own wall clock at the request
   * @param moveVersion the version of the {@link Transfer} that made {@code zoneChange}, or 0
   * @param startVersion since when the person has held this device if the sign-in is repeated, or 0
   */
  record SignIn(
      SignInKey.Proof proof,
      ZoneChange zoneChange,
      long transferVersion,
      int listingVersion,
      long knownVersion,
      long wallTimeMs,
      long moveVersion,
      long startVersion)
      implements AssignmentBody {
    private static final int CODE = 8;

    /** The format that release 0.5.0 stored, which ends with {@code listingVersion}. */
    private static final int UNDATED_CODE = 6;

    /** The format that release 0.4.0 stored, whose {@code listingVersion} is 0. */
    private static final int UNVERSIONED_CODE = 1;

    public SignIn withMove(Move move, long newTransferVersion) {
      return new SignIn(
          proof,
          move.zoneChange(),
          newTransferVersion,
          listingVersion,
          knownVersion,
          wallTimeMs,
          move.version(),
          startVersion);
    }

    public SignIn withStartVersion(long newStartVersion) {
      return new SignIn(
          proof,
          zoneChange,
          transferVersion,
          listingVersion,
          knownVersion,
          wallTimeMs,
          moveVersion,
          newStartVersion);
    }

    public Move getMove() {
      return new Move(zoneChange, moveVersion);
    }

    public SignIn withListingVersion(int newListingVersion) {
      return new SignIn(
          proof,
          zoneChange,
          transferVersion,
          newListingVersion,
          knownVersion,
          wallTimeMs,
          moveVersion,
          startVersion);
    }

    /** A code that was withdrawn and issued again identifies another person. */
    public boolean isOfSamePerson(SignIn other) {
      return proof.isOfSamePerson(other.proof) && listingVersion == other.listingVersion;
    }

    /** Returns whether two sign-ins of one device are versions of one request. */
    public boolean isOfSameRequest(SignIn other) {
      return knownVersion == other.knownVersion && wallTimeMs == other.wallTimeMs;
    }

    @Override
    public Slot getSlot() {
      return Slot.HOLDER;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      proof.encode(writer);
      zoneChange.encode(writer);
      writer.writeVarint(transferVersion);
      writer.writeVarint(listingVersion);
      writer.writeVarint(knownVersion);
      writer.writeVarint(wallTimeMs);
      writer.writeVarint(moveVersion);
      writer.writeVarint(startVersion);
    }
  }

  /** Nobody holds the signing device. */
  record SignOut() implements AssignmentBody {
    private static final int CODE = 2;

    @Override
    public Slot getSlot() {
      return Slot.HOLDER;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
    }
  }

  /**
   * A person has left the device for another. The device itself may be switched off.
   *
   * @param endVersion the version of the person's later sign-in
   */
  record Release(SignInKey.Proof proof, long endVersion) implements AssignmentBody {
    private static final int CODE = 7;

    /** The format that release 0.5.0 stored, whose {@code endVersion} is 0. */
    private static final int UNDATED_CODE = 3;

    @Override
    public Slot getSlot() {
      return Slot.RELEASE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      proof.encode(writer);
      writer.writeVarint(endVersion);
    }
  }

  /**
   * A screen moves the device's holder {@code staffId}, or the device itself if that is empty.
   *
   * @param endedVersion the device's last sign-in or sign-out if the screen had no sign-in in force
   *     there, or else 0
   */
  record Transfer(String staffId, ZoneChange zoneChange, long endedVersion)
      implements AssignmentBody {
    private static final int CODE = 9;

    /**
     * The format that release 0.5.0 stored, whose {@code rosterVersion} and {@code endedVersion}
     * are 0.
     */
    private static final int UNVERSIONED_CODE = 4;

    @Override
    public Slot getSlot() {
      return Slot.TRANSFER;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeString(staffId);
      zoneChange.encode(writer);
      writer.writeVarint(endedVersion);
    }
  }

  /**
   * A screen suspends or reinstates the device.
   *
   * @param replacedVersion for a reinstatement, the version that the screen had in the slot; else 0
   */
  record Suspension(boolean isSuspended, long replacedVersion) implements AssignmentBody {
    private static final int CODE = 5;

    /** The format with a {@code replacedVersion} other than 0. */
    private static final int REPLACING_CODE = 10;

    @Override
    public Slot getSlot() {
      return Slot.SUSPENSION;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(replacedVersion == 0 ? CODE : REPLACING_CODE);
      writer.writeU8(isSuspended ? 1 : 0);
      if (replacedVersion != 0) {
        writer.writeVarint(replacedVersion);
      }
    }
  }

  static AssignmentBody decode(WireReader reader) {
    int code = reader.readU8();
    return switch (code) {
      case SignIn.CODE, SignIn.UNDATED_CODE, SignIn.UNVERSIONED_CODE ->
          new SignIn(
              SignInKey.Proof.decode(reader),
              ZoneChange.decode(reader, code == SignIn.CODE),
              reader.readVarint(),
              code == SignIn.UNVERSIONED_CODE ? 0 : reader.readVarint(Integer.MAX_VALUE),
              code == SignIn.CODE ? reader.readVarint() : 0,
              code == SignIn.CODE ? reader.readVarint() : 0,
              code == SignIn.CODE ? reader.readVarint() : 0,
              code == SignIn.CODE ? reader.readVarint() : 0);
      case SignOut.CODE -> new SignOut();
      case Release.CODE, Release.UNDATED_CODE ->
          new Release(
              SignInKey.Proof.decode(reader),
              code == Release.CODE ? Math.min(reader.readVarint(), Assignment.MAX_VERSION) : 0);
      case Transfer.CODE, Transfer.UNVERSIONED_CODE ->
          new Transfer(
              reader.readString(Person.MAX_STAFF_ID_BYTES),
              ZoneChange.decode(reader, code == Transfer.CODE),
              code == Transfer.CODE ? reader.readVarint() : 0);
      case Suspension.CODE, Suspension.REPLACING_CODE ->
          new Suspension(reader.readU8() != 0, code == Suspension.CODE ? 0 : reader.readVarint());
      default -> throw new MalformedException("unknown assignment " + code);
    };
  }
}
