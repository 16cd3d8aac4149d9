package org.guardmesh.node.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The recorder's settings; docs/operating/evidence.md describes the keys.
 *
 * @param reserveBytes the free space that recording leaves for the alert log
 * @param credentialsFile holds the key that signs exports
 */
public record RecorderSettings(
    Path directory, int maxFeedCount, long reserveBytes, Path credentialsFile) {
  /** The default directory's name in the data directory. */
  public static final String DIRECTORY_NAME = "evidence";

  /** Returns the settings, or null unless the node is set to record. */
  public static @Nullable RecorderSettings read(
      ConfigFile file, Path dataDirectory, Path credentialsFile) {
    RecorderSettings settings =
        new RecorderSettings(
            file.has("record_directory")
                ? file.getPath("record_directory", "")
                : dataDirectory.resolve(DIRECTORY_NAME),
            file.getInt("record_max_feeds", 0, 32, 6),
            (long) file.getInt("record_reserve_mib", 0, Integer.MAX_VALUE, 256) << 20,
            credentialsFile);
    return file.getBoolean("record", false) ? settings : null;
  }
}
