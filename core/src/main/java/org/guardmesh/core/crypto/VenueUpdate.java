package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A numbered batch of changes that the venue authority signed. It fits in one datagram, so any
 * device can pass it on. The roster is the result of applying all updates in order.
 */
public final class VenueUpdate implements Message {
  public static final MessageType<VenueUpdate> TYPE = new MessageType<>(80, VenueUpdate::decode);
  static final int MAX_CHANGE_BYTES = 1280;

  static final String PURPOSE = "venue update";
  private static final int AUTHORITY_ID = 0;

  private final Signed signed;
  private final int index;

  private VenueUpdate(Signed signed) {
    this.signed = signed;
    this.index = new WireReader(signed.getPayload()).readVarint(Integer.MAX_VALUE);
  }

  static VenueUpdate sign(SigningKey authorityKey, int index, byte[] encodedChanges) {
    WireWriter payload = new WireWriter();
    payload.writeVarint(index);
    payload.writeBytes(encodedChanges);
    return new VenueUpdate(authorityKey.sign(PURPOSE, AUTHORITY_ID, payload.toByteArray()));
  }

  /** Reads an update without verifying it. */
  public static VenueUpdate decode(WireReader reader) {
    return new VenueUpdate(Signed.decode(reader));
  }

  /** Returns the number of updates before this one. */
  public int getIndex() {
    return index;
  }

  /**
   * Returns whether this update continues a roster of {@code version}, or skips to a checkpoint.
   */
  public boolean isApplicableTo(int version) {
    return index == version || (index > version && isCheckpointStart());
  }

  /** Returns whether this verified update has a revocation, a wrapped key or an epoch start. */
  public boolean isKeyUpdate() {
    return decodeChanges().stream().anyMatch(VenueChange::isKeyChange);
  }

  /** Returns whether this verified update revokes {@code deviceId}. */
  public boolean revokesDevice(int deviceId) {
    return decodeChanges().contains(new VenueChange.Revocation(deviceId));
  }

  /** Returns the key epoch that this verified update puts in force, or -1. */
  public int findStartedEpoch() {
    for (VenueChange change : decodeChanges()) {
      if (change instanceof VenueChange.EpochStart start) {
        return start.epoch();
      }
    }
    return -1;
  }

  List<VenueChange.Ancestor> listAncestors() {
    return decodeChanges().stream()
        .filter(VenueChange.Ancestor.class::isInstance)
        .map(VenueChange.Ancestor.class::cast)
        .collect(Collectors.toList());
  }

  boolean isCheckpointStart() {
    WireReader reader = new WireReader(signed.getPayload());
    reader.readVarint();
    return reader.getRemaining() > 0 && reader.readU8() == VenueChange.CheckpointStart.CODE;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    signed.encode(writer);
  }

  /** Returns the encoded update, as it is published to a node. */
  public byte[] toByteArray() {
    WireWriter writer = new WireWriter();
    encode(writer);
    return writer.toByteArray();
  }

  public boolean hasSameSignature(VenueUpdate other) {
    return Arrays.equals(signed.getSignature(), other.signed.getSignature());
  }

  Signed getSigned() {
    return signed;
  }

  /** Parses the changes of a verified update. */
  public List<VenueChange> decodeChanges() {
    WireReader reader = new WireReader(signed.getPayload());
    reader.readVarint();
    List<VenueChange> changes = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      changes.add(VenueChange.decode(reader));
    }
    return changes;
  }
}
