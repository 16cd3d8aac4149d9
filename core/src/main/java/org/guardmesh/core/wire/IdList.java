package org.guardmesh.core.wire;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Encodes ascending device IDs as a count and varint gaps: one byte each where IDs are close. */
public final class IdList {
  private static final int MAX_ID = 0xffff;

  private IdList() {}

  public static void write(WireWriter writer, int[] ascendingIds) {
    writer.writeVarint(ascendingIds.length);
    int previousId = 0;
    for (int id : ascendingIds) {
      writer.writeVarint(id - previousId - 1L);
      previousId = id;
    }
  }

  public static void writeList(WireWriter writer, List<Integer> ascendingIds) {
    write(writer, ascendingIds.stream().mapToInt(Integer::intValue).toArray());
  }

  /** Returns the result of {@link #read} as a list. */
  public static List<Integer> readList(WireReader reader, int maxCount) {
    return Arrays.stream(read(reader, maxCount)).boxed().collect(Collectors.toList());
  }

  /** Reads at most {@code maxCount} IDs, each in 1..65535 and above the one before. */
  public static int[] read(WireReader reader, int maxCount) {
    int[] ids = new int[reader.readVarint(Math.min(maxCount, reader.getRemaining()))];
    int previousId = 0;
    for (int index = 0; index < ids.length; index++) {
      previousId += 1 + reader.readVarint(MAX_ID - previousId - 1);
      ids[index] = previousId;
    }
    return ids;
  }
}
