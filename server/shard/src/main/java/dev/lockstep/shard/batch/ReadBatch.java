package dev.lockstep.shard.batch;

import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.shard.backend.ConnectionLease;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs the point reads of different clients in one round trip, on a connection of the session pool.
 * It reports only results: a read that fails, and those after it, are repeated in sessions, which
 * report errors and wait for locks and connections. Not thread-safe.
 */
final class ReadBatch extends Batch {
  /** Short, because the reads of other tables wait too. */
  private static final Duration PREPARED_COMMIT_TIMEOUT = Duration.ofMillis(20);

  ReadBatch(
      ShardResources resources,
      List<BatchRequest> requests,
      Consumer<BatchRequest> versionMismatchHandler) {
    super(resources, resources.getSessionPool(), Duration.ZERO, requests, versionMismatchHandler);
  }

  @Override
  Duration getPreparedCommitTimeout() {
    return PREPARED_COMMIT_TIMEOUT;
  }

  /** A read that waited at the gate for a handoff would delay the reads of all other tables. */
  @Override
  void returnUnbatchableRequests() {
    if (resources.getAccessGuard() != null) {
      answerRequests(unanswered.size(), REQUIRES_SESSION);
    }
    for (int index = unanswered.size() - 1;
        index >= 0 && resources.getGate().hasClosedTable();
        index--) {
      if (unanswered.get(index).getVersions().tables().stream()
          .map(Versions.TableVersion::tableId)
          .anyMatch(tableId -> resources.getGate().isClosed(tableId) && !isSwapping(tableId))) {
        returnToGateway(index);
      }
    }
  }

  @Override
  void executeRequests(ConnectionLease lease) throws IOException {
    BackendConnection connection = lease.getConnection();
    connection.restoreLexicalSettings();
    connection.applySettings(
        unanswered.getFirst().settings(), resources.getAdmission().getLiveNamespaces());
    List<BatchRequest> reads = List.copyOf(unanswered);
    // The complement gives batches their own prepared statements, whose plans have no table scan.
    List<List<Message>> results =
        StatementPipeline.executeReads(
            connection,
            reads.stream().map(BatchRequest::statement).toList(),
            ~resources.getDdlGeneration().get());
    resources.getAdmission().checkSnapshotReplicated(LinkException.Kind.ABORTED);
    answerRequests(results);
    answerRequests(unanswered.size(), REQUIRES_SESSION);
    if (resources.hostsUserObjects()) {
      // An overloaded operator can leave session state. The replies do not wait for the reset.
      BatchRequest.flushReplies(reads);
      connection.resetSession();
    }
  }

  @Override
  Message translateFailure(Exception failure) {
    return failure instanceof LinkException refusal
            && refusal.getKind() == LinkException.Kind.OVERLOADED
        ? REQUIRES_SESSION
        : super.translateFailure(failure);
  }
}
