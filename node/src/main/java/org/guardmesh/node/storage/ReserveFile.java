package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** A preallocated file with its own thread, so that a stalled append does not delay its writes. */
final class ReserveFile implements Storage.Reserve, AutoCloseable {
  static final String FILE_NAME = "reserve";
  private static final int ALLOCATION_BYTES = 16 << 10;

  private final Path path;
  private final FileStorage storage;
  private final Executor completionExecutor;
  private final DiskThread thread = new DiskThread("reserve");

  ReserveFile(Path directory, FileStorage storage, Executor completionExecutor) {
    this.path = directory.resolve(FILE_NAME);
    this.storage = storage;
    this.completionExecutor = completionExecutor;
  }

  /** Extends the file to its capacity, as far as the disk has space. */
  void allocateSpace() {
    thread.execute(
        () -> {
          try (FileChannel file = openFile()) {
            for (long size = file.size(); size < CAPACITY_BYTES; size = file.size()) {
              file.write(ByteBuffer.allocate(ALLOCATION_BYTES), size);
            }
            file.force(false);
            DataDirectory.sync(Objects.requireNonNull(path.getParent()));
          } catch (IOException exception) {
            Log.warn("cannot allocate " + path + ": " + IoErrors.describe(exception));
          }
        });
  }

  @Override
  public byte[] readContents() throws IOException {
    try {
      return storage.readFile(FILE_NAME);
    } catch (NoSuchFileException absent) {
      return new byte[0];
    }
  }

  @Override
  public void writeRange(int offset, byte[] bytes, Storage.Completion completion) {
    thread.execute(
        () -> {
          IOException failure = tryWrite(offset, bytes);
          completionExecutor.execute(() -> completion.onComplete(failure));
        });
  }

  private @Nullable IOException tryWrite(int offset, byte[] bytes) {
    try (FileChannel file = openFile()) {
      Channels.newOutputStream(file.position(offset)).write(bytes);
      file.force(false);
      return null;
    } catch (IOException exception) {
      return exception;
    }
  }

  private FileChannel openFile() throws IOException {
    storage.prepareWrite();
    return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  @Override
  public void close() throws IOException {
    thread.close();
  }
}
