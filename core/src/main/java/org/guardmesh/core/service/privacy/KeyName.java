package org.guardmesh.core.service.privacy;

import java.nio.ByteBuffer;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Identifies a media key in the venue.
 *
 * @param label the voice streams' label, or {@link #VIDEO}
 * @param keyId SFrame's KID, which is random and not negative
 */
record KeyName(int source, String label, int keyId) {
  static final String VIDEO = "";

  /** Returns the SFrame metadata, which binds a ciphertext to its position in the stream. */
  static byte[] createMetadata(long frameNumber) {
    return ByteBuffer.allocate(Long.BYTES).putLong(frameNumber).array();
  }

  void encode(WireWriter writer) {
    writer.writeU16(source);
    writer.writeString(label);
    writer.writeInt(keyId);
  }

  static KeyName decode(WireReader reader) {
    return new KeyName(
        reader.readU16(), reader.readString(Member.MAX_TALKGROUP_BYTES), reader.readInt());
  }
}
