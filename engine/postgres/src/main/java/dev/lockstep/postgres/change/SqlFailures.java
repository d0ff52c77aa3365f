package dev.lockstep.postgres.change;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Classifies and describes the SQL failures of a change. */
public final class SqlFailures {

  /** Connection failures, rollbacks, exhausted resources and operator intervention. */
  private static final Set<String> TRANSIENT_CLASSES = Set.of("08", "40", "53", "57");

  /** The same statement exceeds temp_file_limit again, and a full disk has its own retries. */
  private static final Set<String> EXCLUDED_STATES = Set.of("53400", SqlState.DISK_FULL);

  /** A lack of disk space or memory, or a message that the server rejects. */
  private static final Set<String> AMBIGUOUS_STATES =
      Set.of("53000", SqlState.DISK_FULL, SqlState.OUT_OF_MEMORY, "08P01");

  /** Data exceptions, constraint violations, size limits and errors raised by functions. */
  private static final Set<String> ROW_CLASSES = Set.of("22", "23", "2F", "38", "54", "P0");

  public static final String ASSERTION_PREFIX = "lockstep assertion: ";
  private static final Pattern FAILED_ASSERTION =
      Pattern.compile(".*\"" + ASSERTION_PREFIX + "(.*)\"", Pattern.DOTALL);

  private SqlFailures() {}

  /**
   * Returns an SQL condition that is true if {@code condition} is, and otherwise raises 22P02 with
   * {@code message}. The planner does not evaluate concat(), which is not immutable.
   */
  public static String buildAssertion(String condition, String message) {
    return "CASE WHEN %s THEN true ELSE pg_catalog.concat(%s)::boolean END"
        .formatted(condition, Sql.quoteLiteral(ASSERTION_PREFIX + message));
  }

  /** Returns the state of {@code failure}; an exception without one is a connection failure. */
  public static String getState(SQLException failure) {
    String state = failure.getSQLState();
    return state == null || state.length() != 5 ? SqlState.CONNECTION_FAILURE : state;
  }

  /** Returns whether the failed operation can succeed when it is repeated. */
  public static boolean isTransient(SQLException failure) {
    String state = getState(failure);
    return (TRANSIENT_CLASSES.contains(state.substring(0, 2)) && !EXCLUDED_STATES.contains(state))
        || isLockFailure(failure)
        || isCatalogConflict(failure);
  }

  /** Returns whether either other sessions or the statement itself can have caused the failure. */
  public static boolean isPossiblyDeterministic(SQLException failure) {
    return AMBIGUOUS_STATES.contains(getState(failure))
        && (isRaisedByServer(failure) || failure.getCause() instanceof IOException);
  }

  /** Returns false for the engine's own errors, such as a failed verification. */
  public static boolean isRaisedByServer(Throwable failure) {
    return failure instanceof PSQLException
        || (failure.getCause() != null && isRaisedByServer(failure.getCause()));
  }

  public static boolean isLockFailure(SQLException failure) {
    String state = getState(failure);
    return state.equals(SqlState.LOCK_NOT_AVAILABLE) || state.equals(SqlState.DEADLOCK_DETECTED);
  }

  /** Returns whether the values of one row can have caused {@code failure}. */
  public static boolean isRowRejection(SQLException failure) {
    return ROW_CLASSES.contains(getState(failure).substring(0, 2)) && !isCatalogConflict(failure);
  }

  /** Returns a PL/pgSQL exception condition for the states of {@link #isRowRejection}. */
  public static String buildRowRejectionCondition() {
    return String.join(" OR ", ROW_CLASSES.stream().map("SQLSTATE '%s000'"::formatted).toList());
  }

  /** Returns the refusal of a change that cannot be made safely. */
  public static SQLException createRefusal(String message) {
    return new SQLException(message, SqlState.FEATURE_NOT_SUPPORTED);
  }

  /** Returns the primary message and the detail of {@code failure} on one line. */
  public static String describeFailure(SQLException failure) {
    ServerErrorMessage error = findServerError(failure);
    if (error == null) {
      return String.valueOf(failure.getMessage());
    }
    return FAILED_ASSERTION.matcher(String.valueOf(error.getMessage())).replaceFirst("$1")
        + (error.getDetail() == null ? "" : ": " + error.getDetail());
  }

  public static @Nullable ServerErrorMessage findServerError(SQLException failure) {
    return failure instanceof PSQLException driverFailure
        ? driverFailure.getServerErrorMessage()
        : null;
  }

  /** Detects a race with the same DDL statement in a backend whose client has disconnected. */
  private static boolean isCatalogConflict(SQLException failure) {
    ServerErrorMessage error = findServerError(failure);
    return error != null
        && SqlState.UNIQUE_VIOLATION.equals(error.getSQLState())
        && "pg_catalog".equals(error.getSchema());
  }
}
