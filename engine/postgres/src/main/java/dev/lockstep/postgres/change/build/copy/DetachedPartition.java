package dev.lockstep.postgres.change.build.copy;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An empty partition that was detached and lost its indexes for a bulk copy.
 *
 * @param indexScripts build the indexes, in any order
 * @param finishStatements add the constraints and properties of the built indexes
 * @param boundConstraint the quoted name of a constraint that lets ATTACH PARTITION skip its scan
 * @param autovacuumClause restores the autovacuum setting
 */
public record DetachedPartition(
    List<String> indexScripts,
    List<String> finishStatements,
    String bound,
    String boundConstraint,
    String autovacuumClause) {
  /** The condition of a hash partition contains the object id of its parent. */
  private static final String QUERY_PROPERTIES =
      """
      SELECT regexp_replace(pg_get_partition_constraintdef(oid), '^(satisfies_hash_partition[(].)[0-9]+',
          '\\1' || ?::regclass::oid),
        pg_get_expr(relpartbound, oid),
        (SELECT option FROM unnest(reloptions) option WHERE option LIKE 'autovacuum_enabled=%')
      FROM pg_class WHERE oid = ?::regclass
      """;

  private static final Pattern SECONDARY_KEY =
      Pattern.compile("UNIQUE.*UNIQUE| EXCLUDE ", Pattern.DOTALL);

  private record Properties(
      String boundCondition, String bound, @Nullable String autovacuumOption) {}

  /**
   * Detaches the shadow partition {@code name} and drops its indexes, in the caller's transaction.
   *
   * @param laterParent the quoted, qualified name of a parent table that exists until the
   *     attachment
   */
  public static DetachedPartition detachPartition(
      Connection connection, TableLayout layout, String name, String laterParent)
      throws SQLException {
    String namespace = layout.shadowNamespace();
    String table = layout.qualifyShadow(name);
    String boundConstraint = quoteIdentifier(layout.getTemporaryName("bound"));
    Properties properties =
        Jdbc.queryOne(
            connection,
            QUERY_PROPERTIES,
            row ->
                new Properties(
                    Objects.requireNonNullElse(row.getString(1), "true"),
                    row.getString(2),
                    row.getString(3)),
            laterParent,
            table);
    List<String> detach =
        new ArrayList<>(
            List.of(
                "ALTER TABLE " + layout.getShadowTable() + " DETACH PARTITION " + table,
                "ALTER TABLE %s ADD CONSTRAINT %s CHECK (%s), SET (autovacuum_enabled = false)"
                    .formatted(table, boundConstraint, properties.boundCondition())));
    List<IndexDefinition> indexes =
        IndexDefinition.readIndexes(connection, table).stream()
            .sorted(IndexDefinition.CREATION_ORDER)
            .toList();
    List<String> finish = new ArrayList<>(List.of(IndexDefinition.CLEAR_DEFAULT_TABLESPACE));
    for (IndexDefinition index : indexes) {
      detach.add(index.buildDropStatement(namespace));
      finish.addAll(index.buildFinishStatements(namespace));
    }
    VerbatimSql.executeAll(connection, detach);
    return new DetachedPartition(
        buildIndexScripts(indexes, namespace),
        finish,
        properties.bound(),
        boundConstraint,
        properties.autovacuumOption() == null
            ? "RESET (autovacuum_enabled)"
            : "SET (" + properties.autovacuumOption() + ")");
  }

  /** Returns false only if no index but the primary key's can reject a pair of rows. */
  public boolean mayHaveSecondaryKey() {
    return SECONDARY_KEY.matcher(indexScripts + " " + finishStatements).find();
  }

  /**
   * Returns the statements that attach the finished partition. Both names are quoted and qualified.
   */
  public List<String> buildAttachStatements(String parent, String table) {
    return List.of(
        "ALTER TABLE %s ATTACH PARTITION %s %s".formatted(parent, table, bound),
        "ALTER TABLE %s DROP CONSTRAINT %s, %s"
            .formatted(table, boundConstraint, autovacuumClause));
  }

  /**
   * Returns scripts that can run in parallel. Indexes on the same columns must keep their order.
   */
  private static List<String> buildIndexScripts(List<IndexDefinition> indexes, String namespace) {
    Map<String, String> scripts = new LinkedHashMap<>();
    for (IndexDefinition index : indexes) {
      index
          .buildCreateStatement(namespace)
          .ifPresent(
              statement ->
                  scripts.merge(
                      index.keyColumns(), statement, (first, second) -> first + ";\n" + second));
    }
    return new ArrayList<>(scripts.values());
  }
}
