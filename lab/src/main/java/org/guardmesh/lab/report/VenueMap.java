package org.guardmesh.lab.report;

import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.Markup;

/** Draws the devices at their posts: one map of radio load, and one of each feed's forwarders. */
final class VenueMap {
  private static final int MAX_FEED_MAPS = 48;
  private static final int LOAD_STEP_COUNT = 5;

  private final Scenario scenario;
  private final VenueSurvey survey;
  private final Map<Integer, Device> devicesById = new LinkedHashMap<>();
  private final String viewBox;
  private final double dotRadiusM;

  VenueMap(Scenario scenario, VenueSurvey survey) {
    this.scenario = scenario;
    this.survey = survey;
    scenario.devices().stream()
        .filter(device -> device.role() != Role.RELAY)
        .forEach(device -> devicesById.put(device.id(), device));
    DoubleSummaryStatistics xs =
        devicesById.values().stream().mapToDouble(Device::xM).summaryStatistics();
    DoubleSummaryStatistics ys =
        devicesById.values().stream().mapToDouble(Device::yM).summaryStatistics();
    double widthM = xs.getMax() - xs.getMin();
    double heightM = ys.getMax() - ys.getMin();
    double extentM = Math.max(Math.max(widthM, heightM), 10);
    dotRadiusM = extentM / Math.max(80, 8 * Math.sqrt(devicesById.size()));
    double marginM = 5 * dotRadiusM;
    // SVG's y axis points down, so every y is negated.
    viewBox =
        String.format(
            Locale.ROOT,
            "%.1f %.1f %.1f %.1f",
            xs.getMin() - marginM,
            -ys.getMax() - marginM,
            widthM + 2 * marginM,
            heightM + 2 * marginM);
  }

  void render(Markup markup) {
    markup.append("<h2>Venue</h2><figure><h3>Radio load in each device's busiest second</h3>");
    markup.append("<svg class=\"map\" viewBox=\"%s\" role=\"img\"><g id=\"venue\">", viewBox);
    scenario
        .walls()
        .forEach(
            wall ->
                markup.append(
                    "<path class=\"wall\" d=\"M%.1f %.1fL%.1f %.1f\"/>",
                    wall.x1M(), -wall.y1M(), wall.x2M(), -wall.y2M()));
    devicesById.keySet().forEach(device -> renderDot(markup, device, "device", 1, 1, ""));
    markup.append("</g>");
    survey
        .getPeakLoadByDevice()
        .forEach(
            (device, load) -> {
              int step = Math.min((int) (load * LOAD_STEP_COUNT), LOAD_STEP_COUNT - 1);
              renderDot(markup, device, "load" + step, 1.2, 1, Math.round(100 * load) + "% busy");
            });
    markup.append("</svg><figcaption>");
    for (int step = 0; step < LOAD_STEP_COUNT; step++) {
      int percent = 100 / LOAD_STEP_COUNT;
      markup.append(
          "<b class=\"load%d\">●</b> %d-%d%% ", step, step * percent, (step + 1) * percent);
    }
    markup.append(
        "<b class=\"device\">●</b> not measured. Devices are drawn at their initial posts, and"
            + " screens and fixed radios as squares.</figcaption></figure><div class=\"columns\">%n");
    Map<Integer, Map<Integer, Integer>> feeds = survey.getForwardingSamplesBySource();
    feeds.entrySet().stream()
        .sorted(Comparator.comparingInt(feed -> -feed.getValue().size()))
        .limit(MAX_FEED_MAPS)
        .forEach(feed -> renderFeed(markup, feed.getKey(), feed.getValue()));
    markup.append("</div>%n");
    if (feeds.size() > MAX_FEED_MAPS) {
      markup.append(
          "<p>%d feeds with fewer forwarders are not drawn.</p>", feeds.size() - MAX_FEED_MAPS);
    }
  }

  private void renderFeed(Markup markup, int source, Map<Integer, Integer> samplesByForwarder) {
    Set<Integer> viewers = new TreeSet<>();
    for (Action action : scenario.events()) {
      if (action instanceof Action.Watch watch && watch.source() == source) {
        watch.devices().forEach(viewers::add);
      }
    }
    markup.append(
        "<figure><h3>Feed of device %d</h3><svg class=\"map\" viewBox=\"%s\" role=\"img\">"
            + "<use href=\"#venue\"/>",
        source, viewBox);
    double maxSamples = Collections.max(samplesByForwarder.values());
    samplesByForwarder.forEach(
        (device, samples) ->
            renderDot(markup, device, "series1", 2, 0.1 + 0.9 * samples / maxSamples, "forwarder"));
    viewers.forEach(viewer -> renderDot(markup, viewer, "series0", 0.8, 1, "viewer"));
    renderDot(markup, source, "source", 3, 1, "camera");
    markup.append(
        "</svg><figcaption><b class=\"source\">●</b> camera <b class=\"series0\">●</b> %d viewers"
            + " <b class=\"series1\">●</b> %d forwarders (paler: for less of the run)"
            + "</figcaption></figure>%n",
        viewers.size(), samplesByForwarder.size());
  }

  private void renderDot(
      Markup markup, int deviceId, String style, double scale, double opacity, String note) {
    Device device = devicesById.get(deviceId);
    if (device == null) {
      return; // Relays have no position in the venue.
    }
    double radiusM = dotRadiusM * scale;
    markup.append(
        "<rect class=\"%s\" x=\"%.1f\" y=\"%.1f\" width=\"%.2f\" height=\"%.2f\" rx=\"%.2f\""
            + " opacity=\"%.1f\"><title>%s (%d) %s</title></rect>",
        style,
        device.xM() - radiusM,
        -device.yM() - radiusM,
        2 * radiusM,
        2 * radiusM,
        device.role() == Role.GUARD ? radiusM : 0,
        opacity,
        device.name(),
        deviceId,
        note);
  }
}
