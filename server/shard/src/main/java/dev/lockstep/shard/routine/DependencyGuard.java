package dev.lockstep.shard.routine;

import dev.lockstep.postgres.change.plan.TableDependencies;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a client's statement, which runs on one shard, if it modifies an object that a sharded
 * table depends on. It compares definitions, so the form of the DDL does not matter.
 *
 * @param expectedDefinitions the committed {@link TableDependencies} before the statement
 */
public record DependencyGuard(
    ConnectionPool pool, String script, List<String> expectedDefinitions) {
  private static final String HINT =
      "Create a new object on every server, and use ALTER TABLE to make the table depend on that"
          + " one.";

  /** Returns null if none of {@code tables} depends on a user-defined object. */
  public static @Nullable DependencyGuard createGuard(ConnectionPool pool, List<String> tables)
      throws IOException, InterruptedException {
    String script = TableDependencies.buildScript(tables, true);
    List<String> definitions = readCommitted(pool, script);
    return definitions.isEmpty() ? null : new DependencyGuard(pool, script, definitions);
  }

  /**
   * Throws 0A000, after failing the open transaction of {@code connection}, if it has modified one.
   */
  public void checkUnmodified(BackendConnection connection)
      throws IOException, InterruptedException {
    List<String> actual = connection.queryValues(script);
    // A schema change or a direct client may have committed other definitions meanwhile.
    List<String> expected =
        actual.containsAll(expectedDefinitions) ? List.of() : readCommitted(pool, script);
    for (String definition : expected) {
      if (expectedDefinitions.contains(definition) && !actual.contains(definition)) {
        connection.failTransaction();
        throw SqlException.createUnsupported(
            "the statement would modify an object that a sharded table depends"
                + " on: "
                + definition,
            HINT);
      }
    }
  }

  private static List<String> readCommitted(ConnectionPool pool, String script)
      throws IOException, InterruptedException {
    return pool.callWithConnection(
        connection -> connection.queryValues("BEGIN; " + script + "; COMMIT"));
  }
}
