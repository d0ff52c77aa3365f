package dev.lockstep.bench.load;

import dev.lockstep.bench.load.WriteLedger.PartitionSummary;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.Parallel;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Compares a {@link WriteLedger} with the rows in each shard's PostgreSQL. Used once. */
final class LedgerCheck {

  record ShardRows(
      List<Map.Entry<Integer, PartitionSummary>> summaries,
      List<Map.Entry<Event, Long>> revisions,
      List<String> partitionNames) {}

  private final WriteLedger ledger;
  private final Map<Integer, PartitionSummary> summaries = new ConcurrentHashMap<>();
  private final Map<Event, Long> revisions = new ConcurrentHashMap<>();
  private final Set<String> partitionNames = new HashSet<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();

  LedgerCheck(WriteLedger ledger) {
    this.ledger = ledger;
  }

  /** Describes each difference. {@code relation} is the table's qualified name on the shards. */
  List<String> findViolations(ClusterConnection cluster, String relation, int partitionCount)
      throws IOException, InterruptedException {
    return findViolations(
        Parallel.map(
            cluster.config().listMemberIds(),
            shardId -> cluster.readFromPrimary(shardId, primary -> readShard(primary, relation))),
        partitionCount);
  }

  /** A day can have leaves on several shards, but each leaf is on one. */
  List<String> findViolations(List<ShardRows> shards, int partitionCount) {
    for (ShardRows rows : shards) {
      for (String name : rows.partitionNames()) {
        if (!partitionNames.add(name)) {
          violations.add("the partition " + name + " exists twice");
        }
      }
      rows.summaries()
          .forEach(
              entry ->
                  summaries.merge(entry.getKey(), entry.getValue(), PartitionSummary::addRows));
      addRevisions(rows.revisions());
    }
    for (int age = 0; age < partitionCount; age++) {
      PartitionSummary actual = summaries.getOrDefault(age, new PartitionSummary(0, 0));
      if (!actual.equals(ledger.getSummary(age))) {
        violations.add(
            "%s has %s; expected %s".formatted(Event.getDate(age), actual, ledger.getSummary(age)));
      }
    }
    // This adds the rows that have a revision although no client modified them.
    revisions.keySet().forEach(ledger::getBounds);
    ledger
        .getRevisions()
        .forEach(
            (event, bounds) -> {
              // The partition's checksum covers the existence of an unmodified initial row.
              long actual = revisions.getOrDefault(event, event.getInitialRevision());
              if (actual < bounds.minimum().get() || actual > bounds.maximum().get()) {
                violations.add("%s has revision %d; expected %s".formatted(event, actual, bounds));
              }
            });
    return List.copyOf(violations);
  }

  private ShardRows readShard(Connection connection, String relation) throws SQLException {
    return new ShardRows(
        Jdbc.queryList(
            connection,
            "SELECT ?::date - event_date, count(*), sum(event_id # shipment_id) FROM "
                + relation
                + " WHERE event_id > 0 AND event_id <> ALL (?) GROUP BY event_date",
            row -> Map.entry(row.getInt(1), new PartitionSummary(row.getLong(2), row.getLong(3))),
            Event.TODAY,
            ledger.getUnknownEventIds()),
        Jdbc.queryList(
            connection,
            "SELECT ?::date - event_date, event_id, revision FROM "
                + relation
                + " WHERE revision <> 1 OR event_id < 0",
            row -> Map.entry(new Event(row.getInt(1), row.getLong(2)), row.getLong(3)),
            Event.TODAY),
        Jdbc.queryList(
            connection,
            "SELECT relid::text FROM pg_partition_tree(?::regclass) WHERE isleaf",
            row -> row.getString(1),
            relation));
  }

  private void addRevisions(List<Map.Entry<Event, Long>> entries) {
    for (Map.Entry<Event, Long> entry : entries) {
      if (revisions.put(entry.getKey(), entry.getValue()) != null) {
        violations.add("the row " + entry.getKey() + " exists twice");
      }
    }
  }
}
