package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Topology;
import java.util.List;

/** A linearizable read of the metadata, with a result of type {@code R}. */
public sealed interface Query<R> {
  Class<R> resultType();

  /** Reads all tables and partitions. */
  record GetCatalog() implements Query<Catalog> {
    @Override
    public Class<Catalog> resultType() {
      return Catalog.class;
    }
  }

  /** Reads the placement of every shard. */
  record GetTopology() implements Query<Topology> {
    @Override
    public Class<Topology> resultType() {
      return Topology.class;
    }
  }

  /** Reads the lease and the catalog version. */
  record GetSummary() implements Query<MetadataSummary> {
    @Override
    public Class<MetadataSummary> resultType() {
      return MetadataSummary.class;
    }
  }

  /**
   * Reads a shard's view of all unfinished changes and of those in {@code changeIds}, with the
   * shard's catalog if it is newer than {@code knownCatalogVersion}.
   */
  record GetShardView(int shardId, List<String> changeIds, long knownCatalogVersion)
      implements Query<ShardView> {
    /** Creates a query that never returns the catalog and grants no serving lease. */
    public GetShardView(int shardId, List<String> changeIds) {
      this(shardId, changeIds, Long.MAX_VALUE);
    }

    /** Returns whether the sender is a primary, which may use the result as a serving lease. */
    public boolean grantsServingLease() {
      return knownCatalogVersion != Long.MAX_VALUE;
    }

    @Override
    public Class<ShardView> resultType() {
      return ShardView.class;
    }
  }

  /** Reads the input of the coordinator's planner. */
  record GetCoordinatorView() implements Query<CoordinatorView> {
    @Override
    public Class<CoordinatorView> resultType() {
      return CoordinatorView.class;
    }
  }

  /**
   * Reads one change, or all members of its group. An empty result is not final: see {@link
   * ChangeCommand.ResolveStatus}.
   */
  record GetChange(String changeId) implements Query<ChangeList> {
    @Override
    public Class<ChangeList> resultType() {
      return ChangeList.class;
    }
  }

  /**
   * Reads the newest {@code limit} submitted changes, newest first, without tombstones. The members
   * of a group count as one.
   */
  record ListChanges(int limit) implements Query<ChangeList> {
    @Override
    public Class<ChangeList> resultType() {
      return ChangeList.class;
    }
  }

  /** Reads the oldest changes that have a transition to post, with all members of their groups. */
  record ListNotifyingChanges() implements Query<ChangeList> {
    static final int MAX_GROUP_COUNT = 1_000;

    @Override
    public Class<ChangeList> resultType() {
      return ChangeList.class;
    }
  }

  /** Reads whether a catalog request has been accepted. False is not final. */
  record IsRequestAccepted(String requestId) implements Query<Boolean> {
    @Override
    public Class<Boolean> resultType() {
      return Boolean.class;
    }
  }

  /** Reads the location of the backup repository. */
  record GetRepository() implements Query<RepositorySetting> {
    @Override
    public Class<RepositorySetting> resultType() {
      return RepositorySetting.class;
    }
  }

  /** Reads the recent takeovers and failovers. */
  record GetTimeline() implements Query<ClusterTimeline> {
    @Override
    public Class<ClusterTimeline> resultType() {
      return ClusterTimeline.class;
    }
  }
}
