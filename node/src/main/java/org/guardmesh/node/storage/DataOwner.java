package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.loop.Log;

/**
 * Binds a data directory to one device of one venue, with an empty file {@code owner-VENUE-ID}. The
 * subdirectories of another owner get its name as a suffix, and return with its bundle.
 */
public final class DataOwner {
  private static final String MARKER_PREFIX = "owner-";
  private static final String OWNER_PATTERN = "[0-9a-f]{16}-[0-9]{1,5}";
  private static final String UNKNOWN_OWNER = "unknown-0";

  /** The entries of a recording directory. */
  private static final String RECORDING_PATTERN =
      "[0-9]+\\.gmev|alert-cursor|credentials-path|last-api-export|last-segment|requests";

  private DataOwner() {}

  /** Returns {@code VENUE-ID}, which also names a device's subdirectory in updates_directory. */
  public static String formatOwner(Credentials credentials) {
    return credentials.getRoster().getVenueId() + "-" + credentials.getDeviceId();
  }

  /**
   * Makes the device of {@code credentials} the owner of the locked data directory. A repetition
   * completes an interrupted call.
   *
   * @throws IOException if the data of another owner cannot be renamed
   */
  public static void bindDirectory(NodeSettings settings, Credentials credentials)
      throws IOException {
    Path dataDirectory = settings.dataDirectory();
    String owner = formatOwner(credentials);
    List<String> owners = listOwners(dataDirectory, MARKER_PREFIX);
    Path marker = dataDirectory.resolve(MARKER_PREFIX + owner);
    for (String previous : owners.isEmpty() ? inferOwner(settings, credentials) : owners) {
      if (!previous.equals(owner)) {
        archiveData(dataDirectory, previous, owner);
        RecorderSettings recorder = settings.recorder();
        if (recorder != null && !getVenueId(previous).equals(getVenueId(owner))) {
          archiveRecording(recorder.directory(), getVenueId(previous));
        }
        Files.deleteIfExists(dataDirectory.resolve(MARKER_PREFIX + previous));
      }
    }
    for (Map.Entry<String, String> entry : getArchiveNames(owner).entrySet()) {
      Path archive = dataDirectory.resolve(entry.getValue());
      Path active = dataDirectory.resolve(entry.getKey());
      if (Files.exists(archive) && Files.notExists(active)) {
        Files.move(archive, active);
        DataDirectory.sync(dataDirectory);
      }
    }
    if (!owners.equals(List.of(owner))) {
      try {
        Files.write(marker, new byte[0]);
        DataDirectory.sync(dataDirectory);
      } catch (IOException exception) {
        Log.warn("cannot create " + marker + ": " + IoErrors.describe(exception));
      }
    }
  }

  /**
   * Returns the directories with the venue updates of the other IDs that this device has had in the
   * venue of {@code owner}. A revocation that it stored under one ID holds under every ID.
   */
  public static List<Path> listUpdateArchives(NodeSettings settings, String owner) {
    String pattern = "(store\\.)?" + getVenueId(owner) + "-[0-9.]+";
    return Stream.of(
            settings.dataDirectory(),
            settings.updatesDirectory(),
            settings.getFallbackUpdatesDirectory())
        .distinct()
        .flatMap(
            parent ->
                listNames(parent)
                    .filter(name -> name.matches(pattern) && !name.equals(owner))
                    .sorted()
                    .map(parent::resolve))
        .toList();
  }

  private static String getVenueId(String owner) {
    return owner.substring(0, owner.indexOf('-'));
  }

  /** A recording belongs to the venue, and stays valid under another device ID. */
  private static Map<String, String> getArchiveNames(String owner) {
    return Map.of(
        "store", "store." + owner,
        "footage", "footage." + owner,
        "evidence", "evidence." + getVenueId(owner));
  }

  private static void archiveData(Path dataDirectory, String previous, String owner)
      throws IOException {
    for (Map.Entry<String, String> entry : getArchiveNames(previous).entrySet()) {
      Path active = dataDirectory.resolve(entry.getKey());
      if (Files.notExists(active) || getArchiveNames(owner).containsValue(entry.getValue())) {
        continue;
      }
      Path archive = dataDirectory.resolve(entry.getValue());
      for (int copyNumber = 2; Files.exists(archive); copyNumber++) {
        archive = dataDirectory.resolve(entry.getValue() + "." + copyNumber);
      }
      String conflict = active + " belongs to venue and device " + previous + ", not " + owner;
      try {
        Files.move(active, archive, StandardCopyOption.ATOMIC_MOVE);
        DataDirectory.sync(dataDirectory);
      } catch (IOException exception) {
        throw new IOException(
            conflict + ", and cannot be renamed: " + IoErrors.describe(exception), exception);
      }
      Log.warn(conflict + "; it is kept as " + archive);
    }
  }

  /** A record_directory can be a mount point with other files, so it is not renamed itself. */
  private static void archiveRecording(Path directory, String venueId) throws IOException {
    List<String> names =
        listNames(directory).filter(name -> name.matches(RECORDING_PATTERN)).toList();
    if (names.isEmpty()) {
      return;
    }
    Path archive = directory.resolve("evidence." + venueId);
    for (int copyNumber = 2; listNames(archive).anyMatch(names::contains); copyNumber++) {
      archive = directory.resolve("evidence." + venueId + "." + copyNumber);
    }
    DataDirectory.createDirectory(archive.toAbsolutePath());
    for (String name : names) {
      Files.move(directory.resolve(name), archive.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
    DataDirectory.sync(archive);
    DataDirectory.sync(directory);
    Log.warn(directory + " has a recording of venue " + venueId + "; it is kept in " + archive);
  }

  /**
   * Releases up to 0.5.0 wrote no marker, but since 0.4.0 a subdirectory of updates_directory names
   * each owner. One with a membership marker is of a later release, and so of another node. Without
   * any, the alert log's signatures can show another venue.
   */
  private static List<String> inferOwner(NodeSettings settings, Credentials credentials) {
    Path updatesDirectory = settings.updatesDirectory();
    List<String> owners = listOwners(updatesDirectory, "");
    if (owners.contains(formatOwner(credentials))) {
      return List.of();
    }
    return owners.stream()
        .filter(
            name ->
                listNames(updatesDirectory.resolve(name))
                    .noneMatch(file -> file.startsWith("venue-v1-membership-")))
        .max(
            Comparator.comparingLong(
                name -> updatesDirectory.resolve(name).toFile().lastModified()))
        .or(
            () ->
                ForeignLog.isOfOtherVenue(settings.dataDirectory().resolve("store"), credentials)
                    ? Optional.of(UNKNOWN_OWNER)
                    : Optional.empty())
        .stream()
        .toList();
  }

  private static List<String> listOwners(Path directory, String prefix) {
    return listNames(directory)
        .filter(name -> name.matches(prefix + OWNER_PATTERN))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  /** A directory that cannot be listed must not stop the start. */
  static Stream<String> listNames(Path directory) {
    return Stream.ofNullable(directory.toFile().list()).flatMap(Stream::of);
  }
}
