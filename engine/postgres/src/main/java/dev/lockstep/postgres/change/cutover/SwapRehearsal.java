package dev.lockstep.postgres.change.cutover;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.plan.DependentObject;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.OwnedSequence;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.shadow.PartitionDifference;
import dev.lockstep.postgres.change.shadow.ShadowHierarchy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Runs the statements of a swap on empty clones of the live table, its dependent objects and the
 * shadow, and rolls back. It takes no lock that blocks a reader or a writer.
 */
public record SwapRehearsal(TableLayout layout, ChangePlan plan, ShardEnvironment environment) {
  /** Throws 0A000 if a statement fails. It runs in the caller's transaction. */
  public void rehearseSwap(Connection connection) throws SQLException {
    Checkpoints checkpoints = new Checkpoints(layout);
    List<String> statements = checkpoints.readDefinition(connection).swapStatements();
    List<String> scripts =
        DependentObject.readObjects(connection, layout).stream()
            .map(DependentObject::script)
            .toList();
    if (statements.isEmpty() && scripts.isEmpty()) {
      return;
    }
    Jdbc.execute(connection, "SAVEPOINT swap_rehearsal; " + WriterLocks.SET_LONG_LOCK_TIMEOUT);
    try {
      swapClones(connection, statements, scripts);
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      Jdbc.execute(connection, "ROLLBACK TO swap_rehearsal");
      // The shadow may yet have to follow a partition that a direct client has created or dropped.
      if (layout.sharesNamespace()
          && !PartitionDifference.readDifference(connection, layout).isEmpty()) {
        PartitionDifference.checkFollowed(connection, layout);
      }
      throw createRefusal(layout, failure);
    }
    Jdbc.execute(connection, "ROLLBACK TO swap_rehearsal; RELEASE swap_rehearsal");
  }

  public static SQLException createRefusal(TableLayout layout, SQLException failure) {
    return SqlFailures.createRefusal(
        "the swap of table \"%s\" would fail with SQLSTATE %s: %s"
            .formatted(
                layout.tableName(), failure.getSQLState(), SqlFailures.describeFailure(failure)));
  }

  private void swapClones(Connection connection, List<String> statements, List<String> scripts)
      throws SQLException {
    Jdbc.execute(connection, "LOCK TABLE " + layout.getLiveTable() + " IN ACCESS SHARE MODE");
    TableLayout scratch = layout.withScratchNamespace();
    String namespace = scratch.shadowNamespace();
    String text = String.join(";", statements) + String.join(";", scripts);
    HierarchyDefinition live = readNamedPartitions(connection, scratch, text);
    live.createShadow(connection);
    VerbatimSql.executeAll(connection, DependentClones.buildStatements(live, scripts));
    if (!scripts.isEmpty()) {
      DependentClones.checkCallees(connection, scratch);
    }
    // The stored statements then name the clone. No table is locked.
    Jdbc.execute(
        connection,
        "ALTER SCHEMA %s RENAME TO %s"
            .formatted(
                quoteIdentifier(layout.shadowNamespace()), quoteIdentifier(namespace + "_shadow")));
    new ShadowHierarchy(layout, new Checkpoints(layout))
        .buildEmptyShadow(
            connection,
            readNamedPartitions(connection, layout, text),
            Map.of(layout.tableName(), ""),
            plan,
            environment);
    for (String statement : statements) {
      Jdbc.execute(connection, redirectSequences(statement, live.sequences(), scratch));
    }
    if (layout.sharesNamespace()) {
      new RenameSwap().exchangeTables(connection, layout.withLiveNamespace(namespace));
    }
  }

  /** Omits the partitions that {@code text} does not name, because there can be thousands. */
  private static HierarchyDefinition readNamedPartitions(
      Connection connection, TableLayout layout, String text) throws SQLException {
    Predicate<String> isNamed = name -> text.contains(name.replace("\"", "\"\""));
    List<String> partitionNames =
        Jdbc.queryList(
            connection,
            "SELECT (SELECT relname FROM pg_class WHERE oid = inhrelid) FROM pg_inherits WHERE"
                + " inhparent = ?::regclass",
            row -> row.getString(1),
            layout.getLiveTable());
    if (partitionNames.stream().noneMatch(isNamed)) {
      return HierarchyDefinition.readParent(connection, layout);
    }
    HierarchyDefinition live = HierarchyDefinition.readHierarchy(connection, layout);
    return live.withoutPartitions(
        live.getPartitions().stream()
            .map(RelationDefinition::name)
            .filter(isNamed.negate())
            .toList());
  }

  /** A sequence that was renamed since Begin is not redirected, so its statement fails. */
  private String redirectSequences(
      String statement, List<OwnedSequence> sequences, TableLayout scratch) {
    String redirected = statement;
    for (OwnedSequence sequence : sequences) {
      String liveName = layout.qualifyLive(sequence.name());
      String cloneName = scratch.qualifyShadow(sequence.name());
      redirected =
          redirected
              .replace(liveName, cloneName)
              .replace(quoteLiteral(liveName), quoteLiteral(cloneName));
    }
    return redirected;
  }
}
