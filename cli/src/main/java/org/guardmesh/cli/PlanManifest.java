package org.guardmesh.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.guardmesh.core.service.footage.Hashes;

/** The hashes of the files that {@code plan} wrote to a directory, which it alone may replace. */
final class PlanManifest {
  private static final String FILE_NAME = ".guardmesh-plan";

  private PlanManifest() {}

  static boolean isListed(Path directory, String fileName) throws IOException {
    Path manifest = directory.resolve(FILE_NAME);
    return Files.exists(manifest)
        && Files.readAllLines(manifest).contains(formatLine(directory, fileName));
  }

  static void addFiles(Path directory, List<String> fileNames) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String fileName : fileNames) {
      if (Files.exists(directory.resolve(fileName))) {
        lines.add(formatLine(directory, fileName));
      }
    }
    Files.write(
        directory.resolve(FILE_NAME), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private static String formatLine(Path directory, String fileName) throws IOException {
    byte[] hash = Hashes.createSha256().digest(Files.readAllBytes(directory.resolve(fileName)));
    return HexFormat.of().formatHex(hash) + "  " + fileName;
  }
}
