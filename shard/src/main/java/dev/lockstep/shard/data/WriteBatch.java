package dev.lockstep.shard.data;

import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits the writes of different clients in one transaction, and gives each the result that it
 * would have had alone. After an error the transaction is rolled back and the writes before the
 * failed one are committed first, so an error is reported only if it occurs against committed data.
 * Replies are buffered, not flushed. Not thread-safe.
 */
final class WriteBatch {
  /** A write that exceeds a timeout is sent back, so that it delays the others only that long. */
  private static final Map<String, String> TIMEOUTS =
      Map.of("lock_timeout", "50ms", "statement_timeout", "200ms");

  private static final Set<String> TIMEOUT_STATES = Set.of("55P03", "57014", "40P01");
  private static final int MAX_RESULT_BYTES = 256 << 10;
  private static final Message REQUIRES_SESSION =
      new LinkException(LinkException.Kind.REQUIRES_SESSION, "the write exceeds a limit of batches")
          .toMessage();

  private final DataService service;
  private final ConnectionPool pool;
  private final List<WriteRequest> unanswered;
  private final Runnable executionListener;
  private final Consumer<WriteRequest> versionMismatchHandler;

  /** {@code executionListener} runs when only the final commit remains. */
  WriteBatch(
      DataService service,
      ConnectionPool pool,
      List<WriteRequest> requests,
      Runnable executionListener,
      Consumer<WriteRequest> versionMismatchHandler) {
    this.service = service;
    this.pool = pool;
    this.unanswered = new ArrayList<>(requests);
    this.executionListener = executionListener;
    this.versionMismatchHandler = versionMismatchHandler;
  }

  /** Answers every write or passes it to the version mismatch handler. */
  void commitWrites() {
    Set<Long> tableIds = new HashSet<>();
    unanswered.forEach(
        request -> request.getVersions().tables().forEach(table -> tableIds.add(table.tableId())));
    try (ConnectionLease lease = new ConnectionLease(pool, service.getAdmission())) {
      service.getAdmission().checkServing();
      service.getGate().enterTables(lease, tableIds);
      try {
        commitAdmittedWrites(lease);
      } catch (IOException | RuntimeException failure) {
        lease.getConnection().close();
        throw failure;
      } finally {
        service.getGate().exitTables(lease, tableIds);
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      answerWrites(
          unanswered.size(),
          new LinkException(
                  LinkException.Kind.ABORTED,
                  "shard %d did not execute the write: %s"
                      .formatted(service.getShardId(), failure.getMessage()))
              .toMessage());
    }
  }

  private void commitAdmittedWrites(ConnectionLease lease) throws IOException {
    Map<String, String> settings = new HashMap<>(unanswered.getFirst().settings());
    settings.putAll(TIMEOUTS);
    unanswered.removeIf(this::deferUnlessCurrent);
    lease.getConnection().applySettings(settings, service.getAdmission().getLiveNamespaces());
    for (int writeCount = unanswered.size(); writeCount > 0; ) {
      writeCount = runTransaction(lease, writeCount);
    }
  }

  private boolean deferUnlessCurrent(WriteRequest request) {
    if (service.getAdmission().checkVersions(request.getVersions())
        == ServingAuthority.Verdict.CURRENT) {
      return false;
    }
    versionMismatchHandler.accept(request);
    return true;
  }

  /**
   * Runs the first {@code writeCount} unanswered writes; returns the count for the next attempt.
   */
  private int runTransaction(ConnectionLease lease, int writeCount) throws IOException {
    BackendConnection connection = lease.getConnection();
    List<List<Message>> results = new ArrayList<>(writeCount);
    Message error = executeWrites(connection, writeCount, results);
    if (error != null) {
      if (!results.isEmpty()) {
        return results.size();
      }
      answerWrites(1, error);
      return unanswered.size();
    }
    if (writeCount == unanswered.size()) {
      executionListener.run();
    }
    try {
      connection.sendSync();
      lease.runCommit(connection::awaitReady);
      answerWrites(results);
    } catch (PostgresException commitError) {
      if (writeCount > 1) {
        return writeCount / 2;
      }
      answerWrites(1, translateError(commitError));
    } catch (LinkException unknownOutcome) {
      answerWrites(writeCount, unknownOutcome.toMessage());
      throw unknownOutcome;
    }
    return unanswered.size();
  }

  /**
   * Adds the result of each successful write. After a failure, rolls back and returns its reply.
   */
  private @Nullable Message executeWrites(
      BackendConnection connection, int writeCount, List<List<Message>> results)
      throws IOException {
    for (WriteRequest request : unanswered.subList(0, writeCount)) {
      connection.sendBind(
          request.statement().template(),
          service.getDdlGeneration().get(),
          "",
          request.statement().bindings());
      connection.sendDescribe(FrontendType.TARGET_PORTAL, "");
      connection.sendExecute("", 0);
    }
    connection.sendFlush();
    List<Message> result = new ArrayList<>(1);
    int resultBytes = 0;
    while (results.size() < writeCount) {
      Message message = connection.readMessage();
      resultBytes += message.body().length;
      if (message.type() == BackendType.ERROR_RESPONSE) {
        connection.sendSync();
        connection.awaitReady();
        return translateError(PostgresException.decode(message));
      } else if (resultBytes > MAX_RESULT_BYTES) {
        connection.rollBackPipeline();
        return REQUIRES_SESSION;
      }
      switch (message.type()) {
        case BackendType.ROW_DESCRIPTION, BackendType.DATA_ROW, BackendType.NOTICE_RESPONSE ->
            result.add(message);
        case BackendType.COMMAND_COMPLETE -> {
          result.add(message);
          results.add(result);
          result = new ArrayList<>(1);
          resultBytes = 0;
        }
        default -> {}
      }
    }
    return null;
  }

  private static Message translateError(PostgresException error) {
    return TIMEOUT_STATES.contains(error.getSqlState())
        ? REQUIRES_SESSION
        : error.toMessage(BackendType.ERROR_RESPONSE);
  }

  private void answerWrites(int writeCount, Message reply) {
    answerWrites(Collections.nCopies(writeCount, List.of(reply)));
  }

  private void answerWrites(List<List<Message>> replies) {
    long now = System.nanoTime();
    for (int index = 0; index < replies.size(); index++) {
      WriteRequest request = unanswered.get(index);
      request.appendReply(replies.get(index));
      service.getLatencyMonitor().recordWrite(now - request.arrivalNanos());
    }
    unanswered.subList(0, replies.size()).clear();
  }
}
