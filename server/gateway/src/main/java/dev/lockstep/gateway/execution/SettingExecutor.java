package dev.lockstep.gateway.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.session.Participants;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import java.util.List;
import java.util.Set;

/** Runs SET, RESET and SHOW, and follows calls to set_config. */
record SettingExecutor(Session session) {
  private static final int TEXT_OID = 25;
  private static final String SEARCH_PATH = "search_path";

  String executeSet(Statement.SetSetting statement) {
    if (statement.local() && session.getTransaction().isSingleStatement()) {
      session.sendNotice(
          "WARNING",
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "SET LOCAL can only be used in transaction blocks");
    }
    for (Statement.Assignment assignment : statement.assignments()) {
      checkNotTransactionMode(assignment.name());
      session.assignSetting(assignment.name(), assignment.value(), statement.local());
    }
    return "SET";
  }

  private static void checkNotTransactionMode(String name) {
    if (Set.of("transaction_isolation", "transaction_read_only", "transaction_deferrable")
        .contains(name)) {
      throw SqlException.createUnsupported(
          "SET " + name + " is not supported", "Use SET TRANSACTION.");
    }
  }

  String executeReset(Statement.ResetSetting statement) {
    if (statement.name() == null) {
      session.setSessionSettings(session.getSessionSettings().withStartupValues());
    } else {
      // Fails for an unknown name, as RESET does.
      session.evaluateQuery(
          "SELECT pg_catalog.set_config($1, NULL, true)",
          List.of(Parameter.ofText(statement.name())),
          false);
      session.assignSetting(statement.name(), null, false);
    }
    return "RESET";
  }

  /** The gateway shows the settings that have another value on a shard. */
  Result executeShow(Statement.ShowSetting statement, Execution execution) {
    String name = String.valueOf(statement.name());
    if (name.equals(SEARCH_PATH)
        || (name.equals("client_min_messages") && session.getSettings().containsKey(name))) {
      Description description =
          new Description(List.of(), List.of(new Field(name, 0, 0, TEXT_OID, -1, -1, false)));
      byte[] value =
          session
              .getSettings()
              .getOrDefault(name, SessionSettings.DEFAULT_SEARCH_PATH)
              .getBytes(UTF_8);
      Message row =
          Message.encode(BackendType.DATA_ROW, payload -> payload.writeShort(1).writeValue(value));
      return new BufferedResult(
          description.encodeRowDescription(execution.resultFormats()), List.of(row), "SHOW");
    }
    Transaction transaction = session.getTransaction();
    Participants participants = transaction.getParticipants();
    return session.runWithRetry(
        _ ->
            new ShardResult(
                participants.getSession(
                    participants.getAnyShardId(), !transaction.isSingleStatement()),
                BoundStatement.ofSql(statement.sql(), List.of(), execution.resultFormats()),
                execution.rowLimit(),
                () -> {}));
  }

  /** Copies the values that a query has set on {@code shardSession} into the client's settings. */
  void adoptSetConfigCalls(Execution execution, ShardSession shardSession) {
    for (TokenRange call : execution.getTraits().setConfigCalls()) {
      List<TokenRange> arguments = call.splitAtCommas();
      String sql =
          "SELECT pg_catalog.lower(name), pg_catalog.current_setting(name, true), is_local FROM (SELECT (%s)::text, (%s)::boolean) AS arguments (name, is_local)"
              .formatted(arguments.getFirst().getText(), arguments.getLast().getText());
      // PostgreSQL cannot infer the type of a parameter that these arguments do not use.
      List<Parameter> parameters =
          execution.parameters().stream()
              .map(
                  parameter ->
                      parameter.typeOid() == 0
                          ? new Parameter(TEXT_OID, parameter.binary(), parameter.value())
                          : parameter)
              .toList();
      Message row = querySetting(shardSession, BoundStatement.ofSql(sql, parameters, Formats.TEXT));
      String name = requireNonNull(DataRows.decodeText(row, 0));
      checkNotTransactionMode(name);
      if (name.equals(SEARCH_PATH)) {
        // The call has removed the internal namespaces, and the agent adds them only to a changed
        // path.
        session.assignSetting(SEARCH_PATH, "pg_catalog", true);
        shardSession.executeSql("").awaitCompletion();
      }
      session.assignSetting(
          name, DataRows.decodeText(row, 1), "t".equals(DataRows.decodeText(row, 2)));
      // The agent applies differences, so it must know this value before the client restores one.
      shardSession.executeSql("").awaitCompletion();
    }
  }

  private static Message querySetting(ShardSession shardSession, BoundStatement statement) {
    Response response = shardSession.executeStatement(statement);
    try {
      Message row = requireNonNull(response.readRow());
      response.awaitCompletion();
      return row;
    } catch (PostgresException error) {
      throw error.getSqlState().startsWith("42")
          ? SqlException.createUnsupported(
              "the first and third argument of set_config must not reference a column", "Use SET.")
          : error;
    }
  }
}
