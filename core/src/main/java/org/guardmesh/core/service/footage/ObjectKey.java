package org.guardmesh.core.service.footage;

import java.util.BitSet;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Names an immutable, non-empty byte string that one device can download from another. */
sealed interface ObjectKey {
  void encode(WireWriter writer);

  /** An encoded {@link ClipManifest}. */
  record Manifest(ClipId id) implements ObjectKey {
    private static final int CODE = 0;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      id.encode(writer);
    }
  }

  /** The concatenated payloads of the frames at {@code indexes} in a clip's manifest. */
  record Payloads(ClipId id, BitSet indexes) implements ObjectKey {
    private static final int CODE = 1;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      id.encode(writer);
      byte[] bitmap = indexes.toByteArray();
      writer.writeVarint(bitmap.length);
      writer.writeBytes(bitmap);
    }
  }

  /** A JPEG file. */
  record Photo(PhotoId id) implements ObjectKey {
    private static final int CODE = 2;

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(CODE);
      id.encode(writer);
    }
  }

  static ObjectKey decode(WireReader reader) {
    int code = reader.readU8();
    return switch (code) {
      case Manifest.CODE -> new Manifest(ClipId.decode(reader));
      case Payloads.CODE ->
          new Payloads(
              ClipId.decode(reader),
              BitSet.valueOf(
                  reader.readBytes(reader.readVarint(ClipManifest.MAX_FRAME_COUNT / 8))));
      case Photo.CODE -> new Photo(PhotoId.decode(reader));
      default -> throw new MalformedException("unknown object kind " + code);
    };
  }
}
