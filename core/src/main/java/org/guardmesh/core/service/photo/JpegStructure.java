package org.guardmesh.core.service.photo;

import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;

/**
 * Checks that a file is a whole JPEG of a kind and size that every browser shows. It reads the
 * segments of ITU-T T.81, annex B, and decodes no pixel.
 */
final class JpegStructure {
  /** A decoder needs 4 bytes for each pixel, however small the file is. */
  private static final int MAX_EDGE_PX = 4096;

  private static final int MARKER_PREFIX = 0xff;
  private static final int BASELINE_FRAME = 0xc0;
  private static final int PROGRESSIVE_FRAME = 0xc2;
  private static final int FIRST_RESTART = 0xd0;
  private static final int LAST_RESTART = 0xd7;
  private static final int END_OF_IMAGE = 0xd9;
  private static final int START_OF_SCAN = 0xda;
  private static final int QUANTIZATION_TABLE = 0xdb;
  private static final int SAMPLE_BITS = 8;

  private final WireReader reader;
  private final int byteCount;
  private boolean hasFrame;
  private boolean hasTable;
  private boolean hasScan;

  private JpegStructure(byte[] jpeg) {
    reader = new WireReader(jpeg);
    byteCount = jpeg.length;
  }

  /**
   * Checks a file that starts with the JPEG signature.
   *
   * @throws RefusedException with the reason {@code invalid} or {@code too_large}
   */
  static void checkFile(byte[] jpeg) throws RefusedException {
    try {
      new JpegStructure(jpeg).checkSegments();
    } catch (MalformedException exception) {
      throw new RefusedException(
          "invalid", "the JPEG file is truncated or damaged: it ends before its image does");
    }
  }

  private void checkSegments() throws RefusedException {
    reader.readU16();
    for (int marker = readMarker(false); marker != END_OF_IMAGE; ) {
      int length = reader.readU16() - Short.BYTES;
      if (marker < BASELINE_FRAME || length < 0) {
        throw createDamageError();
      }
      WireReader segment = reader.readSlice(length);
      if (marker <= PROGRESSIVE_FRAME) {
        checkFrame(segment);
      }
      hasTable |= marker == QUANTIZATION_TABLE;
      hasScan |= marker == START_OF_SCAN && hasFrame && hasTable;
      marker = readMarker(marker == START_OF_SCAN);
    }
    if (!hasScan) {
      throw new RefusedException("invalid", "the JPEG file has no baseline or progressive image");
    }
  }

  private void checkFrame(WireReader segment) throws RefusedException {
    int sampleBits = segment.readU8();
    int heightPx = segment.readU16();
    int widthPx = segment.readU16();
    if (sampleBits != SAMPLE_BITS || widthPx == 0 || heightPx == 0) {
      throw new RefusedException(
          "invalid",
          "the JPEG file has "
              + (widthPx + " x " + heightPx + " pixels of " + sampleBits + "-bit samples")
              + "; it needs at least one pixel, and 8-bit samples");
    }
    if (Math.max(widthPx, heightPx) > MAX_EDGE_PX) {
      throw new RefusedException(
          "too_large",
          "the photo has "
              + (widthPx + " x " + heightPx + " pixels; the limit is " + MAX_EDGE_PX + " a side"));
    }
    hasFrame = true;
  }

  /** Returns the next marker's code, which follows coded data if {@code isAfterScanHeader}. */
  private int readMarker(boolean isAfterScanHeader) throws RefusedException {
    while (true) {
      int code = reader.readU8();
      boolean hasPrefix = code == MARKER_PREFIX;
      while (code == MARKER_PREFIX) {
        code = reader.readU8();
      }
      if (hasPrefix && code != 0 && (code < FIRST_RESTART || code > LAST_RESTART)) {
        return code;
      }
      if (!isAfterScanHeader) {
        throw createDamageError();
      }
    }
  }

  private RefusedException createDamageError() {
    return new RefusedException(
        "invalid", "the JPEG file is damaged before byte " + (byteCount - reader.getRemaining()));
  }
}
