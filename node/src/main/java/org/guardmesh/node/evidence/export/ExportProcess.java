package org.guardmesh.node.evidence.export;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.IoErrors;

/**
 * Exports one alert into a ZIP file. It is a process of its own, so that an export's memory and
 * garbage collection cannot delay or end the recorder's node.
 */
public final class ExportProcess {
  private ExportProcess() {}

  /** Starts an export into {@code zipFile}, whose directory it empties first. */
  static Process start(
      RecorderSettings settings, String alertId, boolean isWholeIncident, Path zipFile)
      throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-Dfile.encoding=UTF-8",
            "-cp",
            System.getProperty("java.class.path"),
            ExportProcess.class.getName(),
            settings.directory().toString(),
            alertId,
            zipFile.toString(),
            Long.toString(settings.reserveBytes()),
            Boolean.toString(isWholeIncident))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  /** Waits for {@code process}, and throws its error message if it failed. */
  static IncidentExport.Summary waitForSummary(Process process) throws IOException {
    String result =
        process.inputReader(StandardCharsets.UTF_8).lines().reduce("", (earlier, line) -> line);
    int status = process.onExit().join().exitValue();
    if (status != 0) {
      throw new IOException(
          result.isEmpty() ? "the export process exited with status " + status : result);
    }
    int[] counts = Stream.of(result.split(" ")).mapToInt(Integer::parseInt).toArray();
    return new IncidentExport.Summary(
        counts[0], counts[1], counts[2], counts[3], counts[4], counts[5], counts[6] != 0);
  }

  /**
   * Takes the arguments that {@link #start} passes, and prints the summary or the error in one
   * line.
   */
  public static void main(String[] arguments) {
    try {
      IncidentExport.Summary summary =
          writeZip(
              Path.of(arguments[0]),
              Boolean.parseBoolean(arguments[4])
                  ? ExportSelection.ofIncident(arguments[1])
                  : ExportSelection.ofAlert(arguments[1]),
              Path.of(arguments[2]),
              Long.parseLong(arguments[3]));
      System.out.printf(
          Locale.ROOT,
          "%d %d %d %d %d %d %d%n",
          summary.videoCount(),
          summary.voiceCount(),
          summary.photoCount(),
          summary.alertCount(),
          summary.gapCount(),
          summary.pendingCount(),
          summary.isSigned() ? 1 : 0);
    } catch (IOException | InputException exception) {
      System.out.println(
          exception instanceof IOException cause
              ? IoErrors.describe(cause)
              : exception.getMessage());
      System.exit(1);
    }
  }

  private static IncidentExport.Summary writeZip(
      Path recording, ExportSelection selection, Path zipFile, long reserveBytes)
      throws IOException {
    Path directory = Objects.requireNonNull(zipFile.getParent());
    DataDirectory.createDirectory(directory);
    deleteFiles(directory);
    try {
      IncidentExport export = IncidentExport.openUpdated(recording, selection);
      export.setReserveBytes(reserveBytes);
      IncidentExport.Summary summary = export.writeExport(selection, directory);
      moveFilesIntoZip(directory, zipFile, reserveBytes);
      return summary;
    } catch (IOException exception) {
      deleteFiles(directory); // The recorder needs the space.
      throw exception;
    }
  }

  private static void deleteFiles(Path directory) throws IOException {
    for (Path file : ExportManifest.listFiles(directory)) {
      Files.delete(file);
    }
  }

  private static void moveFilesIntoZip(Path directory, Path zipFile, long reserveBytes)
      throws IOException {
    List<Path> files = ExportManifest.listFiles(directory);
    try (ZipOutputStream zip =
        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(zipFile)))) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      for (Path file : files) {
        MediaWriter.checkFreeSpace(directory, reserveBytes + Files.size(file));
        zip.putNextEntry(new ZipEntry(file.getFileName().toString()));
        Files.copy(file, zip);
        Files.delete(file);
      }
    }
  }
}
