package dev.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.gateway.schema.MigrationPlanner.Step;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.gateway.session.Transaction;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.wire.PostgresException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies the steps of one transaction's DDL. Each is atomic; their sequence is not. Used once. */
final class MigrationExecutor {
  private final Session session;
  private final List<PreparedStep> steps;

  /** Waits for the shards of the last step, if that is one DROP TABLE. */
  private Runnable dropCompletion = () -> {};

  /**
   * A step with the objects that vote on it and apply it.
   *
   * @param drop null unless the step is one DROP TABLE
   * @param edit null unless the step has edits
   */
  private record PreparedStep(
      Step step, SessionSettings settings, @Nullable DropExecutor drop, @Nullable QueuedEdit edit) {
    List<Statement> listStatements() {
      return step.statements().stream().map(QueuedStatement::statement).toList();
    }

    boolean dropsOnly() {
      return drop != null
          || (edit != null && step.statements().isEmpty() && edit.getEdit().creations().isEmpty());
    }

    String generateId() {
      return step.isChange() ? ChangeRequest.generateId() : UUID.randomUUID().toString();
    }
  }

  MigrationExecutor(Session session, List<QueuedStatement> statements) {
    this.session = session;
    Catalog catalog = session.getServices().statements().getRouter().getCatalog();
    List<PreparedStep> combined =
        prepareSteps(MigrationPlanner.planSteps(statements, catalog, true));
    boolean isPossible =
        combined.stream()
            .map(PreparedStep::edit)
            .filter(Objects::nonNull)
            .noneMatch(
                edit ->
                    edit.dependsOnDrop(catalog)
                        || session
                            .getServices()
                            .shardClient()
                            .hasOutdatedNode(NodeHealth::supportsGroups));
    steps =
        isPossible
            ? combined
            : prepareSteps(MigrationPlanner.planSteps(statements, catalog, false));
  }

  private List<PreparedStep> prepareSteps(List<Step> planned) {
    List<PreparedStep> prepared = new ArrayList<>();
    for (Step step : planned) {
      QueuedStatement first =
          (step.statements().isEmpty() ? step.edits().getFirst() : step.statements()).getFirst();
      prepared.add(
          new PreparedStep(
              step,
              step.isChange() && !SharedObjectExecutor.isShared(first.statement())
                  ? new DdlSettings(session).selectSettings(step.statements())
                  : first.settings(),
              step.edits().isEmpty() && first.statement() instanceof Statement.DropTable drop
                  ? new DropExecutor(session, drop)
                  : null,
              step.edits().isEmpty() ? null : new QueuedEdit(session, step.edits())));
    }
    return prepared;
  }

  /** Applies the steps while the transaction continues. */
  void applySteps() {
    applySteps(steps.stream().map(PreparedStep::generateId).toList());
    awaitEdits();
  }

  /** Applies the steps, and commits the transaction's writes with the last of them. */
  void commitSteps() {
    Transaction transaction = session.getTransaction();
    boolean hasWrites = !transaction.getParticipants().getWrittenSessions().isEmpty();
    if (steps.stream().map(PreparedStep::step).anyMatch(Step::isChange)
        && transaction.hasUsedAnyTable()
        && hasWrites) {
      // No swap of that table could remove the locks of a prepared transaction.
      throw SqlException.createUnsupported(
          "a transaction that alters a sharded table and writes rows cannot use another sharded"
              + " table",
          "It would lock that table until the change ends. Use separate transactions.");
    }
    MigrationReceipts receipts = new MigrationReceipts(session);
    List<String> commandIds = new ArrayList<>();
    for (PreparedStep prepared : steps) {
      commandIds.add(
          hasWrites && prepared.step().isChange()
              ? receipts.generateChangeId(ChangeRunner.listTexts(prepared.listStatements()))
              : prepared.generateId());
    }
    new DdlCommit(
            session,
            new DdlTransactionId(steps.getLast().step().isChange(), commandIds.getLast()),
            steps.stream().allMatch(PreparedStep::dropsOnly))
        .commitWithWrites(
            () -> {
              if (hasWrites || steps.size() > 1) {
                awaitDropApprovals();
              }
            },
            lastId -> {
              commandIds.set(commandIds.size() - 1, lastId);
              applySteps(commandIds);
            });
    receipts.recordCompletion();
    awaitEdits();
  }

  /**
   * Lets the drops wait while the transaction has had no effect. Cross-shard reads would wait for
   * its prepared writes.
   */
  private void awaitDropApprovals() {
    for (PreparedStep prepared : steps.reversed()) {
      DropExecutor drop = prepared.drop();
      if (drop != null) {
        runWithSettings(
            session,
            prepared.settings(),
            1,
            () -> drop.awaitApproval(prepared.equals(steps.getFirst())));
      } else if (prepared.edit() != null) {
        prepared.edit().awaitApproval();
      }
    }
  }

  /** This follows the commit of the writes, which a failure of the wait must not roll back. */
  private void awaitEdits() {
    runWithSettings(session, steps.getLast().settings(), 1, dropCompletion);
    steps.stream()
        .map(PreparedStep::edit)
        .filter(Objects::nonNull)
        .forEach(QueuedEdit::awaitCompletion);
  }

  private void applySteps(List<String> commandIds) {
    int appliedCount = 0;
    for (int index = 0; index < steps.size(); index++) {
      PreparedStep prepared = steps.get(index);
      String commandId = commandIds.get(index);
      boolean isRejected = false;
      try {
        if (prepared.edit() != null) {
          prepared.edit().awaitApproval();
        }
        runWithSettings(
            session,
            prepared.settings(),
            prepared.step().countStatements(),
            () -> applyStep(prepared, commandId));
      } catch (SqlException
          | PostgresException
          | MetadataUnavailableException
          | RpcException failure) {
        // Catalog DDL can fail after the metadata has recorded it.
        isRejected =
            prepared.step().isChange()
                && (failure instanceof SqlException || failure instanceof PostgresException)
                && !ClientErrors.isUnknownOutcome(failure);
        throw appliedCount == 0
            ? failure
            : ClientErrors.translateFailure(failure)
                .withField(
                    PostgresException.HINT_FIELD,
                    "The first %d DDL statements on sharded tables have taken effect."
                        .formatted(appliedCount));
      } finally {
        if (!isRejected) {
          // A change can outlive a failure of this session, and needs its types.
          session.getTransaction().discardRollbackActions();
        }
      }
      appliedCount += prepared.step().countStatements();
      session.getTransaction().markDdlApplied();
    }
  }

  /** As in PostgreSQL, each of {@code statementCount} statements has its own statement_timeout. */
  static void runWithSettings(
      Session session, SessionSettings settings, int statementCount, Runnable action) {
    SessionSettings currentSettings = session.getSessionSettings();
    try {
      session.setSessionSettings(settings);
      session
          .getCancellation()
          .startTimeout(settings.getTimeout("statement_timeout").multipliedBy(statementCount));
      action.run();
    } finally {
      session.setSessionSettings(currentSettings);
      session.startStatementTimeout();
    }
  }

  private void applyStep(PreparedStep prepared, String commandId) {
    List<Statement> statements = prepared.listStatements();
    QueuedEdit edit = prepared.edit();
    if (statements.isEmpty()) {
      requireNonNull(edit).executeEdit(commandId);
      return;
    }
    CatalogEditor editor = new CatalogEditor(session, commandId);
    switch (statements.getFirst()) {
      case Statement.CreatePartitionedTable create -> editor.createTable(create);
      case Statement.CreatePartition _ ->
          editor.createPartitions(
              statements.stream().map(Statement.CreatePartition.class::cast).toList());
      case Statement.DropTable _ -> {
        Runnable completion = requireNonNull(prepared.drop()).dropRelations(commandId);
        if (prepared.equals(steps.getLast())) {
          dropCompletion = completion;
        } else {
          completion.run();
        }
      }
      case Statement.Utility utility when SharedObjectExecutor.isShared(utility) ->
          new SharedObjectExecutor(session).commitStatements(prepared.step().statements());
      default ->
          new ChangeRunner(session)
              .runChange(commandId, statements, edit == null ? null : edit.getEdit());
    }
  }
}
