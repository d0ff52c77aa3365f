package dev.lockstep.bench.load;

import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** An SVG chart of latency over time, on a logarithmic scale from 0.1 ms to 100 s. */
public record LatencyChart(LatencyLog log, long fromNanos, long toNanos, List<Marker> markers) {
  /** A labelled instant. */
  public record Marker(long nanos, String label) {}

  private record Series(String label, double percentile, String color) {}

  private static final List<Series> SERIES =
      List.of(
          new Series("max", 100, "#d55e00"),
          new Series("p99", 99, "#0072b2"),
          new Series("p50", 50, "#009e73"));
  private static final List<String> DECADES =
      List.of("0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s");
  public static final int LEFT = 70;
  public static final int WIDTH = 900;
  private static final int BOTTOM = 400;
  private static final int DECADE_HEIGHT = 60;

  public String renderSvg() {
    StringBuilder svg =
        new StringBuilder(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1000 430' font-size='12'"
                + " font-family='sans-serif'><rect width='1000' height='430' fill='white'/>\n");
    appendAxes(svg);
    SERIES.forEach(series -> appendSeries(svg, series));
    for (Marker marker : markers) {
      svg.append(
          ("<path d='M%1$s 40V%2$s' stroke='#555' stroke-dasharray='3'/>"
                  + "<text transform='translate(%1$s 42) rotate(90)' y='-3'>%3$s</text>\n")
              .formatted(
                  getX(marker.nanos()),
                  BOTTOM,
                  marker.label().replace("&", "&amp;").replace("<", "&lt;")));
    }
    return svg.append("</svg>\n").toString();
  }

  private void appendAxes(StringBuilder svg) {
    for (int decade = 0; decade < DECADES.size(); decade++) {
      svg.append(
          "<path d='M%1$s %2$sh%3$s' stroke='#ddd'/><text x='15' y='%2$s'>%4$s</text>\n"
              .formatted(LEFT, BOTTOM - decade * DECADE_HEIGHT, WIDTH, DECADES.get(decade)));
    }
    for (int tick = 0; tick <= 10; tick++) {
      svg.append(
          String.format(
              Locale.ROOT,
              "<text x='%d' y='420' text-anchor='middle'>%.1f s</text>\n",
              LEFT + tick * WIDTH / 10,
              (toNanos - fromNanos) / 1e10 * tick));
    }
  }

  private void appendSeries(StringBuilder svg, Series series) {
    long stepNanos = Math.max(LatencyLog.INTERVAL_NANOS, (toNanos - fromNanos) / WIDTH);
    svg.append("<polyline fill='none' stroke='").append(series.color()).append("' points='");
    for (long nanos = fromNanos; nanos < toNanos; nanos += stepNanos) {
      Histogram histogram = log.getHistogram(nanos, nanos + stepNanos - LatencyLog.INTERVAL_NANOS);
      if (histogram.getTotalCount() > 0) {
        double decades = Math.log10(histogram.getValueAtPercentile(series.percentile()) / 100.0);
        long y = Math.round(BOTTOM - DECADE_HEIGHT * Math.clamp(decades, 0, DECADES.size() - 1));
        svg.append(getX(nanos)).append(',').append(y).append(' ');
      }
    }
    svg.append(
        "'/><text x='%s' y='20' fill='%s'>write %s</text>\n"
            .formatted(LEFT + 80 * SERIES.indexOf(series), series.color(), series.label()));
  }

  private long getX(long nanos) {
    return LEFT + (nanos - fromNanos) * WIDTH / (toNanos - fromNanos);
  }
}
