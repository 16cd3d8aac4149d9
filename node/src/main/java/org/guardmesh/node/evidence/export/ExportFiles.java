package org.guardmesh.node.evidence.export;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;

/**
 * The files of an export, in a directory or a ZIP file, by their paths from the manifest's
 * directory.
 *
 * @param hashes each file's SHA-256, or an empty string for anything but a regular file
 * @param problems the ways in which two programs could read a ZIP file differently
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ExportFiles(
    Map<String, String> hashes,
    byte @Nullable [] manifest,
    byte @Nullable [] signature,
    List<String> problems) {
  private static final int MAX_MANIFEST_BYTES = 64 << 20;
  private static final int MAX_ENTRY_COUNT = 200_000;

  /** Media does not compress, and a timeline compresses less than this. */
  private static final int MAX_COMPRESSION_RATIO = 100;

  /** The ZIP format's encoding of a name that is not flagged as UTF-8. */
  private static final Charset DEFAULT_CHARSET = Charset.forName("IBM437");

  static ExportFiles read(Path export) throws IOException {
    if (!Files.isRegularFile(export)) {
      return readDirectory(export);
    }
    try (ZipFile zip = new ZipFile(export.toFile(), DEFAULT_CHARSET)) {
      return readZip(export, zip);
    } catch (ZipException | EOFException exception) {
      throw new InputException(export + ": expected an export's directory or an intact ZIP file");
    }
  }

  private static ExportFiles readDirectory(Path directory) throws IOException {
    byte[] manifest = readBoundedFile(directory.resolve(ExportManifest.FILE_NAME));
    Map<String, String> hashes = new TreeMap<>();
    for (Path file : manifest == null ? List.<Path>of() : ExportManifest.listFiles(directory)) {
      hashes.put(file.getFileName().toString(), Files.isRegularFile(file) ? hashFile(file) : "");
    }
    return new ExportFiles(
        hashes,
        manifest,
        readBoundedFile(directory.resolve(ExportManifest.SIGNATURE_FILE_NAME)),
        List.of());
  }

  private static byte @Nullable [] readBoundedFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return input.readNBytes(MAX_MANIFEST_BYTES);
    }
  }

  private static ExportFiles readZip(Path export, ZipFile zip) throws IOException {
    if (zip.size() > MAX_ENTRY_COUNT) {
      throw new InputException(export + ": the ZIP file has over " + MAX_ENTRY_COUNT + " entries");
    }
    List<? extends ZipEntry> entries = zip.stream().filter(entry -> isFile(entry)).toList();
    String root = findRoot(export, entries);
    Map<String, String> hashes = new TreeMap<>();
    Map<String, ZipEntry> entriesByName = new TreeMap<>();
    List<String> problems = new ArrayList<>();
    Hasher hasher = new Hasher(export);
    for (ZipEntry entry : entries) {
      String name = relativize(root, entry);
      if (entriesByName.put(name, entry) != null) {
        problems.add(name + " is in the ZIP file more than once");
      }
      try (InputStream input = zip.getInputStream(entry)) {
        hashes.put(name, hasher.hashStream(input));
      }
    }
    if (problems.isEmpty() && !hasSameLocalEntries(export, zip, root, hashes)) {
      problems.add(
          "the ZIP file's entries do not match its directory; extract it, and verify the result");
    }
    return new ExportFiles(
        hashes,
        readBoundedEntry(zip, entriesByName.get(ExportManifest.FILE_NAME)),
        readBoundedEntry(zip, entriesByName.get(ExportManifest.SIGNATURE_FILE_NAME)),
        problems);
  }

  /** Returns the directory of the manifest, with its final slash, or an empty string. */
  private static String findRoot(Path export, List<? extends ZipEntry> entries) {
    List<String> roots =
        entries.stream()
            .map(ExportFiles::normalizeName)
            .filter(name -> ("/" + name).endsWith("/" + ExportManifest.FILE_NAME))
            .map(name -> name.substring(0, name.length() - ExportManifest.FILE_NAME.length()))
            .distinct()
            .toList();
    if (roots.size() > 1) {
      throw new InputException(
          export + ": the ZIP file has more than one export; extract it, and verify each");
    }
    return roots.isEmpty() ? "" : roots.get(0);
  }

  /** A program that reads a ZIP file as a stream never sees its central directory. */
  private static boolean hasSameLocalEntries(
      Path export, ZipFile zip, String root, Map<String, String> hashes) throws IOException {
    Map<String, String> remaining = new TreeMap<>(hashes);
    Hasher hasher = new Hasher(export);
    return LocalZipEntries.matchEntries(
            export,
            zip,
            DEFAULT_CHARSET,
            (entry, content) -> {
              String hash = hasher.hashStream(content);
              return !isFile(entry) || remaining.remove(relativize(root, entry), hash);
            })
        && remaining.isEmpty();
  }

  private static boolean isFile(ZipEntry entry) {
    return !entry.isDirectory() && !entry.getName().endsWith("\\");
  }

  /** Some Windows programs separate directories by backslashes. */
  private static String normalizeName(ZipEntry entry) {
    return entry.getName().replace('\\', '/').replaceFirst("^\\./", "");
  }

  /** A file outside {@code root} gets a leading slash, so that it matches no manifest line. */
  private static String relativize(String root, ZipEntry entry) {
    String name = normalizeName(entry);
    return name.startsWith(root) ? name.substring(root.length()) : "/" + name;
  }

  private static byte @Nullable [] readBoundedEntry(ZipFile zip, @Nullable ZipEntry entry)
      throws IOException {
    if (entry == null) {
      return null;
    }
    try (InputStream input = zip.getInputStream(entry)) {
      return input.readNBytes(MAX_MANIFEST_BYTES);
    }
  }

  static String hashFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return new Hasher(file).hashStream(input);
    }
  }

  /** Hashes the contents of one file or archive, and refuses one that expands without bound. */
  private static final class Hasher {
    private final Path file;
    private final byte[] buffer = new byte[1 << 16];
    private long remainingBytes;

    Hasher(Path file) throws IOException {
      this.file = file;
      remainingBytes = MAX_MANIFEST_BYTES + MAX_COMPRESSION_RATIO * Files.size(file);
    }

    String hashStream(InputStream input) throws IOException {
      MessageDigest digest = Hashes.createSha256();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        digest.update(buffer, 0, count);
        remainingBytes -= count;
        if (remainingBytes < 0) {
          throw new InputException(
              file + ": not an export; it expands over " + MAX_COMPRESSION_RATIO + " times");
        }
      }
      return HexFormat.of().formatHex(digest.digest());
    }
  }
}
