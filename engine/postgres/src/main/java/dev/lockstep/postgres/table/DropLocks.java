package dev.lockstep.postgres.table;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.BlockerTerminator;
import dev.lockstep.postgres.change.LockHolder;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The locks that dropping a table or some of its partitions needs on one shard.
 *
 * @param table the quoted, qualified parent table, which the drop of a partition locks too
 * @param partitions quoted and qualified; empty to drop {@code table} itself
 */
public record DropLocks(String table, List<String> partitions) {
  /** The vote has found no long transaction, so one that blocks the drop has begun since. */
  private static final LockPolicy POLICY = LockPolicy.terminateAfter(Duration.ZERO);

  private static final String QUERY_LONG_PREPARED_IDS =
      """
      SELECT virtualtransaction FROM pg_locks JOIN pg_prepared_xacts ON transaction = transactionid
      WHERE pid IS NULL AND prepared < clock_timestamp() - ? * interval '1 ms'
      """;

  /** Returns the transactions for which the drop must wait before it is decided. Locks nothing. */
  public List<LockHolder> readBlockers(Connection connection, boolean cancelsWraparoundVacuum)
      throws SQLException {
    List<LockHolder> blockers =
        new ArrayList<>(
            partitions.isEmpty()
                ? LockHolder.readBlockers(connection, table, "ACCESS EXCLUSIVE")
                : LockHolder.readRelationHolders(connection, List.of(table)));
    // A decided drop stops the builds of its partition, and a change repeats a terminated query.
    blockers.removeIf(
        holder -> holder.belongsToChange() && holder.kind() == LockHolder.Kind.CLIENT);
    if (!partitions.isEmpty()) {
      LockHolder.readRelationHolders(connection, partitions).stream()
          .filter(holder -> !holder.belongsToChange())
          .forEach(blockers::add);
    }
    blockers.removeIf(
        holder ->
            holder.kind() == LockHolder.Kind.AUTOVACUUM
                || (holder.kind() == LockHolder.Kind.WRAPAROUND_VACUUM && cancelsWraparoundVacuum));
    return blockers;
  }

  /**
   * Drops the relations in the transaction of {@code connection}. Clients wait for at most {@link
   * WriterLocks#MAX_TIMEOUT}, in which each blocking transaction ends or is terminated.
   *
   * @param monitorSource opens the connection that terminates them
   * @throws SQLException with state 55P03 if a blocker cannot be terminated
   */
  void dropRelations(Connection connection, ConnectionSource monitorSource) throws SQLException {
    checkBlockersTerminable(connection);
    String relations = partitions.isEmpty() ? table : String.join(", ", partitions);
    // This lock displaces autovacuum, and blocks no client.
    Jdbc.execute(
        connection,
        "%s; LOCK TABLE ONLY %s, %s IN SHARE UPDATE EXCLUSIVE MODE"
            .formatted(WriterLocks.SET_LONG_LOCK_TIMEOUT, table, relations));
    BlockerTerminator.Monitor monitor =
        query -> {
          try (Connection other = monitorSource.openConnection()) {
            // Sessions with the monitor's name are spared, so it must differ from the agent's.
            Jdbc.execute(other, "SET application_name = 'lockstep_drop'");
            query.run(other);
          }
        };
    try (var _ = new BlockerTerminator(connection, table, POLICY, monitor)) {
      Jdbc.execute(
          connection,
          "SET LOCAL lock_timeout = %d; DROP TABLE %s; %s"
              .formatted(
                  WriterLocks.MAX_TIMEOUT.toMillis(),
                  relations,
                  WriterLocks.SET_SHORT_LOCK_TIMEOUT));
    }
  }

  /** A lock request that must time out would only delay the clients that queue behind it. */
  private void checkBlockersTerminable(Connection connection) throws SQLException {
    List<LockHolder> holders =
        LockHolder.readRelationHolders(
            connection, Stream.concat(Stream.of(table), partitions.stream()).toList());
    List<String> longPreparedIds =
        holders.stream().anyMatch(holder -> holder.kind() == LockHolder.Kind.PREPARED)
            ? Jdbc.queryList(
                connection,
                QUERY_LONG_PREPARED_IDS,
                row -> row.getString(1),
                LockPolicy.LONG_TRANSACTION_AGE.toMillis())
            : List.of();
    List<LockHolder> remaining =
        holders.stream()
            .filter(
                holder ->
                    longPreparedIds.contains(holder.transactionId())
                        || (holder.kind() == LockHolder.Kind.SUPERUSER && holder.isLong()))
            .toList();
    if (!remaining.isEmpty()) {
      throw new SQLException(
          "the drop in %s waits for %s".formatted(table, LockHolder.describeHolders(remaining)),
          SqlState.LOCK_NOT_AVAILABLE);
    }
  }
}
