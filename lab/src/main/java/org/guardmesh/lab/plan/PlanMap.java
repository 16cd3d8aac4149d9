package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Station;
import org.guardmesh.emulator.Wall;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.node.input.Markup;

/**
 * Draws a plan as SVG: a row for each level, with the roster on the left and the plan on the right.
 */
public final class PlanMap {
  private static final double MAX_PANEL_PX = 760;
  private static final double MIN_PANEL_WIDTH_PX = 300;
  private static final double MAX_PIXELS_PER_M = 12;
  private static final double PADDING_PX = 24;
  private static final double TITLE_PX = 30;
  private static final double LEGEND_HEIGHT_PX = 76;
  private static final double LEGEND_WIDTH_PX = 840;

  /** With more links than this for each radio, drawing them would hide the posts. */
  private static final int MAX_DRAWN_DEGREE = 8;

  /** Samples of the viridis color map, from few hops to many. */
  private static final List<String> HOP_COLORS =
      List.of("#a0da39", "#4ac16d", "#1fa187", "#277f8e", "#365c8d", "#46327e");

  private static final String STYLE =
      """
      text { font: 13px sans-serif; fill: #1d2939 }
      .title { font-weight: bold }
      .label { font-size: 11px; paint-order: stroke; stroke: #fff; stroke-width: 3px }
      .panel { fill: #fcfcfd; stroke: #d0d5dd }
      .wall, .scale { stroke: #1d2939; stroke-width: 2px; fill: none }
      .link { stroke: #c5cbd5 }
      .crowded { fill: #fdf0c8 }
      .full { fill: #fad4c8 }
      .isolated { stroke: #d92d20; stroke-width: 2.5px }
      .cut { fill: none; stroke: #d92d20; stroke-width: 2px }
      .dependent { fill: none; stroke: #f79009; stroke-width: 1.5px }
      .command { fill: #1d2939; stroke: #fff }
      .repeater, .wired { fill: #c11574; stroke: #fff }
      """;

  /** A symbol's CSS class, legend text and outline around the origin. */
  private enum Symbol {
    ISOLATED("isolated", "isolated", "m-4 -4l8 8m0 -8l-8 8"),
    CUT_VERTEX("cut", "cut vertex", "m-8 0a8 8 0 1 0 16 0a8 8 0 1 0 -16 0"),
    DEPENDENT("dependent", "behind a cut vertex", "m-5 -5h10v10h-10z"),
    COMMAND("command", "command radio", "m-5 -5h10v10h-10z"),
    REPEATER("repeater", "repeater", "m0 -7l7 12h-14z"),
    WIRED_RADIO("wired", "wired radio", "m0 -9l9 9l-9 9l-9 -9z"),
    NEAR_LIMIT("crowded", "near the IBSS station limit", "m-9 0a9 9 0 1 0 18 0a9 9 0 1 0 -18 0"),
    OVER_LIMIT("full", "over it", "m-9 0a9 9 0 1 0 18 0a9 9 0 1 0 -18 0");

    final String style;
    final String legend;
    final String outline;

    Symbol(String style, String legend, String outline) {
      this.style = style;
      this.legend = legend;
      this.outline = outline;
    }
  }

  private final Plan plan;
  private final Markup markup = new Markup();
  private final DoubleSummaryStatistics xs;
  private final DoubleSummaryStatistics ys;
  private final double pixelsPerM;
  private final double panelWidthPx;
  private final double panelHeightPx;
  private final int maxHopCount;
  private final int hopsPerColor;

  private PlanMap(Plan plan) {
    this.plan = plan;
    xs = plan.planned().getRadios().stream().mapToDouble(Device::xM).summaryStatistics();
    ys = plan.planned().getRadios().stream().mapToDouble(Device::yM).summaryStatistics();
    double widthM = xs.getMax() - xs.getMin();
    double heightM = ys.getMax() - ys.getMin();
    pixelsPerM = Math.min(MAX_PIXELS_PER_M, MAX_PANEL_PX / Math.max(widthM, heightM));
    panelWidthPx = Math.max(MIN_PANEL_WIDTH_PX, widthM * pixelsPerM + 2 * PADDING_PX);
    panelHeightPx = heightM * pixelsPerM + 2 * PADDING_PX;
    maxHopCount = Math.max(plan.current().getHopQuantile(1), plan.planned().getHopQuantile(1));
    hopsPerColor = Math.max(0, maxHopCount - 1) / HOP_COLORS.size() + 1;
  }

  /** Returns the document for a plan that has at least one radio. */
  public static String renderSvg(Plan plan) {
    PlanMap map = new PlanMap(plan);
    map.renderDocument();
    return map.markup.toString();
  }

  private void renderDocument() {
    List<Integer> levels =
        plan.planned().getRadios().stream()
            .map(radio -> radio.elevation().level())
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    int columnCount = plan.suggestions().isEmpty() ? 1 : 2;
    double widthPx =
        Math.max(LEGEND_WIDTH_PX, columnCount * (panelWidthPx + PADDING_PX) + PADDING_PX);
    double heightPx = LEGEND_HEIGHT_PX + levels.size() * (TITLE_PX + panelHeightPx) + PADDING_PX;
    markup.append(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"%1$.0f\" height=\"%2$.0f\" viewBox=\"0 0 %1$.0f %2$.0f\">"
            + "<title>Radio coverage</title><style>%3$s</style><rect width=\"100%%\" height=\"100%%\" fill=\"#fff\"/>%n",
        widthPx, heightPx, STYLE);
    renderLegend();
    double topPx = LEGEND_HEIGHT_PX + TITLE_PX;
    for (int level : levels) {
      renderPanel(plan.current(), level, "now", PADDING_PX, topPx);
      if (columnCount == 2) {
        renderPanel(plan.planned(), level, "with the sites", 2 * PADDING_PX + panelWidthPx, topPx);
      }
      topPx += TITLE_PX + panelHeightPx;
    }
    markup.append("</svg>%n");
  }

  private void renderLegend() {
    renderText("", PADDING_PX, 24, "Hops to command");
    for (int first = 1; first <= maxHopCount; first += hopsPerColor) {
      int colorIndex = (first - 1) / hopsPerColor;
      double xPx = 160 + 80 * colorIndex;
      markup.append("<circle cx=\"%.0f\" cy=\"20\" r=\"5\" fill=\"%s\"/>", xPx, getHopColor(first));
      renderText(
          "",
          xPx + 10,
          24,
          hopsPerColor == 1 ? String.valueOf(first) : first + "-" + (first + hopsPerColor - 1));
    }
    double xPx = PADDING_PX + 8;
    double yPx = 44;
    for (Symbol symbol : Symbol.values()) {
      if (symbol == Symbol.NEAR_LIMIT) {
        xPx = PADDING_PX + 8;
        yPx += 24;
      }
      renderSymbol(symbol, xPx, yPx);
      renderText("", xPx + 14, yPx + 4, symbol.legend);
      xPx += 44 + 7 * symbol.legend.length();
    }
    double scaleM = Math.pow(10, Math.floor(Math.log10(200 / pixelsPerM)));
    markup.append(
        "<path class=\"scale\" d=\"M%.0f %.0fv5h%.1fv-5\"/>", xPx, yPx - 2, scaleM * pixelsPerM);
    renderText("", xPx + scaleM * pixelsPerM + 8, yPx + 4, Math.round(scaleM) + " m");
  }

  private void renderPanel(Survey survey, int level, String caption, double leftPx, double topPx) {
    renderText("title", leftPx, topPx - 8, "Level " + level + ", " + caption);
    markup.append(
        "<svg x=\"%.0f\" y=\"%.0f\" width=\"%.0f\" height=\"%.0f\"><rect class=\"panel\" width=\"100%%\" height=\"100%%\"/>%n",
        leftPx, topPx, panelWidthPx, panelHeightPx);
    List<Device> radios =
        survey.getRadios().stream()
            .filter(radio -> radio.elevation().level() == level)
            .sorted(Comparator.comparing(Device::role))
            .toList();
    radios.stream()
        .filter(survey::isNearStationLimit)
        .forEach(radio -> renderSymbol(Symbol.NEAR_LIMIT, radio));
    radios.stream()
        .filter(survey::isOverStationLimit)
        .forEach(radio -> renderSymbol(Symbol.OVER_LIMIT, radio));
    renderLinks(survey.getGraph(), level);
    for (Wall wall : plan.options().budget().walls()) {
      if (Objects.requireNonNullElse(wall.level(), level) == level) {
        renderLine("wall", new Point(wall.x1M(), wall.y1M()), new Point(wall.x2M(), wall.y2M()));
      }
    }
    Map<Device, Integer> cutOffCounts =
        survey.getCutVertices().stream()
            .collect(Collectors.toMap(Survey.CutVertex::device, Survey.CutVertex::guardCount));
    radios.forEach(radio -> renderRadio(survey, radio, cutOffCounts.getOrDefault(radio, 0)));
    renderLabels(
        radios.stream()
            .filter(radio -> radio.role().isFixedRadio() || cutOffCounts.containsKey(radio))
            .toList());
    markup.append("</svg>%n");
  }

  /** Draws the links within {@code level} of the radios that have few. */
  private void renderLinks(MeshGraph graph, int level) {
    for (int radio = 0; radio < graph.getSize(); radio++) {
      Station from = graph.getStation(radio);
      if (from.elevation().level() == level && graph.getLinks(radio).length <= MAX_DRAWN_DEGREE) {
        Arrays.stream(graph.getLinks(radio))
            .mapToObj(graph::getStation)
            .filter(to -> to.elevation().level() == level)
            .forEach(to -> renderLine("link", from.post(), to.post()));
      }
    }
  }

  private void renderRadio(Survey survey, Device radio, int cutOffCount) {
    int hopCount = survey.getHopCount(radio);
    markup.append(
        "<g><title>%s at %s. Hops to command: %s. Stations heard: %d. Guards that its loss cuts off: %d.</title>",
        PlanReport.formatName(radio),
        PlanReport.formatPosition(radio),
        hopCount == HopCounts.UNREACHABLE ? "no path" : hopCount,
        survey.getStationCount(radio),
        cutOffCount);
    if (radio.role() != Role.GUARD) {
      renderSymbol(
          switch (radio.role()) {
            case REPEATER -> Symbol.REPEATER;
            case WIRED_RADIO -> Symbol.WIRED_RADIO;
            default -> Symbol.COMMAND;
          },
          radio);
    } else if (hopCount != HopCounts.UNREACHABLE) {
      markup.append(
          "<circle cx=\"%.1f\" cy=\"%.1f\" r=\"%.1f\" fill=\"%s\"/>",
          projectX(radio.xM()),
          projectY(radio.yM()),
          Math.max(1.5, Math.min(3.5, 1.8 * pixelsPerM)),
          getHopColor(hopCount));
    }
    if (hopCount == HopCounts.UNREACHABLE) {
      renderSymbol(Symbol.ISOLATED, radio);
    } else if (cutOffCount > 0) {
      renderSymbol(Symbol.CUT_VERTEX, radio);
    } else if (survey.isBehindCutVertex(radio)) {
      renderSymbol(Symbol.DEPENDENT, radio);
    }
    markup.append("</g>%n");
  }

  /** Writes each ID above or below its radio, unless both positions would overprint another. */
  private void renderLabels(List<Device> radios) {
    List<Point> labels = new ArrayList<>();
    for (Device radio : radios) {
      String text = String.valueOf(radio.id());
      double widthPx = 7 * text.length();
      Stream.of(-11, 20)
          .map(
              offsetPx ->
                  new Point(projectX(radio.xM()) - widthPx / 2, projectY(radio.yM()) + offsetPx))
          .filter(
              label ->
                  labels.stream()
                      .noneMatch(
                          other ->
                              Math.abs(other.xM() - label.xM()) < widthPx + 4
                                  && Math.abs(other.yM() - label.yM()) < 12))
          .findFirst()
          .ifPresent(
              label -> {
                labels.add(label);
                renderText("label", label.xM(), label.yM(), text);
              });
    }
  }

  private void renderSymbol(Symbol symbol, Device radio) {
    renderSymbol(symbol, projectX(radio.xM()), projectY(radio.yM()));
  }

  private void renderSymbol(Symbol symbol, double xPx, double yPx) {
    markup.append(
        "<path class=\"%s\" d=\"M%.1f %.1f%s\"/>", symbol.style, xPx, yPx, symbol.outline);
  }

  private void renderLine(String style, Point from, Point to) {
    markup.append(
        "<path class=\"%s\" d=\"M%.1f %.1fL%.1f %.1f\"/>",
        style, projectX(from.xM()), projectY(from.yM()), projectX(to.xM()), projectY(to.yM()));
  }

  private void renderText(String style, double xPx, double yPx, String text) {
    markup.append("<text class=\"%s\" x=\"%.0f\" y=\"%.0f\">%s</text>%n", style, xPx, yPx, text);
  }

  private String getHopColor(int hopCount) {
    return HOP_COLORS.get((hopCount - 1) / hopsPerColor);
  }

  private double projectX(double xM) {
    return PADDING_PX + (xM - xs.getMin()) * pixelsPerM;
  }

  private double projectY(double yM) {
    return PADDING_PX + (ys.getMax() - yM) * pixelsPerM;
  }
}
