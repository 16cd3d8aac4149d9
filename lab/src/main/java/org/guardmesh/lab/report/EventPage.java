package org.guardmesh.lab.report;

import static org.guardmesh.lab.report.Figures.formatDuration;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.evidence.export.EventSummary.Device;
import org.guardmesh.node.evidence.export.EventSummary.Incident;
import org.guardmesh.node.evidence.export.EventSummary.IncidentEvent;
import org.guardmesh.node.evidence.export.EventSummary.IncidentGroup;
import org.guardmesh.node.evidence.export.EventSummary.MissingFootage;
import org.guardmesh.node.evidence.export.EventSummary.Outage;
import org.guardmesh.node.evidence.export.EventSummary.PhotoOrder;
import org.guardmesh.node.evidence.export.EventSummary.Reply;
import org.guardmesh.node.evidence.export.EventSummary.Sighting;
import org.guardmesh.node.evidence.export.EventSummary.VideoWait;
import org.guardmesh.node.evidence.export.EventSummary.WaitKind;
import org.guardmesh.node.input.Markup;
import org.jspecify.annotations.Nullable;

/** Renders a real event in the style of {@link HtmlReport}: no script and no external resource. */
final class EventPage {
  private static final int MAX_ROW_COUNT = 500;
  private static final int MAX_EXPANDED_ROW_COUNT = 30;
  private static final int MIN_CHART_SAMPLE_COUNT = 3;
  private static final long DAY_MS = 86_400_000;

  /** An incident's times are marked as upper bounds if its start is less certain than this. */
  static final long MAX_UNCERTAINTY_MS = 1000;

  /** The refusals that give a wait's cause, by precedence. */
  private static final List<Map.Entry<String, String>> CAUSES =
      List.of(
          Map.entry("forbidden", "The recorder may not watch"),
          Map.entry("too_many_watches", "The screen watched too many feeds"),
          Map.entry("no_key", "The camera's key had not arrived"),
          Map.entry("frame_too_large", "The camera's frames were too large"),
          Map.entry("no_airtime", "Refused for lack of airtime"),
          Map.entry("unreachable", "The camera was unreachable"),
          Map.entry("waiting_for_keyframe", "Waiting for a keyframe"));

  private final Markup markup = new Markup();
  private final EventSummary summary;
  private final ZoneId zone;
  private final DateTimeFormatter timeFormat;

  private EventPage(EventSummary summary, ZoneId zone) {
    this.summary = summary;
    this.zone = zone;
    String pattern =
        summary.toMs() - summary.fromMs() < DAY_MS ? "HH:mm:ss" : "uuuu-MM-dd HH:mm:ss";
    timeFormat = DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withZone(zone);
  }

  static String renderPage(EventSummary summary, ZoneId zone) throws IOException {
    EventPage page = new EventPage(summary, zone);
    page.renderHeading();
    page.renderIncidentGroups();
    page.renderPhotoOrders();
    page.renderIncidents();
    page.renderDistributions();
    page.renderVideoWaits();
    page.renderOutages();
    page.renderMissingFootage();
    return page.markup.toString();
  }

  private void renderHeading() throws IOException {
    DateTimeFormatter format =
        DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT).withZone(zone);
    String start = format.format(Instant.ofEpochMilli(summary.fromMs()));
    HtmlReport.renderHead(markup, "Event of " + start);
    markup.append(
        "<h1>Event report</h1><p>%s to %s (%s), as the recorder on screen %d saw it.</p><table>%n",
        start, format.format(Instant.ofEpochMilli(summary.toMs())), zone, summary.recorder());
    for (EventTotals.Total total : EventTotals.listTotals(summary)) {
      markup.append("<tr><th>%s<td class=\"%s\">%s%n", total.title(), total.style(), total.text());
    }
    markup.append("</table>%n");
    if (!summary.recorderGaps().isEmpty()) {
      renderTable(
          "The recorder's gaps, of which the report has only the alerts and uploads",
          List.of("Start", "Length", "Cause"),
          summary.recorderGaps(),
          gap -> gap.endMs() - gap.startMs(),
          gap -> {
            renderPeriod(gap.startMs(), gap.endMs(), true);
            markup.append("<td>%s", gap.detail());
          });
    }
  }

  private void renderIncidentGroups() {
    markup.append("<h2>Incidents</h2>%n");
    renderTable(
        "Incidents",
        List.of(
            "Raised", "First alert", "Alerts", "Owner", "Outcome", "Dispatches, answers and notes"),
        summary.incidentGroups(),
        group -> group.alertIds().size() + (long) group.events().size(),
        this::renderIncidentGroup);
  }

  private void renderPhotoOrders() {
    if (!summary.photoOrders().isEmpty()) {
      markup.append("<h2>Photos</h2>%n");
      renderTable(
          "Orders with a photo",
          List.of("Sent", "Order", "Seen by", "Ended", "Seen here"),
          summary.photoOrders(),
          order -> order.sightings().size(),
          this::renderPhotoOrder);
    }
  }

  private void renderPhotoOrder(PhotoOrder order) {
    markup.append(
        "<td class=\"time\">%s<td class=\"text\"><bdi>%s</bdi><small><bdi>%s</bdi> to <bdi>%s</bdi></small>"
            + "<small><code>%s</code></small><td>%,d<td class=\"time %s\">%s<td class=\"text\">",
        formatTime(order.sentMs()),
        order.text(),
        formatName(order.device()),
        order.subject(),
        order.id(),
        order.seenCount(),
        order.endedMs() == null ? "warning" : "",
        order.endedMs() == null ? "still open" : formatTime(order.endedMs()));
    for (Sighting sighting : order.sightings()) {
      markup.append(
          "<div>%s <bdi>%s</bdi><small>%s</small></div>",
          formatTime(sighting.timeMs()), formatName(sighting.device()), sighting.position());
    }
  }

  private void renderIncidentGroup(IncidentGroup group) {
    markup.append("<td class=\"time\">%s", formatTime(group.raisedMs()));
    renderDevice(group.device(), group.position());
    markup.append(
        "<td>%d<small><code>%s</code></small><td><bdi>%s</bdi><td class=\"text %s\"><bdi>%s</bdi><td class=\"text\">",
        group.alertIds().size(),
        group.alertIds().get(0),
        Objects.requireNonNullElse(group.owner(), "none"),
        group.isOpen() ? "warning" : "",
        group.isOpen() ? "still open" : Objects.requireNonNullElse(group.outcome(), "closed"));
    for (IncidentEvent event : group.events()) {
      markup.append(
          "<div>%s <bdi>%s</bdi>: %s <bdi>%s</bdi></div>",
          formatTime(event.timeMs()),
          formatName(event.device()),
          event.type().replace('_', ' '),
          event.text());
    }
  }

  private void renderIncidents() {
    markup.append(
        "<h2>Alerts</h2><p>Times run from when the alert was raised. ≤ marks an upper bound:"
            + " the alert or reply may have been delayed, by an unmeasured time.</p>%n");
    List<String> headings =
        List.of("Raised", "Guard", "Alert", "Arrived", "Picture", "Acknowledged", "Resolved");
    Map<Boolean, List<Incident>> incidents =
        summary.incidents().stream().collect(Collectors.partitioningBy(Incident::isEmergency));
    for (boolean isEmergency : List.of(true, false)) {
      renderTable(
          isEmergency ? "Emergencies" : "Other alerts",
          headings,
          Objects.requireNonNull(incidents.get(isEmergency)),
          incident ->
              Objects.requireNonNullElse(EventTotals.findAcknowledgedMs(incident), Long.MAX_VALUE),
          this::renderIncident);
    }
  }

  private void renderDistributions() {
    if (EventTotals.listEmergencies(summary).size() >= MIN_CHART_SAMPLE_COUNT) {
      markup.append("<h2>Response to emergencies</h2><div class=\"columns\">");
      renderDistribution("Emergency to picture", Incident::pictureAfterMs);
      renderDistribution("Emergency to acknowledgement", EventTotals::findAcknowledgedMs);
      markup.append("</div>%n");
    }
  }

  private void renderIncident(Incident incident) {
    String bound = incident.raisedUncertaintyMs() > MAX_UNCERTAINTY_MS ? "≤ " : "";
    markup.append("<td class=\"time\">%s", formatTime(incident.raisedMs()));
    renderDevice(incident.device(), incident.position());
    markup.append(
        "<td class=\"text\"><bdi>%s</bdi> <bdi>%s</bdi><small><code>%s</code></small>"
            + "<td class=\"time\">%s%s",
        incident.type().isEmpty() || incident.text().isEmpty()
            ? incident.type()
            : incident.type() + ":",
        incident.text(),
        incident.id(),
        bound,
        formatDuration(incident.arrivedAfterMs()));
    Long pictureMs = incident.pictureAfterMs();
    if (pictureMs == null) {
      markup.append(
          "<td class=\"%s\">%s",
          incident.isEmergency() ? "warning" : "", describePicture(incident));
    } else {
      markup.append(
          "<td class=\"time\">%s",
          pictureMs == 0 ? "already live" : bound + formatDuration(pictureMs));
      if (incident.frozenMs() > 0) {
        markup.append("<small>then frozen for %s</small>", formatDuration(incident.frozenMs()));
      }
    }
    renderReply(incident.acknowledgement(), incident.isEmergency());
    renderReply(incident.resolution(), incident.isEmergency());
  }

  private static String describePicture(Incident incident) {
    return switch (incident.picture()) {
      case SHOWN -> "shown";
      case NOT_DELIVERED -> "requested, not delivered";
      case NOT_WATCHED -> "not requested";
      case FOOTAGE_ONLY -> "not live; footage exists";
      case UNKNOWN -> "unknown: a recorder's gap";
      case NONE -> "no camera seen";
    };
  }

  private void renderReply(@Nullable Reply reply, boolean isRequired) {
    if (reply == null) {
      markup.append("<td class=\"%s\">no", isRequired ? "bad" : "");
    } else {
      markup.append(
          "<td>%s%s<small><bdi>%s</bdi></small><small><bdi>%s</bdi></small>",
          reply.uncertaintyMs() > MAX_UNCERTAINTY_MS ? "≤ " : "",
          formatDuration(reply.afterMs()),
          reply.operator(),
          formatName(reply.device()));
    }
  }

  /** The line ends below 100% if some emergencies never got that far. */
  private void renderDistribution(String title, Function<Incident, @Nullable Long> mapper) {
    long[] timesMs = EventTotals.listEmergencyTimesMs(summary, mapper);
    int emergencyCount = EventTotals.listEmergencies(summary).size();
    LineChart chart = new LineChart();
    if (timesMs.length > 0) {
      chart.addLine(
          new LineChart.Line(
              timesMs.length + " of " + emergencyCount + " emergencies",
              IntStream.range(0, 2 * timesMs.length)
                  .mapToDouble(point -> timesMs[point / 2] / 1000.0)
                  .toArray(),
              IntStream.range(0, 2 * timesMs.length)
                  .map(point -> (point + 1) / 2)
                  .mapToDouble(count -> 100.0 * count / emergencyCount)
                  .toArray()));
    }
    chart.render(markup, title, "s", "cumulative %");
  }

  private void renderVideoWaits() {
    markup.append(
        "<h2>Freezes and refusals</h2><p>Each freeze of over 0.5 s, and each first picture that"
            + " took over 1 s. ≥ marks a wait whose end the recorder did not see.</p>%n");
    ToLongFunction<VideoWait> duration = wait -> wait.endMs() - wait.startMs();
    renderGroups("Cause", summary.videoWaits(), EventPage::describeCause, duration);
    renderTable(
        "Waits",
        List.of("Start", "Length", "Camera", "Kind", "Cause"),
        summary.videoWaits(),
        duration,
        wait -> {
          renderPeriod(wait.startMs(), wait.endMs(), wait.isEndKnown());
          renderDevice(wait.device(), "");
          markup.append(
              "<td>%s<td>%s<small><code>%s</code></small>",
              wait.kind() == WaitKind.JOIN
                  ? "first picture"
                  : wait.kind().name().toLowerCase(Locale.ROOT).replace('_', ' '),
              describeCause(wait),
              String.join(", ", wait.reasons()));
        });
  }

  private static String describeCause(VideoWait wait) {
    if (wait.kind() == WaitKind.NOT_WATCHED) {
      return "Not requested: beyond record_max_feeds";
    } else if (wait.wasOutOfContact()) {
      return "The camera was out of contact";
    } else if (wait.wasRecorderStalled()) {
      return "The recorder was stalled or could not store";
    }
    return CAUSES.stream()
        .filter(cause -> wait.reasons().contains(cause.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(wait.reasons().isEmpty() ? "Frames were lost, late or not captured" : "Refused");
  }

  private void renderOutages() {
    markup.append(
        "<h2>Out of contact</h2><p>Each silence of about 30 s or more, from the last report before"
            + " it. A device that is switched off is silent too.</p>%n");
    List<Outage> returned = new ArrayList<>();
    List<Outage> unreturned = new ArrayList<>();
    List<Outage> absentBefore = new ArrayList<>();
    for (Outage outage : summary.outages()) {
      (!outage.isEndKnown() ? unreturned : outage.isStartKnown() ? returned : absentBefore)
          .add(outage);
    }
    renderGroups(
        "Zone",
        returned,
        outage -> formatZone(outage.device()),
        outage -> outage.endMs() - outage.startMs());
    renderOutageTable("Lost and back", returned);
    renderOutageTable("Not back when the period ended or the recorder stopped", unreturned);
    renderOutageTable(
        "Already missing when the period began or the recorder started", absentBefore);
  }

  private void renderOutageTable(String title, List<Outage> outages) {
    renderTable(
        title,
        List.of("Start", "Length", "Guard", "Where"),
        outages,
        outage -> outage.endMs() - outage.startMs(),
        outage -> {
          renderPeriod(
              outage.startMs(), outage.endMs(), outage.isStartKnown() && outage.isEndKnown());
          renderDevice(outage.device(), "");
          markup.append("<td><bdi>%s</bdi>", outage.position());
        });
  }

  private void renderMissingFootage() {
    markup.append(
        "<h2>Missing footage</h2><p>As of the end of the recording. Leave the devices with pending"
            + " footage switched on near command, and write the report again.</p>%n");
    for (boolean isPending : List.of(true, false)) {
      renderTable(
          isPending ? "Pending" : "Lost to this recording",
          List.of("Start", "Length", "Guard", "Detail"),
          summary.missingFootage().stream()
              .filter(footage -> footage.isPending() == isPending)
              .toList(),
          (MissingFootage footage) -> footage.endMs() - footage.startMs(),
          footage -> {
            renderPeriod(footage.startMs(), footage.endMs(), true);
            renderDevice(footage.device(), "");
            markup.append("<td>%s", footage.detail());
          });
    }
  }

  /** Renders the count and the durations of each group of {@code items}, longest total first. */
  private <T> void renderGroups(
      String heading, List<T> items, Function<T, String> classifier, ToLongFunction<T> duration) {
    if (items.isEmpty()) {
      return;
    }
    markup.append("<table><tr><th>%s", heading);
    List.of("Count", "Total", "Longest")
        .forEach(name -> markup.append("<th class=\"number\">%s", name));
    items.stream()
        .collect(
            Collectors.groupingBy(classifier, TreeMap::new, Collectors.summarizingLong(duration)))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingLong(group -> -group.getValue().getSum()))
        .forEach(
            group ->
                markup.append(
                    "%n<tr><td>%s<td class=\"number\">%,d<td class=\"number\">%s"
                        + "<td class=\"number\">%s",
                    group.getKey(),
                    group.getValue().getCount(),
                    formatDuration(group.getValue().getSum()),
                    formatDuration(group.getValue().getMax())));
    markup.append("</table>%n");
  }

  /** Renders {@code items} in their order. Of too many, it keeps the highest {@code severity}. */
  private <T> void renderTable(
      String title,
      List<String> headings,
      List<T> items,
      ToLongFunction<T> severity,
      Consumer<T> cellRenderer) {
    if (items.isEmpty()) {
      markup.append("<p>%s: none</p>%n", title);
      return;
    }
    markup.append(
        "<details%s><summary>%s: %,d</summary><table><tr>",
        items.size() <= MAX_EXPANDED_ROW_COUNT ? " open" : "", title, items.size());
    headings.forEach(heading -> markup.append("<th>%s", heading));
    IntStream.range(0, items.size())
        .boxed()
        .sorted(Comparator.comparingLong(row -> -severity.applyAsLong(items.get(row))))
        .limit(MAX_ROW_COUNT)
        .sorted()
        .forEach(
            row -> {
              markup.append("%n<tr>");
              cellRenderer.accept(items.get(row));
            });
    markup.append("</table>");
    if (items.size() > MAX_ROW_COUNT) {
      markup.append(
          "<p>These are the %d with the longest times. All are in %s.</p>",
          MAX_ROW_COUNT, EventReport.JSON_FILE_NAME);
    }
    markup.append("</details>%n");
  }

  private void renderPeriod(long startMs, long endMs, boolean isComplete) {
    markup.append(
        "<td class=\"time\">%s<td class=\"time\">%s%s",
        formatTime(startMs), isComplete ? "" : "≥ ", formatDuration(endMs - startMs));
  }

  private void renderDevice(Device device, String position) {
    markup.append(
        "<td><bdi>%s</bdi><small>device %d, <bdi>%s</bdi></small><small><bdi>%s</bdi></small>",
        formatName(device), device.id(), formatZone(device), position);
  }

  private static String formatName(Device device) {
    Identity holder = device.holder();
    return holder == null || holder.name().isEmpty() ? "Device " + device.id() : holder.name();
  }

  private static String formatZone(Device device) {
    Identity holder = device.holder();
    return holder == null || holder.zone().isEmpty() ? "no zone" : holder.zone();
  }

  private String formatTime(long wallTimeMs) {
    return timeFormat.format(Instant.ofEpochMilli(wallTimeMs));
  }
}
