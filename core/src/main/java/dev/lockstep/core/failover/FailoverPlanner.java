package dev.lockstep.core.failover;

import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.PlacementCommand.ElectionResult;
import dev.lockstep.core.metadata.PlacementCommand.ElectionStart;
import dev.lockstep.core.metadata.PlacementCommand.ReplicatedPosition;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Topology;
import dev.lockstep.core.model.WalPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns the topology and the replies of shard nodes into probes and placement commands.
 *
 * <p>All its state is recomputable, so a new coordinator continues the elections of its
 * predecessor. Safety rests on {@link Election} alone; the timeouts here only decide when one
 * starts. Times are monotonic milliseconds. Not thread-safe.
 */
public final class FailoverPlanner {
  static final long PROBE_INTERVAL_MILLIS = 250;
  static final long REBALANCE_DELAY_MILLIS = 10_000;
  private static final long PROBE_INTERVAL_PER_NODE_MILLIS = 2;
  private static final long IDLE_PROBE_INTERVAL_PER_NODE_MILLIS = 8;
  private static final long MAX_IDLE_PROBE_INTERVAL_MILLIS = 1_000;
  private static final long ELECTION_PROBE_INTERVAL_MILLIS = 50;
  private static final long SWITCHOVER_PROBE_INTERVAL_PER_SHARD_MILLIS = 5;
  private static final long SWITCHOVER_DURATION_MILLIS = 1_000;

  private static final long MAX_WAL_SILENCE_MILLIS = 1_400;
  private static final long ISOLATION_TIMEOUT_MILLIS = 5_000;
  private static final long COMMIT_TIMEOUT_MILLIS = 30_000;
  private static final long DISCONNECTION_TIMEOUT_MILLIS = 15_000;
  private static final long IMPAIRMENT_TIMEOUT_MILLIS = 8_000;

  /** A probe to send. The caller reports its outcome exactly once. */
  public record ProbeTask(String nodeName, ReplicaProbe request) {}

  private static final class Node {
    final List<ShardPlacement> placements = new ArrayList<>();
    ReplicaProbe.@Nullable Response response;
    boolean probePending;
    long probedAtMillis = Long.MIN_VALUE;
  }

  private final FailureDetector detector = new FailureDetector();
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final ConditionTimer majorityDetached = new ConditionTimer();
  private final ConditionTimer readyToRebalance = new ConditionTimer();
  private final ConditionTimer primaryImpaired = new ConditionTimer();
  private final ConditionTimer standbysDisconnected = new ConditionTimer();
  private final SlowHostDetector slowHosts = new SlowHostDetector();
  private final GatewayReachability gateways = new GatewayReachability();
  private final Map<Integer, Handover> handovers = new HashMap<>();
  private final Map<Integer, Long> resigningTerms = new HashMap<>();

  /** The last time at which each recently resigning shard was asked to resign. */
  private final Map<Integer, Long> switchoverMillis = new HashMap<>();

  private List<ShardPlacement> placements = List.of();
  private long epoch;
  private boolean rebalanceAllowed;

  public FailoverPlanner(long epoch) {
    this.epoch = epoch;
  }

  /** Sets the epoch of later commands. */
  public void setEpoch(long epoch) {
    this.epoch = epoch;
  }

  public void updateTopology(Topology topology) {
    placements = topology.listRunningShards();
    nodes.values().forEach(node -> node.placements.clear());
    for (ShardPlacement placement : placements) {
      placement.replicas().forEach(nodeName -> getNode(nodeName).placements.add(placement));
    }
    nodes.values().removeIf(node -> node.placements.isEmpty() && !node.probePending);
  }

  /** Sets whether a healthy primary may be asked to resign in favor of the preferred replica. */
  public void setRebalanceAllowed(boolean allowed) {
    rebalanceAllowed = allowed;
  }

  /** Returns whether a planned switchover is in progress, whose clients wait for each step. */
  public boolean hasSwitchover() {
    return !switchoverMillis.isEmpty();
  }

  /** Returns false if at least half of the known nodes have failed their probes. */
  public boolean reachesMostNodes(long nowMillis) {
    return nodes.isEmpty()
        || 2 * nodes.keySet().stream().filter(name -> detector.hasFailed(name, nowMillis)).count()
            < nodes.size();
  }

  /** Returns the probes that are due, at most one outstanding per node. */
  public List<ProbeTask> planProbes(long nowMillis) {
    detector.updateTimeout(nowMillis);
    switchoverMillis.values().removeIf(millis -> nowMillis - millis > SWITCHOVER_DURATION_MILLIS);
    List<ProbeTask> tasks = new ArrayList<>();
    nodes.forEach(
        (nodeName, node) -> {
          if (!node.probePending
              && !node.placements.isEmpty()
              && node.probedAtMillis <= nowMillis - getProbeInterval(node, nowMillis)) {
            node.probePending = true;
            node.probedAtMillis = nowMillis;
            detector.recordProbe(nodeName, nowMillis);
            tasks.add(new ProbeTask(nodeName, buildProbe(nodeName, node, nowMillis)));
          }
        });
    return tasks;
  }

  public void recordResponse(String nodeName, ReplicaProbe.Response response, long nowMillis) {
    Node node = getNode(nodeName);
    node.probePending = false;
    node.response = response;
    detector.recordResponse(nodeName, nowMillis);
  }

  /** Records a failed probe; {@code refused} distinguishes a connection error from a timeout. */
  public void recordFailure(String nodeName, boolean refused, long nowMillis) {
    Node node = getNode(nodeName);
    node.probePending = false;
    node.response = null;
    detector.recordFailure(nodeName, refused, nowMillis);
  }

  /** Returns the request for all gateways. */
  public GatewayProbe buildGatewayProbe() {
    return gateways.buildProbe(placements);
  }

  /** Records the reply of one of the cluster's {@code gatewayCount} gateways. */
  public void recordGatewayResponse(
      String gatewayName, int gatewayCount, GatewayProbe.Response response, long nowMillis) {
    gateways.recordResponse(gatewayName, gatewayCount, response, nowMillis);
  }

  /** Returns the commands that start and complete elections. */
  public List<PlacementCommand> planElections(long nowMillis, long timestampMillis) {
    List<ElectionStart> starts = new ArrayList<>();
    List<ElectionResult> results = new ArrayList<>();
    gateways.expireReports(nowMillis);
    for (ShardPlacement placement : placements) {
      Map<String, ReplicaStatus> statuses = collectStatuses(placement, nowMillis);
      statuses.forEach(
          (nodeName, status) -> {
            if (placement.term() > 1 && isInState(status, placement, ReplicaState.PROMOTING)) {
              detector.recordPromotion(nodeName, nowMillis);
            }
          });
      long majorityAgeMillis =
          majorityDetached.measureAge(
              placement.shardId(),
              Election.countDetached(placement, statuses) >= placement.getMajoritySize(),
              nowMillis);
      planHandover(placement, statuses, nowMillis);
      Optional<ElectionStart> start = planElectionStart(placement, statuses, nowMillis);
      start.ifPresent(starts::add);
      if (start.isEmpty() && placement.primary() == null) {
        Election.chooseWinner(
                placement,
                statuses,
                majorityAgeMillis,
                name -> isAvoided(name) || !isSuccessor(placement, name))
            .ifPresent(results::add);
      }
      planRebalance(placement, statuses, nowMillis);
    }
    results.forEach(result -> detector.recordPromotion(result.primary(), nowMillis));
    List<PlacementCommand> commands = new ArrayList<>();
    if (!starts.isEmpty()) {
      commands.add(new PlacementCommand.StartElections(epoch, timestampMillis, starts));
    }
    if (!results.isEmpty()) {
      commands.add(new PlacementCommand.CompleteElections(epoch, results));
    }
    return commands;
  }

  /** Returns the replicated positions that are ahead of the witnesses in the topology. */
  public List<ReplicatedPosition> collectAdvancedPositions(long nowMillis) {
    List<ReplicatedPosition> positions = new ArrayList<>();
    for (ShardPlacement placement : placements) {
      Map<String, ReplicaStatus> statuses = collectStatuses(placement, nowMillis);
      statuses.forEach(
          (nodeName, status) -> {

            // What one standby has is also on the primary, which makes a majority of three.
            WalPosition position = status.position();
            if ((isInState(status, placement, ReplicaState.PRIMARY)
                    || isInState(status, placement, ReplicaState.STREAMING))
                && position != null
                && position.term() == placement.term()
                && !placement.getReplicaPosition(nodeName).isAtLeast(position)) {
              positions.add(new ReplicatedPosition(placement.shardId(), nodeName, position));
            }
          });
    }
    return positions;
  }

  private Optional<ElectionStart> planElectionStart(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses, long nowMillis) {
    long impairedMillis =
        primaryImpaired.measureAge(
            placement.shardId(), isPrimaryImpaired(placement, statuses), nowMillis);
    long disconnectedMillis =
        standbysDisconnected.measureAge(
            placement.shardId(), areStandbysDisconnected(placement, statuses), nowMillis);
    // Deposing a primary helps only if an election can follow: the caller may be the isolated one.
    boolean canElect =
        statuses.size() == placement.replicas().size()
            || countMatching(statuses, ReplicaStatus::hasData) >= placement.getMajoritySize();
    if (!canElect || !placement.isInitialized() || placement.replicas().size() == 1) {
      return Optional.empty();
    }
    long highestTerm =
        statuses.values().stream()
            .mapToLong(status -> getHighestTerm(status, placement))
            .reduce(placement.term(), Math::max);
    String primary = placement.primary();
    Handover handover = handovers.get(placement.shardId());
    String reason = null;
    if (highestTerm > placement.term()) {
      reason = "a replica is ahead of the recovered metadata";
    } else if (handover != null && isDue(handover, placement, statuses, nowMillis)) {
      reason = handover.reason();
    } else if (impairedMillis >= IMPAIRMENT_TIMEOUT_MILLIS) {
      reason = primary + " does not reach the metadata, or cannot start serving";
    } else if (disconnectedMillis >= DISCONNECTION_TIMEOUT_MILLIS) {
      reason = primary + " is disconnected from its standbys";
    } else if (primary != null) {
      reason = diagnosePrimary(placement, primary, statuses, nowMillis);
    }
    return Optional.ofNullable(reason)
        .map(
            text ->
                new ElectionStart(placement.shardId(), placement.term(), highestTerm + 1, text));
  }

  /** Looks for a slow or unreachable primary. */
  private void planHandover(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses, long nowMillis) {
    Handover current = handovers.get(placement.shardId());
    if (current != null && current.hasEnded(placement, nowMillis)) {
      handovers.remove(placement.shardId());
    }
    Map<String, HostReport> reports = new HashMap<>();
    List<String> candidates = new ArrayList<>();
    for (String nodeName : placement.replicas()) {
      ReplicaStatus status = statuses.get(nodeName);
      ReplicaProbe.Response response = getNode(nodeName).response;
      if (response != null && response.host() != null) {
        reports.put(nodeName, response.host());
      }
      if (status != null && status.isStreamingIn(placement.term()) && !isAvoided(nodeName)) {
        candidates.add(nodeName);
      }
    }
    // Without both standbys the election would require the primary, which could win again.
    boolean hasStandbys = hasMajorityInState(placement, statuses, ReplicaState.STREAMING);
    gateways
        .pollHandover(placement, hasStandbys ? candidates : List.of(), nowMillis)
        .or(() -> slowHosts.pollHandover(placement, statuses, reports, candidates, nowMillis))
        .ifPresent(handover -> handovers.put(placement.shardId(), handover));
  }

  private static boolean isDue(
      Handover handover,
      ShardPlacement placement,
      Map<String, ReplicaStatus> statuses,
      long nowMillis) {
    return handover.term() == placement.term()
        && (nowMillis >= handover.deadlineMillis()
            || countMatching(
                    statuses, status -> isInState(status, placement, ReplicaState.RESIGNED))
                > 0);
  }

  private boolean isSuccessor(ShardPlacement placement, String nodeName) {
    Handover handover = handovers.get(placement.shardId());
    return handover == null || handover.successors().contains(nodeName);
  }

  /**
   * Returns whether the primary answers probes but is cut off from the metadata or fails to start,
   * while a standby could serve instead.
   */
  private boolean isPrimaryImpaired(ShardPlacement placement, Map<String, ReplicaStatus> statuses) {
    String primary = placement.primary();
    ReplicaStatus status = primary == null ? null : statuses.get(primary);
    if (primary == null || status == null) {
      return false;
    }
    if (status.state() == ReplicaState.STARTING && isIsolated(primary)) {
      // Its server is stopped, so no standby streams, and an election interrupts no client.
      return !statuses.keySet().stream().allMatch(this::isIsolated);
    }
    boolean isImpaired =
        isInState(status, placement, ReplicaState.PROMOTING)
            ? status.problem() != null || isIsolated(primary)
            : isIsolated(primary)
                && hasMajorityInState(placement, statuses, ReplicaState.STREAMING);
    return isImpaired
        && statuses.entrySet().stream()
            .anyMatch(
                standby ->
                    !isIsolated(standby.getKey())
                        && standby.getValue().caughtUp()
                        && isInState(standby.getValue(), placement, ReplicaState.STREAMING));
  }

  /**
   * Returns whether commits wait, and the standbys could elect one of them. Unless both are caught
   * up, that requires the primary's abstention, and one may only be starting.
   */
  private static boolean areStandbysDisconnected(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses) {
    ReplicaStatus primary = placement.primary() == null ? null : statuses.get(placement.primary());
    return primary != null
        && primary.term() == placement.term()
        && primary.commitDelayMillis() >= Election.ABSTAINING_COMMIT_DELAY_MILLIS
        && countMatching(
                statuses,
                status ->
                    status.isVerified() && isInState(status, placement, ReplicaState.DISCONNECTED))
            >= placement.getMajoritySize();
  }

  /** Returns the lowest current term that is consistent with {@code status}. */
  private static long getHighestTerm(ReplicaStatus status, ShardPlacement placement) {
    // Recovered metadata can reuse a term. A replica that knows its lost primary would never vote.
    if (placement.primary() == null
        && status.term() == placement.term()
        && status.state() != ReplicaState.STARTING
        && status.state() != ReplicaState.DETACHED) {
      return status.term() + 1;
    }
    return status.state() == ReplicaState.DETACHED && status.position() != null
        ? Math.max(status.term(), status.position().term() + 1)
        : status.term();
  }

  private @Nullable String diagnosePrimary(
      ShardPlacement placement,
      String primary,
      Map<String, ReplicaStatus> statuses,
      long nowMillis) {
    // A host that still sends WAL is more likely overloaded than lost.
    long timeoutMillis =
        isSendingWal(placement, statuses)
            ? FailureDetector.MAX_TIMEOUT_MILLIS
            : detector.getPrimaryTimeoutMillis(primary, nowMillis);
    if (detector.hasFailed(primary, timeoutMillis, nowMillis)) {
      return primary + " does not respond";
    }
    ReplicaStatus status = statuses.get(primary);
    if (status == null || status.term() != placement.term()) {
      return null;
    }
    if (status.state() == ReplicaState.RESIGNED) {
      return primary + " resigned: " + status.problem();
    }

    if (status.queryDelayMillis() >= 2 * timeoutMillis) {
      return "PostgreSQL on " + primary + " does not respond";
    }
    if (status.commitDelayMillis() >= ISOLATION_TIMEOUT_MILLIS + timeoutMillis
        && hasMajorityInState(placement, statuses, ReplicaState.DISCONNECTED)) {
      return primary + " is disconnected from its standbys";
    }
    if (status.commitDelayMillis() >= COMMIT_TIMEOUT_MILLIS
        && hasMajorityInState(placement, statuses, ReplicaState.STREAMING)) {
      return primary + " has not completed a commit for " + status.commitDelayMillis() + " ms";
    }
    return null;
  }

  private static boolean isSendingWal(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses) {
    return statuses.values().stream()
        .anyMatch(
            status ->
                isInState(status, placement, ReplicaState.STREAMING)
                    && status.walSilenceMillis() != null
                    && status.walSilenceMillis() < MAX_WAL_SILENCE_MILLIS);
  }

  private void planRebalance(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses, long nowMillis) {
    ReplicaStatus preferred = statuses.get(placement.replicas().getFirst());
    boolean hasStandbys = hasMajorityInState(placement, statuses, ReplicaState.STREAMING);
    // Unlike the return to the preferred node, a drain also interrupts a running change.
    boolean drains =
        hasStandbys
            && placement.primary() != null
            && isDrained(placement.primary())
            && !placement.listStandbys().stream().allMatch(this::isDrained);
    Handover handover = handovers.get(placement.shardId());
    boolean handsOver = handover != null && handover.term() == placement.term();
    boolean ready =
        rebalanceAllowed
            && !isAvoided(placement.replicas().getFirst())
            && preferred != null
            && preferred.caughtUp()
            && isInState(preferred, placement, ReplicaState.STREAMING)
            && hasStandbys;
    if (readyToRebalance.measureAge(placement.shardId(), ready, nowMillis) >= REBALANCE_DELAY_MILLIS
        || drains
        || handsOver) {
      resigningTerms.put(placement.shardId(), placement.term());
      switchoverMillis.put(placement.shardId(), nowMillis);
    } else {
      resigningTerms.remove(placement.shardId());
    }
  }

  private boolean isDrained(String nodeName) {
    ReplicaProbe.Response response = getNode(nodeName).response;
    return response != null && response.drained();
  }

  private boolean isIsolated(String nodeName) {
    ReplicaProbe.Response response = getNode(nodeName).response;
    return response != null && response.isolated();
  }

  private boolean isAvoided(String nodeName) {
    ReplicaProbe.Response response = getNode(nodeName).response;
    return isDrained(nodeName)
        || isIsolated(nodeName)
        || gateways.isAvoided(nodeName)
        || (response != null && response.host() != null && response.host().isQuarantined());
  }

  private ReplicaProbe buildProbe(String nodeName, Node node, long nowMillis) {
    return new ReplicaProbe(
        List.copyOf(node.placements),
        node.placements.stream().filter(this::isResigning).map(ShardPlacement::shardId).toList(),
        node.placements.stream()
            .anyMatch(placement -> slowHosts.requiresLoad(placement.shardId(), nowMillis)),
        node.placements.stream()
            .filter(placement -> nodeName.equals(placement.primary()))
            .flatMap(placement -> slowHosts.findSlowness(placement, nowMillis).stream())
            .max(Comparator.comparing(Slowness::handsOver))
            .orElse(null));
  }

  private boolean isResigning(ShardPlacement placement) {
    return resigningTerms.getOrDefault(placement.shardId(), 0L) == placement.term();
  }

  private long getProbeInterval(Node node, long nowMillis) {
    for (ShardPlacement placement : node.placements) {
      if (node.response != null && switchoverMillis.containsKey(placement.shardId())) {
        return Math.min(
            ELECTION_PROBE_INTERVAL_MILLIS,
            SWITCHOVER_PROBE_INTERVAL_PER_SHARD_MILLIS * switchoverMillis.size());
      } else if (node.response != null && placement.primary() == null) {
        return ELECTION_PROBE_INTERVAL_MILLIS;
      }
    }
    long intervalMillis =
        Math.max(PROBE_INTERVAL_MILLIS, PROBE_INTERVAL_PER_NODE_MILLIS * nodes.size());
    long idleIntervalMillis =
        Math.min(
            MAX_IDLE_PROBE_INTERVAL_MILLIS, IDLE_PROBE_INTERVAL_PER_NODE_MILLIS * nodes.size());
    // The diagnosis of a primary requires current statuses of its standbys too.
    return node.placements.stream().allMatch(placement -> isIdle(placement, nowMillis))
        ? Math.max(intervalMillis, idleIntervalMillis)
        : intervalMillis;
  }

  /** Returns whether the primary last reported that it is idle, and no probe of it is overdue. */
  private boolean isIdle(ShardPlacement placement, long nowMillis) {
    Node primary = placement.primary() == null ? null : nodes.get(placement.primary());
    return primary != null
        && primary.response != null
        && primary.response.idleShardIds().contains(placement.shardId())
        && (!primary.probePending || nowMillis - primary.probedAtMillis < PROBE_INTERVAL_MILLIS);
  }

  private Map<String, ReplicaStatus> collectStatuses(ShardPlacement placement, long nowMillis) {
    Map<String, ReplicaStatus> statuses = new HashMap<>();
    for (String nodeName : placement.replicas()) {
      ReplicaProbe.Response response = getNode(nodeName).response;
      if (response != null && !detector.hasFailed(nodeName, nowMillis)) {
        response
            .findReplica(placement.shardId())
            .ifPresent(status -> statuses.put(nodeName, status));
      }
    }
    return statuses;
  }

  private Node getNode(String nodeName) {
    return nodes.computeIfAbsent(nodeName, _ -> new Node());
  }

  /** Counts only replicas that could win an election without the primary. */
  private static boolean hasMajorityInState(
      ShardPlacement placement, Map<String, ReplicaStatus> statuses, ReplicaState state) {
    return countMatching(
            statuses, status -> status.caughtUp() && isInState(status, placement, state))
        >= placement.getMajoritySize();
  }

  private static boolean isInState(
      ReplicaStatus status, ShardPlacement placement, ReplicaState state) {
    return status.term() == placement.term() && status.state() == state;
  }

  private static long countMatching(
      Map<String, ReplicaStatus> statuses, Predicate<ReplicaStatus> predicate) {
    return statuses.values().stream().filter(predicate).count();
  }
}
