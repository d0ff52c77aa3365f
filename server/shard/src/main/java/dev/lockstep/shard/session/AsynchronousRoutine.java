package dev.lockstep.shard.session;

import dev.lockstep.shard.backend.Admission;
import dev.lockstep.shard.backend.BackendConnection;
import java.io.IOException;
import java.util.Locale;

/**
 * Reports to the {@link Admission} while a session runs a DO or CALL that commits by itself and may
 * turn synchronous_commit off, which PostgreSQL lets every role do. Not thread-safe.
 */
final class AsynchronousRoutine implements AutoCloseable {
  /** Also matches a name that is concatenated from its words. */
  private static final String SETTING_PREFIX = "synchronous";

  /** The code can reach any routine, through triggers and dynamic SQL. */
  private static final String QUERY_ROUTINES =
      "SELECT oid FROM pg_catalog.pg_proc WHERE oid >= 16384 AND prosrc ~* '%s' LIMIT 1"
          .formatted(SETTING_PREFIX);

  private final Admission admission;
  private boolean running;

  AsynchronousRoutine(Admission admission) {
    this.admission = admission;
  }

  /** Must precede the execution of {@code sql}; {@link #close} must follow it. */
  void beginStatement(BackendConnection connection, String sql) throws IOException {
    if (sql.toLowerCase(Locale.ROOT).contains(SETTING_PREFIX)
        || !connection.queryValues(QUERY_ROUTINES).isEmpty()) {
      admission.beginAsynchronousRoutine();
      running = true;
    }
  }

  @Override
  public void close() {
    if (running) {
      running = false;
      admission.endAsynchronousRoutine();
    }
  }
}
