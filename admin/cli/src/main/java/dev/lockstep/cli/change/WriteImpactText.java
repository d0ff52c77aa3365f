package dev.lockstep.cli.change;

import static dev.lockstep.cli.change.StatusText.printField;

import dev.lockstep.dashboard.WriteImpact;
import dev.lockstep.dashboard.WriteSeries.Point;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats a change's effect on the clients' writes for a terminal. */
final class WriteImpactText {
  private static final double MIN_COMPLETE_COVERAGE = 0.95;

  private WriteImpactText() {}

  static void printImpact(WriteImpact impact, boolean isRunning) {
    if (impact.answeredGatewayCount() == 0) {
      printField("write p99", "unknown: no gateway answers");
      return;
    }
    Boolean overBudget = impact.overBudget();
    printField(
        "write p99",
        "%s before, %s during, %s %s; %s %s"
            .formatted(
                formatP99(impact.before()),
                formatP99(impact.during()),
                formatP99(impact.recent()),
                isRunning ? "now" : "after",
                overBudget == null
                    ? "the budget is"
                    : (overBudget ? "OVER" : "within") + " the budget of",
                formatMillis(impact.budgetMillis())));
    Point during = impact.during();
    if (during == null) {
      return;
    }
    if (during.failedCount() > 0 || during.blockedCount() > 0) {
      printField(
          "writes",
          "%d of %d failed during the change, and up to %d at once waited for over 1 s"
              .formatted(during.failedCount(), during.writeCount(), during.blockedCount()));
    }
    if (during.coverage() < MIN_COMPLETE_COVERAGE) {
      printField(
          "writes",
          "the samples cover %d%% of the gateways' time during the change; %d of %d gateways answer"
              .formatted(
                  (int) (100 * during.coverage()),
                  impact.answeredGatewayCount(),
                  impact.gatewayCount()));
    }
  }

  private static String formatP99(@Nullable Point point) {
    if (point == null || point.coverage() == 0 || point.secondCount() == 0) {
      return "unknown";
    }
    return point.p99Millis() == null ? "no writes" : formatMillis(point.p99Millis());
  }

  private static String formatMillis(double millis) {
    return String.format(Locale.ROOT, "%,.1f ms", millis);
  }
}
