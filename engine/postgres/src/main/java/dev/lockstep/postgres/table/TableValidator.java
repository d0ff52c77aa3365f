package dev.lockstep.postgres.table;

import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ChangePlanner;
import dev.lockstep.postgres.change.plan.ForeignKey;
import dev.lockstep.postgres.change.plan.RelativeTimeCheck;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.change.plan.SwapPreconditions;
import dev.lockstep.postgres.change.plan.TableDependencies;
import dev.lockstep.postgres.definition.PartitionKeys;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Validates a CREATE TABLE statement by running it in a transaction that rolls back. */
public final class TableValidator {
  /** What the catalog records of a new table, and its {@link TableDependencies}. */
  public record ValidTable(
      TableDefinition definition, TableSchema schema, List<String> dependencies) {}

  /** Object ids from 16384 belong to objects that users created. */
  private static final String QUERY_EXTERNAL_OBJECTS =
      """
      WITH RECURSIVE part(classid, objid) AS (
        SELECT 'pg_class'::regclass::oid, ?::regclass::oid
        UNION SELECT d.classid, d.objid FROM part p
          JOIN pg_depend d ON (d.refclassid, d.refobjid) = (p.classid, p.objid) AND deptype <> 'n')
      SELECT DISTINCT pg_describe_object(refclassid, refobjid, 0)
      FROM part JOIN pg_depend USING (classid, objid)
      WHERE refobjid >= 16384 AND refclassid NOT IN ('pg_namespace'::regclass, 'pg_type'::regclass,
          'pg_proc'::regclass, 'pg_collation'::regclass, 'pg_operator'::regclass, 'pg_opclass'::regclass)
        AND (refclassid, refobjid) NOT IN (SELECT * FROM part)
      """;

  private TableValidator() {}

  /** Throws PostgreSQL's error for invalid SQL, or 0A000 for a table that cannot be managed. */
  public static ValidTable validateTable(
      ConnectionSource source, String sql, Map<String, String> clientSettings, int shardCount)
      throws SQLException {
    Statement.CreatePartitionedTable statement = TableDdl.parseStatement(sql);
    checkElements(sql);
    String name = statement.table().name();
    String scratch = "lockstep_plan_" + UUID.randomUUID().toString().replace("-", "");
    TableDdl ddl = new TableDdl(scratch, name);
    // Closing the connection rolls the transaction back.
    try (Connection connection = source.openConnection()) {
      SessionSettings settings =
          SessionSettings.resolveSettings(
              connection, SessionSettings.omitCustomSettings(clientSettings), "public");
      connection.setAutoCommit(false);
      // The last shard has the start value that is most likely to exceed a sequence's limit.
      SequenceStride stride = new SequenceStride(shardCount - 1, shardCount);
      RelativeTimeCheck.checkScript(
          connection,
          sql,
          script -> ddl.createTable(connection, script, stride, ReservedNames.NONE));
      ReservedNames reservedNames =
          ReservedNames.resolveNames(
              connection,
              TableLayout.ofManagedTable(0, name, 0),
              reserved -> {
                ddl.createTable(connection, sql, stride, reserved);
                Set<String> names = ReservedNames.readRelationNames(connection, scratch);
                names.remove(name);
                return names;
              });

      SwapPreconditions.checkTable(
          connection, new TableLayout(scratch, name, scratch, scratch, scratch));
      checkSelfContained(connection, ddl);
      return new ValidTable(
          new TableDefinition(
              name,
              sql,
              reservedNames.addTo(settings.values()),
              PartitionKeys.readKey(connection, ddl.getTable()),
              null),
          ChangePlanner.readSchema(connection, ddl.getTable()),
          TableDependencies.readDefinitions(connection, ddl.getTable()));
    }
  }

  private static void checkElements(String sql) throws SQLException {
    TokenRange tokens = TokenRange.tokenize(sql);
    int listIndex = (int) tokens.asList().stream().takeWhile(token -> !token.isSymbol("(")).count();
    TokenRange elements = tokens.getGroupContent(listIndex);
    if (elements.containsKeywords("references")) {
      throw SqlFailures.createRefusal(ForeignKey.REFUSAL_MESSAGE);
    }
    if (elements.splitAtCommas().stream().anyMatch(element -> element.matchesWords(0, "like"))) {
      throw SqlFailures.createRefusal(
          "a partitioned table cannot be defined with LIKE: list its columns");
    }
  }

  private static void checkSelfContained(Connection connection, TableDdl ddl) throws SQLException {
    List<String> objects =
        Jdbc.queryList(connection, QUERY_EXTERNAL_OBJECTS, row -> row.getString(1), ddl.getTable());
    if (!objects.isEmpty()) {
      throw SqlFailures.createRefusal(
          "partitioned table \"%s\" cannot depend on objects that exist on one shard only: %s"
              .formatted(ddl.tableName(), String.join(", ", objects)));
    }
  }
}
