package dev.lockstep.metadata;

import dev.lockstep.client.MetadataWitness;
import dev.lockstep.client.WitnessedPosition;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.TimerCommand;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Surveys the peers and witnesses from a replica's start until it has caught up, and then opens its
 * {@link VoteGate}. Runs on its own thread.
 */
final class DiskVerifier implements AutoCloseable {
  static final RpcMethod<String, ReplicaSurvey.Status> GET_STATUS =
      new RpcMethod<>(
          "GetRaftStatus", String.class, ReplicaSurvey.Status.class, Set.of(NodeRole.METADATA));

  private static final Logger LOG = LoggerFactory.getLogger(DiskVerifier.class);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SURVEY_INTERVAL = Duration.ofMillis(200);

  /** Covers an election, whose result a survey of silent nodes would otherwise delay by 3 s. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

  private final NodeContext context;
  private final RaftServer.Division division;
  private final RaftDisk disk;
  private final VoteGate gate;
  private final ReadBarrier readBarrier;
  private final Thread thread =
      Thread.ofVirtual().name("disk-verifier").unstarted(this::verifyDisk);
  private final AtomicReference<TimerCommand.@Nullable ReportUnreachable> startupReport =
      new AtomicReference<>();
  private final Set<String> answeredNodeNames = new HashSet<>();
  private boolean askedWitnesses;
  private long majoritySinceNanos = System.nanoTime();
  private volatile @Nullable IOException writeFailure;
  private boolean requiresWitnesses;
  private volatile @Nullable String loggedReason;

  DiskVerifier(
      NodeContext context,
      RaftServer.Division division,
      RaftDisk disk,
      VoteGate gate,
      ReadBarrier readBarrier) {
    this.disk = disk;
    this.context = context;
    this.division = division;
    this.gate = gate;
    this.readBarrier = readBarrier;
  }

  void start() {
    context.rpcServer().register(GET_STATUS, _ -> getLocalStatus());
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Returns, once, the shards that were unreachable throughout the wait for the witnesses. */
  Optional<TimerCommand.ReportUnreachable> pollStartupReport() {
    return Optional.ofNullable(startupReport.getAndSet(null));
  }

  /** No quorum could have helped a shard without a majority, so that time counts as its outage. */
  private void reportUnreachableShards() {
    List<Integer> shardIds =
        context.cluster().listMemberIds().stream()
            .filter(shardId -> !hasMajorityAnswered(context.cluster().getReplicas(shardId)))
            .toList();
    if (askedWitnesses && !shardIds.isEmpty()) {
      startupReport.set(
          new TimerCommand.ReportUnreachable(
              shardIds, Math.min(getWaitedMillis(), ReplicaSurvey.WITNESS_TIMEOUT_MILLIS)));
    }
  }

  private long getWaitedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - majoritySinceNanos);
  }

  private boolean hasMajorityAnswered(List<NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::name).filter(answeredNodeNames::contains).count()
        > nodes.size() / 2;
  }

  @Nullable IOException getWriteFailure() {
    return writeFailure;
  }

  String describeWait() {
    return "not voting: " + Objects.requireNonNullElse(loggedReason, "it has not caught up");
  }

  private void verifyDisk() {
    try {
      while (!runSurvey()
          || !Polling.waitUntil(CATCH_UP_TIMEOUT, SURVEY_INTERVAL, this::hasCaughtUp)) {
        Thread.sleep(SURVEY_INTERVAL);
      }
      disk.markAsCurrent();
      gate.open();
      reportUnreachableShards();
      LOG.info("index={} caught up", division.getInfo().getLastAppliedIndex());
    } catch (InterruptedException | RequestDeclinedException _) {
      LOG.info("stopped before catching up");
    } catch (IOException failure) {
      writeFailure = failure;
    }
  }

  /** Returns whether the replica may take part in Raft. */
  private boolean runSurvey() throws IOException {
    List<NodeConfig> replicas = context.cluster().getNodes(NodeRole.METADATA);
    List<NodeConfig> witnesses = context.cluster().getNodes(NodeRole.SHARD);
    // The replicas are asked last, so that a running group is never behind its witnesses.
    boolean asksWitnesses = requiresWitnesses;
    List<WitnessedPosition> positions =
        asksWitnesses
            ? collectReplies(witnesses, MetadataWitness.GET_POSITION, WITNESS_TIMEOUT)
            : List.of();
    List<ReplicaSurvey.Status> peers = collectReplies(replicas, GET_STATUS, PEER_TIMEOUT);
    if (peers.size() < replicas.size() / 2) {
      majoritySinceNanos = System.nanoTime();
    }
    ReplicaSurvey survey =
        new ReplicaSurvey(
            replicas.size(),
            getLocalStatus(),
            disk.isReplaced(),
            peers,
            witnesses.size(),
            positions,
            getWaitedMillis());
    requiresWitnesses = survey.requiresWitnesses();
    if (requiresWitnesses && !asksWitnesses) {
      return runSurvey();
    }
    if (survey.permitsBootstrap()) {
      disk.markAsCurrent();
    }
    askedWitnesses |= asksWitnesses;
    gate.applySurvey(survey);
    String reason = survey.findWaitReason();
    if (reason != null && !reason.equals(loggedReason)) {
      LOG.warn("not voting: {}", reason);
    }
    loggedReason = reason;
    return reason == null;
  }

  private <R> List<R> collectReplies(
      List<NodeConfig> nodes, RpcMethod<String, R> method, Duration timeout) {
    Map<String, R> replies =
        context
            .rpcClient()
            .collectRepliesByNode(
                nodes.stream().filter(node -> !node.equals(context.node())).toList(),
                method,
                context.node().name(),
                timeout);
    answeredNodeNames.addAll(replies.keySet());
    return List.copyOf(replies.values());
  }

  private boolean hasCaughtUp() {
    try {
      readBarrier.waitUntilCurrent();
      return true;
    } catch (RequestDeclinedException _) {
      return false;
    }
  }

  private ReplicaSurvey.Status getLocalStatus() {
    if (!division.getInfo().isAlive()) {
      throw new RequestDeclinedException("the Raft server has stopped");
    }
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    if (last == null) {
      last = division.getStateMachine().getLastAppliedTermIndex();
    }
    return new ReplicaSurvey.Status(
        disk.isMember(),
        gate.isOpen(),
        division.getInfo().getCurrentTerm(),
        last.getTerm(),
        last.getIndex(),
        MetadataSnapshot.FORMAT_VERSION);
  }
}
