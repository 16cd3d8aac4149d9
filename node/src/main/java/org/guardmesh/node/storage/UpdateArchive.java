package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.platform.Storage;

/** A read-only view of the files that this device stored under another ID or venue. */
public final class UpdateArchive implements Storage {
  private final Path directory;
  private final TimedReader reader;

  public UpdateArchive(Path directory) {
    this.directory = directory;
    this.reader =
        new TimedReader(
            request -> {
              try (FileChannel file = FileChannel.open(directory.resolve(request.name()))) {
                return Channels.newInputStream(file.position(request.offset()))
                    .readNBytes(request.maxLength());
              }
            });
  }

  @Override
  public List<String> listFiles() {
    return DataOwner.listNames(directory).sorted().toList();
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return readRange(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    return reader.readBytes(new TimedReader.Request(name, offset, maxLength));
  }

  @Override
  public void append(String name, byte[] bytes, Completion completion) {
    throw new UnsupportedOperationException(directory + " is read-only");
  }

  @Override
  public void delete(String name, Completion completion) {
    throw new UnsupportedOperationException(directory + " is read-only");
  }
}
