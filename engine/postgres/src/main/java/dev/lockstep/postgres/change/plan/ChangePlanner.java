package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.RestoreSetting;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.definition.PartitionKeys;
import dev.lockstep.sql.query.NameResolver;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Validates a change by running it on an empty copy of the table, in a transaction that rolls back.
 */
public final class ChangePlanner {
  private static final String PROBE_PARTITION = "lockstep_probe_partition";

  /** The sequence of a serial column is the only live object that moves with the swap. */
  private static final String QUERY_LIVE_REFERENCE =
      """
      SELECT c.relname FROM pg_class c, pg_depend d
      WHERE c.relnamespace = ?::regnamespace AND d.refclassid = c.tableoid AND d.refobjid = c.oid
        AND (d.classid, d.objid) IN (
          SELECT classid, objid FROM pg_depend
          WHERE refclassid = 'pg_class'::regclass AND refobjid = ?::regclass)
        AND (c.oid = ?::regclass OR EXISTS (
          SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND refobjid = ?::regclass
            AND (deptype = 'i' OR c.relkind <> 'S')))
      """;

  private static final String QUERY_STANDALONE_SEQUENCE =
      """
      SELECT relname FROM pg_attrdef a
        JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (a.tableoid, a.oid, 'pg_class'::regclass)
        JOIN pg_class c ON c.oid = refobjid
      WHERE adrelid = ?::regclass AND relkind = 'S' AND relnamespace = to_regnamespace('public')
      """;

  private final ConnectionSource connectionSource;

  public ChangePlanner(ConnectionSource connectionSource) {
    this.connectionSource = connectionSource;
  }

  /** Returns the copy-and-swap plan of {@code scripts}. */
  public ChangePlan planChange(
      TableLayout layout, List<String> scripts, Map<String, String> clientSettings)
      throws SQLException {
    List<DdlStatement> statements = DdlStatement.parseStatements(scripts, layout);
    checkDateStyle(statements, clientSettings);
    TableLayout scratch = layout.withScratchNamespace();
    // Closing the connection rolls the transaction back.
    try (Connection connection = connectionSource.openConnection()) {
      SessionSettings settings =
          SessionSettings.resolveSettings(
              connection,
              callsFunction(statements)
                  ? clientSettings
                  : SessionSettings.omitCustomSettings(clientSettings),
              layout.liveNamespace());
      Jdbc.execute(
          connection, ClientSearchPath.confineSettings(settings, layout).buildApplyStatement());
      connection.setAutoCommit(false);
      Jdbc.execute(
          connection,
          "SET LOCAL jit = off; SET LOCAL lock_timeout = '5s'; SET LOCAL statement_timeout ="
              + " '20s'");
      HierarchyDefinition parent = HierarchyDefinition.readParent(connection, scratch);
      SwapPreconditions.checkStatements(connection, scratch, scripts);
      parent.createShadow(connection);
      String probe = scratch.qualifyShadow(PROBE_PARTITION);
      PartitionKeys.createUnboundedPartition(connection, scratch.getShadowTable(), probe);

      RelativeTimeCheck.checkScript(
          connection,
          statements.stream().map(DdlStatement::text).collect(Collectors.joining(";")),
          script ->
              ShadowDdl.applyStatements(
                  connection,
                  scratch,
                  DdlStatement.parseStatements(List.of(script), layout),
                  PlanConstants.createForPlanning(),
                  ReservedNames.NONE));
      PlanConstants constants =
          PlanConstants.createForPlanning(clientSettings.get(ChangePlan.TIME_SETTING));
      ReservedNames reservedNames =
          ReservedNames.resolveNames(
              connection,
              scratch,
              reserved -> {
                ShadowDdl.Result result =
                    ShadowDdl.applyStatements(connection, scratch, statements, constants, reserved);
                checkMapping(connection, scratch, result.mapping());
                VerbatimSql.executeAll(connection, result.swapStatements());
                return result.newNames();
              });
      checkNoStandaloneSequence(connection, scratch);

      Map<String, String> literals = new HashMap<>(constants.getLiterals());
      if (RestoreSetting.isEnabled(clientSettings)) {
        RestoreSetting.enableSetting(literals);
      } else {
        RowTrigger.checkNewFunctions(connection, scratch);
      }
      if (clientSettings
          .getOrDefault(ChangePlan.GATEWAY_CLIENTS_ONLY, "")
          .matches("(?i)on|true|yes|1")) {
        literals.put(ChangePlan.GATEWAY_CLIENTS_ONLY, "true");
      }
      return new ChangePlan(
          statements.stream().map(DdlStatement::text).toList(),
          settings.values(),
          Strategy.COPY,
          "copy-and-swap was requested",
          NewDependencies.addTo(reservedNames.addTo(literals), connection, scratch),
          readSchema(connection, scratch.getShadowTable()));
    }
  }

  /** A new column can call a function through the default of its domain. */
  private static boolean callsFunction(List<DdlStatement> statements) {
    return statements.stream()
        .flatMap(statement -> statement.actions().stream())
        .map(AlterAction::tokens)
        .anyMatch(
            tokens ->
                tokens.matchesWords(0, "add")
                    || tokens.containsIndex(index -> tokens.get(index).isSymbol("(")));
  }

  /**
   * Reads the schema of the partitioned table {@code table}, as clients see it. For the rest of the
   * transaction, constants are printed in a form that sessions with any settings read equally.
   */
  public static TableSchema readSchema(Connection connection, String table) throws SQLException {
    Jdbc.execute(
        connection,
        "SELECT set_config('IntervalStyle', 'postgres', true), set_config('extra_float_digits',"
            + " '1', true)");
    return new TableSchema(
        ColumnDefinition.readColumns(connection, table).stream()
            .map(
                column ->
                    new TableSchema.Column(
                        column.name(),
                        column.type(),
                        column.notNull(),
                        column.identity() ? null : column.expression(),
                        column.isGenerated()))
            .toList(),
        IndexDefinition.readIndexes(connection, table).stream()
            .filter(IndexDefinition::partitioned)
            .map(
                index ->
                    new TableSchema.Index(
                        index.name(),
                        "CREATE %sINDEX %s ON %s %s"
                            .formatted(
                                index.unique() ? "UNIQUE " : "",
                                quoteIdentifier(index.name()),
                                quoteIdentifier(index.tableName()),
                                index.portableMethod())))
            .toList(),
        Jdbc.queryOne(
            connection,
            "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ?::regclass AND NOT tgisinternal"
                + " AND tgname !~ ?)",
            row -> row.getBoolean(1),
            table,
            TableLayout.TEMPORARY_NAME_PATTERN));
  }

  /** On Lockstep's own servers, only shard 0 has the relations of schema public. */
  private static void checkNoStandaloneSequence(Connection connection, TableLayout scratch)
      throws SQLException {
    if (NameResolver.isInternalNamespace(scratch.liveNamespace())) {
      Optional<String> name =
          Jdbc.queryOptional(
              connection,
              QUERY_STANDALONE_SEQUENCE,
              row -> row.getString(1),
              scratch.getShadowTable());
      if (name.isPresent()) {
        throw SqlFailures.createRefusal(
            "a default cannot use sequence \"%s\", which exists on shard 0 only: use a serial column, or ADD GENERATED BY DEFAULT AS IDENTITY"
                .formatted(name.get()));
      }
    }
  }

  private static void checkDateStyle(
      List<DdlStatement> statements, Map<String, String> clientSettings) throws SQLException {
    boolean computesValues =
        statements.stream()
            .flatMap(statement -> statement.actions().stream())
            .anyMatch(
                action ->
                    action instanceof AlterAction.ChangeType
                        || (action.tokens().matchesWords(0, "add")
                            && action.tokens().containsKeywords("default")));
    if (computesValues && SessionSettings.hasNonIsoDateStyle(clientSettings)) {
      throw SqlFailures.createRefusal(
          "a change that computes column values requires the ISO output format: run SET DateStyle ="
              + " ISO first");
    }
  }

  private static void checkMapping(Connection connection, TableLayout layout, RowMapping mapping)
      throws SQLException {
    Optional<String> reference =
        Jdbc.queryOptional(
            connection,
            QUERY_LIVE_REFERENCE,
            row -> row.getString(1),
            quoteIdentifier(layout.liveNamespace()),
            layout.getShadowTable(),
            layout.getLiveTable(),
            layout.getLiveTable());
    if (reference.isPresent()) {
      throw SqlFailures.createRefusal(
          "an expression refers to relation \"%s\", which the change replaces"
              .formatted(reference.get()));
    }
    try {
      ClientSearchPath.executeScript(
          connection,
          layout,
          "EXPLAIN "
              + mapping.buildInsert(
                  layout.getShadowTable(), "SELECT * FROM ONLY " + layout.getLiveTable()));
    } catch (SQLException failure) {
      if (!SqlFailures.getState(failure).startsWith("42")) {
        throw failure;
      }
      throw new SQLException(
          "the change cannot be applied to a copy of a row: "
              + SqlFailures.describeFailure(failure),
          SqlState.FEATURE_NOT_SUPPORTED,
          failure);
    }
  }
}
