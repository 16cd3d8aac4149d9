package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The envelope of the files that hold keys: a line that names the format, a body, and a CRC-32. */
final class KeyFile {
  private KeyFile() {}

  static byte[] wrap(String magic, byte[] body) {
    WireWriter writer = new WireWriter();
    writer.writeBytes(encodeMagic(magic));
    writer.writeBytes(body);
    writer.writeInt(computeChecksum(writer.getBuffer(), writer.getSize()));
    return writer.toByteArray();
  }

  /** Returns a reader of the body, or throws {@link MalformedException}. */
  static WireReader unwrap(String magic, byte[] bytes) {
    byte[] header = encodeMagic(magic);
    int end = bytes.length - Integer.BYTES;
    if (end < header.length || !Arrays.equals(header, Arrays.copyOf(bytes, header.length))) {
      throw new MalformedException("the file does not start with \"" + magic + "\"");
    }
    if (new WireReader(bytes, end, Integer.BYTES).readInt() != computeChecksum(bytes, end)) {
      throw new MalformedException("checksum mismatch: the file is truncated or corrupt");
    }
    return new WireReader(bytes, header.length, end - header.length);
  }

  private static byte[] encodeMagic(String magic) {
    return (magic + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
