package dev.lockstep.cli.change;

import static dev.lockstep.cli.change.StatusText.printField;

import dev.lockstep.client.ChangePreview;
import dev.lockstep.client.ChangePreview.NodeDisk;
import dev.lockstep.client.MoveSummary;
import dev.lockstep.core.model.DataCheckProgress;
import dev.lockstep.core.model.ObjectDifference;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The output of {@code alter --dry-run} for one table; {@code nodes} covers all tables. */
record DryRunReport(
    String table,
    Strategy strategy,
    String strategyReason,
    TableSchema resultingSchema,
    List<MoveSummary> moves,
    long rows,
    long bytes,
    long estimatedSeconds,
    List<NodeDisk> nodes,
    List<String> blockers,
    List<ObjectDifference> differences,
    @Nullable DataCheckProgress dataCheck) {
  /** The per-shard rates and the fixed cost that the time estimate assumes. */
  private static final long ASSUMED_ROWS_PER_SECOND = 200_000;

  private static final long ASSUMED_BYTES_PER_SECOND = 50L << 20;
  private static final long FIXED_COST_SECONDS = 3;

  /** The output for several tables, which share the rate limit and the disks of each shard. */
  record Group(
      List<DryRunReport> tables,
      long estimatedSeconds,
      List<NodeDisk> nodes,
      List<String> blockers) {
    static Group of(List<DryRunReport> tables) {
      return new Group(
          tables,
          FIXED_COST_SECONDS
              + tables.stream()
                  .mapToLong(table -> table.estimatedSeconds - FIXED_COST_SECONDS)
                  .sum(),
          tables.getFirst().nodes,
          tables.stream().flatMap(table -> table.blockers.stream()).distinct().toList());
    }
  }

  static DryRunReport of(
      ChangePreview preview,
      long maxRowsPerSecond,
      List<ObjectDifference> differences,
      @Nullable DataCheckProgress dataCheck) {
    List<ShardEstimate> estimates = preview.estimates();
    long rowRate =
        maxRowsPerSecond == 0
            ? ASSUMED_ROWS_PER_SECOND
            : Math.min(maxRowsPerSecond, ASSUMED_ROWS_PER_SECOND);
    long slowestShardSeconds =
        estimates.stream()
            .filter(shard -> shard.extraBytes() > 0)
            .mapToLong(
                shard ->
                    Math.max(
                        shard.rowCount() / rowRate, shard.extraBytes() / ASSUMED_BYTES_PER_SECOND))
            .max()
            .orElse(0);
    return new DryRunReport(
        preview.table().name(),
        preview.plan().strategy(),
        preview.plan().strategyReason(),
        preview.plan().resultingSchema(),
        MoveSummary.listMoves(preview.plan()),
        estimates.stream().mapToLong(ShardEstimate::rowCount).sum(),
        estimates.stream().mapToLong(ShardEstimate::tableBytes).sum(),
        FIXED_COST_SECONDS + slowestShardSeconds,
        preview.nodes(),
        listBlockers(preview),
        differences,
        dataCheck);
  }

  /** Returns whether every node has enough disk space, and no invalid row was found. */
  boolean isSuccessful() {
    return nodes.stream().allMatch(NodeDisk::isSufficient)
        && (dataCheck == null || dataCheck.invalidRows().isEmpty());
  }

  private static List<String> listBlockers(ChangePreview preview) {
    List<String> blockers = new ArrayList<>();
    preview.nodes().stream()
        .filter(node -> !node.isSufficient())
        .forEach(node -> blockers.add(node.describeShortage()));
    preview.unreachableShardIds().forEach(id -> blockers.add("shard " + id + " is unreachable"));
    for (ShardEstimate shard : preview.estimates()) {
      shard.blockers().forEach(text -> blockers.add("shard " + shard.shardId() + ": " + text));
    }
    return blockers;
  }

  static void printText(List<DryRunReport> reports) {
    reports.forEach(DryRunReport::printTable);
    Group group = Group.of(reports);
    for (NodeDisk node : group.nodes()) {
      printField(
          "disk",
          "%s: %s extra, %s reserve, %s free"
              .formatted(
                  node.node(),
                  formatBytes(node.extraBytes()),
                  formatBytes(node.reserveBytes()),
                  formatBytes(node.freeBytes())));
    }
    printField(
        "time", "about " + StatusText.formatSeconds(group.estimatedSeconds()) + " (estimate)");
    group.blockers().forEach(blocker -> printField("blocker", blocker));
    System.out.println("Dry run: nothing was changed.");
  }

  private void printTable() {
    printField("table", table);
    printField("strategy", StatusText.formatStrategy(strategy) + ": " + strategyReason);
    differences.forEach(DryRunReport::printDifference);
    printField("size", String.format(Locale.ROOT, "about %,d rows, %s", rows, formatBytes(bytes)));
    moves.forEach(move -> printField("move", move.formatText()));
    if (dataCheck != null) {
      printField(
          "data",
          String.format(
              Locale.ROOT,
              "%,d rows checked, %d invalid",
              dataCheck.checkedRows(),
              dataCheck.invalidRows().size()));
      StatusText.printInvalidRows(dataCheck.invalidRows());
    }
  }

  private static void printDifference(ObjectDifference difference) {
    String prefix = difference.kind() + " ";
    if (difference.before() == null) {
      printField("add", prefix + difference.after());
    } else if (difference.after() == null) {
      printField("drop", prefix + difference.before());
    } else {
      printField("alter", prefix + difference.before() + " -> " + difference.after());
    }
    printField("  DESTROYS", difference.destroys());
  }

  private static String formatBytes(long byteCount) {
    int exponent = Math.max(1, (63 - Long.numberOfLeadingZeros(byteCount)) / 10);
    return String.format(
        Locale.ROOT,
        "%.1f %ciB",
        byteCount / Math.pow(1024, exponent),
        "KMGTPE".charAt(exponent - 1));
  }
}
