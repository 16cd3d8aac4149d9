package org.guardmesh.node.evidence.export;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * Reads a ZIP file from its start, as a program that never sees the central directory does. {@link
 * java.util.zip.ZipInputStream} cannot read a stored entry whose size follows its data.
 */
final class LocalZipEntries {
  private static final int LOCAL_SIGNATURE = 0x04034b50;
  private static final int DESCRIPTOR_SIGNATURE = 0x08074b50;
  private static final int DIRECTORY_SIGNATURE = 0x02014b50;
  private static final int DESCRIPTOR_FLAG = 8;
  private static final int UTF8_FLAG = 0x800;
  private static final int ZIP64_SIZE = -1;

  // The size and the field offsets of a local header, after its signature.
  private static final int HEADER_BYTES = 26;
  private static final int FLAGS_OFFSET = 2;
  private static final int METHOD_OFFSET = 4;
  private static final int COMPRESSED_SIZE_OFFSET = 14;
  private static final int NAME_LENGTH_OFFSET = 22;
  private static final int EXTRA_LENGTH_OFFSET = 24;

  /** Judges one entry. */
  interface Matcher {
    /** Reads all of {@code content}, and returns whether it is what {@code entry} should have. */
    boolean matches(ZipEntry entry, InputStream content) throws IOException;
  }

  /** The stored bytes of one entry. Closing it leaves the file open. */
  private static final class EntryInput extends InputStream {
    private final InputStream input;
    private long remainingBytes;

    EntryInput(InputStream input, long byteCount) {
      this.input = input;
      remainingBytes = byteCount;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int count =
          remainingBytes == 0
              ? -1
              : input.read(bytes, offset, (int) Math.min(length, remainingBytes));
      remainingBytes -= Math.max(0, count);
      return count;
    }
  }

  private LocalZipEntries() {}

  /** Returns whether {@code file} is a series of the entries of {@code zip} that all match. */
  static boolean matchEntries(Path file, ZipFile zip, Charset defaultCharset, Matcher matcher)
      throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      int signature = readInt(input);
      while (signature == LOCAL_SIGNATURE) {
        ByteBuffer header = readBytes(input, HEADER_BYTES);
        int flags = header.getChar(FLAGS_OFFSET);
        String name =
            new String(
                input.readNBytes(header.getChar(NAME_LENGTH_OFFSET)),
                (flags & UTF8_FLAG) != 0 ? StandardCharsets.UTF_8 : defaultCharset);
        input.skipNBytes(header.getChar(EXTRA_LENGTH_OFFSET));
        ZipEntry entry = zip.getEntry(name);
        boolean hasDescriptor = (flags & DESCRIPTOR_FLAG) != 0;
        int size = header.getInt(COMPRESSED_SIZE_OFFSET);
        if (entry == null
            || !entry.getName().equals(name)
            || entry.getMethod() != header.getChar(METHOD_OFFSET)
            || !(size == (int) entry.getCompressedSize()
                || size == ZIP64_SIZE
                || (hasDescriptor && size == 0))
            || !matchContent(entry, new EntryInput(input, entry.getCompressedSize()), matcher)) {
          return false;
        }
        signature = hasDescriptor ? skipDescriptor(input, entry) : readInt(input);
      }
      return signature == DIRECTORY_SIGNATURE;
    } catch (ZipException | EOFException unreadableEntry) {
      return false;
    }
  }

  private static boolean matchContent(ZipEntry entry, InputStream data, Matcher matcher)
      throws IOException {
    if (entry.getMethod() == ZipEntry.STORED) {
      return matcher.matches(entry, data);
    }
    Inflater inflater = new Inflater(true);
    try {
      // Bytes after the end of the compressed data could hide another entry.
      return matcher.matches(entry, new InflaterInputStream(data, inflater))
          && inflater.getBytesRead() == entry.getCompressedSize();
    } finally {
      inflater.end();
    }
  }

  /** Returns the signature after a descriptor: an optional signature, a CRC-32 and two sizes. */
  private static int skipDescriptor(DataInputStream input, ZipEntry entry) throws IOException {
    input.skipNBytes((readInt(input) == DESCRIPTOR_SIGNATURE ? 3L : 2L) * Integer.BYTES);
    int next = readInt(input);
    if (next != (int) entry.getSize()) {
      return next;
    }
    input.skipNBytes(Integer.BYTES); // In ZIP64 the sizes have 8 bytes each.
    return readInt(input);
  }

  private static int readInt(DataInputStream input) throws IOException {
    return readBytes(input, Integer.BYTES).getInt();
  }

  private static ByteBuffer readBytes(DataInputStream input, int count) throws IOException {
    byte[] bytes = new byte[count];
    input.readFully(bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
