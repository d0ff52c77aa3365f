package dev.lockstep.gateway.execution;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import java.util.Locale;
import java.util.Set;

/**
 * Reserves DDL and administration for the operator. PostgreSQL checks the privileges of the other
 * statements, but it does not know the login behind the DDL that an agent runs.
 */
final class LoginPrivileges {
  /** SET CONSTRAINTS is the only SET among utility statements. Connection pools send UNLISTEN. */
  private static final Set<String> UNRESTRICTED_COMMANDS =
      Set.of("call", "lock", "set", "unlisten");

  private LoginPrivileges() {}

  /** Throws 42501 unless {@code login} may run statements of this kind. */
  static void checkStatement(ClientLogin login, Statement statement) {
    if (login != ClientLogin.OPERATOR && requiresOperator(statement)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: %s requires the login \"operator\""
              .formatted(Lexer.readFirstToken(statement.sql()).value().toUpperCase(Locale.ROOT)),
          "Other logins can run queries, DML, COPY, CALL, LOCK, SET and transaction control.");
    }
  }

  private static boolean requiresOperator(Statement statement) {
    return switch (statement) {
      case Statement.Query _ -> false;
      case Statement.Utility utility -> !utility.tokens().get(0).isAnyWord(UNRESTRICTED_COMMANDS);
      case Statement.Truncate _ -> true;
      default -> StatementExecutor.isTableDdl(statement);
    };
  }
}
