package dev.lockstep.shard.batch;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.shard.backend.ConnectionLease;
import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.transaction.CrossShardCommits;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Admits the autocommit statements of several clients to one connection, under the conditions that
 * apply to a statement in a session. A request that would delay the others is returned to the
 * gateway, which repeats it in a session. Replies are buffered, not flushed. Not thread-safe.
 */
abstract sealed class Batch permits ReadBatch, WriteBatch {
  static final Message REQUIRES_SESSION =
      new LinkException(
              LinkException.Kind.REQUIRES_SESSION, "the statement exceeds a limit of batches")
          .toMessage();

  private static final Message SWAP_STARTED =
      new LinkException(
              LinkException.Kind.STALE, "the swap of a committed schema change has started")
          .toMessage();

  final ShardResources resources;
  final List<BatchRequest> unanswered;
  private final ConnectionPool pool;
  private final Duration acquireTimeout;
  private final Consumer<BatchRequest> versionMismatchHandler;

  /** All {@code requests} must have equal settings. */
  Batch(
      ShardResources resources,
      ConnectionPool pool,
      Duration acquireTimeout,
      List<BatchRequest> requests,
      Consumer<BatchRequest> versionMismatchHandler) {
    this.resources = resources;
    this.pool = pool;
    this.acquireTimeout = acquireTimeout;
    this.unanswered = new ArrayList<>(requests);
    this.versionMismatchHandler = versionMismatchHandler;
  }

  /** Returns how long the batch waits for prepared transactions before it returns requests. */
  abstract Duration getPreparedCommitTimeout();

  /** Runs before the gate is entered. */
  abstract void returnUnbatchableRequests() throws IOException, InterruptedException;

  /** Answers all unanswered requests, whose tables {@code lease} holds in the gate. */
  abstract void executeRequests(ConnectionLease lease) throws IOException, InterruptedException;

  /** Receives the time from the arrival of each executed request to its reply. */
  void recordLatency(long latencyNanos) {}

  /** Answers every request or passes it to the version mismatch handler. */
  final void run() {
    ClientLogin login =
        ClientLogin.fromSettings(unanswered.getFirst().settings(), ClientLogin.APPLICATION);
    try (ConnectionLease lease =
        new ConnectionLease(
            pool, resources.getClientLogin(login), resources.getAdmission(), 0, acquireTimeout)) {
      resources.getAdmission().checkServing();
      returnUncheckedRequests();
      returnUnbatchableRequests();
      Set<Long> tableIds = collectTableIds();
      awaitPrecedingCommits(tableIds);
      if (tableIds.stream().anyMatch(this::isSwapping)) {
        refuseOutdatedRequests();
        // A request that waited at the gate would delay the batches of all other tables.
        unanswered.removeIf(this::deferUnlessCurrent);
        tableIds = collectTableIds();
      }
      if (!unanswered.isEmpty()) {
        runInGate(lease, tableIds);
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      answerRequests(unanswered.size(), translateFailure(failure));
    }
  }

  private void runInGate(ConnectionLease lease, Set<Long> tableIds)
      throws IOException, InterruptedException {
    resources.getGate().enterTables(lease, tableIds);
    try {
      // The client of a closed link has got 40003, and may have written the row again since.
      unanswered.removeIf(request -> request.replyWriter().isClosed());
      unanswered.removeIf(this::deferUnlessCurrent);
      returnRequestsOfMigratedTables();
      if (!unanswered.isEmpty()) {
        executeRequests(lease);
      }
    } catch (IOException | RuntimeException failure) {
      lease.getConnection().close();
      throw failure;
    } finally {
      resources.getGate().exitTables(lease, tableIds);
    }
  }

  /** Returns the reply to the requests that {@code failure} has left without an effect. */
  Message translateFailure(Exception failure) {
    return new LinkException(
            LinkException.Kind.ABORTED,
            "shard %d did not execute the statement: %s"
                .formatted(resources.getShardId(), failure.getMessage()))
        .toMessage();
  }

  private Set<Long> collectTableIds() {
    Set<Long> tableIds = new HashSet<>();
    unanswered.forEach(
        request -> request.getVersions().tables().forEach(table -> tableIds.add(table.tableId())));
    return tableIds;
  }

  /** A statement is checked in a session if it may name an undeclared table. */
  private void returnUncheckedRequests() {
    Map<StatementTemplate, Boolean> verdicts = new HashMap<>();
    for (int index = unanswered.size() - 1; index >= 0; index--) {
      if (!verdicts.computeIfAbsent(
          unanswered.get(index).statement().template(),
          resources.getUndeclaredTableCheck()::isAccepted)) {
        returnToGateway(index);
      }
    }
  }

  /**
   * A request must find the rows of a transaction that its client has seen on another shard or in
   * the catalog. Only a session reads the outcome of one with a catalog request, which would delay
   * the whole batch.
   */
  private void awaitPrecedingCommits(Set<Long> tableIds) throws InterruptedException {
    CrossShardCommits commits = resources.getCommits();
    if (commits.isIdle()) {
      return;
    }
    // A request's catalog can contain a change that the shard has not read yet.
    unanswered.removeIf(this::deferUnlessCurrent);
    if (unanswered.stream().noneMatch(this::readsRows)
        || (commits.findRequests(tableIds).isEmpty()
            && commits.findMultiShardRequests(tableIds).isEmpty()
            && commits.awaitCommits(
                commits.findPrecedingIds(tableIds), getPreparedCommitTimeout()))) {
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
  private void returnRequestsOfMigratedTables() {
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
  private boolean readsRows(BatchRequest request) {
    return request.statement().template().access() != Access.APPEND
        || resources.getAccessGuard() != null;
  }

  /** During a handoff no new catalog exists yet, so refused requests would only be repeated. */
  final boolean isSwapping(long tableId) {
    return resources.getGate().isClosed(tableId) && !resources.getAdmission().isHandingOff(tableId);
  }

  /**
   * During a swap, the version that is still current here is about to be refused. Refusing it now
   * lets the gateways read the new catalog meanwhile.
   */
  private void refuseOutdatedRequests() {
    for (int index = unanswered.size() - 1; index >= 0; index--) {
      Versions versions = unanswered.get(index).getVersions();
      if (versions.tables().stream().anyMatch(table -> isSwapping(table.tableId()))
          && resources.getAdmission().checkVersions(versions) == ServingAuthority.Verdict.CURRENT) {
        unanswered.remove(index).appendReply(List.of(SWAP_STARTED));
      }
    }
  }

  private boolean deferUnlessCurrent(BatchRequest request) {
    if (resources.getAdmission().checkVersions(request.getVersions())
        == ServingAuthority.Verdict.CURRENT) {
      return false;
    }
    versionMismatchHandler.accept(request);
    return true;
  }

  final void returnToGateway(int requestIndex) {
    unanswered.remove(requestIndex).appendReply(List.of(REQUIRES_SESSION));
  }

  final void answerRequests(int requestCount, Message reply) {
    answerRequests(Collections.nCopies(requestCount, List.of(reply)));
  }

  /** Answers as many of the first unanswered requests as there are {@code replies}. */
  final void answerRequests(List<List<Message>> replies) {
    long now = System.nanoTime();
    for (int index = 0; index < replies.size(); index++) {
      BatchRequest request = unanswered.get(index);
      request.appendReply(replies.get(index));
      recordLatency(now - request.arrivalNanos());
    }
    unanswered.subList(0, replies.size()).clear();
  }
}
