package dev.lockstep.postgres.change.inverse;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A part of a parent table. The last three components describe only columns.
 *
 * @param id the attribute number or OID, which tells a rename from a drop and an addition
 * @param defaultHasDependencies whether the default uses an object that is not built in
 */
record TableObject(
    Kind kind,
    long id,
    String name,
    boolean notNull,
    @Nullable String defaultExpression,
    boolean defaultHasDependencies) {
  /** The index of a constraint is not listed separately. */
  enum Kind {
    COLUMN,
    CONSTRAINT,
    INDEX,
    TRIGGER
  }

  private static final String QUERY =
      """
      SELECT object.* FROM to_regclass(?) parent, LATERAL (
        SELECT 'COLUMN', attnum::bigint, attname, attnotnull,
          CASE attgenerated WHEN '' THEN pg_get_expr(adbin, adrelid) END,
          EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (d.tableoid, d.oid, 'n'))
        FROM pg_attribute LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = parent AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT 'CONSTRAINT', oid::bigint, conname, false, NULL, false
        FROM pg_constraint WHERE conrelid = parent AND contype <> 'n'
        UNION ALL SELECT 'INDEX', oid::bigint, relname, false, NULL, false
        FROM pg_index JOIN pg_class c ON oid = indexrelid
        WHERE indrelid = parent AND NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conindid) = (parent, c.oid))
        UNION ALL SELECT 'TRIGGER', oid::bigint, tgname, false, NULL, false
        FROM pg_trigger WHERE tgrelid = parent AND NOT tgisinternal) object
      ORDER BY 1, 2
      """;

  /** Reads the parts of {@code table}, a quoted and qualified name. */
  static List<TableObject> readObjects(Connection connection, String table) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new TableObject(
                Kind.valueOf(row.getString(1)),
                row.getLong(2),
                row.getString(3),
                row.getBoolean(4),
                row.getString(5),
                row.getBoolean(6)),
        table);
  }

  /** Finds this object in another state of the same table. */
  Optional<TableObject> findIn(List<TableObject> objects) {
    return objects.stream().filter(other -> other.kind == kind && other.id == id).findFirst();
  }

  String quoteName() {
    return Sql.quoteIdentifier(name);
  }
}
