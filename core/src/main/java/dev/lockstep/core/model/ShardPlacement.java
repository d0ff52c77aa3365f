package dev.lockstep.core.model;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replica set of one shard.
 *
 * @param replicas names of the nodes that host a copy, the preferred primary first
 * @param primary the node that may serve in {@code term}, or null during an election
 * @param term raised by every failover; the primary writes on the timeline with this number
 * @param electedPosition the position that {@code primary} reported in its election
 * @param replicatedPosition a position that is durable on a majority: the witness against an old
 *     disk. Every primary records one before it serves.
 * @param replicatedBy the primary that wrote {@code replicatedPosition}, or null if no primary has
 *     ever served
 * @param replicaPositions for each node, a replicated position that its own disk has reached
 * @param requiredStandby the commit quorum of {@code replicatedBy}, or null if it has recorded none
 */
public record ShardPlacement(
    int shardId,
    List<String> replicas,
    @Nullable String primary,
    long term,
    WalPosition electedPosition,
    WalPosition replicatedPosition,
    @Nullable String replicatedBy,
    Map<String, WalPosition> replicaPositions,
    @Nullable RequiredStandby requiredStandby) {
  /** A value of {@code replicatedBy} that is the name of no node. */
  private static final String UNKNOWN_PRIMARY = "(unknown)";

  /** Precedes the id of a restore in {@code replicatedBy}, until a restored primary serves. */
  private static final String RESTORE_PREFIX = "(restore) ";

  /**
   * The standby that has every acknowledged write, because no other can acknowledge one.
   *
   * @param sequenceNumber orders the records of one term
   * @param nodeName null if either standby can acknowledge
   */
  public record RequiredStandby(long sequenceNumber, @Nullable String nodeName) {}

  /** Returns the placement of a shard whose preferred primary may create the data directory. */
  public static ShardPlacement createUninitialized(int shardId, List<String> replicas) {
    return new ShardPlacement(
        shardId,
        replicas,
        replicas.getFirst(),
        1,
        WalPosition.NONE,
        WalPosition.NONE,
        null,
        Map.of(),
        null);
  }

  /**
   * Returns the placement of a shard whose metadata was lost. It forbids a bootstrap, and a shard
   * with standbys starts with an election in a term above {@code highestTerm}.
   *
   * @param logged from a surviving log, which can be old: its positions are lower bounds, but its
   *     primary need not be the last one
   */
  public static ShardPlacement createRecovered(
      int shardId, List<String> replicas, long highestTerm, @Nullable ShardPlacement logged) {
    WalPosition origin = new WalPosition(1, 0);
    ShardPlacement placement =
        new ShardPlacement(
            shardId,
            replicas,
            replicas.getFirst(),
            1,
            WalPosition.NONE,
            logged == null ? origin : origin.max(logged.replicatedPosition),
            UNKNOWN_PRIMARY,
            logged == null ? Map.of() : logged.replicaPositions,
            null);
    return replicas.size() == 1
        ? placement
        : placement.withElection(Math.max(highestTerm, logged == null ? 1 : logged.term) + 1);
  }

  /**
   * Opens an election among the copies that were staged for {@code restoreId}, whose WAL ends at
   * {@code position}.
   */
  public ShardPlacement withRestoredData(String restoreId, WalPosition position) {
    return new ShardPlacement(
        shardId,
        replicas,
        null,
        Math.max(term, position.term()) + 1,
        WalPosition.NONE,
        position,
        RESTORE_PREFIX + restoreId,
        Map.of(),
        null);
  }

  /** Returns the restore whose staged copy must replace a replica's data before it votes. */
  public Optional<String> findRestoreId() {
    return Optional.ofNullable(replicatedBy)
        .filter(name -> name.startsWith(RESTORE_PREFIX))
        .map(name -> name.substring(RESTORE_PREFIX.length()));
  }

  /** Returns whether the shard may have acknowledged a write. */
  public boolean isInitialized() {
    return replicatedBy != null;
  }

  /** Returns the replicas other than the primary. */
  public List<String> listStandbys() {
    return replicas.stream().filter(nodeName -> !nodeName.equals(primary)).toList();
  }

  public int getMajoritySize() {
    return replicas.size() / 2 + 1;
  }

  /** Returns whether this has a later term than {@code other}, or ends its election. */
  public boolean isNewerThan(ShardPlacement other) {
    if (term != other.term) {
      return term > other.term;
    }
    return primary != null && other.primary == null;
  }

  public ShardPlacement withElection(long newTerm) {
    return new ShardPlacement(
        shardId,
        replicas,
        null,
        newTerm,
        WalPosition.NONE,
        replicatedPosition,
        replicatedBy,
        replicaPositions,
        requiredStandby);
  }

  public ShardPlacement withPrimary(String nodeName, WalPosition position) {
    return new ShardPlacement(
        shardId,
        replicas,
        nodeName,
        term,
        position,
        replicatedPosition,
        replicatedBy,
        replicaPositions,
        requiredStandby);
  }

  /**
   * Forgets every write after {@code position}, so that the copy on {@code nodeName} counts as
   * complete.
   */
  public ShardPlacement withOnlyCopy(String nodeName, WalPosition position) {
    return new ShardPlacement(
        shardId,
        replicas,
        primary,
        term,
        electedPosition,
        position,
        nodeName,
        Map.of(nodeName, position),
        null);
  }

  /** Applies {@code required} unless a later record was applied. */
  public ShardPlacement withRequiredStandby(RequiredStandby required) {
    return requiredStandby != null && requiredStandby.sequenceNumber() > required.sequenceNumber()
        ? this
        : new ShardPlacement(
            shardId,
            replicas,
            primary,
            term,
            electedPosition,
            replicatedPosition,
            replicatedBy,
            replicaPositions,
            required);
  }

  public ShardPlacement withReplicatedPosition(WalPosition position) {
    return withReplicaPosition(requireNonNull(primary), position);
  }

  /** Records that {@code position} is replicated and on the disk of {@code nodeName}. */
  public ShardPlacement withReplicaPosition(String nodeName, WalPosition position) {
    Map<String, WalPosition> positions = new TreeMap<>(replicaPositions);
    positions.merge(nodeName, position, WalPosition::max);
    return new ShardPlacement(
        shardId,
        replicas,
        primary,
        term,
        electedPosition,
        replicatedPosition.max(position),
        primary,
        Collections.unmodifiableMap(positions),
        position.term() == replicatedPosition.term() ? requiredStandby : null);
  }

  /**
   * Returns whether every acknowledged write is known to have reached the disk of {@code nodeName}.
   */
  public boolean hasReceivedEveryWrite(String nodeName) {
    return nodeName.equals(replicatedBy)
        || (requiredStandby != null && nodeName.equals(requiredStandby.nodeName()));
  }

  /** Returns a position that {@code nodeName} has reached, unless its disk was rolled back. */
  public WalPosition getReplicaPosition(String nodeName) {
    return replicaPositions.getOrDefault(nodeName, WalPosition.NONE);
  }
}
