package org.guardmesh.node.evidence;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads single records by the addresses that {@link Segments#readRecording} gave them. */
public final class RecordReader implements AutoCloseable {
  private final Path directory;
  private @Nullable RandomAccessFile segment;
  private int segmentIndex;

  public RecordReader(Path directory) {
    this.directory = directory;
  }

  public EvidenceRecord readRecord(long address) throws IOException {
    int index = (int) (address >>> Integer.SIZE);
    if (segment == null || index != segmentIndex) {
      close();
      segment = new RandomAccessFile(Segments.resolveSegment(directory, index).toFile(), "r");
      segmentIndex = index;
    }
    segment.seek(Integer.toUnsignedLong((int) address));
    ByteBuffer header = ByteBuffer.allocate(2 * Integer.BYTES);
    segment.readFully(header.array());
    byte[] body = new byte[header.getInt()];
    segment.readFully(body);
    return Segments.decodeRecord(body, header.getInt());
  }

  @Override
  public void close() throws IOException {
    if (segment != null) {
      segment.close();
    }
  }
}
