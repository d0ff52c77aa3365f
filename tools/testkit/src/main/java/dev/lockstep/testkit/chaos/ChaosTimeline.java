package dev.lockstep.testkit.chaos;

import dev.lockstep.bench.load.LatencyChart;
import dev.lockstep.bench.load.LatencyLog;
import dev.lockstep.testkit.history.ChangeReply;
import dev.lockstep.testkit.history.Fault;
import dev.lockstep.testkit.history.History;
import dev.lockstep.testkit.history.Interval;
import dev.lockstep.testkit.history.Operation;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Draws the faults and changes of a history above its write latency. */
public record ChaosTimeline(History history) {
  private static final List<String> LANES =
      List.of("gateway", "coordinator", "metadata", "shard", "changes");
  private static final int LANE_HEIGHT = 22;
  private static final int TOP = 30;

  private enum Color {
    KILL("#d55e00"),
    PAUSE("#e69f00"),
    ISOLATE("#cc79a7"),
    DISK("#000000"),
    STARVE("#56b4e9"),
    COMMITTED("#009e73"),
    ABORTED("#999999"),
    VOTING("#0072b2");

    final String code;

    Color(String code) {
      this.code = code;
    }
  }

  public String renderSvg() {
    int chartTop = TOP + LANES.size() * LANE_HEIGHT;
    StringBuilder lanes = new StringBuilder();
    for (String lane : LANES) {
      lanes.append("<text x='2' y='%s'>%s</text>\n".formatted(getTop(lane) + 13, lane));
    }
    int legendX = LatencyChart.LEFT;
    for (Color color : Color.values()) {
      lanes.append(
          "<text x='%s' y='18' fill='%s'>&#9632; %s</text>\n"
              .formatted(legendX, color.code, color.name().toLowerCase(Locale.ROOT)));
      legendX += 90;
    }
    history.faults().forEach(fault -> lanes.append(drawFault(fault)));
    history.groupReplies().values().forEach(replies -> lanes.append(drawChange(replies)));
    return """
    <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1000 %s' font-size='11' font-family='sans-serif'>
    <rect width='100%%' height='100%%' fill='white'/>
    %s<svg y='%s' width='1000' height='430'>%s</svg></svg>
    """
        .formatted(chartTop + 430, lanes, chartTop, drawLatency());
  }

  private String drawFault(Fault fault) {
    Color color =
        Stream.of(Color.values())
            .filter(candidate -> fault.kind().contains(candidate.name()))
            .findFirst()
            .orElseThrow();
    return drawBar(fault.role(), fault.interval(), color, fault.kind() + " " + fault.nodes());
  }

  private String drawChange(List<ChangeReply> replies) {
    ChangeReply outcome =
        replies.stream().filter(ChangeReply::isFinal).findFirst().orElse(replies.getLast());
    long endNanos = outcome.interval().endNanos();
    String title =
        "%s %s %s"
            .formatted(ChangeReply.formatId(outcome.number()), outcome.scenario(), outcome.state());
    Color color = outcome.state() == ChangeReply.State.COMMITTED ? Color.COMMITTED : Color.ABORTED;
    return drawBar(
            "changes",
            new Interval(replies.getFirst().interval().startNanos(), endNanos),
            color,
            title)
        + replies.stream()
            .filter(reply -> reply.voting() && !reply.isFinal())
            .findFirst()
            .map(
                reply ->
                    drawBar(
                        "changes",
                        new Interval(reply.interval().endNanos(), endNanos),
                        Color.VOTING,
                        title))
            .orElse("");
  }

  private String drawBar(String lane, Interval interval, Color color, String title) {
    double left = getX(interval.startNanos());
    return String.format(
        Locale.ROOT,
        "<rect x='%.1f' y='%d' width='%.1f' height='18' fill='%s'><title>%s</title></rect>\n",
        left,
        getTop(lane),
        Math.max(0.5, getX(interval.endNanos()) - left - 0.7),
        color.code,
        title);
  }

  /** Start times are rounded to a pixel, which bounds the number of histograms. */
  private String drawLatency() {
    long startNanos = history.interval().startNanos();
    long spanNanos = history.interval().endNanos() - startNanos;
    long pixelNanos = spanNanos / LatencyChart.WIDTH;
    LatencyLog latencies = new LatencyLog();
    for (Operation operation : history.operations()) {
      if (!operation.writes().isEmpty() && operation.kind() != Operation.Kind.TRANSACTION) {
        Interval interval = operation.interval();
        long offsetNanos = (interval.startNanos() - startNanos) / pixelNanos * pixelNanos;
        latencies.recordLatency(
            offsetNanos, offsetNanos + interval.endNanos() - interval.startNanos());
      }
    }
    return new LatencyChart(latencies, 0, spanNanos, List.of()).renderSvg();
  }

  private static int getTop(String lane) {
    return TOP + LANES.indexOf(lane) * LANE_HEIGHT;
  }

  private double getX(long nanos) {
    Interval run = history.interval();
    return LatencyChart.LEFT
        + (double) (nanos - run.startNanos())
            * LatencyChart.WIDTH
            / (run.endNanos() - run.startNanos());
  }
}
