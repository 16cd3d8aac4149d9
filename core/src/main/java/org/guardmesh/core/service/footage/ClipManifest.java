package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The list of a clip's frames, from which a recorder learns what it lacks.
 *
 * @param startUs on the source's monotonic clock
 * @param holder who held the device, unless that part of the file was damaged
 * @param isDamaged whether part of the file was unreadable, as after a power loss during a write
 */
public record ClipManifest(
    ClipId id, long startUs, @Nullable Identity holder, boolean isDamaged, List<ClipFrame> frames) {
  /** The longest time that one clip covers. */
  public static final long MAX_DURATION_US = 5_000_000;

  static final int MAX_FRAME_COUNT = 1024;
  static final int MAX_PAYLOAD_BYTES = 1 << 20;

  private static final int HOLDER_FLAG = 1;
  private static final int DAMAGE_FLAG = 2;

  public long getDurationUs() {
    return frames.stream().mapToLong(frame -> frame.captureUs() - startUs).max().orElse(0);
  }

  public byte[] encode() {
    WireWriter writer = new WireWriter();
    id.encode(writer);
    writer.writeLong(startUs);
    writer.writeU8((holder != null ? HOLDER_FLAG : 0) | (isDamaged ? DAMAGE_FLAG : 0));
    if (holder != null) {
      holder.encode(writer);
    }
    writer.writeVarint(frames.size());
    ClipFrame.Codec codec = new ClipFrame.Codec(startUs);
    frames.forEach(frame -> codec.encode(frame, writer));
    return writer.toByteArray();
  }

  /** Parses what {@link #encode} returned, or throws {@link MalformedException}. */
  public static ClipManifest decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    ClipId id = ClipId.decode(reader);
    long startUs = reader.readLong();
    int flags = reader.readU8();
    Identity holder = (flags & HOLDER_FLAG) != 0 ? Identity.decode(reader) : null;
    List<ClipFrame> frames = new ArrayList<>();
    ClipFrame.Codec codec = new ClipFrame.Codec(startUs);
    for (int remaining = reader.readVarint(MAX_FRAME_COUNT); remaining > 0; remaining--) {
      frames.add(codec.decode(reader));
    }
    if (frames.stream().mapToInt(ClipFrame::byteCount).sum() > MAX_PAYLOAD_BYTES) {
      throw new MalformedException("the frames of a clip exceed " + MAX_PAYLOAD_BYTES + " bytes");
    }
    return new ClipManifest(id, startUs, holder, (flags & DAMAGE_FLAG) != 0, frames);
  }
}
