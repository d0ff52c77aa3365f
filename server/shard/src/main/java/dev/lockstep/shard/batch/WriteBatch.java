package dev.lockstep.shard.batch;

import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionLease;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.batch.StatementPipeline.Failure;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.routine.IndirectAccessGuard;
import dev.lockstep.shard.routine.IndirectAccessGuard.CatalogVersion;
import dev.lockstep.shard.transaction.BatchReceipt;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LinkProtocol;
import dev.lockstep.wire.link.ReceiptKey;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits the writes of different clients in one transaction, and gives each the result that it
 * would have had alone. After an error the transaction is rolled back and the writes before the
 * failed one are committed first, so an error is reported only if it occurs against committed data.
 * A write that waits for a row lock is returned to the gateway, which repeats it in a session. Not
 * thread-safe.
 */
final class WriteBatch extends Batch {
  /** A batched write addresses rows by a unique key, so a plan for each execution gains nothing. */
  private static final Map<String, String> BATCH_SETTINGS =
      Map.of(
          "lock_timeout",
          "20ms",
          "statement_timeout",
          "500ms",
          "plan_cache_mode",
          "force_generic_plan",
          // A plan that is cached while the partition is empty must not scan it later.
          "enable_seqscan",
          "off");

  /** Applies after one row lock has timed out, because later writes may wait for the same row. */
  private static final String REDUCED_LOCK_TIMEOUT = "1ms";

  private static final int MAX_TABLE_LOCK_TIMEOUTS = 25;
  private static final Duration PREPARED_COMMIT_TIMEOUT = Duration.ofMillis(500);
  private final WriteLatencyMonitor latencyMonitor;
  private final Map<String, String> settings;
  private final Map<String, CatalogVersion> acceptedVersionsBySql = new HashMap<>();
  private final @Nullable TriggerCheck triggerCheck;
  private int tableLockTimeoutCount;
  private boolean rowLockTimedOut;
  private boolean mergesInserts = true;

  WriteBatch(
      ShardResources resources,
      ConnectionPool pool,
      WriteLatencyMonitor latencyMonitor,
      List<BatchRequest> requests,
      Consumer<BatchRequest> versionMismatchHandler) {
    super(
        resources,
        pool,
        ConnectionPool.ACQUIRE_TIMEOUT,
        MergedWrites.sortByStatement(requests),
        versionMismatchHandler);
    this.latencyMonitor = latencyMonitor;
    settings = new HashMap<>(requests.getFirst().settings());
    settings.putAll(BATCH_SETTINGS);
    triggerCheck =
        settings.remove(LinkProtocol.TRIGGER_CHECK_SETTING) == null
            ? null
            : new TriggerCheck(resources.getUserCode());
  }

  boolean hasRowLockTimedOut() {
    return rowLockTimedOut;
  }

  @Override
  Duration getPreparedCommitTimeout() {
    return PREPARED_COMMIT_TIMEOUT;
  }

  /** On an external server, a write that can run a routine is checked in a session. */
  @Override
  void returnUnbatchableRequests() throws IOException, InterruptedException {
    IndirectAccessGuard guard = resources.getAccessGuard();
    for (int index = unanswered.size() - 1; guard != null && index >= 0; index--) {
      if (!isSelfContained(guard, unanswered.get(index), guard.getLastVersion())) {
        returnToGateway(index);
      }
    }
  }

  private boolean isSelfContained(
      IndirectAccessGuard guard, BatchRequest write, CatalogVersion version)
      throws IOException, InterruptedException {
    StatementTemplate template = write.statement().template();
    if (!version.equals(acceptedVersionsBySql.get(template.sql()))) {
      if (!guard.isSelfContained(template, version)) {
        return false;
      }
      acceptedVersionsBySql.put(template.sql(), version);
    }
    return true;
  }

  @Override
  void executeRequests(ConnectionLease lease) throws IOException, InterruptedException {
    if (triggerCheck != null) {
      triggerCheck.returnUnbatchableWrites(unanswered);
    }
    for (int writeCount = unanswered.size(); writeCount > 0; ) {
      writeCount = runTransaction(lease, writeCount);
    }
  }

  /**
   * Runs the first {@code writeCount} unanswered writes; returns the count for the next attempt.
   */
  private int runTransaction(ConnectionLease lease, int writeCount)
      throws IOException, InterruptedException {
    BackendConnection connection = lease.getConnection();
    connection.applySettings(Map.copyOf(settings), resources.getAdmission().getLiveNamespaces());
    StatementPipeline.Responses responses =
        executeWrites(connection, unanswered.subList(0, writeCount));
    checkPartitions(unanswered.subList(0, writeCount), responses.failure() != null);
    if (!confirmSelfContained(unanswered.subList(0, writeCount))) {
      if (responses.failure() == null) {
        connection.rollBackPipeline();
      }
      answerRequests(writeCount, REQUIRES_SESSION);
      return unanswered.size();
    } else if (responses.failure() != null) {
      return handleFailure(responses.results().size(), responses.failure());
    }
    List<BoundStatement> commit = buildCommit(responses.results());
    try {
      lease.runCommit(() -> connection.runStatements(commit));
      answerRequests(responses.results());
    } catch (PostgresException rolledBack) {
      if (connection.isInTransaction()) {
        connection.runScript("ROLLBACK");
      }
      answerRequests(writeCount, REQUIRES_SESSION);
    } catch (LinkException unknownOutcome) {
      answerRequests(writeCount, unknownOutcome.toMessage());
      throw unknownOutcome;
    }
    return unanswered.size();
  }

  /** Returns the statements that commit the first writes, whose replies are {@code results}. */
  private List<BoundStatement> buildCommit(List<List<Message>> results) {
    BatchReceipt receipt = new BatchReceipt();
    for (int index = 0; index < results.size(); index++) {
      ReceiptKey key = unanswered.get(index).key();
      if (key.timestamp() > 0) {
        receipt.addWrite(key, results.get(index));
      }
    }
    List<BoundStatement> statements = new ArrayList<>();
    if (!receipt.isEmpty()) {
      statements.add(resources.getReceipts().bindReceipt(receipt));
    }
    statements.add(ConnectionLease.ENABLE_SYNCHRONOUS_COMMIT);
    statements.add(ConnectionLease.COMMIT);
    return statements;
  }

  /** Applies to external servers. A successful INSERT has found its partition. */
  private void checkPartitions(List<BatchRequest> writes, boolean failed) {
    if (resources.getAccessGuard() != null) {
      writes.stream()
          .filter(write -> failed || write.statement().template().access() != Access.APPEND)
          .map(BatchRequest::getVersions)
          .distinct()
          .forEach(resources.getAdmission()::checkPartitions);
    }
  }

  /** Repeats the check of executed {@code writes}, whose locks now block DDL on their tables. */
  private boolean confirmSelfContained(List<BatchRequest> writes)
      throws IOException, InterruptedException {
    IndirectAccessGuard guard = resources.getAccessGuard();
    if (guard != null) {
      CatalogVersion version = guard.readVersion();
      for (BatchRequest write : writes) {
        if (!isSelfContained(guard, write, version)) {
          return false;
        }
      }
    }
    return triggerCheck == null || triggerCheck.confirmVerdicts();
  }

  private StatementPipeline.Responses executeWrites(
      BackendConnection connection, List<BatchRequest> writes) throws IOException {
    long ddlGeneration = resources.getDdlGeneration().get();
    if (mergesInserts) {
      MergedWrites merged = new MergedWrites(writes);
      StatementPipeline.Responses mergedResponses =
          StatementPipeline.executeWrites(connection, merged.getStatements(), ddlGeneration);
      StatementPipeline.Responses responses = merged.splitResponses(mergedResponses);
      if (responses != null) {
        return responses;
      }
      if (mergedResponses.failure() == null) {
        connection.rollBackPipeline();
      }
      mergesInserts = false;
    }
    return StatementPipeline.executeWrites(
        connection, writes.stream().map(BatchRequest::statement).toList(), ddlGeneration);
  }

  /** Returns the write count for the next attempt. */
  private int handleFailure(int writeIndex, Failure failure) {
    switch (failure) {
      case Failure.Rejected _ when writeIndex > 0 -> {
        return writeIndex;
      }
      case Failure.ResultsTooLarge _ -> {
        return writeIndex;
      }
      case Failure.Rejected(Message error) -> answerRequests(1, error);
      case Failure.LimitExceeded _ -> returnToGateway(writeIndex);
      case Failure.TableLocked _ when tableLockTimeoutCount < MAX_TABLE_LOCK_TIMEOUTS ->
          tableLockTimeoutCount++;
      // A write in a session makes later batches wait for its row, so a free row must stay here.
      case Failure.RowLocked(boolean certain) when !certain && tableLockTimeoutCount == 0 ->
          tableLockTimeoutCount++;
      case Failure.TableLocked _, Failure.RowLocked _ -> {
        rowLockTimedOut |= failure instanceof Failure.RowLocked;
        settings.put("lock_timeout", REDUCED_LOCK_TIMEOUT);
        returnToGateway(writeIndex);
      }
    }
    return unanswered.size();
  }

  @Override
  void recordLatency(long latencyNanos) {
    latencyMonitor.recordWrite(latencyNanos);
  }
}
