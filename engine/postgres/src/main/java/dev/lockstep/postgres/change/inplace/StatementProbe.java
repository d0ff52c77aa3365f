package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.AlterAction;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Applies statements to the empty copy in the shadow namespace, and observes whether PostgreSQL
 * could apply them to the live table without reading rows. An instance is used by one thread.
 */
final class StatementProbe {
  /** Every rewrite, validation and index build starts a heap scan, even of an empty table. */
  private static final String QUERY_COUNTERS =
      """
      SELECT coalesce(sum(pg_stat_get_xact_numscans(oid)) FILTER (WHERE relkind = 'r'), 0),
        coalesce(sum(relfilenode::bigint) FILTER (WHERE relkind = 'r'), 0),
        coalesce(sum(oid::bigint) FILTER (WHERE relkind = 'S'), 0),
        max(relnatts) FILTER (WHERE relkind = 'p'), array_agg(relname::text) AS names
      FROM pg_class WHERE oid = ANY (ARRAY(
        SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass
          AND refobjid = ?::regnamespace AND classid = 'pg_class'::regclass
        UNION SELECT indexrelid FROM pg_index
          WHERE indrelid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)))))
      """;

  /**
   * Tests whether a stored expression has a function for which a condition fails, or a node type
   * that can run code without naming a function.
   */
  private static final String HAS_UNSAFE_NODE =
      """
      (%1$s::text ~ '[{](?!(VAR|CONST|FUNCEXPR|OPEXPR|SCALARARRAYOPEXPR|BOOLEXPR|NULLTEST|BOOLEANTEST|RELABELTYPE|ARRAY|ARRAYEXPR) )'
       OR EXISTS (SELECT FROM pg_proc WHERE NOT (%2$s) AND oid = ANY (ARRAY(
         SELECT id[1]::oid FROM regexp_matches(%1$s::text, 'funcid ([0-9]+)', 'g') id))))
      """;

  private static final String QUERY_MUTABLE_DEFAULT =
      "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = ?::regclass AND adnum > ?"
          + " AND "
          + HAS_UNSAFE_NODE.formatted("adbin", "provolatile = 'i'");

  /** A leakproof function raises no error that depends on its arguments. */
  private static final String QUERY_INDEX =
      """
      SELECT indexprs IS NOT NULL OR indpred IS NOT NULL AND %s, indkey::text,
        ARRAY(SELECT attname::text FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
              WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refclassid = classid) AS columns
      FROM pg_index WHERE indexrelid = ?::regclass
      """
          .formatted(HAS_UNSAFE_NODE.formatted("indpred", "proleakproof"));

  /** Built-in objects cannot be dropped and have no row in pg_depend. */
  private static final String QUERY_DEPENDENCIES =
      """
      SELECT pg_describe_object(d.refclassid, d.refobjid, 0)
      FROM (SELECT ?::regclass::oid) t(oid), pg_depend d
      WHERE d.deptype = 'n' AND d.refclassid <> 'pg_namespace'::regclass AND d.refobjid <> t.oid
        AND (d.classid, d.objid) IN (
          SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ?::regclass
          UNION SELECT 'pg_class'::regclass::oid, ?::regclass::oid)
      """;

  /** The copy has no dropped columns, but on the live table they count towards the limit. */
  private static final String QUERY_LIVE_COLUMN_COUNT =
      "SELECT max(relnatts) FROM pg_class WHERE oid = ANY (ARRAY(SELECT relid::oid FROM"
          + " pg_partition_tree(?::regclass)))";

  private static final int MAX_COLUMN_COUNT = 1600;

  private record Counters(
      long scanCount,
      long fileNodeSum,
      long sequenceOidSum,
      int columnCount,
      Set<String> relationNames) {}

  private record IndexProperties(boolean canRaiseError, String key, List<String> columns) {}

  private record ColumnIdentity(int number, String name, String type, @Nullable String collation) {}

  private final Connection connection;
  private final TableLayout layout;
  private final List<ColumnIdentity> liveColumns;
  private final Set<String> liveNames;
  private final List<String> liveDependencies;
  private final Set<String> usedNames = new HashSet<>();
  private final Set<String> newIndexKeys = new HashSet<>();
  private Counters counters;

  StatementProbe(Connection connection, TableLayout layout) throws SQLException {
    this.connection = connection;
    this.layout = layout;
    if (!Jdbc.queryOne(connection, "SHOW track_counts", row -> row.getBoolean(1))) {
      throw new CopyRequiredException("track_counts is off, so table scans cannot be detected");
    }
    this.liveColumns = readColumns();
    this.counters = readCounters();
    this.liveNames = counters.relationNames();
    this.liveDependencies = readDependencies();
  }

  /**
   * Applies {@code statement} and returns the indexes that it created.
   *
   * @throws CopyRequiredException if the statement cannot run in place
   */
  List<IndexDefinition> applyStatement(DdlStatement statement) throws SQLException {
    Counters before = counters;
    ClientSearchPath.executeScript(
        connection, layout, statement.redirectTo(layout.shadowNamespace()));
    counters = readCounters();
    usedNames.addAll(counters.relationNames());
    if (statement.kind() != DdlStatement.Kind.CREATE_INDEX) {
      checkCounters(before);
      checkNewColumns(statement, before.columnCount());
      checkDependencies();
      return List.of();
    }
    checkDependencies();
    List<IndexDefinition> indexes =
        IndexDefinition.readIndexes(connection, layout.getShadowTable()).stream()
            .filter(index -> !before.relationNames().contains(index.name()))
            .toList();
    for (IndexDefinition index : indexes) {
      if (index.partitioned()) {
        checkNewIndex(index);
      }
    }
    return indexes;
  }

  /** Throws 42P07 if the DDL uses the name of a relation that the copy does not include. */
  void checkNewNames() throws SQLException {
    Optional<String> conflict =
        Jdbc.queryOptional(
            connection,
            "SELECT relname FROM pg_class WHERE relname = ANY (?::name[]) AND relnamespace ="
                + " ?::regnamespace",
            row -> row.getString(1),
            usedNames.stream().filter(name -> !liveNames.contains(name)).toArray(String[]::new),
            quoteIdentifier(layout.liveNamespace()));
    if (conflict.isPresent()) {
      throw new SQLException(
          "relation \"%s\" already exists".formatted(conflict.get()), SqlState.DUPLICATE_TABLE);
    }
    if (usedNames.stream()
        .anyMatch(Pattern.compile(TableLayout.TEMPORARY_NAME_PATTERN).asPredicate())) {
      throw SqlFailures.createRefusal(
          "names that match " + TableLayout.TEMPORARY_NAME_PATTERN + " are reserved");
    }
  }

  /** The swap runs the statement later, and must then succeed with the same result everywhere. */
  private void checkDependencies() throws SQLException {
    for (String dependency : readDependencies()) {
      if (!liveDependencies.contains(dependency)) {
        throw new CopyRequiredException(
            "the change uses " + dependency + ", which could be dropped before the swap");
      }
    }
  }

  private List<String> readDependencies() throws SQLException {
    String table = layout.getShadowTable();
    return Jdbc.queryList(
        connection, QUERY_DEPENDENCIES, row -> row.getString(1), table, table, table);
  }

  private void checkCounters(Counters before) throws CopyRequiredException {
    if (counters.fileNodeSum() != before.fileNodeSum()) {
      throw new CopyRequiredException("the change rewrites every row");
    }
    if (counters.scanCount() != before.scanCount()) {
      throw new CopyRequiredException(
          "the change reads every row to validate a constraint or rebuild an index");
    }
    if (counters.sequenceOidSum() != before.sequenceOidSum()) {
      throw new CopyRequiredException("the change creates or drops a sequence");
    }
  }

  private void checkNewColumns(DdlStatement statement, int previousColumnCount)
      throws SQLException {
    if (counters.columnCount() == previousColumnCount) {
      return;
    }
    int liveColumnCount =
        Jdbc.queryOne(
            connection, QUERY_LIVE_COLUMN_COUNT, row -> row.getInt(1), layout.getLiveTable());
    if (liveColumnCount + counters.columnCount() - liveColumns.size() > MAX_COLUMN_COUNT) {
      throw new CopyRequiredException(
          "with its dropped columns the table would exceed " + MAX_COLUMN_COUNT + " columns");
    }
    // SET DEFAULT replaces the expression that existing rows received.
    if (statement.actions().stream().anyMatch(AlterAction.ChangeDefault.class::isInstance)) {
      throw new CopyRequiredException("one statement has both ADD COLUMN and SET DEFAULT");
    }
    Optional<String> expression =
        Jdbc.queryOptional(
            connection,
            QUERY_MUTABLE_DEFAULT,
            row -> row.getString(1),
            layout.getShadowTable(),
            previousColumnCount);
    if (expression.isPresent()) {
      throw new CopyRequiredException(
          "the default %s could have a different value on each shard".formatted(expression.get()));
    }
  }

  /** The index is maintained before the change commits, so it must accept the old schema's rows. */
  private void checkNewIndex(IndexDefinition index) throws SQLException {
    IndexProperties properties =
        Jdbc.queryOne(
            connection,
            QUERY_INDEX,
            row ->
                new IndexProperties(
                    row.getBoolean(1), row.getString(2), VerbatimSql.getStrings(row, "columns")),
            layout.qualifyShadow(index.name()));
    if (index.unique() || properties.canRaiseError()) {
      throw new CopyRequiredException(
          "index \"%s\" %s, so it could reject writes before the change commits"
              .formatted(index.name(), index.unique() ? "is unique" : "evaluates an expression"));
    }
    for (ColumnIdentity column : readColumns()) {
      if (properties.columns().contains(column.name()) && !liveColumns.contains(column)) {
        throw new CopyRequiredException(
            "index \"%s\" uses column \"%s\", which the same change adds or alters"
                .formatted(index.name(), column.name()));
      }
    }
    // CREATE INDEX attaches the first partition index on the same columns, whatever its sort order.
    if (!newIndexKeys.add(properties.key())) {
      throw new CopyRequiredException(
          "index \"%s\" has the same columns as another new index".formatted(index.name()));
    }
  }

  private List<ColumnIdentity> readColumns() throws SQLException {
    return ColumnDefinition.readColumns(connection, layout.getShadowTable()).stream()
        .map(
            column ->
                new ColumnIdentity(
                    column.number(), column.name(), column.type(), column.collation()))
        .toList();
  }

  private Counters readCounters() throws SQLException {
    return Jdbc.queryOne(
        connection,
        QUERY_COUNTERS,
        row ->
            new Counters(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                row.getInt(4),
                Set.copyOf(VerbatimSql.getStrings(row, "names"))),
        quoteIdentifier(layout.shadowNamespace()),
        layout.getShadowTable());
  }
}
