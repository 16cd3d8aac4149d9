package org.guardmesh.lab.client;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import javax.imageio.ImageIO;
import javax.imageio.stream.MemoryCacheImageOutputStream;
import org.guardmesh.lab.scenario.Seeds;

/** Creates the photos of scripted orders. */
final class ScriptedPhotos {
  private static final short COMMENT_MARKER = (short) 0xfffe;
  private static final int MARKER_BYTES = 2;
  private static final int EDGE_PX = 16;

  private ScriptedPhotos() {}

  /** Returns a valid JPEG of {@code byteCount}, most of which is a random comment. */
  static byte[] createJpeg(int byteCount, long seed, String orderKey) {
    byte[] image = encodeBlankImage();
    int endOffset = image.length - MARKER_BYTES;
    int segmentBytes = byteCount - image.length - MARKER_BYTES;
    return ByteBuffer.allocate(byteCount)
        .put(image, 0, endOffset)
        .putShort(COMMENT_MARKER)
        .putShort((short) segmentBytes)
        .put(
            Seeds.createBytes(
                segmentBytes - Short.BYTES, seed, Seeds.Stream.PHOTO, orderKey.hashCode()))
        .put(image, endOffset, MARKER_BYTES)
        .array();
  }

  private static byte[] encodeBlankImage() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (MemoryCacheImageOutputStream output = new MemoryCacheImageOutputStream(bytes)) {
      ImageIO.write(
          new BufferedImage(EDGE_PX, EDGE_PX, BufferedImage.TYPE_BYTE_GRAY), "jpeg", output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }
}
