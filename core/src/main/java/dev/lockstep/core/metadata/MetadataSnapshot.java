package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TimelineEvent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the whole metadata state.
 *
 * @param lastId the highest table or partition id allocated
 * @param lastSchemaVersion the highest target version allocated, over all tables
 * @param changes every change and tombstone, oldest first
 * @param recentRequests the accepted catalog requests retained for deduplication, oldest first
 */
public record MetadataSnapshot(
    int formatVersion,
    long position,
    CoordinatorLease lease,
    long quorumClockMillis,
    Map<Integer, Long> unreachableSinceMillis,
    List<ShardPlacement> placements,
    Catalog catalog,
    long lastId,
    long lastSchemaVersion,
    List<Change> changes,
    List<ActiveChange> activeChanges,
    List<String> recentRequests,
    List<TimelineEvent> timeline,
    @OptionalField Membership membership,
    @OptionalField @Nullable String repositoryLocation) {
  public static final int INITIAL_FORMAT_VERSION = 1;

  /** The version from the first tick on, which release 0.1.0 refuses. */
  public static final int TICK_FORMAT_VERSION = 2;

  /** The version from the first move or discrete key on, which a release without them refuses. */
  public static final int MOVE_FORMAT_VERSION = 3;

  /** The version from the first added or removed shard on. */
  public static final int MEMBERSHIP_FORMAT_VERSION = 4;

  /** The version from the first pending drop or minimum catalog version on. */
  public static final int DROP_RECORD_FORMAT_VERSION = 5;

  /** The version from the first backup repository on. */
  public static final int REPOSITORY_FORMAT_VERSION = 6;

  /** The version from the first change of several tables, or with scheduled moves, on. */
  public static final int GROUP_FORMAT_VERSION = 7;

  /** The version from the first retained change on. */
  public static final int RETENTION_FORMAT_VERSION = 8;

  public static final int FORMAT_VERSION = RETENTION_FORMAT_VERSION;

  public static final MetadataSnapshot EMPTY =
      new MetadataSnapshot(
          INITIAL_FORMAT_VERSION,
          0,
          CoordinatorLease.NONE,
          0,
          Map.of(),
          List.of(),
          Catalog.EMPTY,
          0,
          Table.INITIAL_VERSION,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          Membership.INITIAL,
          null);

  public MetadataSnapshot {
    membership = Objects.requireNonNullElse(membership, Membership.INITIAL);
  }
}
