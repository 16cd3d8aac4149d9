package org.guardmesh.node.evidence;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The file in a recording that says up to which cursor it has the alert log. It is written after
 * those alerts are synced, and losing it only stores them again.
 */
final class AlertCursorFile {
  private static final String FILE_NAME = "alert-cursor";

  private AlertCursorFile() {}

  /**
   * Returns an empty cursor if the file is unreadable, or its segment is gone or shorter, as in a
   * copy of a running recorder.
   */
  static String readCursor(Path directory) {
    try {
      String[] fields =
          Files.readString(directory.resolve(FILE_NAME), StandardCharsets.ISO_8859_1)
              .split("\n", -1);
      // Release 0.5.0 wrote no size.
      long expectedBytes = fields.length == 4 ? Long.parseLong(fields[2]) : 0;
      return fields.length >= 3 && Files.size(directory.resolve(fields[0])) >= expectedBytes
          ? fields[1]
          : "";
    } catch (IOException | InvalidPathException | NumberFormatException unreadable) {
      return "";
    }
  }

  /** {@code segment} is the recording's newest. */
  static void writeCursor(Path segment, String cursor) throws IOException {
    Path temporary = segment.resolveSibling(FILE_NAME + ".new");
    Files.writeString(
        temporary, segment.getFileName() + "\n" + cursor + "\n" + Files.size(segment) + "\n");
    Files.move(temporary, segment.resolveSibling(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
