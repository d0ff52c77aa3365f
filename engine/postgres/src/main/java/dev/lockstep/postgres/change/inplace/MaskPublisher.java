package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.model.Intent;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.sql.mask.TableMask;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link TableMask} of one change published for as long as it has early or retained
 * columns, or unique indexes. Its composite type is the durable record from which a new primary
 * publishes it before it serves. Thread-safe.
 */
final class MaskPublisher {
  private static final String QUERY_TABLE =
      """
      SELECT array_agg(relname::text) AS names,
        coalesce(array_agg(relname::text) FILTER (WHERE to_regtype(format('pg_catalog.%I', relname)) IS NOT NULL), '{}') AS built_in_types,
        ARRAY(SELECT format('(%s)::%s', coalesce(pg_get_expr(adbin, adrelid), 'NULL'), format_type(atttypid, atttypmod))
          FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
          WHERE attrelid = parent AND starts_with(attname, ?)) AS hidden_values,
        (SELECT count(*) = 1 FROM pg_index WHERE indrelid = parent AND (indisunique OR indisexclusion)) AS has_one_arbiter,
        EXISTS (SELECT FROM pg_attribute WHERE attrelid = parent AND starts_with(attname, ?)) AS has_retained_columns
      FROM to_regclass(?) parent, pg_partition_tree(parent) JOIN pg_class ON oid = relid GROUP BY parent
      """;

  private final Intent intent;
  private final TableLayout layout;
  private final TableMasks masks;
  private final String typeNamespace;

  /** Includes a partition whose creation has not committed yet. */
  private final Set<String> relationNames = new HashSet<>();

  private @Nullable TableMask mask;

  MaskPublisher(Intent intent, TableLayout layout, TableMasks masks) {
    this.intent = intent;
    this.layout = layout;
    this.masks = masks;
    this.typeNamespace = layout.getTemporaryName("row");
  }

  /** Creates the type unless it exists. {@link #reloadMask} must follow the commit. */
  void createRowType(Connection connection) throws SQLException {
    if (!hasRowType(connection)) {
      Jdbc.execute(
          connection,
          "CREATE SCHEMA %1$s; GRANT USAGE ON SCHEMA %1$s TO PUBLIC; CREATE TYPE %2$s AS (%3$s)"
              .formatted(
                  quoteIdentifier(typeNamespace),
                  getRowType(),
                  ColumnDefinition.readColumns(connection, layout.getLiveTable()).stream()
                      .map(
                          column -> quoteIdentifier(column.name()) + " " + column.getCollatedType())
                      .collect(joining(", "))));
    }
  }

  void dropRowType(Connection connection) throws SQLException {
    Jdbc.execute(
        connection, "DROP SCHEMA IF EXISTS " + quoteIdentifier(typeNamespace) + " CASCADE");
  }

  /** Publishes the mask of the table as {@code connection} sees it, if the type exists. */
  synchronized void reloadMask(Connection connection) throws SQLException {
    if (hasRowType(connection)) {
      mask =
          Jdbc.queryOptional(
                  connection,
                  QUERY_TABLE,
                  row -> readMask(connection, row),
                  layout.getTemporaryName(""),
                  new RetainedObjects(layout).getColumnPrefix(),
                  layout.getLiveTable())
              .orElse(null);
      publishMask();
    }
  }

  /** Must precede the creation of the partition. */
  synchronized void addPartition(String name) {
    relationNames.add(name);
    publishMask();
  }

  /** Must follow the drop of the partition. */
  synchronized void removePartition(String name) {
    relationNames.remove(name);
    publishMask();
  }

  /** Returns whether there was a mask. */
  synchronized boolean removeMask() {
    boolean wasPublished = mask != null;
    mask = null;
    masks.removeEntry(intent.changeId());
    return wasPublished;
  }

  void awaitAdmittedStatements() throws InterruptedException {
    masks.getBarrier().awaitAdmittedStatements(intent.tableId());
  }

  private void publishMask() {
    if (mask != null) {
      masks.putMask(intent, mask.withRelationNames(relationNames), layout.sharesNamespace());
    }
  }

  private TableMask readMask(Connection connection, ResultSet row) throws SQLException {
    List<ColumnDefinition> columns =
        ColumnDefinition.readColumns(connection, layout.getLiveTable());
    relationNames.addAll(VerbatimSql.getStrings(row, "names"));
    int hiddenSeparatorCount = 0;
    for (String value : VerbatimSql.getStrings(row, "hidden_values")) {
      hiddenSeparatorCount +=
          VerbatimSql.queryOne(
              connection,
              "SELECT concat(" + value + ")",
              text -> TableMask.countSeparators(text.getString(1)));
    }
    return new TableMask(
        layout.liveNamespace(),
        layout.getTemporaryName(""),
        true,
        Set.of(),
        Set.copyOf(VerbatimSql.getStrings(row, "built_in_types")),
        ColumnDefinition.selectNames(columns, _ -> true),
        ColumnDefinition.selectNames(columns, column -> !column.isGenerated()),
        hiddenSeparatorCount,
        getRowType(),
        ColumnDefinition.selectNames(
            columns, column -> column.keyRole() != ColumnDefinition.KeyRole.NONE),
        row.getBoolean("has_one_arbiter"),
        row.getBoolean("has_retained_columns"));
  }

  private boolean hasRowType(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT to_regnamespace(?) IS NOT NULL",
        row -> row.getBoolean(1),
        quoteIdentifier(typeNamespace));
  }

  private String getRowType() {
    return qualifyName(typeNamespace, layout.tableName());
  }
}
