package dev.piecewise.audit.trial;

import static java.util.stream.Collectors.joining;

import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.trial.Timeline.Point;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Draws throughput and waits over time with the faults marked, on a page that needs no other file.
 */
final class Plot {
  static final int POINTS = 500;

  private static final int LEFT = 64;
  private static final int RIGHT_MARGIN = 70;
  private static final int LEAST_WIDTH = 1_100;
  private static final int WIDTH_FOR_A_FAULT = 18;
  private static final int PANEL_HEIGHT = 200;
  private static final int RATES_TOP = 150;
  private static final int WAITS_TOP = RATES_TOP + PANEL_HEIGHT + 50;
  private static final int BOTTOM = WAITS_TOP + PANEL_HEIGHT;
  private static final double LEAST_WAIT_MS = 0.3;
  private static final double MOST_WAIT_MS = 30_000;

  private static final String BLUE = "#1f6fb4";
  private static final String GREEN = "#2a9d55";
  private static final String RED = "#d1352b";
  private static final String ORANGE = "#e08a00";

  private record Line(String name, String colour, List<Point> points, ToDoubleFunction<Point> of) {}

  private final Report report;
  private final List<Point> history;
  private final List<Point> ledger;
  private final int width;
  private final StringBuilder svg = new StringBuilder();

  Plot(Report report, List<Point> history, List<Point> ledger) {
    this.report = report;
    this.history = history;
    this.ledger = ledger;
    width = Math.max(LEAST_WIDTH, WIDTH_FOR_A_FAULT * report.faults().size());
    report.faults().forEach(this::mark);
    rates();
    waits();
    timeAxis();
  }

  String page() {
    return """
    <!doctype html>
    <meta charset="utf-8">
    <title>Piecewise audit: %s</title>
    <pre>%s</pre>
    <svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">
    %s</svg>
    <pre>%s</pre>
    """
        .formatted(
            report.verdict(),
            escaped(String.join("\n", report.lines())),
            LEFT + width + RIGHT_MARGIN,
            BOTTOM + 60,
            svg,
            escaped(report.faults().stream().map(Event::toString).collect(joining("\n"))));
  }

  private void mark(Event fault) {
    band(fault, RATES_TOP - 26, BOTTOM, "#e9e4f2");
    draw(
        "<text transform='translate(%.1f,%d) rotate(-60)'>%s</text>",
        x(fault.from()) + 6, RATES_TOP - 29, escaped(fault.kind()));
  }

  private void band(Event event, int top, int bottom, String colour) {
    draw(
        "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s'><title>%s</title></rect>",
        x(event.from()),
        top,
        Math.max(1, x(event.to()) - x(event.from())),
        bottom - top,
        colour,
        escaped(event.toString()));
  }

  private void rates() {
    double most =
        Stream.concat(history.stream(), ledger.stream())
            .mapToDouble(Point::answered)
            .max()
            .orElse(0);
    double step = roundStep(Math.max(1, most) / 4);
    double top = step * Math.ceil(Math.max(1, most) / step);
    panel(
        "Operations each second",
        RATES_TOP,
        DoubleStream.iterate(0, at -> at <= top, at -> at + step),
        rate -> rate / top,
        new Line("refused or in doubt", RED, history, Point::failed),
        new Line("answered", BLUE, history, Point::answered),
        new Line("the ledger's", GREEN, ledger, Point::answered));
  }

  private void waits() {
    panel(
        "Waits in milliseconds",
        WAITS_TOP,
        DoubleStream.iterate(1, at -> at <= MOST_WAIT_MS, at -> at * 10),
        wait -> Math.log(wait / LEAST_WAIT_MS) / Math.log(MOST_WAIT_MS / LEAST_WAIT_MS),
        new Line("median", BLUE, history, Point::p50Ms),
        new Line("p99", ORANGE, history, Point::p99Ms),
        new Line("the ledger's longest", GREEN, ledger, Point::longestMs));
  }

  /** The scale takes a value to its share of the height. A line breaks where that has no answer. */
  private void panel(
      String title, int top, DoubleStream rules, DoubleUnaryOperator scale, Line... lines) {
    DoubleUnaryOperator y =
        value -> top + PANEL_HEIGHT * (1 - Math.clamp(scale.applyAsDouble(value), 0, 1));
    rules.forEach(
        value -> {
          double at = y.applyAsDouble(value);
          draw("<path d='M%d %.1f h%d' stroke='#bbb' stroke-width='0.5'/>", LEFT, at, width);
          draw("<text x='%d' y='%.1f' text-anchor='end'>%,.0f</text>", LEFT - 6, at + 4, value);
        });
    draw("<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, top - 9, title);
    int legendAt = LEFT + 60;
    for (Line line : lines) {
      legendAt += 130;
      draw("<text x='%d' y='%d' fill='%s'>%s</text>", legendAt, top - 9, line.colour, line.name);
      var path = new StringBuilder();
      char pen = 'M';
      for (Point point : line.points) {
        double value = line.of.applyAsDouble(point);
        boolean shown = Double.isFinite(scale.applyAsDouble(value));
        if (shown) {
          path.append(format("%c%.1f %.1f", pen, x(point.at()), y.applyAsDouble(value)));
        }
        pen = shown ? 'L' : 'M';
      }
      draw("<path d='%s' fill='none' stroke='%s'/>", path, line.colour);
    }
  }

  private void timeAxis() {
    for (Event change : report.changes()) {
      band(change, BOTTOM + 6, BOTTOM + 16, change.kind().equals("split") ? ORANGE : BLUE);
    }
    double step = roundStep(Math.max(10, report.seconds()) / 12);
    for (int tick = 0; tick * step <= report.seconds(); tick++) {
      double at = tick * step;
      draw("<text x='%.1f' y='%d' text-anchor='middle'>%.0f s</text>", x(at), BOTTOM + 32, at);
    }
    if (!report.changes().isEmpty()) {
      draw(
          "<text x='%d' y='%d'>The strip shows splits (orange) and other changes (blue).</text>",
          LEFT, BOTTOM + 52);
    }
  }

  private double x(double seconds) {
    return LEFT + width * Math.clamp(seconds / report.seconds(), 0, 1);
  }

  /** 1, 2 or 5 times a power of ten. */
  private static double roundStep(double least) {
    double power = Math.pow(10, Math.floor(Math.log10(least)));
    return power * DoubleStream.of(1, 2, 5).filter(f -> f * power >= least).findFirst().orElse(10);
  }

  private void draw(String shape, Object... values) {
    svg.append(format(shape, values)).append('\n');
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
