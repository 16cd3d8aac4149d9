package org.guardmesh.core.crypto;

import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A signed statement about who holds a device, in which zone, or that it is suspended. Devices make
 * these without the venue authority. A device has one slot for each kind, and a person one for
 * transfers. A slot holds the assignment with the highest version.
 *
 * @param deviceId the device that the statement is about
 * @param version the time of the request in ms, raised above the assignments that this one replaces
 */
public record Assignment(int deviceId, long version, AssignmentBody body, Signed signed) {
  public static final long MAX_VERSION = (1L << 44) - 1;

  private static final String PURPOSE = "assignment";

  /** Signs an assignment as the device of {@code keyring}. */
  public static Assignment sign(Keyring keyring, int deviceId, long version, AssignmentBody body) {
    WireWriter writer = new WireWriter();
    writer.writeU16(deviceId);
    writer.writeVarint(version);
    body.encode(writer);
    return new Assignment(deviceId, version, body, keyring.sign(PURPOSE, writer.toByteArray()));
  }

  /** Reads an assignment without verifying it. */
  public static Assignment decode(WireReader reader) {
    Signed signed = Signed.decode(reader);
    WireReader payload = new WireReader(signed.getPayload());
    int deviceId = payload.readU16();
    long version = payload.readVarint();
    AssignmentBody body = AssignmentBody.decode(payload);
    if (version > MAX_VERSION || payload.getRemaining() > 0) {
      throw new MalformedException("assignment has trailing bytes or the version " + version);
    }
    return new Assignment(deviceId, version, body, signed);
  }

  public void encode(WireWriter writer) {
    signed.encode(writer);
  }

  /** Returns 32 bits that identify this assignment. */
  public int getHash() {
    return new WireReader(signed.getSignature()).readInt();
  }

  /** Returns whether this assignment replaces {@code other} in their slot. */
  public boolean supersedes(@Nullable Assignment other) {
    // Of two devices that release one sign-in, the one that took the person over first is right.
    if (other != null
        && version == other.version
        && body instanceof AssignmentBody.Release release
        && other.body instanceof AssignmentBody.Release rival
        && release.endVersion() != rival.endVersion()) {
      return release.endVersion() < rival.endVersion();
    }
    return other == null
        || version > other.version
        || (version == other.version && getHash() > other.getHash());
  }

  /**
   * Returns whether the signer may make this statement, and did. A signer that was revoked later
   * passes. The staff list plays no part, so that devices with different rosters agree.
   */
  public boolean verify(Roster roster) {
    int signerId = signed.getSigner();
    Member signer = roster.findMember(signerId);
    Member subject = roster.findMember(deviceId);
    if (signer == null || subject == null || !roster.verify(PURPOSE, signed)) {
      return false;
    }
    if (body instanceof AssignmentBody.SignIn signIn) {
      return signerId == deviceId && roster.verify(signIn.proof(), signerId);
    }
    if (body instanceof AssignmentBody.SignOut) {
      return signerId == deviceId;
    }
    if (body instanceof AssignmentBody.Release release) {
      return roster.verify(release.proof(), signerId);
    }
    return signer.hasAuthority() && subject.role() == Role.GUARD;
  }
}
