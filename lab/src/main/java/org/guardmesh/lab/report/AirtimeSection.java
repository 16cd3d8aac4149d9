package org.guardmesh.lab.report;

import java.util.List;
import org.guardmesh.lab.airtime.AirtimeSplit;
import org.guardmesh.node.input.Markup;
import org.jspecify.annotations.Nullable;

/** The report's tables of airtime by purpose. */
final class AirtimeSection {
  private static final double MIN_LISTED_SHARE = 0.005;

  private AirtimeSection() {}

  static void render(Markup markup, AirtimeSplit split) {
    if (split.overall().isEmpty()) {
      return;
    }
    markup.append("<h2>Airtime by purpose</h2>%n");
    renderHotspot(markup, "At the bottleneck", split.bottleneck());
    renderHotspot(markup, "At command", split.command());
    markup.append("<figure><h3>In the whole venue</h3>");
    renderTable(markup, split.overall());
  }

  private static void renderHotspot(
      Markup markup, String title, AirtimeSplit.@Nullable Hotspot hotspot) {
    if (hotspot != null) {
      markup.append(
          "<figure><h3>%s: device %d at (%.0f, %.0f), %.0f%% busy from %d to %d s</h3>",
          title,
          hotspot.device(),
          hotspot.xM(),
          hotspot.yM(),
          100 * hotspot.busyShare(),
          hotspot.startS(),
          hotspot.endS());
      renderTable(markup, hotspot.usage());
    }
  }

  private static void renderTable(Markup markup, List<AirtimeSplit.Usage> rows) {
    markup.append("<table><tr><th>Class<th>Message");
    for (String title : List.of("Frames", "Bytes", "Airtime, ms", "Share")) {
      markup.append("<th class=\"number\">%s", title);
    }
    double unlistedShare = 0;
    for (AirtimeSplit.Usage row : rows) {
      if (row.share() < MIN_LISTED_SHARE) {
        unlistedShare += row.share();
        continue;
      }
      markup.append(
          "<tr><td>%s<td><code>%s</code><td class=\"number\">%,d<td class=\"number\">%,d"
              + "<td class=\"number\">%,.0f<td class=\"number\">%.1f%%%n",
          row.trafficClass(),
          row.message(),
          row.frames(),
          row.bytes(),
          row.airtimeMs(),
          100 * row.share());
    }
    markup.append(
        "</table><figcaption>Smaller purposes, %.1f%% in all, are in %s.</figcaption></figure>%n",
        100 * unlistedShare, RunReport.AIRTIME_FILE_NAME);
  }
}
