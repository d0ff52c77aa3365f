package dev.lockstep.postgres.change.capture;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Makes the {@link CaptureTriggers} repeat each write on the shadow, in the writer's transaction.
 * Every method runs in the caller's transaction.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record MirrorFunctions(TableLayout layout, ColumnLineage lineage) {
  /**
   * Triggers fire at the end of their statement. So if a nested statement overwrites a row version
   * of the outer one, its trigger fires first, and the outer trigger must skip that version.
   */
  private static final String MIRROR_BODY =
      """
      #variable_conflict use_column
      DECLARE
        lockstep_row_count bigint;
        lockstep_is_current boolean := true;
        lockstep_was_evicted boolean := false;
      BEGIN
        %1$s
        IF TG_OP = 'TRUNCATE' THEN
          %2$s
        END IF;
        %3$s
        IF TG_OP <> 'DELETE' THEN
          IF NEW.xmax <> '0' THEN
            EXECUTE format('SELECT count(*) > 0 FROM %%s WHERE ctid = $1', TG_RELID::regclass)
              INTO lockstep_is_current USING NEW.ctid;
          END IF;
        END IF;
        IF TG_OP = 'UPDATE' AND %4$s THEN
          IF NOT lockstep_is_current THEN
            RETURN NULL;
          END IF;
          %5$s;
          GET DIAGNOSTICS lockstep_row_count = ROW_COUNT;
          IF lockstep_row_count = 1 THEN
            RETURN NULL;
          END IF;
        END IF;
        IF TG_OP <> 'INSERT' THEN
          %10$s
        END IF;
        IF TG_OP <> 'INSERT' AND NOT lockstep_was_evicted THEN
          %6$s;
          GET DIAGNOSTICS lockstep_row_count = ROW_COUNT;
          IF lockstep_row_count <> 1 THEN
            %7$s
          END IF;
        END IF;
        IF NOT lockstep_is_current THEN
          %8$s
        ELSIF TG_OP <> 'DELETE' THEN
          %11$s
          %9$s;
        END IF;
        RETURN NULL;
      END
      """;

  /**
   * A writer whose snapshot predates the mirror or the end of the {@code MirrorBackfill} may not
   * see the shadow copy of a row that it sees. For any other writer, the row awaits the backfill or
   * the trigger of its insert.
   */
  private static final String RECORD_MISSING_ROW =
      """
      IF lockstep_row_count > 1 OR NOT pg_visible_in_snapshot('%s', pg_current_snapshot())
          OR current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
            AND EXISTS (SELECT FROM %s) THEN
        %s
      END IF;
      PERFORM %s WHERE age(OLD.xmin) <= 0;
      """;

  /** If the nested trigger did not miss the row, it has modified another one with that locator. */
  private static final String SKIP_INSERT =
      """
      IF %s < 0 THEN
        RAISE EXCEPTION 'cannot modify a row of "%%" twice in one statement during a schema change', TG_TABLE_NAME
          USING ERRCODE = '55006', DETAIL = 'Another row had the same key in the new schema.';
      END IF;
      """;

  /** Adds to the transaction's number of missing rows minus skipped inserts, and returns it. */
  private static final String ADD_TO_MISSING_COUNT =
      """
      set_config('lockstep.missing_row_count',
        (concat(0, current_setting('lockstep.missing_row_count', true))::bigint + %d)::text, true)::bigint
      """;

  /**
   * Each row is mirrored by its own statement. An immediate check of a deferrable constraint would
   * therefore see only a part of the client's statement.
   */
  private static final String DEFER_CONSTRAINTS =
      """
      EXECUTE (SELECT coalesce(string_agg(
          format('SET CONSTRAINTS %%s.%%I DEFERRED', connamespace::regnamespace, conname), ';'), '')
        FROM pg_catalog.pg_constraint WHERE conrelid = %s::regclass AND condeferrable);
      """;

  private static final String QUERY_HAS_DEFERRABLE_CONSTRAINT =
      "SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = ?::regclass AND condeferrable)";

  /** Sets whether every mirror refuses writes. Cached plans hold the value as a constant. */
  static void setRetired(Connection connection, TableLayout layout, boolean retired)
      throws SQLException {
    Jdbc.execute(
        connection,
        "CREATE OR REPLACE FUNCTION %s() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN %b"
            .formatted(getRetiredFunction(layout), retired));
  }

  /**
   * Replaces the trigger functions of {@code partitions}. The caller must block their writers and
   * replay their logs before it commits; a writer sees the new body when it next acquires its lock.
   */
  public void startMirroring(Connection connection, List<PartitionTables> partitions)
      throws SQLException {
    new Checkpoints(layout).recordMirroring(connection, partitions);
    new PendingDeletes(layout, lineage).createTable(connection);
    String template = applySettings(MIRROR_BODY, SessionSettings.readExtraValues(connection));
    String transactionId =
        Jdbc.queryOne(connection, "SELECT pg_current_xact_id()", row -> row.getString(1));
    List<String> statements = new ArrayList<>();
    for (PartitionTables partition : partitions) {
      statements.add(buildMirrorFunction(connection, partition, template, transactionId));
    }
    VerbatimSql.executeAll(connection, statements);
  }

  /** Direct DDL can give an adopted table a deferrable constraint at any time. */
  private boolean defersConstraints(Connection connection, PartitionTables partition)
      throws SQLException {
    return layout.sharesNamespace()
        || Jdbc.queryOne(
            connection,
            QUERY_HAS_DEFERRABLE_CONSTRAINT,
            row -> row.getBoolean(1),
            partition.getShadowTable());
  }

  /** Returns the clauses that make a function run as the agent, under the change's settings. */
  private String buildClauses() {
    return "SECURITY DEFINER SET enable_seqscan = off SET jit = off "
        + SessionSettings.buildFunctionClauses()
        + (layout.sharesNamespace() ? " SET search_path = " + NameBinder.SEARCH_PATH : "");
  }

  /** Returns a PL/pgSQL statement that raises 40001 after the swap. */
  private String buildRetirementCheck() {
    return "IF %s() THEN %s END IF;"
        .formatted(getRetiredFunction(layout), CaptureTriggers.RAISE_SERIALIZATION_FAILURE);
  }

  private String buildMirrorFunction(
      Connection connection, PartitionTables partition, String template, String transactionId)
      throws SQLException {
    RowMapping mapping = lineage.mapping();
    String shadow = partition.getShadowTable();
    String locator = "(" + mapping.locator().applyTo("SELECT OLD.*") + ") locator";
    String keyMatch = mapping.buildLocatorMatch("shadow", "locator");
    PendingDeletes pendingDeletes = new PendingDeletes(layout, lineage);
    return CaptureTriggers.buildFunction(
        partition.getTriggerFunction(),
        buildClauses(),
        template.formatted(
            buildRetirementCheck(),
            CaptureTriggers.REFUSE_TRUNCATE,
            defersConstraints(connection, partition)
                ? DEFER_CONSTRAINTS.formatted(quoteLiteral(shadow))
                : "",
            new CaptureTriggers(lineage.mapping().loggedColumns()).buildSameKeyCondition(),
            lineage.buildUpdate(
                shadow,
                locator,
                keyMatch,
                "SELECT NEW.*",
                CaptureTriggers.buildToastUnchangedCondition(connection, partition)),
            "DELETE FROM %s shadow USING %s WHERE %s".formatted(shadow, locator, keyMatch),
            RECORD_MISSING_ROW.formatted(
                transactionId,
                partition.getLogTable(),
                CaptureTriggers.RAISE_SERIALIZATION_FAILURE,
                ADD_TO_MISSING_COUNT.formatted(1)),
            SKIP_INSERT.formatted(ADD_TO_MISSING_COUNT.formatted(-1)),
            mapping.buildInsert(shadow, "SELECT NEW.*"),
            pendingDeletes.buildConsumption(),
            pendingDeletes.buildEviction(shadow)));
  }

  /** Makes the template {@code body} run under {@code settings}, and then restore the writer's. */
  private static String applySettings(String body, Map<String, String> settings) {
    StringBuilder declarations = new StringBuilder();
    StringBuilder assignments = new StringBuilder();
    StringBuilder restorations = new StringBuilder();
    settings.forEach(
        (name, value) -> {
          String variable = "lockstep_setting_" + declarations.length();
          String literal = quoteLiteral(name);
          declarations.append(
              " %s text := current_setting(%s, true);".formatted(variable, literal));
          assignments.append(
              " PERFORM set_config(%s, %s, true);"
                  .formatted(literal, quoteLiteral(value).replace("%", "%%")));
          restorations.append("PERFORM set_config(%s, %s, true); ".formatted(literal, variable));
        });
    return body.replace("RETURN NULL;", restorations + "RETURN NULL;")
        .replace("\nBEGIN", declarations + "\nBEGIN" + assignments);
  }

  private static String getRetiredFunction(TableLayout layout) {
    return layout.qualifyWork("is_retired");
  }
}
