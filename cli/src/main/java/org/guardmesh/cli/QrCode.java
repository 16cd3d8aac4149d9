package org.guardmesh.cli;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import javax.imageio.ImageIO;

/** A QR code with its quiet zone, for a terminal or as an image. */
final class QrCode {
  private static final int MODULE_PIXELS = 10;

  /** Scanners expect dark on light, whatever the terminal's theme. */
  private static final String BLACK_ON_WHITE = "\u001b[30;107m";

  private static final String RESET_COLORS = "\u001b[0m";

  /** Indexed by 2 for a dark upper module plus 1 for a dark lower one. */
  private static final String HALF_BLOCKS = " ▄▀█";

  private final BitMatrix modules;

  QrCode(String text) {
    try {
      modules = new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, 0, 0);
    } catch (WriterException exception) {
      throw new IllegalArgumentException(
          "text of length " + text.length() + " fits no QR code", exception);
    }
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    for (int y = 0; y < modules.getHeight(); y += 2) {
      StringBuilder line = new StringBuilder(BLACK_ON_WHITE);
      for (int x = 0; x < modules.getWidth(); x++) {
        boolean isLowerDark = y + 1 < modules.getHeight() && modules.get(x, y + 1);
        line.append(HALF_BLOCKS.charAt((modules.get(x, y) ? 2 : 0) + (isLowerDark ? 1 : 0)));
      }
      lines.add(line + RESET_COLORS);
    }
    return lines;
  }

  byte[] encodePng() throws IOException {
    int size = MODULE_PIXELS * modules.getWidth();
    BufferedImage image = new BufferedImage(size, size, BufferedImage.TYPE_BYTE_BINARY);
    for (int y = 0; y < size; y++) {
      for (int x = 0; x < size; x++) {
        image.setRGB(x, y, modules.get(x / MODULE_PIXELS, y / MODULE_PIXELS) ? 0 : 0xffffff);
      }
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ImageIO.write(image, "png", output);
    return output.toByteArray();
  }
}
