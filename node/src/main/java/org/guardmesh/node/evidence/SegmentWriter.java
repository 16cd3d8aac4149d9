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
import org.guardmesh.node.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches of records to a recording, and syncs each. It never reopens a segment, so a crash
 * or a failed write can damage only the tail of the last one.
 */
final class SegmentWriter implements AutoCloseable {
  /** Bounds what one damaged length field makes unreadable. */
  private static final long MAX_SEGMENT_BYTES = 32 << 20;

  private final RecorderSettings settings;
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
      if (segment != null && segment.position() > MAX_SEGMENT_BYTES) {
        close();
      }
      FileChannel channel = segment != null ? segment : openSegment();
      for (EvidenceRecord record : records) {
        writeFully(channel, Segments.encodeRecord(record));
      }
      channel.force(false);
      return freeBytes;
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  /** Stores the cursor after the last alert that {@link #appendRecords} has synced. */
  void storeAlertCursor(String cursor) throws IOException {
    if (!cursor.isEmpty() && (!cursor.equals(storedCursor) || segmentIndex != storedSegmentIndex)) {
      AlertCursorFile.writeCursor(
          Segments.resolveSegment(settings.directory(), segmentIndex), cursor);
      storedCursor = cursor;
      storedSegmentIndex = segmentIndex;
    }
  }

  private FileChannel openSegment() throws IOException {
    Files.writeString(
        settings.directory().resolve(Segments.CREDENTIALS_PATH_FILE_NAME),
        settings.credentialsFile().toAbsolutePath() + "\n");
    List<Integer> indexes = Segments.listIndexes(settings.directory());
    int index = indexes.isEmpty() ? 1 : indexes.get(indexes.size() - 1) + 1;
    Path file = Segments.resolveSegment(settings.directory(), index);
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    segment = channel;
    segmentIndex = index;
    try {
      writeFully(channel, Segments.encodeHeader());
    } catch (IOException exception) {
      Files.delete(file); // Each retry would otherwise leave an empty file behind.
      throw exception;
    }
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
