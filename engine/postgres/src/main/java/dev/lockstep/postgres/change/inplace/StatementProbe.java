package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.inplace.StatementEffect.NewColumn;
import dev.lockstep.postgres.change.inplace.StatementEffect.NewPartitionIndex;
import dev.lockstep.postgres.change.plan.AlterAction;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.DependencyTable;
import dev.lockstep.postgres.change.plan.EmptyTableDdl;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.PlanConstants;
import dev.lockstep.postgres.definition.DeparsedSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Applies statements to the empty copy in the shadow namespace, and observes whether PostgreSQL
 * could apply them to the live table without reading rows. An instance is used by one thread.
 */
final class StatementProbe {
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
          + HAS_UNSAFE_NODE.formatted(
              "adbin", "provolatile = 'i' AND pronamespace = 'pg_catalog'::regnamespace");

  private static final String QUERY_DOMAIN_DEFAULT =
      """
      SELECT attname FROM pg_attribute JOIN pg_type ON oid = atttypid
      WHERE attrelid = ?::regclass AND attnum > ? AND NOT atthasdef AND typdefault IS NOT NULL
      """;

  /** A leakproof function raises no error that depends on its arguments. */
  private static final String QUERY_INDEX =
      """
      SELECT indexprs IS NOT NULL OR indpred IS NOT NULL AND %s,
        concat_ws(' ', relam, indkey, pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid)),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = indexrelid) AS columns
      FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indexrelid = ?::regclass
      """
          .formatted(HAS_UNSAFE_NODE.formatted("indpred", "proleakproof"));

  /**
   * Built-in objects have no row in pg_depend. The {@link VoteRecord} retains trigger functions.
   */
  private static final String QUERY_DEPENDENCIES =
      """
      SELECT pg_describe_object(d.refclassid, d.refobjid, 0), d.refclassid = 'pg_class'::regclass
      FROM (SELECT ?::regclass::oid) t(oid), pg_depend d
      WHERE d.deptype = 'n' AND d.refclassid <> 'pg_namespace'::regclass AND d.refobjid <> t.oid
        AND NOT (d.classid = 'pg_trigger'::regclass AND d.refobjid IN (SELECT tgfoid FROM pg_trigger WHERE oid = d.objid))
        AND (d.classid, d.objid) IN (
          SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ?::regclass
          UNION SELECT 'pg_class'::regclass::oid, ?::regclass::oid)
      """;

  /** The copy has no dropped columns, but on the live table they count towards the limit. */
  private static final String QUERY_LIVE_COLUMN_COUNT =
      """
      SELECT max(relnatts - (SELECT count(*) FROM pg_attribute WHERE attrelid = oid AND starts_with(attname, ?)))
      FROM pg_class WHERE oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)))
      """;

  private static final String QUERY_NOT_NULL_NAME =
      "SELECT conname FROM pg_constraint WHERE conrelid = ?::regclass AND contype = 'n' AND"
          + " conkey[1] = ?";

  private static final int MAX_COLUMN_COUNT = 1600;

  private record IndexProperties(boolean canRaiseError, String key, List<String> columns) {}

  private record Dependency(String description, boolean isRelation) {}

  private final Connection connection;
  private final TableLayout layout;
  private final PlanConstants constants;
  private final Map<String, Long> partitionOids;
  private final EarlyColumnNames earlyNames;
  private final CopyCounters initialCounters;
  private final List<Dependency> liveDependencies;
  private final Set<Dependency> newDependencies = new HashSet<>();
  private final Set<String> usedNames = new HashSet<>();
  private final Set<String> newIndexKeys = new HashSet<>();
  private final List<String> enforcedRules = new ArrayList<>();
  private CopyCounters counters;
  private List<ColumnDefinition> columns;
  private List<CheckConstraint> constraints;

  /** {@code partitionOids} has the oid of each live partition, by name. */
  StatementProbe(
      Connection connection,
      TableLayout layout,
      PlanConstants constants,
      Map<String, Long> partitionOids)
      throws SQLException {
    this.connection = connection;
    this.layout = layout;
    this.constants = constants;
    this.partitionOids = partitionOids;
    if (!Jdbc.queryOne(connection, "SHOW track_counts", row -> row.getBoolean(1))) {
      throw new CopyRequiredException("track_counts is off, so table scans cannot be detected");
    }
    this.columns = ColumnDefinition.readColumns(connection, layout.getShadowTable());
    this.constraints = readConstraints();
    this.earlyNames = new EarlyColumnNames(connection, layout, columns);
    this.counters = CopyCounters.readCounters(connection, layout);
    this.initialCounters = counters;
    this.liveDependencies = readDependencies();
  }

  /**
   * Applies {@code statement}, which has the position {@code statementIndex} in its change.
   *
   * @throws CopyRequiredException if the statement cannot run in place
   */
  StatementEffect applyStatement(DdlStatement statement, int statementIndex) throws SQLException {
    CopyCounters before = counters;
    List<ColumnDefinition> previousColumns = columns;
    List<CheckConstraint> previousConstraints = constraints;
    ClientSearchPath.executeScript(
        connection, layout, EmptyTableDdl.buildScript(statement, layout.shadowNamespace()));
    counters = CopyCounters.readCounters(connection, layout);
    columns = ColumnDefinition.readColumns(connection, layout.getShadowTable());
    constraints = readConstraints();
    earlyNames.recordColumns(columns);
    usedNames.addAll(counters.relationNames());
    checkCounters(statement, before);
    checkDependencies();

    boolean readsRows = counters.scanCount() != before.scanCount();
    List<IndexDefinition> indexes = readsRows ? readNewIndexes(before) : List.of();
    boolean hasMutableDefault =
        counters.columnCount() > before.columnCount()
            && hasMutableDefault(statement, before.columnCount());
    checkDomainDefaults(before.columnCount());
    List<NewColumn> newColumns = new ArrayList<>();
    for (ColumnDefinition column : columns) {
      if (column.number() > before.columnCount()) {
        newColumns.add(describeNewColumn(column, statementIndex, hasMutableDefault));
      }
    }
    return new StatementEffect(
        statement,
        newColumns,
        readsRows ? deriveChecks(previousColumns, previousConstraints) : List.of(),
        constraints.stream()
            .filter(check -> !check.validated() && !previousConstraints.contains(check))
            .toList(),
        indexes.stream().filter(IndexDefinition::partitioned).toList(),
        derivePartitionIndexes(indexes, before, statementIndex),
        readsRows,
        hasMutableDefault);
  }

  /** Describes the constraints and indexes that can refuse a write before the change commits. */
  List<String> getEnforcedRules() {
    return List.copyOf(enforcedRules);
  }

  /** Throws 42P07 if the DDL uses the name of a relation that the copy does not include. */
  void checkNewNames() throws SQLException {
    Optional<String> conflict =
        Jdbc.queryOptional(
            connection,
            "SELECT relname FROM pg_class WHERE relname = ANY (?::name[]) AND relnamespace ="
                + " ?::regnamespace",
            row -> row.getString(1),
            usedNames.stream()
                .filter(name -> !initialCounters.relationNames().contains(name))
                .toArray(String[]::new),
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

  /** Returns whether the statements use a user-defined object that the live table does not. */
  boolean hasNewDependencies() {
    return !newDependencies.isEmpty();
  }

  /** A {@link DependencyTable} protects only the final dependencies, and no relation among them. */
  private void checkDependencies() throws SQLException {
    List<Dependency> dependencies = readDependencies();
    newDependencies.addAll(dependencies);
    liveDependencies.forEach(newDependencies::remove);
    for (Dependency dependency : newDependencies) {
      if (dependency.isRelation() || !dependencies.contains(dependency)) {
        throw new CopyRequiredException(
            "the change uses "
                + dependency.description()
                + ", which could be dropped before the swap");
      }
    }
  }

  private List<Dependency> readDependencies() throws SQLException {
    String table = layout.getShadowTable();
    return Jdbc.queryList(
        connection,
        QUERY_DEPENDENCIES,
        row -> new Dependency(row.getString(1), row.getBoolean(2)),
        table,
        table,
        table);
  }

  private void checkCounters(DdlStatement statement, CopyCounters before) throws SQLException {
    if (counters.fileNodeSum() != before.fileNodeSum()) {
      throw new CopyRequiredException("the change rewrites every row");
    }
    boolean altersValues =
        statement.actions().stream()
            .anyMatch(
                action ->
                    action instanceof AlterAction.ChangeType
                        || action instanceof AlterAction.ChangeExpression);
    if (altersValues && counters.scanCount() != before.scanCount()) {
      throw new CopyRequiredException(CopyCounters.SCAN_REASON);
    }
    if (counters.sequenceOidSum() != before.sequenceOidSum()) {
      throw new CopyRequiredException("the change creates or drops a sequence");
    }
    if (counters.columnCount() > before.columnCount()
        && Jdbc.queryOne(
                    connection,
                    QUERY_LIVE_COLUMN_COUNT,
                    row -> row.getInt(1),
                    layout.getEarlyName(""),
                    layout.getLiveTable())
                + counters.columnCount()
                - initialCounters.columnCount()
            > MAX_COLUMN_COUNT) {
      throw new CopyRequiredException(
          "with its dropped columns the table would exceed " + MAX_COLUMN_COUNT + " columns");
    }
  }

  /** Each shard would evaluate the default of a domain by itself. */
  private void checkDomainDefaults(int previousColumnCount) throws SQLException {
    Optional<String> name =
        Jdbc.queryOptional(
            connection,
            QUERY_DOMAIN_DEFAULT,
            row -> row.getString(1),
            layout.getShadowTable(),
            previousColumnCount);
    if (name.isPresent()) {
      throw new CopyRequiredException(
          "column \"%s\" takes its default from a domain".formatted(name.get()));
    }
  }

  /** SET DEFAULT replaces the expression that existing rows received, which is then unknown. */
  private boolean hasMutableDefault(DdlStatement statement, int previousColumnCount)
      throws SQLException {
    return statement.actions().stream().anyMatch(AlterAction.ChangeDefault.class::isInstance)
        || !Jdbc.queryList(
                connection,
                QUERY_MUTABLE_DEFAULT,
                row -> row.getString(1),
                layout.getShadowTable(),
                previousColumnCount)
            .isEmpty();
  }

  private NewColumn describeNewColumn(
      ColumnDefinition column, int statementIndex, boolean hasMutableDefault) throws SQLException {
    Optional<String> literal = constants.findDefault(statementIndex, column.name());
    return new NewColumn(
        column,
        earlyNames.getEarlyName(column),
        hasMutableDefault
            ? literal.map(text -> text + "::" + column.type()).orElse(null)
            : column.expression(),
        Jdbc.queryOptional(
                connection,
                QUERY_NOT_NULL_NAME,
                row -> row.getString(1),
                layout.getShadowTable(),
                column.number())
            .orElse(null));
  }

  private List<EarlyCheck> deriveChecks(
      List<ColumnDefinition> previousColumns, List<CheckConstraint> previousConstraints)
      throws SQLException {
    List<EarlyCheck> checks = new ArrayList<>();
    for (ColumnDefinition column : columns) {
      if (column.notNull()
          && previousColumns.stream()
              .anyMatch(previous -> previous.number() == column.number() && !previous.notNull())) {
        checks.add(
            createCheck(
                quoteIdentifier(earlyNames.getEarlyName(column)) + " IS NOT NULL",
                column.name(),
                true));
      }
    }
    for (CheckConstraint constraint : constraints) {
      if (constraint.validated() && !previousConstraints.contains(constraint)) {
        String expression =
            earlyNames.callWithEarlyNames(
                _ ->
                    Jdbc.queryOne(
                        connection,
                        "SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid ="
                            + " ?::regclass AND conname = ?",
                        row -> DeparsedSql.preserveTree(row.getString(1)),
                        layout.getShadowTable(),
                        constraint.name()));
        checks.add(createCheck(expression, constraint.name(), false));
      }
    }
    return checks;
  }

  private EarlyCheck createCheck(String expression, String name, boolean provesNotNull)
      throws CopyRequiredException {
    EarlyCheck check =
        new EarlyCheck(
            layout.getEarlyName("check_" + enforcedRules.size()), expression, name, provesNotNull);
    earlyNames.checkUnaltered(expression, check.describeRule());
    enforcedRules.add(check.describeRule());
    return check;
  }

  private List<NewPartitionIndex> derivePartitionIndexes(
      List<IndexDefinition> indexes, CopyCounters before, int statementIndex) throws SQLException {
    if (indexes.isEmpty()) {
      return List.of();
    }
    Map<String, String> earlyMethods =
        earlyNames.callWithEarlyNames(_ -> readNewIndexes(before)).stream()
            .collect(Collectors.toMap(IndexDefinition::name, IndexDefinition::method));
    List<NewPartitionIndex> partitionIndexes = new ArrayList<>();
    List<IndexDefinition> parents = indexes.stream().filter(IndexDefinition::partitioned).toList();
    for (IndexDefinition parent : parents) {
      Map<String, String> columnNames =
          earlyNames.mapEarlyNames(
              checkNewIndex(parent, requireNonNull(earlyMethods.get(parent.name()))).columns());
      String prefix =
          "index_"
              + statementIndex
              + "_"
              + (parents.size() == 1 ? "" : parents.indexOf(parent) + "_");
      for (IndexDefinition index : indexes) {
        if (parent.name().equals(index.parentName())) {
          long oid = partitionOids.getOrDefault(index.tableName(), 0L);
          partitionIndexes.add(
              new NewPartitionIndex(
                  new PartitionIndex(
                      oid,
                      index.tableName(),
                      layout.getTemporaryName(prefix + oid),
                      index.unique(),
                      requireNonNull(earlyMethods.get(index.name()))),
                  index,
                  columnNames));
        }
      }
    }
    return partitionIndexes;
  }

  private IndexProperties checkNewIndex(IndexDefinition index, String earlyMethod)
      throws SQLException {
    IndexProperties properties =
        Jdbc.queryOne(
            connection,
            QUERY_INDEX,
            row ->
                new IndexProperties(
                    row.getBoolean(1), row.getString(2), VerbatimSql.getStrings(row, "columns")),
            layout.qualifyShadow(index.name()));
    String description = "index \"" + index.name() + "\"";
    if (index.constraintType().equals("x")
        || !index.deferral().isEmpty()
        || index.constraint().contains("WITHOUT OVERLAPS")) {
      throw new CopyRequiredException(description + " cannot be built concurrently");
    }
    earlyNames.checkUnaltered(earlyMethod, description);
    // CREATE INDEX attaches the first partition index on the same columns, whatever its sort order.
    if (!newIndexKeys.add(properties.key())) {
      throw new CopyRequiredException(description + " has the same columns as another new index");
    }
    if (index.unique() || properties.canRaiseError()) {
      enforcedRules.add((index.unique() ? "unique " : "the expression of ") + description);
    }
    return properties;
  }

  private List<IndexDefinition> readNewIndexes(CopyCounters before) throws SQLException {
    return IndexDefinition.readIndexes(connection, layout.getShadowTable()).stream()
        .filter(index -> !before.relationNames().contains(index.name()))
        .toList();
  }

  private List<CheckConstraint> readConstraints() throws SQLException {
    return CheckConstraint.readConstraints(connection, layout.getShadowTable()).stream()
        .filter(check -> check.tableName().equals(layout.tableName()))
        .toList();
  }
}
