package org.guardmesh.core.crypto;

import java.util.List;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Proves to somebody outside the venue that a public key belongs to one of its devices: the
 * authority's public key, and the update in which the authority enrolled the device.
 */
public final class DeviceCertificate {
  private final byte[] authorityPublicKey;
  private final VenueUpdate update;

  private DeviceCertificate(byte[] authorityPublicKey, VenueUpdate update) {
    this.authorityPublicKey = authorityPublicKey;
    this.update = update;
  }

  /** Returns the certificate of {@code deviceId}, which {@code roster} must list. */
  public static DeviceCertificate create(Roster roster, int deviceId) {
    List<VenueUpdate> updates = roster.getUpdates();
    for (int index = updates.size() - 1; index >= 0; index--) {
      if (findEnrollment(updates.get(index), deviceId) != null) {
        return new DeviceCertificate(roster.getAuthorityPublicKey(), updates.get(index));
      }
    }
    throw new IllegalArgumentException("device " + deviceId + " is not enrolled");
  }

  /** Reads what {@link #encode} wrote, without verifying it. */
  public static DeviceCertificate decode(WireReader reader) {
    return new DeviceCertificate(
        reader.readBytes(SigningKey.KEY_BYTES), VenueUpdate.decode(reader));
  }

  public void encode(WireWriter writer) {
    writer.writeBytes(authorityPublicKey);
    update.encode(writer);
  }

  /** Returns the ID of the issuing venue, which the verifier must know from another source. */
  public String getVenueId() {
    return new Roster(authorityPublicKey).getVenueId();
  }

  /** Returns the enrolled device that signed {@code signed}, or null if a signature is invalid. */
  public @Nullable Member findSigner(String purpose, Signed signed) {
    if (!update.getSigned().verify(VenueUpdate.PURPOSE, authorityPublicKey)) {
      return null;
    }
    VenueChange.Enrollment enrollment = findEnrollment(update, signed.getSigner());
    return enrollment != null && signed.verify(purpose, enrollment.publicKey())
        ? enrollment.member()
        : null;
  }

  private static VenueChange.@Nullable Enrollment findEnrollment(VenueUpdate update, int deviceId) {
    for (VenueChange change : update.decodeChanges()) {
      if (change instanceof VenueChange.Enrollment enrollment
          && enrollment.member().id() == deviceId) {
        return enrollment;
      }
    }
    return null;
  }
}
