package dev.lockstep.postgres.change.inverse;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.inplace.EarlyVisibility;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether dropped columns and indexes can stay on the live table, where no client may see
 * them and they may reject no write.
 */
final class HiddenObjectRules {
  /** Later rows get the default, so only one that cannot fail is allowed. */
  private static final String SAFE_DEFAULT =
      "^(-?[0-9.]+|true|false|'([^']|'')*'::[a-z"
          + " ]+(\\[\\])?|now\\(\\)|CURRENT_TIMESTAMP|CURRENT_DATE|gen_random_uuid\\(\\))$";

  /** A B-tree entry has at most 2,704 bytes. A hidden column receives no new value. */
  private static final String QUERY_OBSTACLE =
      """
      WITH target AS (SELECT ?::regclass AS parent, ?::name[] AS columns, ?::name[] AS indexes)
      SELECT format('dropped column %I %s', attname, reason)
      FROM target JOIN pg_attribute ON attrelid = parent AND attname = ANY (columns)
        LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum),
        LATERAL (SELECT CASE
          WHEN attidentity <> '' OR attgenerated <> '' THEN 'is generated'
          WHEN attnotnull AND d.oid IS NULL THEN 'is NOT NULL without a default'
          WHEN pg_get_expr(adbin, adrelid) !~ ? THEN 'has a default that could fail'
          WHEN EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid) = ('pg_class'::regclass, parent, attnum))
            THEN 'has a user-defined type or a collation'
          WHEN EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, parent, attnum)
              AND classid NOT IN ('pg_class'::regclass, 'pg_attrdef'::regclass))
            THEN 'has a constraint or another dependent object'
          WHEN (SELECT relnatts FROM pg_class WHERE oid = parent) + cardinality(columns) > 1400
            THEN 'belongs to a table that is close to the limit of 1,600 columns' END) finding(reason)
      WHERE reason IS NOT NULL
      UNION ALL SELECT format('dropped index %I could still reject a write', relname)
      FROM target JOIN pg_index ON indrelid = parent JOIN pg_class c ON c.oid = indexrelid
      WHERE relname = ANY (indexes) AND (indisunique OR indexprs IS NOT NULL OR indpred IS NOT NULL
        OR relam <> (SELECT oid FROM pg_am WHERE amname = 'hash') AND 2000 < (
          SELECT sum(CASE WHEN attlen > 0 THEN attlen WHEN attname = ANY (columns) THEN 0
            WHEN atttypmod < 0 THEN 2001 WHEN atttypid = 'numeric'::regtype THEN 520
            WHEN atttypid IN ('varchar'::regtype, 'bpchar'::regtype) THEN 4 * atttypmod ELSE 2001 END)
          FROM pg_attribute WHERE attrelid = parent AND attnum = ANY (indkey)))
      LIMIT 1
      """;

  private HiddenObjectRules() {}

  /** Returns why the swap of {@code plan} cannot hide {@code objects}. */
  static Optional<String> findObstacle(
      Connection connection, TableLayout layout, ChangePlan plan, HiddenObjects objects)
      throws SQLException {
    if (objects.isEmpty()) {
      return Optional.empty();
    } else if (plan.strategy() != Strategy.IN_PLACE || layout.sharesNamespace()) {
      return Optional.of("a copy or an adopted table cannot hide a dropped column or index");
    }
    for (String column : objects.columns()) {
      if (!isDroppedFirst(plan, column)) {
        return Optional.of("column \"%s\" is used before it is dropped".formatted(column));
      }
    }
    if (!objects.columns().isEmpty()) {
      Optional<String> observer =
          plan.resultingSchema().hasTriggers()
              ? Optional.of("a trigger")
              : EarlyVisibility.findObserver(connection, layout);
      if (observer.isPresent()) {
        return Optional.of(observer.get() + " would see a dropped column");
      }
    }
    return Jdbc.queryOptional(
        connection,
        QUERY_OBSTACLE,
        row -> row.getString(1),
        layout.getLiveTable(),
        objects.columns().toArray(String[]::new),
        objects.indexes().toArray(String[]::new),
        SAFE_DEFAULT);
  }

  /** An index or constraint that the change builds on the column would stay on the hidden one. */
  private static boolean isDroppedFirst(ChangePlan plan, String column) {
    TokenRange tokens = TokenRange.tokenize(String.join("\n;", plan.statements()));
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).isIdentifier() && tokens.get(index).value().equals(column)) {
        int start = index;
        while (tokens.get(start - 1).isAnyWord(Set.of("column", "if", "exists"))) {
          start--;
        }
        return tokens.get(start - 1).isWord("drop");
      }
    }
    return false;
  }
}
