package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.definition.DeparsedSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A CHECK constraint, or a NOT NULL constraint that is not validated, on the table that declares
 * it. CREATE TABLE ... LIKE cannot copy these, because it marks every constraint as validated.
 */
public record CheckConstraint(
    String tableName, String name, String definition, boolean validated, @Nullable String comment) {
  private static final String QUERY =
      """
      SELECT (SELECT relname FROM pg_class WHERE oid = conrelid), conname,
        pg_get_constraintdef(oid), convalidated, obj_description(oid, 'pg_constraint')
      FROM pg_constraint
      WHERE conrelid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)))
        AND conname !~ ? AND coninhcount = 0 AND (contype = 'c' OR contype = 'n' AND NOT convalidated)
      ORDER BY oid
      """;

  /** Reads the constraints of a partitioned table and its partitions, without inherited ones. */
  public static List<CheckConstraint> readConstraints(Connection connection, String table)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new CheckConstraint(
                row.getString(1),
                row.getString(2),
                DeparsedSql.preserveTree(row.getString(3)),
                row.getBoolean(4),
                row.getString(5)),
        table,
        TableLayout.EARLY_NAME_PATTERN);
  }

  public List<String> buildAddStatements(String namespace) {
    String table = qualifyName(namespace, tableName);
    String add =
        "ALTER TABLE " + table + " ADD CONSTRAINT " + quoteIdentifier(name) + " " + definition;
    return comment == null
        ? List.of(add)
        : List.of(
            add,
            "COMMENT ON CONSTRAINT "
                + quoteIdentifier(name)
                + " ON "
                + table
                + " IS "
                + quoteLiteral(comment));
  }

  /** Returns this validated constraint in the form that reads no row when it is added. */
  public CheckConstraint withoutValidation() {
    return new CheckConstraint(tableName, name, definition + " NOT VALID", false, comment);
  }

  public String buildValidateStatement(String namespace) {
    return "ALTER TABLE "
        + qualifyName(namespace, tableName)
        + " VALIDATE CONSTRAINT "
        + quoteIdentifier(name);
  }

  public String buildDropStatement(String namespace) {
    return "ALTER TABLE "
        + qualifyName(namespace, tableName)
        + " DROP CONSTRAINT IF EXISTS "
        + quoteIdentifier(name);
  }
}
