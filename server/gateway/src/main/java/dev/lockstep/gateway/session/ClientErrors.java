package dev.lockstep.gateway.session;

import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.SqlState;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies every failure as the error that the client receives. */
public final class ClientErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ClientErrors.class);
  private static final Pattern LIVE_NAMESPACE = Pattern.compile("\\blockstep_t\\d+\\b");
  private static final Pattern UNCOMMITTED_NAME = Pattern.compile("\\blockstep_t\\d+_w\\d+_");
  private static final Pattern ADVISORY_FUNCTION = Pattern.compile(" pg_(try_)?advisory_\\w+$");

  private ClientErrors() {}

  /** Returns 40003 if a request that commits may have taken effect, so that it is not retried. */
  public static RuntimeException translateCommitFailure(LinkException failure) {
    return failure.getKind() == LinkException.Kind.OUTCOME_UNKNOWN
        ? createUnknownOutcome(failure)
        : failure;
  }

  public static PostgresException createUnknownOutcome(RuntimeException cause) {
    return new PostgresException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the outcome of the write is unknown: " + cause.getMessage())
        .withField(
            PostgresException.HINT_FIELD, "Check whether it took effect before sending it again.");
  }

  public static boolean isUnknownOutcome(RuntimeException failure) {
    String sqlState =
        switch (failure) {
          case PostgresException error -> error.getSqlState();
          case SqlException error -> error.getSqlState();
          default -> "";
        };
    return sqlState.equals(SqlState.STATEMENT_COMPLETION_UNKNOWN);
  }

  public static PostgresException translateFailure(RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case PostgresException error
          when error.getSqlState().equals(SqlState.INSUFFICIENT_PRIVILEGE)
              && ADVISORY_FUNCTION.matcher(message).find() ->
          new PostgresException(
                  "0A000", "an advisory lock outside shard 0 would not exclude other clients")
              .withField(
                  PostgresException.CONTEXT_FIELD, error.getField(PostgresException.CONTEXT_FIELD))
              .withField(PostgresException.HINT_FIELD, "Take the lock in a separate statement.");
      case PostgresException error ->
          hideNamespace(
              hideNamespace(explainEarlyRule(error), PostgresException.MESSAGE_FIELD),
              PostgresException.SCHEMA_FIELD);
      case SqlException error ->
          new PostgresException(error.getSqlState(), message)
              .withField(PostgresException.HINT_FIELD, error.getHint());
      case LinkException error when error.getKind() == LinkException.Kind.OVERLOADED ->
          new PostgresException(SqlState.TOO_MANY_CONNECTIONS, message)
              .withField(
                  PostgresException.HINT_FIELD,
                  "The statement had no effect. Retry after a delay.");
      case LinkException _, MetadataUnavailableException _, RpcException _ ->
          new PostgresException(
                  SqlState.SERIALIZATION_FAILURE, "the transaction was rolled back: " + message)
              .withField(PostgresException.HINT_FIELD, "Retry the transaction.");
      default -> {
        LOG.error("statement failed", failure);
        yield new PostgresException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
      }
    };
  }

  /**
   * An in-place change enforces its rules under temporary names, and a key can have hidden columns.
   */
  private static PostgresException explainEarlyRule(PostgresException error) {
    if (!hasUncommittedName(error, PostgresException.CONSTRAINT_FIELD)) {
      return error;
    }
    PostgresException explained =
        error.withField(
            PostgresException.HINT_FIELD,
            "An uncommitted schema change already enforces this constraint. See lockstep.changes.");
    return hasUncommittedName(error, PostgresException.DETAIL_FIELD)
        ? explained.withField(PostgresException.DETAIL_FIELD, null)
        : explained;
  }

  private static boolean hasUncommittedName(PostgresException error, char fieldCode) {
    String value = error.getField(fieldCode);
    return value != null && UNCOMMITTED_NAME.matcher(value).find();
  }

  private static PostgresException hideNamespace(PostgresException error, char fieldCode) {
    String value = error.getField(fieldCode);
    return value == null
        ? error
        : error.withField(fieldCode, LIVE_NAMESPACE.matcher(value).replaceAll("public"));
  }
}
