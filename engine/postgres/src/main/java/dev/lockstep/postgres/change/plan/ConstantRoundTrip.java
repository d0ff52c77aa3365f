package dev.lockstep.postgres.change.plan;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A change prints definitions and parses them again under the client's settings, which its
 * conversions need. This refuses it if extra_float_digits or array_nulls would alter a constant.
 * Every method runs in the caller's transaction.
 */
final class ConstantRoundTrip {
  private static final String QUERY_DEFINITIONS =
      """
      WITH relation AS (SELECT relid::oid FROM pg_partition_tree(?::regclass)),
      dependent(classid, objid) AS (
        SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid IN (TABLE relation))
      SELECT definition FROM (
        SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid IN (TABLE relation)
        UNION SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type
          WHERE oid IN (SELECT atttypid FROM pg_attribute WHERE attrelid IN (TABLE relation))
        UNION SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid IN (TABLE relation)
        UNION SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN (TABLE relation)
        UNION SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid IN (TABLE relation)
        UNION SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid IN (TABLE relation)
        UNION SELECT pg_get_statisticsobjdef(oid) FROM pg_statistic_ext WHERE stxrelid IN (TABLE relation)
        UNION SELECT pg_get_expr(prqual, prrelid) FROM pg_publication_rel WHERE prrelid IN (TABLE relation)
        UNION SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
          WHERE (tableoid, oid) IN (TABLE dependent)
        UNION SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE (tableoid, oid) IN (TABLE dependent)) printed(definition)
      WHERE definition IS NOT NULL
      """;

  private static final Pattern NULL_ELEMENT = Pattern.compile("[{,]NULL[,}]");

  private ConstantRoundTrip() {}

  /** Throws 0A000 if the session would alter a definition of {@code table} or its dependents. */
  static void checkDefinitions(Connection connection, String table) throws SQLException {
    if (!Jdbc.queryOne(
        connection,
        "SELECT current_setting('extra_float_digits')::int <= 0 OR NOT"
            + " current_setting('array_nulls')::boolean",
        row -> row.getBoolean(1))) {
      return;
    }
    List<String> printed = readDefinitions(connection, table);
    Savepoint savepoint = connection.setSavepoint();
    Jdbc.execute(connection, "SET LOCAL extra_float_digits = 1");
    List<String> exact = readDefinitions(connection, table);
    connection.rollback(savepoint);
    connection.releaseSavepoint(savepoint);
    for (String definition : exact) {
      if (!printed.contains(definition)) {
        throw SqlFailures.createRefusal(
            "the change would round a constant in %s: run SET extra_float_digits = 1 first"
                .formatted(definition));
      }
      checkNullElements(connection, definition);
    }
  }

  /** Throws 0A000 if the session would read a NULL array element in {@code sql} as a string. */
  static void checkNullElements(Connection connection, String sql) throws SQLException {
    if (NULL_ELEMENT.matcher(sql).find()
        && Jdbc.queryOne(connection, "SHOW array_nulls", row -> row.getString(1).equals("off"))) {
      throw SqlFailures.createRefusal(
          "the change would read a NULL element in %s as a string: run SET array_nulls = on first"
              .formatted(sql));
    }
  }

  private static List<String> readDefinitions(Connection connection, String table)
      throws SQLException {
    return Jdbc.queryList(connection, QUERY_DEFINITIONS, row -> row.getString(1), table);
  }
}
