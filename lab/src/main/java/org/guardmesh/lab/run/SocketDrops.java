package org.guardmesh.lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts the datagrams that full UDP receive buffers dropped. Without Linux's tables, it is 0. */
final class SocketDrops {
  private static final List<Path> TABLE_FILES =
      List.of(Path.of("/proc/net/udp"), Path.of("/proc/net/udp6"));
  private static final int ADDRESS_COLUMN = 1;
  private static final int INODE_COLUMN = 9;
  private static final int DROPS_COLUMN = 12;

  /** A closed socket leaves the tables, and keeps its entry here. */
  private final Map<String, Long> countsByInode = new HashMap<>();

  /** Returns the drops of every socket whose port was in {@code ports} during a call so far. */
  long countDrops(Set<Integer> ports) {
    for (Path file : TABLE_FILES) {
      readRows(file).stream()
          .skip(1)
          .map(String::strip)
          .filter(row -> !row.endsWith(" 0"))
          .map(row -> row.split(" +", -1))
          .filter(columns -> ports.contains(parsePort(columns[ADDRESS_COLUMN])))
          .forEach(
              columns ->
                  countsByInode.put(columns[INODE_COLUMN], Long.parseLong(columns[DROPS_COLUMN])));
    }
    return countsByInode.values().stream().mapToLong(Long::longValue).sum();
  }

  private static int parsePort(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }

  private static List<String> readRows(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException unavailable) {
      return List.of();
    }
  }
}
