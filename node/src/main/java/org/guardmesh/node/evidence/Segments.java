package org.guardmesh.node.evidence;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.IoErrors;

/** The file format of a recording: numbered, append-only segments of checksummed records. */
public final class Segments {
  /** The file in a recording that holds the path of the recorder's credentials, to sign exports. */
  public static final String CREDENTIALS_PATH_FILE_NAME = "credentials-path";

  private static final int MAGIC = 0x474d4556; // "GMEV"
  private static final int VERSION = 3;
  private static final int HEADER_BYTES = 8;
  private static final int INDEX_DIGITS = 8;
  private static final String SUFFIX = ".gmev";

  /** Receives a recording's contents in the order in which they were written. */
  public interface Visitor {
    /** {@code address} is the value to pass to {@link RecordReader#readRecord}. */
    void onRecord(EvidenceRecord record, long address);

    /** Reports bytes that are not an intact record, or a missing segment. */
    default void onDamage(String description) {}
  }

  private Segments() {}

  public static Path resolveSegment(Path directory, int index) {
    return directory.resolve(
        String.format(Locale.ROOT, "%0" + INDEX_DIGITS + "d%s", index, SUFFIX));
  }

  /** Returns the indexes of the segments in {@code directory}, in ascending order. */
  public static List<Integer> listIndexes(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d{" + INDEX_DIGITS + "}\\" + SUFFIX))
          .map(name -> Integer.valueOf(name.substring(0, INDEX_DIGITS)))
          .sorted()
          .toList();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  static ByteBuffer encodeHeader() {
    return ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).flip();
  }

  static ByteBuffer encodeRecord(EvidenceRecord record) {
    byte[] body = record.encode();
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(body.length)
        .putInt(Hashes.computeCrc32(body))
        .put(body)
        .flip();
  }

  /** Parses a record's body, or throws {@link MalformedException}. */
  static EvidenceRecord decodeRecord(byte[] body, int checksum) {
    if (checksum != Hashes.computeCrc32(body)) {
      throw new MalformedException("checksum mismatch");
    }
    return EvidenceRecord.decode(body);
  }

  public static void readRecording(Path directory, Visitor visitor) throws IOException {
    int previousIndex = -1;
    List<Integer> indexes = listIndexes(directory);
    for (int index : indexes) {
      if (previousIndex >= 0 && index != previousIndex + 1) {
        visitor.onDamage("segments " + (previousIndex + 1) + " to " + (index - 1) + " are missing");
      }
      previousIndex = index;
      Path file = resolveSegment(directory, index);
      try (DataInputStream input =
          new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
        readSegment(file, index, index == indexes.get(indexes.size() - 1), input, visitor);
      } catch (EOFException exception) {
        visitor.onDamage(file.getFileName() + " ends in an incomplete record");
      } catch (AccessDeniedException exception) {
        throw exception;
      } catch (IOException exception) {
        visitor.onDamage(file.getFileName() + " is unreadable: " + IoErrors.describe(exception));
      }
    }
  }

  private static void readSegment(
      Path file, int index, boolean isNewest, DataInputStream input, Visitor visitor)
      throws IOException {
    if (input.readInt() != MAGIC) {
      visitor.onDamage(file.getFileName() + " has a damaged header");
      input.readInt();
    } else {
      int version = input.readInt();
      if (version < 1 || version > VERSION) {
        String problem =
            ": format version " + version + " is not supported; this release reads 1 to " + VERSION;
        // The header has no checksum, so the field may be damaged.
        if (isNewest && !hasIntactRecord(input)) {
          throw new InputException(file + problem);
        }
        visitor.onDamage(file.getFileName() + problem);
      }
    }
    long address = ((long) index << Integer.SIZE) + HEADER_BYTES;
    while (input.available() > 0) {
      int length = input.readInt();
      int checksum = input.readInt();
      if (length <= 0 || length > EvidenceRecord.MAX_BYTES) {
        visitor.onDamage("the rest of " + file.getFileName() + " is unreadable");
        return;
      }
      byte[] body = new byte[length];
      input.readFully(body);
      try {
        visitor.onRecord(decodeRecord(body, checksum), address);
      } catch (MalformedException exception) {
        visitor.onDamage(file.getFileName() + " has a damaged record: " + exception.getMessage());
      }
      address += HEADER_BYTES + length;
    }
  }

  /** Returns whether the next record is intact, without consuming it. */
  private static boolean hasIntactRecord(DataInputStream input) throws IOException {
    input.mark(HEADER_BYTES + EvidenceRecord.MAX_BYTES);
    try {
      int length = Math.max(0, Math.min(input.readInt(), EvidenceRecord.MAX_BYTES));
      int checksum = input.readInt();
      decodeRecord(input.readNBytes(length), checksum);
      return true;
    } catch (EOFException | MalformedException damaged) {
      return false;
    } finally {
      input.reset();
    }
  }
}
