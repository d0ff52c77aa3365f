package dev.lockstep.postgres.change.inplace;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Samples the transactions that use a table, to predict whether an ACCESS EXCLUSIVE lock would be
 * granted within {@link #STATEMENT_GRACE}. Not thread-safe.
 */
final class ReaderMonitor {
  /** How long the swap, and therefore every writer, waits for a running query. */
  static final Duration STATEMENT_GRACE = Duration.ofMillis(500);

  /** A client that ran one long query is likely to run another. */
  private static final Duration COOLDOWN = Duration.ofSeconds(2);

  private static final String QUERY_HOLDERS =
      """
      SELECT DISTINCT virtualtransaction, coalesce(l.pid, 0)
      FROM pg_locks l LEFT JOIN pg_stat_get_activity(NULL) a ON a.pid = l.pid
      WHERE granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND relation IN (SELECT ?::regclass::oid UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = ?::regclass)
        AND backend_type IS DISTINCT FROM 'autovacuum worker'
        AND application_name IS DISTINCT FROM current_setting('application_name')
      """;

  private record Holder(String transactionId, int pid) {}

  private final TableLayout layout;
  private final Map<Holder, Long> firstSeenNanos = new HashMap<>();

  /** The holders in the first sample that have not ended; their age is unknown. */
  private @Nullable Set<Holder> initialHolders;

  private long cooldownEndNanos = System.nanoTime();
  private List<Integer> blockingPids = List.of();

  ReaderMonitor(TableLayout layout) {
    this.layout = layout;
  }

  /** Takes a sample, and describes the transactions that the vote must wait for. */
  Optional<String> findWait(Connection connection) throws SQLException {
    Set<Holder> holders =
        new HashSet<>(
            Jdbc.queryList(
                connection,
                QUERY_HOLDERS,
                row -> new Holder(row.getString(1), row.getInt(2)),
                layout.getLiveTable(),
                layout.getLiveTable()));
    long nowNanos = System.nanoTime();
    firstSeenNanos.keySet().retainAll(holders);
    holders.forEach(holder -> firstSeenNanos.putIfAbsent(holder, nowNanos));
    if (initialHolders == null) {
      initialHolders = new HashSet<>(holders);
    }
    initialHolders.retainAll(holders);
    List<Holder> longHolders =
        firstSeenNanos.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() > STATEMENT_GRACE.toNanos())
            .map(Map.Entry::getKey)
            .toList();
    if (!longHolders.isEmpty()) {
      cooldownEndNanos = nowNanos + COOLDOWN.toNanos();
      blockingPids = listPids(longHolders);
    } else if (nowNanos - cooldownEndNanos >= 0) {
      blockingPids = listPids(initialHolders);
    }
    return blockingPids.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "long transactions on \"%s\" to end (backend pids %s)"
                .formatted(layout.tableName(), blockingPids));
  }

  private static List<Integer> listPids(Collection<Holder> holders) {
    return holders.stream().map(Holder::pid).sorted().limit(5).toList();
  }
}
