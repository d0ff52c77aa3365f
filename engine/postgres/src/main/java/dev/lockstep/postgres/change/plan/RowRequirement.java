package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A condition that a table's schema places on its rows, as expressions over its columns.
 *
 * @param id the oid of the constraint or index, or the number of the column
 * @param expressions one boolean expression; for UNIQUE, the index predicate and then the keys
 * @param types the type of each expression
 * @param keyOptions the collation and operator class of each key of a unique index
 */
record RowRequirement(
    Kind kind,
    long id,
    String name,
    List<String> expressions,
    List<String> types,
    List<String> keyOptions,
    boolean nullsNotDistinct) {
  /** What is required of the expressions. */
  enum Kind {
    /** It raises no error. */
    EVALUATION,
    /** It is not false. */
    CHECK,
    NOT_NULL,
    UNIQUE,
    EXCLUSION
  }

  private static final String QUERY =
      """
      WITH relation AS (SELECT ?::regclass::oid),
      index AS (
        SELECT indexrelid, relname, indisunique, indisexclusion, indnullsnotdistinct, key.*,
          indexprs IS NOT NULL OR indpred IS NOT NULL AS has_expression, predicate
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid,
          coalesce(pg_get_expr(indpred, indrelid), 'true') predicate, LATERAL (
            SELECT array_agg(format(CASE indkey[n] WHEN 0 THEN 'CASE WHEN %2$s THEN %1$s END' ELSE '%s' END,
                pg_get_indexdef(indexrelid, n + 1, false), predicate) ORDER BY n) AS expressions,
              array_agg(format_type(atttypid, atttypmod) ORDER BY n) AS types,
              array_agg(concat('COLLATE ' || nullif(indcollation[n], 0)::regcollation,
                (SELECT format(' %s.%I', opcnamespace::regnamespace, opcname) FROM pg_opclass
                  WHERE oid = indclass[n])) ORDER BY n) AS options
            FROM generate_series(0, indnkeyatts - 1) n, LATERAL (SELECT * FROM pg_attribute
              WHERE attrelid = CASE indkey[n] WHEN 0 THEN indexrelid ELSE indrelid END
                AND attnum = CASE indkey[n] WHEN 0 THEN n + 1 ELSE indkey[n] END OFFSET 0) attribute) key
        WHERE indrelid = (TABLE relation))
      SELECT 'CHECK' AS kind, oid::bigint AS id, conname AS name,
        ARRAY[pg_get_expr(conbin, conrelid)] AS expressions, '{boolean}'::text[] AS types,
        '{}'::text[] AS options, false AS nulls_not_distinct
      FROM pg_constraint WHERE conrelid = (TABLE relation) AND contype = 'c' AND convalidated
      UNION ALL SELECT 'NOT_NULL', attnum, attname,
        ARRAY[format('CASE pg_catalog.num_nulls(%I) WHEN 0 THEN true END', attname)], '{boolean}', '{}', false
      FROM pg_attribute WHERE attrelid = (TABLE relation) AND attnum > 0 AND attnotnull AND NOT EXISTS (
        SELECT FROM pg_constraint
        WHERE conrelid = (TABLE relation) AND contype = 'n' AND NOT convalidated AND attnum = conkey[1])
      UNION ALL SELECT 'UNIQUE', indexrelid::bigint, relname, predicate || expressions,
        'boolean'::text || types, options, indnullsnotdistinct
      FROM index WHERE indisunique AND NOT indisexclusion
      UNION ALL SELECT CASE WHEN indisexclusion THEN 'EXCLUSION' ELSE 'EVALUATION' END, indexrelid::bigint,
        relname, ARRAY[format('CASE WHEN %s THEN pg_catalog.num_nulls(%s) = 0 END', predicate,
          array_to_string(expressions, ', '))], '{boolean}', '{}', false
      FROM index WHERE indisexclusion OR has_expression AND NOT indisunique
      ORDER BY kind, id
      """;

  /** Reads the validated constraints and the indexes that {@code table} itself declares. */
  static List<RowRequirement> readRequirements(Connection connection, String table)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new RowRequirement(
                Kind.valueOf(row.getString("kind")),
                row.getLong("id"),
                row.getString("name"),
                VerbatimSql.getStrings(row, "expressions"),
                VerbatimSql.getStrings(row, "types"),
                VerbatimSql.getStrings(row, "options"),
                row.getBoolean("nulls_not_distinct")),
        table);
  }

  /** Returns the requirement that the value of {@code column} can be computed. */
  static RowRequirement ofValue(ColumnDefinition column) {
    return new RowRequirement(
        Kind.EVALUATION,
        column.number(),
        column.name(),
        List.of("pg_catalog.num_nulls(" + Sql.quoteIdentifier(column.name()) + ") = 0"),
        List.of("boolean"),
        List.of(),
        false);
  }

  /** Returns the requirement that generated {@code column} has the value of its expression. */
  static RowRequirement ofGeneratedValue(ColumnDefinition column) {
    return new RowRequirement(
        Kind.CHECK,
        column.number(),
        "cast_equals_recomputed_" + column.name(),
        List.of(
            "%s::pg_catalog.text IS NOT DISTINCT FROM (%s)::pg_catalog.text"
                .formatted(
                    Sql.quoteIdentifier(column.name()),
                    column.buildAssignmentCast(Objects.requireNonNull(column.expression())))),
        List.of("boolean"),
        List.of(),
        false);
  }

  /** Returns the statements that enforce this on {@code columns}, which store the expressions. */
  List<String> buildEnforcement(String table, List<String> columns) throws SQLException {
    String first = Sql.quoteIdentifier(columns.getFirst());
    return switch (kind) {
      case EVALUATION -> List.of();
      case CHECK ->
          List.of("ALTER TABLE %s ADD CONSTRAINT %2$s CHECK (%2$s)".formatted(table, first));
      case NOT_NULL -> List.of("ALTER TABLE %s ALTER %s SET NOT NULL".formatted(table, first));
      case UNIQUE -> List.of(buildUniqueIndex(table, columns));
      case EXCLUSION ->
          throw SqlFailures.createRefusal(
              "exclusion constraint \"%s\" cannot be validated, because a later statement drops or rebuilds it: use two changes"
                  .formatted(name));
    };
  }

  private String buildUniqueIndex(String table, List<String> columns) {
    return "CREATE UNIQUE INDEX %1$s ON %2$s (%3$s) %4$s WHERE %1$s"
        .formatted(
            Sql.quoteIdentifier(columns.getFirst()),
            table,
            IntStream.range(0, keyOptions.size())
                .mapToObj(
                    index ->
                        Sql.quoteIdentifier(columns.get(index + 1)) + " " + keyOptions.get(index))
                .collect(Collectors.joining(", ")),
            nullsNotDistinct ? "NULLS NOT DISTINCT" : "");
  }
}
