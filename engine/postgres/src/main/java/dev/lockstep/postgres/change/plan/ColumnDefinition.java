package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.qualifyName;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A column as PostgreSQL's catalog describes it.
 *
 * @param number the attribute number, which renames and type changes preserve
 * @param collation the qualified collation, if the type has one
 * @param expression the default, identity or generation expression
 * @param generation the value of pg_attribute.attgenerated
 * @param hashable whether the type has a hash function that covers the whole value
 * @param lengthLimit set if an explicit cast to the type would truncate a value that an assignment
 *     rejects
 */
public record ColumnDefinition(
    int number,
    String name,
    String type,
    @Nullable String collation,
    @Nullable String expression,
    boolean notNull,
    boolean identity,
    String generation,
    boolean hashable,
    @Nullable LengthLimit lengthLimit,
    KeyRole keyRole,
    boolean partitionKey) {
  /** The length limit of a character or bit string, possibly inside a domain or an array. */
  public record LengthLimit(String baseType, int typeModifier, boolean array) {}

  /** The part that a column has in the primary key. */
  public enum KeyRole {
    NONE,
    IMMEDIATE,
    DEFERRABLE
  }

  private static final String QUERY =
      """
      SELECT a.attnum, a.attname, format_type(a.atttypid, a.atttypmod) AS type,
        nullif(a.attcollation, 0)::regcollation::text AS collation, a.attgenerated::text,
        a.attnotnull, a.attidentity <> '' AS is_identity,
        CASE WHEN a.attidentity <> '' THEN format('nextval(%L::regclass)',
                    pg_get_serial_sequence(a.attrelid::regclass::text, a.attname))
             WHEN a.atthasdef THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
                                    WHERE adrelid = a.attrelid AND adnum = a.attnum)
             ELSE (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = a.atttypid)
        END AS expression,
        base.typname, base.typmod, base.is_array,
        base.is_builtin AND base.typname = ANY ('{bool,int2,int4,int8,float4,float8,numeric,text,varchar,
          bpchar,bytea,date,time,timetz,timestamp,timestamptz,uuid,inet,jsonb}') AS hashable,
        base.is_builtin AND base.typname = ANY ('{varchar,bpchar,bit,varbit}')
          AND base.typmod >= 0 AS has_length_limit,
        coalesce((SELECT CASE WHEN condeferrable THEN 'DEFERRABLE' ELSE 'IMMEDIATE' END
                  FROM pg_constraint
                  WHERE conrelid = a.attrelid AND contype = 'p' AND a.attnum = ANY (conkey)),
                 'NONE') AS key_role,
        (SELECT a.attnum = ANY (partattrs) FROM pg_partitioned_table
         WHERE partrelid = a.attrelid) AS is_partition_key
      FROM pg_attribute a, LATERAL (
        WITH RECURSIVE chain(type, typmod, is_array, depth) AS (
          SELECT a.atttypid, a.atttypmod, false, 0
          UNION ALL
          SELECT CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.typelem END,
                 greatest(typmod, t.typtypmod), is_array OR t.typtype <> 'd', depth + 1
          FROM chain, LATERAL (SELECT * FROM pg_type WHERE oid = type OFFSET 0) t
          WHERE t.typtype = 'd' OR t.typcategory = 'A')
        SELECT typname, typmod, is_array, typnamespace = 'pg_catalog'::regnamespace AS is_builtin
        FROM (SELECT * FROM chain ORDER BY depth DESC LIMIT 1) leaf JOIN pg_type ON oid = type) base
      WHERE a.attrelid = ?::regclass AND a.attnum > 0 AND NOT a.attisdropped AND a.attname !~ ?
      ORDER BY a.attnum
      """;

  /**
   * Reads the visible columns of {@code table}, a quoted and qualified name, in attribute order.
   */
  public static List<ColumnDefinition> readColumns(Connection connection, String table)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new ColumnDefinition(
                row.getInt("attnum"),
                row.getString("attname"),
                row.getString("type"),
                row.getString("collation"),
                row.getString("expression"),
                row.getBoolean("attnotnull"),
                row.getBoolean("is_identity"),
                row.getString("attgenerated"),
                row.getBoolean("hashable"),
                row.getBoolean("has_length_limit")
                    ? new LengthLimit(
                        row.getString("typname"), row.getInt("typmod"), row.getBoolean("is_array"))
                    : null,
                KeyRole.valueOf(row.getString("key_role")),
                row.getBoolean("is_partition_key")),
        table,
        TableLayout.EARLY_NAME_PATTERN);
  }

  /** Returns the names of those {@code columns} that satisfy {@code filter}. */
  public static List<String> selectNames(
      List<ColumnDefinition> columns, Predicate<ColumnDefinition> filter) {
    return columns.stream().filter(filter).map(ColumnDefinition::name).toList();
  }

  public String getCollatedType() {
    return type + (collation == null ? "" : " COLLATE " + collation);
  }

  public boolean isGenerated() {
    return !generation.isEmpty();
  }

  public boolean isVirtual() {
    return generation.equals("v");
  }

  /** Returns an expression that converts {@code value} as an assignment to this column would. */
  public String buildAssignmentCast(String value) {
    // The parser would move a cast to the elements, which resolves their types differently.
    String operand = isArrayConstructor(value) ? "COALESCE(" + value + ")" : value;
    String checked = operand;
    if (lengthLimit != null) {
      // The length coercion function has the name of its type; false selects assignment semantics.
      String baseType = qualifyName("pg_catalog", lengthLimit.baseType());
      checked =
          (lengthLimit.array()
                  ? "CASE WHEN (SELECT pg_catalog.count(%1$s(element, %3$d, false)) FROM"
                      + " pg_catalog.unnest((%2$s)::%1$s[]) element) >= 0 THEN (%2$s)::%1$s[] END"
                  : "%1$s((%2$s)::%1$s, %3$d, false)")
              .formatted(baseType, operand, lengthLimit.typeModifier());
    }
    return "(" + checked + ")::" + getCollatedType();
  }

  private static boolean isArrayConstructor(String value) {
    TokenRange tokens = TokenRange.tokenize(value).stripParentheses();
    return tokens.get(0).isWord("array")
        && tokens.get(1).isSymbol("[")
        && tokens.skipGroup(1) == tokens.size();
  }

  /**
   * Returns a condition that fails unless this generated column has the value of its expression.
   */
  String buildStoredValueAssertion() {
    String column = Sql.quoteIdentifier(name);
    return SqlFailures.buildAssertion(
        "%s::pg_catalog.text COLLATE pg_catalog.\"C\" IS NOT DISTINCT FROM (%s)::pg_catalog.text COLLATE pg_catalog.\"C\""
            .formatted(column, buildAssignmentCast(Objects.requireNonNull(expression))),
        "a copy would modify generated column %1$s, whose expression no longer gives the stored value; first run UPDATE ... SET %1$s = DEFAULT, or DROP EXPRESSION"
            .formatted(column));
  }
}
