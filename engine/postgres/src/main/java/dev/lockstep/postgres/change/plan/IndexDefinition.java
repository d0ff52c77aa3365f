package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.definition.DeparsedSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An index and the constraint that it implements, in a form that can be created on another table.
 *
 * @param method the text of CREATE INDEX from the USING keyword on
 * @param portableMethod that text as PostgreSQL deparses it, without the TABLESPACE clause
 * @param statisticsTargets the ALTER COLUMN clauses that set the targets of expressions
 * @param constraintType the value of pg_constraint.contype, or empty
 * @param constraint the text of the constraint with its storage parameters, or empty
 * @param deferral the DEFERRABLE and INITIALLY clauses of the constraint
 * @param keyColumns the value of pg_index.indkey
 * @param parentName the partitioned index to which this one is attached
 * @param creationRank the oid of that index or of this partitioned one; otherwise the maximum
 */
public record IndexDefinition(
    String tableName,
    String name,
    boolean unique,
    String method,
    String portableMethod,
    List<String> statisticsTargets,
    String constraintType,
    String constraint,
    String deferral,
    boolean partitioned,
    boolean replicaIdentity,
    boolean clustered,
    @Nullable String comment,
    @Nullable String constraintComment,
    String keyColumns,
    @Nullable String parentName,
    long creationRank) {
  /**
   * Each partitioned index, oldest first, attaches a partition's oldest unattached index on its
   * columns, whatever the sort order. Indexes that are created in this order keep their parents.
   */
  public static final Comparator<IndexDefinition> CREATION_ORDER =
      Comparator.comparingLong(IndexDefinition::creationRank);

  /** Makes a statement without a TABLESPACE clause use the database's, as its source does. */
  public static final String CLEAR_DEFAULT_TABLESPACE = "SET LOCAL default_tablespace = ''";

  /** PostgreSQL deparses no TABLESPACE clause. Its position is before the predicate. */
  private static final String QUERY =
      """
      SELECT t.relname AS table_name, c.relname, i.indisunique, c.relkind = 'I' AS partitioned,
        portable_method, overlay(portable_method PLACING coalesce(tablespace_clause, '')
          FROM 1 + length(portable_method) - coalesce(length(' WHERE ' || predicate), 0) FOR 0) AS method,
        ARRAY(SELECT format('ALTER COLUMN %s SET STATISTICS %s', attnum, attstattarget) FROM pg_attribute
              WHERE i.indexprs IS NOT NULL AND attrelid = c.oid AND attstattarget >= 0
              ORDER BY attnum) AS statistics_targets,
        coalesce(k.contype::text, '') AS constraint_type,
        coalesce(overlay(constraint_text PLACING coalesce(' USING INDEX' || tablespace_clause, '')
          FROM 1 + length(constraint_text) - coalesce(length(' WHERE ()' || predicate), 0) FOR 0), '') AS definition,
        concat(CASE WHEN k.condeferrable THEN ' DEFERRABLE' END,
               CASE WHEN k.condeferred THEN ' INITIALLY DEFERRED' END) AS deferral,
        i.indisreplident, i.indisclustered,
        (SELECT description FROM pg_description
         WHERE objoid = c.oid AND classoid = c.tableoid) AS comment,
        (SELECT description FROM pg_description
         WHERE objoid = k.oid AND classoid = k.tableoid) AS constraint_comment,
        i.indkey::text, (SELECT relname FROM pg_class WHERE oid = inhparent) AS parent_name,
        coalesce(CASE c.relkind WHEN 'I' THEN c.oid ELSE inhparent END::bigint, 4294967296) AS creation_rank
      FROM pg_index i
        JOIN pg_class c ON c.oid = i.indexrelid
        JOIN pg_class t ON t.oid = i.indrelid
        LEFT JOIN LATERAL (SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid OFFSET 0) parent ON true
      LEFT JOIN pg_constraint k
          ON k.conrelid = i.indrelid AND k.conindid = i.indexrelid AND k.contype IN ('p', 'u', 'x'),
        LATERAL (SELECT
          substr(pg_get_indexdef(c.oid), 1 + length(format('CREATE %sINDEX %I ON %s%s.%I ',
            CASE WHEN i.indisunique THEN 'UNIQUE ' END, c.relname,
            CASE c.relkind WHEN 'I' THEN 'ONLY ' END, t.relnamespace::regnamespace, t.relname))),
          regexp_replace(pg_get_constraintdef(k.oid), ' DEFERRABLE( INITIALLY DEFERRED)?$', '')
            || CASE WHEN k.contype <> 'x' AND c.reloptions IS NOT NULL
                    THEN ' WITH (' || array_to_string(c.reloptions, ', ') || ')' ELSE '' END,
          (SELECT format(' TABLESPACE %I', spcname) FROM pg_tablespace WHERE oid = c.reltablespace),
          pg_get_expr(i.indpred, i.indrelid)
          OFFSET 0) deparsed(portable_method, constraint_text, tablespace_clause, predicate)
      WHERE i.indrelid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass) WHERE level <= ?))
        AND (i.indisvalid OR c.relkind = 'I') AND c.relname !~ ?
      ORDER BY c.oid
      """;

  /** Reads the indexes of a partitioned table and its partitions, or of one attached partition. */
  public static List<IndexDefinition> readIndexes(Connection connection, String table)
      throws SQLException {
    return readIndexes(connection, table, Integer.MAX_VALUE);
  }

  /** A {@code maxLevel} of 0 omits the indexes of the partitions. */
  static List<IndexDefinition> readIndexes(Connection connection, String table, int maxLevel)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new IndexDefinition(
                row.getString("table_name"),
                row.getString("relname"),
                row.getBoolean("indisunique"),
                DeparsedSql.preserveTree(row.getString("method")),
                row.getString("portable_method"),
                VerbatimSql.getStrings(row, "statistics_targets"),
                row.getString("constraint_type"),
                DeparsedSql.preserveTree(row.getString("definition")),
                row.getString("deferral"),
                row.getBoolean("partitioned"),
                row.getBoolean("indisreplident"),
                row.getBoolean("indisclustered"),
                row.getString("comment"),
                row.getString("constraint_comment"),
                row.getString("indkey"),
                row.getString("parent_name"),
                row.getLong("creation_rank")),
        table,
        maxLevel,
        TableLayout.TEMPORARY_NAME_PATTERN);
  }

  /**
   * Returns the idempotent statement that builds the index, unless ADD CONSTRAINT must build it.
   */
  public Optional<String> buildCreateStatement(String namespace) {
    return isBuiltByConstraint()
        ? Optional.empty()
        : Optional.of(
            "CREATE %sINDEX IF NOT EXISTS %s ON %s %s"
                .formatted(
                    unique ? "UNIQUE " : "",
                    quoteIdentifier(name),
                    qualifyName(namespace, tableName),
                    method));
  }

  /** Returns the statements that follow the build: the constraint, the flags and the comments. */
  public List<String> buildFinishStatements(String namespace) {
    String table = qualifyName(namespace, tableName);
    String index = quoteIdentifier(name);
    List<String> statements = new ArrayList<>();
    if (!constraintType.isEmpty()) {
      String definition =
          isBuiltByConstraint()
              ? constraint
              : (constraintType.equals("p") ? "PRIMARY KEY" : "UNIQUE") + " USING INDEX " + index;
      statements.add(
          "ALTER TABLE " + table + " ADD CONSTRAINT " + index + " " + definition + deferral);
    }
    statisticsTargets.forEach(
        clause -> statements.add("ALTER INDEX " + qualifyName(namespace, name) + " " + clause));
    if (replicaIdentity) {
      statements.add("ALTER TABLE " + table + " REPLICA IDENTITY USING INDEX " + index);
    }
    if (clustered) {
      statements.add("ALTER TABLE " + table + " CLUSTER ON " + index);
    }
    if (comment != null) {
      statements.add(
          "COMMENT ON INDEX " + qualifyName(namespace, name) + " IS " + quoteLiteral(comment));
    }
    if (constraintComment != null) {
      statements.add(
          "COMMENT ON CONSTRAINT "
              + index
              + " ON "
              + table
              + " IS "
              + quoteLiteral(constraintComment));
    }
    return statements;
  }

  /** Returns the same index on table {@code newTableName}, under the name {@code newName}. */
  public IndexDefinition withNames(String newTableName, String newName) {
    return new IndexDefinition(
        newTableName,
        newName,
        unique,
        method,
        portableMethod,
        statisticsTargets,
        constraintType,
        constraint,
        deferral,
        partitioned,
        replicaIdentity,
        clustered,
        comment,
        constraintComment,
        keyColumns,
        parentName,
        creationRank);
  }

  public String buildDropStatement(String namespace) {
    return constraintType.isEmpty()
        ? "DROP INDEX " + qualifyName(namespace, name)
        : "ALTER TABLE "
            + qualifyName(namespace, tableName)
            + " DROP CONSTRAINT "
            + quoteIdentifier(name);
  }

  /** Returns whether {@code other} indexes the same table in the same way, under any name. */
  public boolean hasSameStructure(IndexDefinition other) {
    return tableName.equals(other.tableName)
        && unique == other.unique
        && method.equals(other.method)
        && statisticsTargets.equals(other.statisticsTargets)
        && constraint.equals(other.constraint)
        && deferral.equals(other.deferral);
  }

  private boolean isBuiltByConstraint() {
    return constraintType.equals("x") || (partitioned && !constraintType.isEmpty());
  }
}
