package dev.lockstep.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends requests to a real Ratis follower whose log flush can be blocked. It starts with entries 0
 * and 1.
 */
@Timeout(60)
class FollowerGuardTest {
  /** The time that a request gets to complete or block. No assertion depends on it being enough. */
  private static final Duration REQUEST_DELAY = Duration.ofMillis(300);

  private final RaftGroupId groupId = RaftGroupId.randomId();
  private final Semaphore blockedFlushes = new Semaphore(0);
  private volatile CompletableFuture<Void> flushCompletion =
      CompletableFuture.completedFuture(null);
  private ServerSocket peerSocket;
  private RaftServer server;
  private RaftLog log;
  private FollowerGuard guard;

  @BeforeEach
  void startFollower(@TempDir Path directory) throws Exception {
    RaftProperties properties = new RaftProperties();
    RaftSettings.configureLog(properties);
    GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, TimeDuration.valueOf(1, TimeUnit.HOURS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, TimeDuration.valueOf(2, TimeUnit.HOURS));
    peerSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    List<RaftPeer> peers =
        Stream.of("follower", "leader-1", "leader-2")
            .map(
                name ->
                    RaftPeer.newBuilder()
                        .setId(name)
                        .setAddress("127.0.0.1:" + peerSocket.getLocalPort())
                        .build())
            .toList();
    server =
        RaftServer.newBuilder()
            .setServerId(peers.getFirst().getId())
            .setGroup(RaftGroup.valueOf(groupId, peers))
            .setProperties(properties)
            .setStateMachine(
                new BaseStateMachine() {
                  @Override
                  public CompletableFuture<Void> flush(long logIndex) {
                    if (!flushCompletion.isDone()) {
                      blockedFlushes.release();
                    }
                    return flushCompletion;
                  }
                })
            .build();
    server.start();
    log = server.getDivision(groupId).getRaftLog();
    guard = new FollowerGuard(server);
    startAppend(1, 0, 0).get();
    startAppend(1, 1, 1).get();
  }

  @AfterEach
  void stopFollower() throws IOException {
    flushCompletion.complete(null);
    server.close();
    peerSocket.close();
  }

  @Test
  void appendsEveryEntryOfALongerResend() throws Exception {
    var _ = startBlockedAppend(1, 2, 2);
    Future<AppendEntriesReplyProto> resend = startAppend(1, 2, 4);
    flushCompletion.complete(null);
    assertThat(resend.get().getMatchIndex()).isEqualTo(4);
    assertThat(log.getFlushIndex()).isEqualTo(4);
  }

  @Test
  void neverAcknowledgesAnEntryThatACandidateWithItsVoteLacks() throws Exception {
    var _ = startBlockedAppend(1, 2, 2);
    Future<AppendEntriesReplyProto> append = startAppend(1, 3, 3);
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader(2))
            .setCandidateTerm(2)
            .setCandidateLastEntry(TermIndex.valueOf(1, 2).toProto())
            .build();
    Future<RequestVoteReplyProto> vote = startRequest(() -> guard.requestVote(request));
    flushCompletion.complete(null);
    assertThat(vote.get().getServerReply().getSuccess())
        .isNotEqualTo(append.get().getMatchIndex() == 3);
  }

  @Test
  void acknowledgesAnEntryThatItAlreadyHasOnlyAfterItsFlush() throws Exception {
    flushCompletion = new CompletableFuture<>();
    // A deposed leader can still be writing an entry that its successor sends back.
    var _ = log.appendEntry(createEntry(1, 2));
    blockedFlushes.acquire();
    Future<AppendEntriesReplyProto> append = startAppend(1, 2, 2);
    assertThat(append).isNotDone();
    flushCompletion.complete(null);
    assertThat(append.get().getMatchIndex()).isEqualTo(2);
  }

  private static LogEntryProto createEntry(long term, long index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setMetadataEntry(MetadataProto.getDefaultInstance())
        .build();
  }

  private Future<AppendEntriesReplyProto> startBlockedAppend(
      long term, long firstIndex, long lastIndex) throws InterruptedException {
    flushCompletion = new CompletableFuture<>();
    Future<AppendEntriesReplyProto> reply = startAppend(term, firstIndex, lastIndex);
    blockedFlushes.acquire();
    return reply;
  }

  private Future<AppendEntriesReplyProto> startAppend(long term, long firstIndex, long lastIndex)
      throws InterruptedException {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(term))
            .setLeaderTerm(term)
            .setLeaderCommit(-1);
    if (firstIndex > 0) {
      request.setPreviousLog(TermIndex.valueOf(1, firstIndex - 1).toProto());
    }
    for (long index = firstIndex; index <= lastIndex; index++) {
      request.addEntries(createEntry(term, index));
    }
    return startRequest(() -> guard.appendEntries(request.build()).get());
  }

  private RaftRpcRequestProto createHeader(long term) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf("leader-" + term).toByteString())
        .setReplyId(server.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(groupId))
        .build();
  }

  private static <T> Future<T> startRequest(Callable<T> request) throws InterruptedException {
    FutureTask<T> reply = new FutureTask<>(request);
    Thread.startVirtualThread(reply).join(REQUEST_DELAY);
    return reply;
  }
}
