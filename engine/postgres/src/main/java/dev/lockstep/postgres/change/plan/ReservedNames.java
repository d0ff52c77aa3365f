package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The names that DDL would use although other relations have them. Clients see one schema, but DDL
 * runs in a namespace that holds only its own table. With a placeholder for each such name there,
 * PostgreSQL itself refuses the name, skips IF NOT EXISTS or generates another. One shard finds the
 * names, and all shards use its result. Every method runs in the caller's transaction.
 */
public record ReservedNames(List<String> names) {
  /** DDL that returns the relation names that it has newly used, even temporarily. */
  @FunctionalInterface
  public interface Trial {
    Set<String> runDdl(ReservedNames reserved) throws SQLException;
  }

  public static final ReservedNames NONE = new ReservedNames(List.of());

  /**
   * A valid name of a custom setting, because a table's definition stores it among its settings.
   */
  private static final String KEY = "lockstep.reserved_names";

  private static final int MAX_NAME_COUNT = 100;

  private static final String QUERY_USED_NAMES =
      """
      SELECT DISTINCT relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relname = ANY (?::name[]) AND (nspname = ? OR ? AND (nspname = 'public'
        OR nspname ~ '^lockstep_t[0-9]+$'
          AND NOT EXISTS (SELECT FROM pg_class WHERE relnamespace = n.oid AND relname = ? AND relkind = 'p')))
      ORDER BY 1
      """;

  /** Returns the names that {@link #addTo} stored in {@code values}. */
  public static ReservedNames readFrom(Map<String, String> values) {
    return new ReservedNames(
        Lexer.tokenize(values.getOrDefault(KEY, "")).stream()
            .filter(Token::isIdentifier)
            .map(Token::value)
            .toList());
  }

  /** Returns {@code values} with an entry for the names, if there are any. */
  public Map<String, String> addTo(Map<String, String> values) {
    Map<String, String> result = new HashMap<>(values);
    if (!names.isEmpty()) {
      result.put(KEY, Sql.joinIdentifiers(names));
    }
    return Map.copyOf(result);
  }

  /**
   * Repeats {@code trial} until it uses no other relation's name. Only its last run takes effect.
   */
  public static ReservedNames resolveNames(Connection connection, TableLayout layout, Trial trial)
      throws SQLException {
    List<String> names = new ArrayList<>();
    Savepoint savepoint = connection.setSavepoint();
    while (names.size() <= MAX_NAME_COUNT) {
      ReservedNames reserved = new ReservedNames(List.copyOf(names));
      if (!names.addAll(findUsedNames(connection, layout, trial.runDdl(reserved)))) {
        return reserved;
      }
      connection.rollback(savepoint);
    }
    throw createDuplicateError(names.getLast());
  }

  /** Throws 42P07 if a relation that clients see in the table's schema has one of {@code names}. */
  static void checkUnused(Connection connection, TableLayout layout, Set<String> names)
      throws SQLException {
    List<String> used = findUsedNames(connection, layout, names);
    if (!used.isEmpty()) {
      throw createDuplicateError(used.getFirst());
    }
  }

  /** Throws 42P07 if a relation other than an index of table {@code tableOid} has {@code name}. */
  public static void checkUnusedByOtherTables(
      Connection connection, String namespace, String name, long tableOid) throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT EXISTS (SELECT FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid WHERE c.oid"
            + " = to_regclass(?) AND indrelid IS DISTINCT FROM ?::oid)",
        row -> row.getBoolean(1),
        Sql.qualifyName(namespace, name),
        tableOid)) {
      throw createDuplicateError(name);
    }
  }

  /** Returns a modifiable set of the relation names in {@code namespace}. */
  public static Set<String> readRelationNames(Connection connection, String namespace)
      throws SQLException {
    return new HashSet<>(
        Jdbc.queryList(
            connection,
            "SELECT relname FROM pg_class WHERE relnamespace = (SELECT ?::regnamespace)",
            row -> row.getString(1),
            Sql.quoteIdentifier(namespace)));
  }

  /** Returns the names that no relation in {@code namespace} has, and that need a placeholder. */
  public ReservedNames findMissing(Connection connection, String namespace) throws SQLException {
    Set<String> existing = names.isEmpty() ? Set.of() : readRelationNames(connection, namespace);
    return new ReservedNames(names.stream().filter(name -> !existing.contains(name)).toList());
  }

  /** Returns the statements that create the placeholders. */
  public List<String> buildCreateStatements(String namespace) {
    return names.stream()
        .map(name -> "CREATE VIEW " + Sql.qualifyName(namespace, name) + " AS SELECT")
        .toList();
  }

  /** Returns the statements that drop the placeholders. */
  public List<String> buildDropStatements(String namespace) {
    return names.stream().map(name -> "DROP VIEW " + Sql.qualifyName(namespace, name)).toList();
  }

  private static List<String> findUsedNames(
      Connection connection, TableLayout layout, Set<String> names) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_USED_NAMES,
        row -> row.getString(1),
        names.toArray(String[]::new),
        layout.liveNamespace(),
        !layout.sharesNamespace(),
        layout.tableName());
  }

  static SQLException createDuplicateError(String name) {
    return new SQLException("relation \"" + name + "\" already exists", SqlState.DUPLICATE_TABLE);
  }
}
