package org.guardmesh.lab.report;

import com.fasterxml.jackson.databind.cfg.EnumFeature;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.DataDirectory;

/** Presents a real event: totals on the terminal, {@code event.html} and {@code event.json}. */
public final class EventReport {
  public static final String HTML_FILE_NAME = "event.html";
  public static final String JSON_FILE_NAME = "event.json";

  private EventReport() {}

  /** Writes the files, with times in {@code zone}, and prints the totals. */
  public static void publish(
      EventSummary summary, ZoneId zone, Path outputDirectory, PrintWriter out) throws IOException {
    if (Files.exists(outputDirectory) && !Files.isDirectory(outputDirectory)) {
      throw new InputException(outputDirectory + ": the output must be a directory");
    }
    String page = EventPage.renderPage(summary, zone);
    // The files name people and quote alerts, so a new directory is private.
    DataDirectory.createDirectory(outputDirectory.toAbsolutePath());
    RunReport.JSON_WRITER
        .with(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .writeValue(outputDirectory.resolve(JSON_FILE_NAME).toFile(), summary);
    Path htmlFile = Files.writeString(outputDirectory.resolve(HTML_FILE_NAME), page);
    out.println("Report: " + htmlFile);
    EventTotals.listTotals(summary)
        .forEach(total -> out.println(total.title() + ": " + total.text()));
    out.flush();
  }
}
