package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The contents of a stored clip: checksummed records, of which the first names the holder. */
record ClipFile(ClipManifest manifest, List<byte[]> payloads) {
  static void writeHolder(WireWriter file, Identity holder) {
    WireWriter body = new WireWriter();
    holder.encode(body);
    writeRecord(file, body.toByteArray());
  }

  static void writeFrame(WireWriter file, long startUs, ClipFrame frame, byte[] payload) {
    WireWriter body = new WireWriter();
    new ClipFrame.Codec(startUs).encode(frame, body);
    body.writeBytes(payload);
    writeRecord(file, body.toByteArray());
  }

  private static void writeRecord(WireWriter file, byte[] body) {
    file.writeInt(body.length);
    file.writeInt(Hashes.computeCrc32(body));
    file.writeBytes(body);
  }

  /** Parses every intact record, up to the first damaged length. */
  static ClipFile parse(StoredClip clip, byte[] bytes) {
    WireReader file = new WireReader(bytes);
    Identity holder = null;
    List<ClipFrame> frames = new ArrayList<>();
    List<byte[]> payloads = new ArrayList<>();
    boolean isDamaged = false;
    try {
      for (int index = 0; file.getRemaining() > 0; index++) {
        int length = file.readInt();
        int checksum = file.readInt();
        byte[] body = file.readBytes(length);
        WireReader reader = new WireReader(body);
        if (checksum != Hashes.computeCrc32(body)) {
          isDamaged = true;
        } else if (index == 0) {
          holder = Identity.decode(reader);
        } else {
          ClipFrame frame = new ClipFrame.Codec(clip.startUs).decode(reader);
          payloads.add(reader.readBytes(frame.byteCount()));
          frames.add(frame);
        }
      }
    } catch (MalformedException tornRecord) {
      isDamaged = true;
    }
    return new ClipFile(
        new ClipManifest(clip.id, clip.startUs, holder, isDamaged, frames), payloads);
  }

  /** Returns the concatenated payloads of the frames at {@code indexes}. */
  byte[] joinPayloads(BitSet indexes) {
    WireWriter writer = new WireWriter();
    indexes.stream()
        .filter(index -> index < payloads.size())
        .forEach(index -> writer.writeBytes(payloads.get(index)));
    return writer.toByteArray();
  }
}
