package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.platform.Storage;

/** A read-only view of the files that this device stored under another ID or venue. */
public final class UpdateArchive implements Storage {
  private final Path directory;
  private final TimedReader reader;

  public UpdateArchive(Path directory) {
    this.directory = directory;
    this.reader = new TimedReader(request -> Files.readAllBytes(directory.resolve(request.name())));
  }

  @Override
  public List<String> listFiles() {
    return DataOwner.listNames(directory).sorted().toList();
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return reader.readBytes(new TimedReader.Request(name, 0, Integer.MAX_VALUE));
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
