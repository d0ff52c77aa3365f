package dev.lockstep.postgres.change.repack;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.capture.CaptureLifecycle;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.shadow.ShadowIntegrity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Replaces one live partition with its mirrored copy, under the same parent. PostgreSQL's lock
 * alone excludes the clients: their statements stay valid, so no gate closes.
 */
record PartitionSwap(TableLayout layout, String name) {
  /** Lets the swap's ATTACH PARTITION skip its scan. The copy must still be empty. */
  void addBoundConstraint(Connection connection) throws SQLException {
    String condition =
        Jdbc.queryOne(
            connection,
            "SELECT coalesce(pg_get_partition_constraintdef(?::regclass), 'true')",
            row -> row.getString(1),
            layout.qualifyLive(name));
    VerbatimSql.executeAll(
        connection,
        List.of(
            "ALTER TABLE %s ADD CONSTRAINT %s CHECK (%s)"
                .formatted(layout.qualifyShadow(name), getBoundConstraint(), condition)));
  }

  /** Waits for the open transactions on the table, and commits the stage SWAPPED with the swap. */
  void swapPartition(ChangeConnections connections, WriterLocks locks, RepackQueue queue)
      throws SQLException, InterruptedException {
    TransactionHook hook = queue::lockQueue;
    List<String> statements = new ArrayList<>();
    locks.runTransaction(
        new WriterLocks.LockedTransaction(
            layout.getLiveTable(),
            "ACCESS EXCLUSIVE",
            ChangeConnections.Durability.LOCAL,
            // The lock displaces an autovacuum of the copy before any client waits.
            hook.andThen(
                connection -> WriterLocks.lockDefinition(connection, layout.getShadowTable())),
            connection -> {
              statements.clear();
              statements.addAll(buildStatements(connection));
            },
            connection -> {
              queue.checkNotClosed(connection, name);
              Checkpoints checkpoints = new Checkpoints(layout);
              checkpoints.advanceStage(connection, Set.of(Stage.PREPARED), Stage.SWAPPED);
              new ShadowIntegrity(layout).lockAndCheckShadow(connection);
              connections.runInTransaction(
                  ChangeConnections.Durability.ASYNCHRONOUS, this::acquirePredicateLock);
              Jdbc.execute(connection, "LOCK TABLE " + layout.getShadowTable());
              new CaptureLifecycle(layout, checkpoints).retireCapture(connection);
              VerbatimSql.executeAll(connection, statements);
            }),
        LockPolicy.WAIT);
  }

  /**
   * The predicate locks of committed SERIALIZABLE readers stay on the replaced partition. This
   * transaction begins after all of them and locks the whole copy, so PostgreSQL finds the same
   * conflicts with a SERIALIZABLE writer that spans the swap.
   */
  private void acquirePredicateLock(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        """
        SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; %s; SET LOCAL enable_seqscan = on;
        SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off; SELECT FROM ONLY %s LIMIT 1
        """
            .formatted(WriterLocks.SET_SHORT_LOCK_TIMEOUT, layout.qualifyShadow(name)));
  }

  private List<String> buildStatements(Connection connection) throws SQLException {
    String live = layout.qualifyLive(name);
    String copy = layout.qualifyShadow(name);
    String temporaryName = layout.getTemporaryName("partition");
    String retired = quoteIdentifier(layout.retiredNamespace());
    String bound =
        Jdbc.queryOne(
            connection,
            "SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid = ?::regclass",
            row -> row.getString(1),
            live);
    List<String> statements = new ArrayList<>();
    // Existing rows may violate a NOT VALID constraint, so the copy has none until now.
    for (CheckConstraint constraint :
        CheckConstraint.readConstraints(connection, layout.getLiveTable())) {
      if (!constraint.validated()
          && List.of(layout.tableName(), name).contains(constraint.tableName())) {
        statements.addAll(constraint.buildAddStatements(layout.shadowNamespace()));
      }
    }
    statements.addAll(
        List.of(
            "ALTER TABLE %s DETACH PARTITION %s".formatted(layout.getShadowTable(), copy),
            "ALTER TABLE %s DETACH PARTITION %s".formatted(layout.getLiveTable(), live),
            "CREATE SCHEMA " + retired,
            "ALTER TABLE %s SET SCHEMA %s".formatted(live, retired),
            // SET SCHEMA fails if the truncated name of the array type is in use; RENAME selects
            // another.
            "ALTER TABLE %s RENAME TO %s".formatted(copy, quoteIdentifier(temporaryName)),
            "ALTER TABLE %s SET SCHEMA %s"
                .formatted(
                    layout.qualifyShadow(temporaryName), quoteIdentifier(layout.liveNamespace())),
            "ALTER TABLE %s RENAME TO %s"
                .formatted(layout.qualifyLive(temporaryName), quoteIdentifier(name)),
            "ALTER TABLE %s ATTACH PARTITION %s %s".formatted(layout.getLiveTable(), live, bound),
            "ALTER TABLE %s DROP CONSTRAINT %s".formatted(live, getBoundConstraint())));
    return statements;
  }

  private String getBoundConstraint() {
    return quoteIdentifier(layout.getTemporaryName("live_bound"));
  }
}
