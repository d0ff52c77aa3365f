package dev.lockstep.sql;

import dev.lockstep.core.SqlState;
import org.jspecify.annotations.Nullable;

/** A statement that is invalid or unsupported. The fields map to a PostgreSQL ErrorResponse. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String sqlState;
  private final @Nullable String hint;
  private final int position;

  public SqlException(String sqlState, String message, @Nullable String hint) {
    this(sqlState, message, hint, 0);
  }

  SqlException(String sqlState, String message, @Nullable String hint, int position) {
    super(message);
    this.position = position;
    this.sqlState = sqlState;
    this.hint = hint;
  }

  /** Returns a 42601 (syntax_error) exception. */
  public static SqlException createSyntaxError(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message, null);
  }

  /** Returns a 0A000 (feature_not_supported) exception. */
  public static SqlException createUnsupported(String message, String hint) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message, hint);
  }

  public String getSqlState() {
    return sqlState;
  }

  /** Returns the 1-based character position of a syntax error in the parsed text, or 0. */
  public int getPosition() {
    return position;
  }

  public @Nullable String getHint() {
    return hint;
  }
}
