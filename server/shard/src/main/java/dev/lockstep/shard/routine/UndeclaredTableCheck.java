package dev.lockstep.shard.routine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.Sql;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fails a query that references a sharded table which the gateway did not declare, and so did not
 * route by. Only a query with an identifier that names such a table is examined, and PostgreSQL's
 * own parser decides. A partition is whole on its shard, so its name needs no check. Thread-safe.
 */
public final class UndeclaredTableCheck {
  private static final int MAX_CACHED_SQL_LENGTH = 1 << 20;
  private static final String QUERY_LOCKED_TABLES =
      """
      SELECT c.relname FROM pg_catalog.pg_locks l
      JOIN pg_catalog.pg_class c ON c.oid = l.relation
      JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
      WHERE l.pid = pg_catalog.pg_backend_pid() AND (n.nspname, c.relname) IN ({tables})
      """;

  private final ConnectionPool pool;
  private final ServingAuthority authority;
  private final Cache<StatementTemplate, Boolean> acceptedTemplates =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_SQL_LENGTH)
          .<StatementTemplate, Boolean>weigher((template, _) -> template.sql().length())
          .executor(Runnable::run)
          .build();

  public UndeclaredTableCheck(ConnectionPool pool, ServingAuthority authority) {
    this.pool = pool;
    this.authority = authority;
  }

  /**
   * Returns whether {@code template} names no undeclared table, or has passed {@link
   * #checkStatement}. It sends no request to PostgreSQL.
   */
  public boolean isAccepted(StatementTemplate template) {
    return findCandidates(template).isEmpty() || acceptedTemplates.getIfPresent(template) != null;
  }

  /**
   * Throws XX000 if {@code template} references an undeclared table.
   *
   * @param ddlConnection the session's connection if it has uncommitted DDL. Otherwise another is
   *     used, which holds no locks of earlier statements.
   */
  public void checkStatement(
      StatementTemplate template,
      Map<String, String> settings,
      @Nullable BackendConnection ddlConnection)
      throws IOException, InterruptedException {
    List<StoredState.StoredTable> candidates = findCandidates(template);
    if (candidates.isEmpty() || (ddlConnection != null && ddlConnection.isTransactionFailed())) {
      return;
    }
    ConnectionPool.ConnectionAction<List<String>> probe =
        connection -> {
          connection.applySettings(settings, authority.getLiveNamespaces());
          return findReferencedTables(connection, template, candidates);
        };
    List<String> tableNames =
        ddlConnection == null ? pool.callWithConnection(probe) : probe.apply(ddlConnection);
    if (!tableNames.isEmpty()) {
      throw new SqlException(
          "XX000",
          "the statement references sharded table \"%s\", but the gateway did not route it by that table"
              .formatted(tableNames.getFirst()),
          "It was not executed, because it would see only one shard.");
    } else if (ddlConnection == null && template.access() != Access.READ) {
      acceptedTemplates.put(template, true);
    }
  }

  private List<StoredState.StoredTable> findCandidates(StatementTemplate template) {
    List<StoredState.StoredTable> undeclared = new ArrayList<>(authority.getTables());
    template
        .versions()
        .tables()
        .forEach(declared -> undeclared.removeIf(table -> table.tableId() == declared.tableId()));
    if (undeclared.isEmpty() || !ParsedQuery.startsQuery(Lexer.readFirstToken(template.sql()))) {
      return List.of();
    }
    Set<String> names =
        Lexer.findIdentifiers(
            template.sql(),
            undeclared.stream().map(StoredState.StoredTable::name).collect(Collectors.toSet())
                ::contains);
    undeclared.removeIf(table -> !names.contains(table.name()));
    return undeclared;
  }

  /** Returns the {@code candidates} on which parsing takes a new lock. */
  private static List<String> findReferencedTables(
      BackendConnection connection,
      StatementTemplate template,
      List<StoredState.StoredTable> candidates)
      throws IOException {
    String lockQuery =
        QUERY_LOCKED_TABLES.replace(
            "{tables}",
            candidates.stream()
                .map(
                    table ->
                        "(%s, %s)"
                            .formatted(
                                Sql.quoteLiteral(table.getNamespace()),
                                Sql.quoteLiteral(table.name())))
                .collect(Collectors.joining(",")));
    boolean isNested = connection.isInTransaction();
    List<String> earlierLocks = isNested ? connection.queryValues(lockQuery) : List.of();
    connection.runScript(
        (isNested ? "SAVEPOINT lockstep_probe" : "BEGIN") + "; SET LOCAL lock_timeout = '1s'");
    List<String> tableNames = new ArrayList<>();
    try {
      connection.sendUnnamedParse(template);
      connection.sendSync();
      connection.awaitReady();
      tableNames.addAll(connection.queryValues(lockQuery));
    } catch (PostgresException invalidStatement) {
      // The execution reports the error.
    }
    connection.runScript(
        isNested ? "ROLLBACK TO lockstep_probe; RELEASE lockstep_probe" : "ROLLBACK");
    earlierLocks.forEach(tableNames::remove);
    return tableNames;
  }
}
