package org.guardmesh.node.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the text files that users write. */
public final class TextFiles {
  static final int MAX_FILE_BYTES = 16 << 20;

  /** Makes a spreadsheet read a CSV file as UTF-8. */
  public static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /** Returns the contents of a UTF-8 file of at most {@link #MAX_FILE_BYTES}, without its BOM. */
  public static String readText(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new InputException(file + ": larger than " + (MAX_FILE_BYTES >> 20) + " MiB");
      }
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (IOException e) {
      throw InputException.ofUnreadableFile(file, e);
    }
  }
}
