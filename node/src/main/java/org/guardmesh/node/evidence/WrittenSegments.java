package org.guardmesh.node.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The segments that this run has written, to detect one that was moved, deleted or truncated. */
final class WrittenSegments {
  /** Bounds the file system calls of one check. These segments hold about 8 GiB. */
  private static final int MAX_SEGMENT_COUNT = 256;

  private record FileState(@Nullable Object fileKey, long byteCount) {}

  private final Map<Path, FileState> states = new HashMap<>();

  /** Records that {@code byteCount} bytes were written to the file first seen at {@code file}. */
  void setSize(Path file, long byteCount) throws IOException {
    FileState known = states.get(file);
    states.put(file, new FileState((known != null ? known : readState(file)).fileKey, byteCount));
  }

  /** Returns whether {@code file} still names the written file, with all its bytes. */
  boolean isIntact(Path file) {
    try {
      return readState(file).equals(states.get(file));
    } catch (IOException unreadable) {
      return false;
    }
  }

  /**
   * Returns false if every segment is intact. Otherwise, or if there are too many to check, it
   * forgets all but {@code openFile}.
   */
  boolean pollRemoval(@Nullable Path openFile) {
    if (states.size() <= MAX_SEGMENT_COUNT && states.keySet().stream().allMatch(this::isIntact)) {
      return false;
    }
    states.keySet().removeIf(file -> !file.equals(openFile));
    return true;
  }

  private static FileState readState(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return new FileState(attributes.fileKey(), attributes.size());
  }
}
