package dev.lockstep.gateway.schema;

import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.StatementSplitter;
import dev.lockstep.wire.PostgresException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Submits DDL as a change and waits for its outcome. A cancel request or the statement timeout
 * cancels the change; a lost connection does not.
 */
record ChangeRunner(Session session) {
  static List<String> listTexts(List<Statement> statements) {
    return statements.stream()
        .flatMap(statement -> StatementSplitter.splitStatements(statement.sql()).stream())
        .toList();
  }

  void runChange(String changeId, List<Statement> statements, @Nullable CatalogEdit edit) {
    ChangeStatus status;
    session.getServices().changeWaiterIds().add(session.getClientId());
    try {
      status =
          submitAndWait(
              new ChangeRequest(
                  changeId,
                  listTexts(statements),
                  session.getSessionSettings().getDdlValues(),
                  createOptions()),
              edit);
    } catch (MetadataUnavailableException failure) {
      status = ChangeStatus.ofUnknown(changeId, failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw createUnknownOutcome(changeId, "the gateway is stopping");
    } finally {
      session.getServices().changeWaiterIds().remove(session.getClientId());
    }
    switch (status.state()) {
      case COMMITTED -> tryRefreshCatalog();
      case ABORTED ->
          throw new SqlException(
              !session.getCancellation().isWaitAllowed()
                  ? SqlState.QUERY_CANCELED
                  : AbortReasons.findSqlState(String.valueOf(status.reason()))
                      .orElse(SqlState.TRANSACTION_ROLLBACK),
              "change " + changeId + " aborted: " + status.reason(),
              null);
      case RUNNING, UNKNOWN -> throw createUnknownOutcome(changeId, status.reason());
    }
  }

  /**
   * No SQL client may make a coordinator post to a URL, so only the command line has that option.
   */
  private ChangeOptions createOptions() {
    Map<String, String> settings = session.getSessionSettings().getDdlValues();
    if (!settings.getOrDefault("lockstep.notify", "").isEmpty()) {
      throw SqlException.createUnsupported(
          "lockstep.notify cannot be set through a gateway", "Use lockstep alter --notify URL.");
    }
    String hours = settings.getOrDefault(ChangeWindow.SETTING, "");
    if (hours.isEmpty()) {
      return ChangeOptions.DEFAULT;
    }
    try {
      ChangeWindow window =
          ChangeWindow.parseWindow(hours).advanceTo(System.currentTimeMillis(), 0);
      return ChangeOptions.DEFAULT.withControls(ChangeControls.DEFAULT.withWindow(window));
    } catch (IllegalArgumentException failure) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          ChangeWindow.SETTING + ": " + failure.getMessage(),
          null);
    }
  }

  private ChangeStatus submitAndWait(ChangeRequest request, @Nullable CatalogEdit edit)
      throws InterruptedException {
    ChangeClient changes = session.getServices().changes();
    ChangeCommand submission =
        session.getCancellation().awaitResult(() -> changes.prepareChange(request, edit));
    // The submission requires the schema version of a catalog that the gateway has by now.
    if (session.getTransaction().getParticipants().hasPreparedWrites()) {
      session
          .getKnownRevisions()
          .checkNotRepeated(
              session.getServices().statements().getRouter().getCatalog(), request.statements());
    }
    session.getKnownRevisions().addChange(request.changeId());
    session.sendNotice(
        "NOTICE", SqlState.SUCCESSFUL_COMPLETION, "change id: " + request.changeId());
    session.getChannel().flush();
    changes.submitPreparedChange(submission);
    try {
      return awaitOutcome(request.changeId());
    } catch (SqlException | RpcException failure) {
      throw createUnknownOutcome(request.changeId(), failure.getMessage());
    }
  }

  private ChangeStatus awaitOutcome(String changeId) throws InterruptedException {
    ChangeClient changes = session.getServices().changes();
    try {
      return session
          .getCancellation()
          .awaitResult(
              () -> changes.awaitOutcome(changeId, ChangeClient.DEFAULT_QUORUM_TIMEOUT, _ -> {}));
    } catch (PostgresException cancellation) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      try {
        changes.applyControl(
            new ChangeCommand.Cancel(
                changeId,
                "cancelled by the SQL client (%s)".formatted(cancellation.getMessage()),
                System.currentTimeMillis()));
      } catch (SqlException alreadyDecided) {
        // The next status has the outcome.
      }
      return changes.awaitOutcome(changeId, ChangeClient.DEFAULT_QUORUM_TIMEOUT, _ -> {});
    }
  }

  /** The change has committed, so no error may follow. Shards refuse the old catalog. */
  private void tryRefreshCatalog() {
    try {
      session.refreshCatalog();
    } catch (PostgresException cancellation) {
      // The read continues in the background.
    }
  }

  private static SqlException createUnknownOutcome(String changeId, @Nullable String reason) {
    return new SqlException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "the outcome of change " + changeId + " is unknown: " + reason,
        "Query lockstep.changes, or run: lockstep wait " + changeId);
  }
}
