package org.guardmesh.node.evidence;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.guardmesh.core.service.footage.FootageStorage;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches of records to a recording, and syncs each. It never reopens a segment, so a crash
 * or a failed write can damage only the tail of the last one.
 */
final class SegmentWriter implements AutoCloseable {
  /** Bounds what one damaged length field makes unreadable. */
  private static final long MAX_SEGMENT_BYTES = 32 << 20;

  /** Holds the highest index used, so that no new segment has the name of an archived one. */
  private static final String LAST_INDEX_FILE_NAME = "last-segment";

  /** What may have left the directory, of the segments that this writer wrote. */
  enum Removal {
    NONE,
    CLOSED_SEGMENT,
    OPEN_SEGMENT
  }

  private final RecorderSettings settings;
  private final WrittenSegments written = new WrittenSegments();
  private boolean wasOpenSegmentRemoved;
  private @Nullable FileChannel segment;
  private int segmentIndex;

  /** The contents of the cursor's file. */
  private String storedCursor = "";

  private int storedSegmentIndex;

  SegmentWriter(RecorderSettings settings) {
    this.settings = settings;
  }

  /**
   * Appends {@code records} durably, and returns the free bytes beyond the reserve. After a
   * failure, any prefix of them may be stored.
   */
  long appendRecords(List<EvidenceRecord> records) throws IOException {
    try {
      DataDirectory.createDirectory(settings.directory().toAbsolutePath());
      long freeBytes = settings.directory().toFile().getUsableSpace() - settings.reserveBytes();
      if (freeBytes <= 0) {
        throw new FootageStorage.DiskFullException(
            "the disk has no free space beyond record_reserve_mib", 1 - freeBytes);
      }
      if (segment != null && !written.isIntact(getSegmentFile())) {
        Log.warn(
            getSegmentFile() + " was moved, deleted or changed while open; starting a new segment");
        wasOpenSegmentRemoved = true;
        close();
      }
      if (segment != null && segment.position() > MAX_SEGMENT_BYTES) {
        close();
      }
      FileChannel channel = segment != null ? segment : openSegment();
      for (EvidenceRecord record : records) {
        writeFully(channel, Segments.encodeRecord(record));
      }
      channel.force(false);
      written.setSize(getSegmentFile(), channel.position());
      if (!written.isIntact(getSegmentFile())) {
        wasOpenSegmentRemoved = true;
        throw new IOException(getSegmentFile() + " was moved, deleted or changed during a write");
      }
      return freeBytes;
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  /** Returns what was removed since the last call. */
  Removal pollRemoval() {
    boolean isAnyRemoved = written.pollRemoval(segment == null ? null : getSegmentFile());
    if (wasOpenSegmentRemoved) {
      wasOpenSegmentRemoved = false;
      return Removal.OPEN_SEGMENT;
    }
    return isAnyRemoved ? Removal.CLOSED_SEGMENT : Removal.NONE;
  }

  int getSegmentIndex() {
    return segmentIndex;
  }

  private Path getSegmentFile() {
    return Segments.resolveSegment(settings.directory(), segmentIndex);
  }

  /** Returns 0 if the file is missing or damaged. */
  private int readLastIndex() {
    try {
      return Integer.parseInt(
          Files.readString(settings.directory().resolve(LAST_INDEX_FILE_NAME)).strip());
    } catch (IOException | NumberFormatException unreadable) {
      return 0;
    }
  }

  /** Stores the cursor after the last alert that {@link #appendRecords} has synced. */
  void storeAlertCursor(String cursor) throws IOException {
    if (!cursor.isEmpty() && (!cursor.equals(storedCursor) || segmentIndex != storedSegmentIndex)) {
      AlertCursorFile.writeCursor(getSegmentFile(), cursor);
      storedCursor = cursor;
      storedSegmentIndex = segmentIndex;
    }
  }

  private FileChannel openSegment() throws IOException {
    Files.writeString(
        settings.directory().resolve(Segments.CREDENTIALS_PATH_FILE_NAME),
        settings.credentialsFile().toAbsolutePath() + "\n");
    int index =
        1
            + Segments.listIndexes(settings.directory()).stream()
                .reduce(Math.max(segmentIndex, readLastIndex()), Math::max);
    Path file = Segments.resolveSegment(settings.directory(), index);
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    segment = channel;

    try {
      writeFully(channel, Segments.encodeHeader());
    } catch (IOException exception) {
      Files.delete(file); // Each retry would otherwise leave an empty file behind.
      throw exception;
    }
    segmentIndex = index;
    written.setSize(file, channel.position());
    DataDirectory.sync(
        Files.writeString(settings.directory().resolve(LAST_INDEX_FILE_NAME), index + "\n"));
    DataDirectory.sync(settings.directory());
    return channel;
  }

  private static void writeFully(FileChannel channel, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }

  @Override
  public void close() throws IOException {
    FileChannel channel = segment;
    segment = null;
    if (channel != null) {
      channel.close();
    }
  }
}
