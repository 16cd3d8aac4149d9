package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.node.input.Markup;

/** An export's index.html, for a reader without guardmesh. It has no script and loads nothing. */
final class CoverPage {
  static final String FILE_NAME = "index.html";

  private static final int MAX_ROW_COUNT = 2000;
  private static final String HEAD =
      """
      <!doctype html><html lang="en"><meta charset="utf-8">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>Evidence export</title>
      <style>
      body { font: 15px/1.4 system-ui, sans-serif; max-width: 75em; margin: 2em auto; padding: 0 1em }
      table { border-collapse: collapse }
      th, td { padding: 0.3em 0.6em; border-top: 1px solid #ccc; text-align: left; vertical-align: top }
      td { overflow: hidden }
      td:first-child { white-space: nowrap }
      td:last-child { overflow-wrap: anywhere }
      small { display: block; color: #555 }
      .gap, .pending { background: #fdf0d5 }
      </style>
      <h1>Evidence export</h1>
      """;

  private CoverPage() {}

  static void writePage(Path directory, Timeline timeline, IncidentExport.Summary summary)
      throws IOException {
    List<Timeline.Row> rows = timeline.listWallClockRows();
    Markup markup = new Markup();
    markup.append(HEAD);
    markup.append(
        "<p>Alerts: %d. Video files: %d. Speech files: %d. Photos: %d.</p>%n",
        summary.alertCount(), summary.videoCount(), summary.voiceCount(), summary.photoCount());
    if (summary.gapCount() + summary.pendingCount() > 0) {
      markup.append(
          "<p class=\"gap\">This export is incomplete. The marked rows give %d gaps, and %d periods"
              + " that a device may still upload.</p>%n",
          summary.gapCount(), summary.pendingCount());
    }
    markup.append(
        "<p>%s To check that no file was changed, run <code>guardmesh incident verify</code> on this"
            + " directory, or <code>sha256sum -c %s</code> in it.</p>%n"
            + "<table><tr><th>Start (UTC)<th>Event<th>Who<th>Detail",
        summary.isSigned() ? "A screen of the venue has signed it." : "It is not signed.",
        ExportManifest.FILE_NAME);
    rows.stream().limit(MAX_ROW_COUNT).forEach(row -> renderRow(markup, row));
    markup.append(
        "</table>%n<p>These are %d of the %d rows of <a href=\"%3$s\">%3$s</a>, which also has end"
            + " times and IDs.</p>%n",
        Math.min(MAX_ROW_COUNT, rows.size()), rows.size(), IncidentExport.TIMELINE_FILE_NAME);
    Files.writeString(directory.resolve(FILE_NAME), markup.toString());
  }

  private static void renderRow(Markup markup, Timeline.Row row) {
    Identity holder = Objects.requireNonNullElse(row.holder(), new Identity("", "", ""));
    markup.append(
        "%n<tr class=\"%s\"><td>%s<td>%s<td><bdi>%s</bdi><small>%s</small><td>",
        row.event(),
        Timeline.formatTime(row.startMs()).replace('T', ' ').replaceFirst("\\.\\d+Z", ""),
        row.event().replace('_', ' '),
        holder.name(),
        row.device() == 0 ? "" : "device " + row.device());
    if (!row.file().isEmpty()) {
      markup.append("<a href=\"%1$s\">%1$s</a> ", row.file());
    }
    markup.append("<bdi>%s</bdi><small><bdi>%s</bdi></small>", row.detail(), row.position());
  }
}
