package dev.lockstep.shard.batch;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionLease;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.batch.WritePipeline.Failure;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.routine.IndirectAccessGuard;
import dev.lockstep.shard.routine.IndirectAccessGuard.CatalogVersion;
import dev.lockstep.shard.transaction.CrossShardCommits;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Commits the writes of different clients in one transaction, and gives each the result that it
 * would have had alone. After an error the transaction is rolled back and the writes before the
 * failed one are committed first, so an error is reported only if it occurs against committed data.
 * A write that waits for a row lock is returned to the gateway, which repeats it in a session.
 * Replies are buffered, not flushed. Not thread-safe.
 */
final class WriteBatch {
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
  private static final Message REQUIRES_SESSION =
      new LinkException(LinkException.Kind.REQUIRES_SESSION, "the write exceeds a limit of batches")
          .toMessage();

  private static final Message SWAP_STARTED =
      new LinkException(
              LinkException.Kind.STALE, "the swap of a committed schema change has started")
          .toMessage();

  private final ShardResources resources;
  private final ConnectionPool pool;
  private final WriteLatencyMonitor latencyMonitor;
  private final List<WriteRequest> unanswered;
  private final Consumer<WriteRequest> versionMismatchHandler;
  private final Map<String, String> settings;
  private final Map<String, CatalogVersion> acceptedVersionsBySql = new HashMap<>();
  private int tableLockTimeoutCount;
  private boolean rowLockTimedOut;
  private boolean mergesInserts = true;

  WriteBatch(
      ShardResources resources,
      ConnectionPool pool,
      WriteLatencyMonitor latencyMonitor,
      List<WriteRequest> requests,
      Consumer<WriteRequest> versionMismatchHandler) {
    this.resources = resources;
    this.pool = pool;
    this.latencyMonitor = latencyMonitor;
    this.unanswered = MergedWrites.sortByStatement(requests);
    this.versionMismatchHandler = versionMismatchHandler;
    settings = new HashMap<>(requests.getFirst().settings());
    settings.putAll(BATCH_SETTINGS);
  }

  /** Answers every write or passes it to the version mismatch handler. */
  void commitWrites() {
    Set<Long> tableIds = collectTableIds();
    ClientLogin login = ClientLogin.fromSettings(settings, ClientLogin.APPLICATION);
    try (ConnectionLease lease =
        new ConnectionLease(
            pool,
            resources.getClientLogin(login),
            resources.getAdmission(),
            0,
            ConnectionPool.ACQUIRE_TIMEOUT)) {
      resources.getAdmission().checkServing();
      returnUncheckedWrites();
      awaitPrecedingCommits(tableIds);
      if (tableIds.stream().anyMatch(this::isSwapping)) {
        refuseOutdatedWrites();
        // A write that waited at the gate would delay the batches of all other tables.
        unanswered.removeIf(this::deferUnlessCurrent);
        tableIds = collectTableIds();
      }
      if (unanswered.isEmpty()) {
        return;
      }
      resources.getGate().enterTables(lease, tableIds);
      try {
        // The client of a closed link has got 40003, and may have written the row again since.
        unanswered.removeIf(request -> request.replyWriter().isClosed());
        unanswered.removeIf(this::deferUnlessCurrent);
        returnWritesOfMigratedTables();
        for (int writeCount = unanswered.size(); writeCount > 0; ) {
          writeCount = runTransaction(lease, writeCount);
        }
      } catch (IOException | RuntimeException failure) {
        lease.getConnection().close();
        throw failure;
      } finally {
        resources.getGate().exitTables(lease, tableIds);
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      answerWrites(
          unanswered.size(),
          new LinkException(
                  LinkException.Kind.ABORTED,
                  "shard %d did not execute the write: %s"
                      .formatted(resources.getShardId(), failure.getMessage()))
              .toMessage());
    }
  }

  private Set<Long> collectTableIds() {
    Set<Long> tableIds = new HashSet<>();
    unanswered.forEach(
        request -> request.getVersions().tables().forEach(table -> tableIds.add(table.tableId())));
    return tableIds;
  }

  boolean hasRowLockTimedOut() {
    return rowLockTimedOut;
  }

  /**
   * A write must find the rows of a transaction that its client has seen on another shard. Only a
   * session asks other shards about one with a catalog request, which would delay the whole batch.
   */
  private void awaitPrecedingCommits(Set<Long> tableIds) throws InterruptedException {
    CrossShardCommits commits = resources.getCommits();
    if (commits.isIdle()
        || unanswered.stream().noneMatch(this::readsRows)
        || (commits.findMultiShardRequests(tableIds).isEmpty()
            && commits.awaitCommits(commits.findPrecedingIds(tableIds), PREPARED_COMMIT_TIMEOUT))) {
      return;
    }
    for (int index = unanswered.size() - 1; index >= 0; index--) {
      if (readsRows(unanswered.get(index))) {
        returnToGateway(index);
      }
    }
  }

  /**
   * A session waits until the transaction of a table's change has committed its routines and rows.
   * Must follow the version check, by which the shard knows that change.
   */
  private void returnWritesOfMigratedTables() {
    for (DdlTransactionId migration : resources.getCommits().listMigrations()) {
      for (int index = unanswered.size() - 1; index >= 0; index--) {
        if (resources
            .getAdmission()
            .usesChangedTable(unanswered.get(index).getVersions(), migration.decisionId())) {
          returnToGateway(index);
        }
      }
    }
  }

  /** On an external server, an INSERT can check a foreign key. */
  private boolean readsRows(WriteRequest write) {
    return write.locksExistingRows() || resources.getAccessGuard() != null;
  }

  /**
   * A write is checked in a session if it may name an undeclared table, or can run a routine on an
   * external server.
   */
  private void returnUncheckedWrites() throws IOException, InterruptedException {
    IndirectAccessGuard guard = resources.getAccessGuard();
    Map<StatementTemplate, Boolean> verdicts = new HashMap<>();
    for (int index = unanswered.size() - 1; index >= 0; index--) {
      WriteRequest write = unanswered.get(index);
      if (!verdicts.computeIfAbsent(
              write.statement().template(), resources.getUndeclaredTableCheck()::isAccepted)
          || (guard != null && !isSelfContained(guard, write, guard.getLastVersion()))) {
        returnToGateway(index);
      }
    }
  }

  private boolean isSelfContained(
      IndirectAccessGuard guard, WriteRequest write, CatalogVersion version)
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

  /** During a handoff no new catalog exists yet, so refused writes would only be repeated. */
  private boolean isSwapping(long tableId) {
    return resources.getGate().isClosed(tableId) && !resources.getAdmission().isHandingOff(tableId);
  }

  /**
   * During a swap, the version that is still current here is about to be refused. Refusing it now
   * lets the gateways read the new catalog meanwhile.
   */
  private void refuseOutdatedWrites() {
    for (int index = unanswered.size() - 1; index >= 0; index--) {
      Versions versions = unanswered.get(index).getVersions();
      if (versions.tables().stream().anyMatch(table -> isSwapping(table.tableId()))
          && resources.getAdmission().checkVersions(versions) == ServingAuthority.Verdict.CURRENT) {
        unanswered.remove(index).appendReply(List.of(SWAP_STARTED));
      }
    }
  }

  private boolean deferUnlessCurrent(WriteRequest request) {
    if (resources.getAdmission().checkVersions(request.getVersions())
        == ServingAuthority.Verdict.CURRENT) {
      return false;
    }
    versionMismatchHandler.accept(request);
    return true;
  }

  /**
   * Runs the first {@code writeCount} unanswered writes; returns the count for the next attempt.
   */
  private int runTransaction(ConnectionLease lease, int writeCount)
      throws IOException, InterruptedException {
    BackendConnection connection = lease.getConnection();
    connection.applySettings(Map.copyOf(settings), resources.getAdmission().getLiveNamespaces());
    WritePipeline.Responses responses =
        executeWrites(connection, unanswered.subList(0, writeCount));
    checkPartitions(unanswered.subList(0, writeCount), responses.failure() != null);
    if (!confirmSelfContained(unanswered.subList(0, writeCount))) {
      if (responses.failure() == null) {
        connection.rollBackPipeline();
      }
      answerWrites(writeCount, REQUIRES_SESSION);
      return unanswered.size();
    } else if (responses.failure() != null) {
      return handleFailure(responses.results().size(), responses.failure());
    }
    try {
      // A constraint's function may have changed the setting.
      lease.runCommit(() -> connection.runScript("SET synchronous_commit = on;COMMIT"));
      answerWrites(responses.results());
    } catch (PostgresException rolledBack) {
      answerWrites(writeCount, REQUIRES_SESSION);
    } catch (LinkException unknownOutcome) {
      answerWrites(writeCount, unknownOutcome.toMessage());
      throw unknownOutcome;
    }
    return unanswered.size();
  }

  /** Applies to external servers. A successful INSERT has found its partition. */
  private void checkPartitions(List<WriteRequest> writes, boolean failed) {
    if (resources.getAccessGuard() != null) {
      writes.stream()
          .filter(write -> failed || write.statement().template().access() != Access.APPEND)
          .map(WriteRequest::getVersions)
          .distinct()
          .forEach(resources.getAdmission()::checkPartitions);
    }
  }

  /** Repeats the check of executed {@code writes}, whose locks now block DDL on their tables. */
  private boolean confirmSelfContained(List<WriteRequest> writes)
      throws IOException, InterruptedException {
    IndirectAccessGuard guard = resources.getAccessGuard();
    if (guard != null) {
      CatalogVersion version = guard.readVersion();
      for (WriteRequest write : writes) {
        if (!isSelfContained(guard, write, version)) {
          return false;
        }
      }
    }
    return true;
  }

  private WritePipeline.Responses executeWrites(
      BackendConnection connection, List<WriteRequest> writes) throws IOException {
    long ddlGeneration = resources.getDdlGeneration().get();
    if (mergesInserts) {
      MergedWrites merged = new MergedWrites(writes);
      WritePipeline.Responses mergedResponses =
          WritePipeline.executeStatements(connection, merged.getStatements(), ddlGeneration);
      WritePipeline.Responses responses = merged.splitResponses(mergedResponses);
      if (responses != null) {
        return responses;
      }
      if (mergedResponses.failure() == null) {
        connection.rollBackPipeline();
      }
      mergesInserts = false;
    }
    return WritePipeline.executeStatements(
        connection, writes.stream().map(WriteRequest::statement).toList(), ddlGeneration);
  }

  /** Returns the write count for the next attempt. */
  private int handleFailure(int writeIndex, Failure failure) {
    switch (failure) {
      case Failure.Rejected _ when writeIndex > 0 -> {
        return writeIndex;
      }
      case Failure.Rejected(Message error) -> answerWrites(1, error);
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

  private void returnToGateway(int writeIndex) {
    unanswered.remove(writeIndex).appendReply(List.of(REQUIRES_SESSION));
  }

  private void answerWrites(int writeCount, Message reply) {
    answerWrites(Collections.nCopies(writeCount, List.of(reply)));
  }

  private void answerWrites(List<List<Message>> replies) {
    long now = System.nanoTime();
    for (int index = 0; index < replies.size(); index++) {
      WriteRequest request = unanswered.get(index);
      request.appendReply(replies.get(index));
      latencyMonitor.recordWrite(now - request.arrivalNanos());
    }
    unanswered.subList(0, replies.size()).clear();
  }
}
