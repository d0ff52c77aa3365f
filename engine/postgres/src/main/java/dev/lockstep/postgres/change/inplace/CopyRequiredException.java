package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.SqlState;
import java.sql.SQLException;

/** The DDL is valid, but only copy-and-swap can apply it online. The SQLSTATE is 0A000. */
final class CopyRequiredException extends SQLException {
  private static final long serialVersionUID = 1;

  private final String reason;

  CopyRequiredException(String reason) {
    super("the in-place strategy cannot be used: " + reason, SqlState.FEATURE_NOT_SUPPORTED);
    this.reason = reason;
  }

  String getReason() {
    return reason;
  }
}
