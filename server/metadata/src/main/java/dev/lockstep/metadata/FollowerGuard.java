package dev.lockstep.metadata;

import dev.lockstep.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;

/**
 * Runs a replica's appends, votes and snapshot installations one at a time, and answers each only
 * once it is durable. Heartbeats do not wait. Thread-safe.
 *
 * <p>Without it, a Ratis 3.3.1 follower can acknowledge entries that it never appended, that it has
 * not synced, or that a candidate with its vote lacks. See journal/upstream-source-audit.md.
 */
final class FollowerGuard {
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(10);
  private static final long FLUSH_POLL_NANOS = 500_000;

  private final RaftServer server;
  private final ReentrantLock lock = new ReentrantLock(true);

  FollowerGuard(RaftServer server) {
    this.server = server;
  }

  CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    if (request.getEntriesCount() == 0) {
      return server.appendEntriesAsync(request);
    }
    lock.lock();
    try {
      AppendEntriesReplyProto reply =
          IOUtils.getFromFuture(server.appendEntriesAsync(request), () -> "appendEntries");
      if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
        awaitFlush(getDivision(request.getServerRequest()).getRaftLog(), reply.getMatchIndex());
      }
      return CompletableFuture.completedFuture(reply);
    } finally {
      lock.unlock();
    }
  }

  RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (request.getPreVote()) {
      return server.requestVote(request);
    }
    lock.lock();
    try {
      RequestVoteReplyProto reply = server.requestVote(request);
      // Ratis stores a vote by a rename, and does not sync the directory.
      DurableFiles.syncPath(
          getDivision(request.getServerRequest())
              .getRaftStorage()
              .getStorageDir()
              .getCurrentDir()
              .toPath());
      return reply;
    } finally {
      lock.unlock();
    }
  }

  /** An installation discards queued log writes, whose append would then never complete. */
  InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    lock.lock();
    try {
      InstallSnapshotReplyProto reply = server.installSnapshot(request);
      if (request.getSnapshotChunk().getDone()
          && reply.getResult() == InstallSnapshotResult.SUCCESS) {
        // Ratis syncs neither the received files nor the rename of their directory.
        Path directory =
            getDivision(request.getServerRequest())
                .getRaftStorage()
                .getStorageDir()
                .getStateMachineDir()
                .toPath();
        try (Stream<Path> paths = Files.walk(directory)) {
          for (Path path : paths.toList()) {
            DurableFiles.syncPath(path);
          }
        }
        DurableFiles.syncPath(directory.resolveSibling("."));
      }
      return reply;
    } finally {
      lock.unlock();
    }
  }

  private RaftServer.Division getDivision(RaftRpcRequestProto request) throws IOException {
    return server.getDivision(ProtoUtils.toRaftGroupId(request.getRaftGroupId()));
  }

  private static void awaitFlush(RaftLog log, long index) throws IOException {
    long deadlineNanos = System.nanoTime() + FLUSH_TIMEOUT.toNanos();
    while (log.getFlushIndex() < index) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "log entry %d was not synced within %d s".formatted(index, FLUSH_TIMEOUT.toSeconds()));
      }
      LockSupport.parkNanos(FLUSH_POLL_NANOS);
    }
  }
}
