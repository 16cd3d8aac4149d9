package org.guardmesh.lab.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.node.input.Markup;

/** An SVG chart of up to three lines on linear axes that start at zero. */
final class LineChart {
  private static final int LEFT = 44;
  private static final int TOP = 10;
  private static final int WIDTH = 440;
  private static final int HEIGHT = 170;
  private static final int TICK_COUNT = 5;

  private final List<Line> lines = new ArrayList<>();

  /** A line's legend and points. Points with an infinite x are not drawn. */
  record Line(String label, double[] xs, double[] ys) {}

  void addLine(Line line) {
    lines.add(line);
  }

  /** Renders the chart, unless it has no lines. */
  void render(Markup markup, String title, String xLabel, String yLabel) {
    if (lines.isEmpty()) {
      return;
    }
    double maxX = findAxisEnd(lines.stream().map(Line::xs).toList());
    double maxY = findAxisEnd(lines.stream().map(Line::ys).toList());
    markup.append("<figure><h3>%s</h3><svg viewBox=\"0 0 505 220\" role=\"img\">", title);
    for (int tick = 0; tick <= TICK_COUNT; tick++) {
      int x = LEFT + WIDTH * tick / TICK_COUNT;
      int y = TOP + HEIGHT - HEIGHT * tick / TICK_COUNT;
      markup.append(
          "<path class=\"grid\" d=\"M%d %dv%dM%d %dh%d\"/>", x, TOP, HEIGHT, LEFT, y, WIDTH);
      appendLabel(
          markup, x, TOP + HEIGHT + 15, "middle", Figures.formatValue(maxX * tick / TICK_COUNT));
      appendLabel(markup, LEFT - 5, y + 4, "end", Figures.formatValue(maxY * tick / TICK_COUNT));
    }
    appendLabel(markup, LEFT + WIDTH / 2, TOP + HEIGHT + 33, "middle", xLabel);
    markup.append("<g transform=\"rotate(-90)\">");
    appendLabel(markup, -TOP - HEIGHT / 2, 10, "middle", yLabel);
    markup.append("</g>");
    for (int index = 0; index < lines.size(); index++) {
      Line line = lines.get(index);
      markup.append("<polyline class=\"series%d\" points=\"", index);
      for (int point = 0; point < line.xs.length && Double.isFinite(line.xs[point]); point++) {
        markup.append(
            "%.1f,%.1f ",
            LEFT + WIDTH * line.xs[point] / maxX, TOP + HEIGHT * (1 - line.ys[point] / maxY));
      }
      markup.append("\"/>");
    }
    markup.append("</svg><figcaption>");
    for (int index = 0; index < lines.size(); index++) {
      markup.append("<div><b class=\"series%d\">━</b> %s</div>", index, lines.get(index).label);
    }
    markup.append("</figcaption></figure>%n");
  }

  private static void appendLabel(Markup markup, int x, int y, String anchor, String text) {
    markup.append("<text x=\"%d\" y=\"%d\" text-anchor=\"%s\">%s</text>", x, y, anchor, text);
  }

  /** Returns the least axis end that covers the finite values with round ticks. */
  private static double findAxisEnd(List<double[]> values) {
    double max =
        values.stream().flatMapToDouble(Arrays::stream).filter(Double::isFinite).max().orElse(0);
    double step = Math.max(max, 1) / TICK_COUNT;
    double magnitude = Math.pow(10, Math.floor(Math.log10(step)));
    return Math.ceil(step / magnitude) * magnitude * TICK_COUNT;
  }
}
