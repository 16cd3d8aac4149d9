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
   */
  record ZoneChange(String rosterZone, String zone) {
    public static final ZoneChange NONE = new ZoneChange("", "");

    private void encode(WireWriter writer) {
      writer.writeString(rosterZone);
      writer.writeString(zone);
    }

    private static ZoneChange decode(WireReader reader) {
      return new ZoneChange(
          reader.readValidString(Member.MAX_TALKGROUP_BYTES),
          reader.readValidString(Member.MAX_TALKGROUP_BYTES));
    }
  }

  /**
   * A person holds the signing device.
   *
   * @param zoneChange the move that the person brings along from their previous device
   * @param transferVersion only a {@link Transfer} with a higher version applies to this sign-in
   * @param listingVersion the value of {@link Roster#getListingVersion} on the signing device
   */
  record SignIn(
      SignInKey.Proof proof, ZoneChange zoneChange, long transferVersion, int listingVersion)
      implements AssignmentBody {
    private static final int CODE = 6;

    /** The format that release 0.4.0 stored, whose {@code listingVersion} is 0. */
    private static final int UNVERSIONED_CODE = 1;

    /** A code that was withdrawn and issued again identifies another person. */
    public boolean isOfSamePerson(SignIn other) {
      return proof.isOfSamePerson(other.proof) && listingVersion == other.listingVersion;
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

  /** A person has left the device for the signing device. The device itself may be switched off. */
  record Release(SignInKey.Proof proof) implements AssignmentBody {
    private static final int CODE = 3;

    @Override
    public Slot getSlot() {
      return Slot.RELEASE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      proof.encode(writer);
    }
  }

  /** A screen moves the device's holder {@code staffId}, or the device itself if that is empty. */
  record Transfer(String staffId, ZoneChange zoneChange) implements AssignmentBody {
    private static final int CODE = 4;

    @Override
    public Slot getSlot() {
      return Slot.TRANSFER;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeString(staffId);
      zoneChange.encode(writer);
    }
  }

  /** A screen suspends or reinstates the device. */
  record Suspension(boolean isSuspended) implements AssignmentBody {
    private static final int CODE = 5;

    @Override
    public Slot getSlot() {
      return Slot.SUSPENSION;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeU8(isSuspended ? 1 : 0);
    }
  }

  static AssignmentBody decode(WireReader reader) {
    int code = reader.readU8();
    return switch (code) {
      case SignIn.CODE, SignIn.UNVERSIONED_CODE ->
          new SignIn(
              SignInKey.Proof.decode(reader),
              ZoneChange.decode(reader),
              reader.readVarint(),
              code == SignIn.CODE ? reader.readVarint(Integer.MAX_VALUE) : 0);
      case SignOut.CODE -> new SignOut();
      case Release.CODE -> new Release(SignInKey.Proof.decode(reader));
      case Transfer.CODE ->
          new Transfer(reader.readString(Person.MAX_STAFF_ID_BYTES), ZoneChange.decode(reader));
      case Suspension.CODE -> new Suspension(reader.readU8() != 0);
      default -> throw new MalformedException("unknown assignment " + code);
    };
  }
}
