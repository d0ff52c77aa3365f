package dev.lockstep.postgres.change.retain;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.ShadowGuard;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.OwnedSequence;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.plan.RowTrigger;
import dev.lockstep.postgres.change.retain.RetentionState.PartitionRecord;
import dev.lockstep.postgres.change.shadow.SequenceTransfer;
import dev.lockstep.sql.key.BoundCodec;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The DDL on the old hierarchy, which is the shadow of the reverse change. Every method runs in the
 * caller's transaction.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record RetainedTables(RetentionState state) {
  private static final String GUARD_BODY =
      """
      BEGIN
        IF pg_catalog.current_setting('application_name') OPERATOR(pg_catalog.<>) %s THEN
          RAISE EXCEPTION 'cannot write to "%%"."%%": it is retained for a revert', TG_TABLE_SCHEMA, TG_TABLE_NAME
            USING ERRCODE = '55006';
        END IF;
        RETURN NULL;
      END
      """;

  private static final String QUERY_UNKNOWN_PARTITION =
      """
      WITH attached AS (
        SELECT inhparent, inhrelid, relname::text FROM pg_inherits JOIN pg_class ON oid = inhrelid),
      recorded AS (
        SELECT name, live_oid AS oid, true AS is_live FROM %1$s WHERE live_oid <> 0
        UNION ALL SELECT name, 0, false FROM %1$s WHERE has_retained_table),
      actual AS (
        SELECT relname, inhrelid::bigint, true FROM attached WHERE inhparent = ?::regclass
        UNION ALL SELECT relname, 0, false FROM attached WHERE inhparent = ?::regclass)
      (TABLE recorded EXCEPT TABLE actual) UNION (TABLE actual EXCEPT TABLE recorded) LIMIT 1
      """;

  /** DISABLE TRIGGER on the parent covers its clones. */
  private static final String QUERY_DISABLE_STATEMENTS =
      """
      SELECT format('ALTER TABLE %s DISABLE TRIGGER %I', relid, tgname)
      FROM pg_partition_tree(?::regclass) JOIN pg_trigger ON tgrelid = relid
      WHERE NOT tgisinternal AND tgparentid = 0 AND NOT starts_with(tgname, ?)
      """;

  void createGuardFunction(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        CaptureTriggers.buildFunction(
            getGuardFunction(),
            "",
            GUARD_BODY.formatted(quoteLiteral(getLayout().workNamespace()))));
  }

  /**
   * Lets the replay write without firing a trigger of the clients or of the retained change, and
   * refuses all other writes.
   */
  void reserveForReplay(Connection connection) throws SQLException {
    TableLayout layout = getLayout();
    Jdbc.execute(
        connection,
        "%s; LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE"
            .formatted(WriterLocks.SET_LONG_LOCK_TIMEOUT, layout.getShadowTable()));
    List<String> statements =
        new ArrayList<>(
            Jdbc.queryList(
                connection,
                QUERY_DISABLE_STATEMENTS,
                row -> row.getString(1),
                layout.getShadowTable(),
                layout.getTemporaryName("")));
    statements.add(buildGuardTrigger(layout.tableName()));
    state.readPartitions(connection).stream()
        .filter(PartitionRecord::hasRetainedTable)
        .forEach(partition -> statements.add(buildGuardTrigger(partition.name())));
    VerbatimSql.executeAll(connection, statements);
  }

  /** Creates the retained table of an empty live partition that the transaction has attached. */
  void addPartition(Connection connection, String name) throws SQLException {
    TableLayout layout = getLayout();
    List<String> statements = new ArrayList<>(List.of(WriterLocks.SET_LONG_LOCK_TIMEOUT));
    statements.addAll(
        RelationDefinition.readRelations(connection, layout, name)
            .getFirst()
            .buildCreateStatements(layout, layout.getShadowTable() + " INCLUDING CONSTRAINTS"));
    for (CheckConstraint constraint :
        CheckConstraint.readConstraints(connection, layout.qualifyLive(name))) {
      if (constraint.name().equals(BoundCodec.LEAF_CONSTRAINT)) {
        statements.addAll(constraint.buildAddStatements(layout.shadowNamespace()));
      }
    }
    statements.add(buildGuardTrigger(name));
    statements.add(RetentionCapture.buildTruncateTrigger(layout, name));
    VerbatimSql.executeAll(connection, statements);
    state.addLocalPartition(connection, name);
  }

  /** Drops the record, the pending rows and the retained table of a partition. */
  Optional<PartitionRecord> dropPartition(Connection connection, String name) throws SQLException {
    Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
    Optional<PartitionRecord> removed = state.removePartition(connection, name);
    if (removed.filter(PartitionRecord::hasRetainedTable).isPresent()) {
      Jdbc.execute(connection, "DROP TABLE " + getLayout().qualifyShadow(name));
    }
    return removed;
  }

  /** Throws 55000 if DDL outside Lockstep has added or removed a live or retained partition. */
  void checkPartitions(Connection connection) throws SQLException {
    Optional<String> name =
        Jdbc.queryOptional(
            connection,
            QUERY_UNKNOWN_PARTITION.formatted(state.getPartitionTable()),
            row -> row.getString(1),
            getLayout().getLiveTable(),
            getLayout().getShadowTable());
    if (name.isPresent()) {
      throw new SQLException(
          "a session outside Lockstep added or removed the live or retained partition "
              + name.get(),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  /** Returns the statements that make the tables fit for clients, before the swap renames them. */
  List<String> buildSwapStatements(Connection connection) throws SQLException {
    TableLayout layout = getLayout();
    List<String> statements = new ArrayList<>();
    statements.add(
        CaptureTriggers.buildFunction(getGuardFunction(), "", CaptureTriggers.EMPTY_BODY));
    for (RowTrigger trigger : RowTrigger.readShadowTriggers(connection, layout)) {
      statements.add(
          "ALTER TABLE %s ENABLE TRIGGER %s"
              .formatted(layout.getShadowTable(), quoteIdentifier(trigger.name())));
    }
    List<OwnedSequence> retainedSequences =
        OwnedSequence.readSequences(connection, layout, layout.getShadowTable());
    ReverseMapping mapping = state.readMapping(connection);
    for (OwnedSequence live :
        OwnedSequence.readSequences(connection, layout, layout.getLiveTable())) {
      for (ReverseMapping.Column column :
          mapping.selectColumns(kept -> live.column().equals(kept.newName()))) {
        if (live.isIdentity()) {
          retainedSequences.stream()
              .filter(retained -> retained.column().equals(column.oldName()))
              .forEach(retained -> statements.addAll(buildIdentityTransfer(live, retained)));
        } else {
          statements.addAll(
              SequenceTransfer.buildSerialTransfer(layout, live.name(), column.oldName()));
        }
      }
    }
    return statements;
  }

  /** The retained change's swap has exhausted the old sequence, and turned its CYCLE off. */
  private List<String> buildIdentityTransfer(OwnedSequence live, OwnedSequence retained) {
    String target = getLayout().qualifyShadow(retained.name());
    List<String> statements =
        new ArrayList<>(
            SequenceTransfer.buildIdentityTransfer(getLayout().qualifyLive(live.name()), target));
    if (!live.options().endsWith("NO CYCLE")) {
      statements.add("ALTER SEQUENCE " + target + " CYCLE");
    }
    return statements;
  }

  private String buildGuardTrigger(String name) {
    return ShadowGuard.buildTrigger(
        getLayout(), getLayout().qualifyShadow(name), getGuardFunction());
  }

  private String getGuardFunction() {
    return getLayout().qualifyWork("guard_retained");
  }

  private TableLayout getLayout() {
    return state.layout();
  }
}
