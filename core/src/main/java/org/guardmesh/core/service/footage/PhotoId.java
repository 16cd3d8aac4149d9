package org.guardmesh.core.service.footage;

import java.util.Locale;
import org.bouncycastle.util.encoders.Hex;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Identifies a photo by the first 16 bytes of its SHA-256, in lower-case hexadecimal. */
public record PhotoId(String hex) {
  /** An alert has a photo if its subject is this prefix and the photo's ID. */
  private static final String SUBJECT_PREFIX = "photo:";

  private static final int BYTES = 16;

  public static PhotoId compute(byte[] photo) {
    return new PhotoId(Hex.toHexString(Hashes.createSha256().digest(photo), 0, BYTES));
  }

  /** Returns the ID that {@code text} spells, or null if it is not one. */
  public static @Nullable PhotoId parse(String text) {
    return text.matches("\\p{XDigit}{" + 2 * BYTES + "}")
        ? new PhotoId(text.toLowerCase(Locale.ROOT))
        : null;
  }

  /** Returns the photo of an alert with {@code subject}, if it has one. */
  public static @Nullable PhotoId parseSubject(String subject) {
    return subject.startsWith(SUBJECT_PREFIX)
        ? parse(subject.substring(SUBJECT_PREFIX.length()))
        : null;
  }

  public String toSubject() {
    return SUBJECT_PREFIX + hex;
  }

  public void encode(WireWriter writer) {
    writer.writeBytes(Hex.decode(hex));
  }

  public static PhotoId decode(WireReader reader) {
    return new PhotoId(Hex.toHexString(reader.readBytes(BYTES)));
  }
}
