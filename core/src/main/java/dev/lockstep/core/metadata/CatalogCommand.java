package dev.lockstep.core.metadata;

import dev.lockstep.core.OptionalField;
import dev.lockstep.core.TypeName;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates and drops tables and partitions. The result is Accepted or Rejected. */
public sealed interface CatalogCommand extends Command {
  /**
   * Ends the id of a request that decides a prepared transaction. Its outcome is never forgotten,
   * because that transaction's shard can be down for any time.
   */
  String PERMANENT_ID_SUFFIX = ".permanent";

  /** Returns the client's unique id of this request; a retry returns the first accepted result. */
  String requestId();

  /**
   * Creates a table with no partitions.
   *
   * @param checksIndexNames always true; a replica of the previous release skips that check without
   *     it
   */
  @TypeName("CreateTable")
  record CreateTable(
      String requestId, TableDefinition definition, TableSchema schema, boolean checksIndexNames)
      implements CatalogCommand {
    public CreateTable(String requestId, TableDefinition definition, TableSchema schema) {
      this(requestId, definition, schema, true);
    }
  }

  /**
   * Records a table that exists on external servers, with all of {@code partitions} or not at all.
   */
  @TypeName("AdoptTable")
  record AdoptTable(
      String requestId,
      TableDefinition definition,
      TableSchema schema,
      List<NewPartition> partitions)
      implements CatalogCommand {}

  /**
   * Drops a table that has no running change. An adopted table keeps its data.
   *
   * @param recordsDrop false in log entries that were written before drops had records
   */
  @TypeName("DropTable")
  record DropTable(String requestId, long tableId, @OptionalField boolean recordsDrop)
      implements CatalogCommand {
    public DropTable(String requestId, long tableId) {
      this(requestId, tableId, true);
    }
  }

  /** Creates all of {@code partitions} or none. Rejected with VOTE_OPEN during a vote. */
  @TypeName("CreatePartitions")
  record CreatePartitions(String requestId, long tableId, List<NewPartition> partitions)
      implements CatalogCommand {}

  /**
   * Creates a partitioned range without leaves.
   *
   * @param range its id is ignored
   * @param schemaVersion the version for which its key was validated
   */
  @TypeName("CreatePartitionedRange")
  record CreatePartitionedRange(
      String requestId, long tableId, long schemaVersion, PartitionedRange range)
      implements CatalogCommand {}

  /**
   * Drops a partition, or a partitioned range with its leaves, and does not reserve their bounds.
   * Rejected with VOTE_OPEN during a vote.
   *
   * @param keepsRelation a direct client has removed the partition, so its shard drops nothing
   * @param recordsDrop false in log entries that were written before drops had records
   */
  @TypeName("DropPartition")
  record DropPartition(
      String requestId,
      long tableId,
      long partitionId,
      @OptionalField boolean keepsRelation,
      @OptionalField boolean recordsDrop)
      implements CatalogCommand {
    public DropPartition(String requestId, long tableId, long partitionId, boolean keepsRelation) {
      this(requestId, tableId, partitionId, keepsRelation, !keepsRelation);
    }

    public DropPartition(String requestId, long tableId, long partitionId) {
      this(requestId, tableId, partitionId, false);
    }
  }

  /**
   * Drops all of {@code targets} or none. Until {@link ConfirmDrops}, the name and bounds of each
   * partition stay reserved.
   */
  @TypeName("DropRelations")
  record DropRelations(String requestId, List<RelationId> targets) implements CatalogCommand {}

  /** Applies all of {@code edit} or nothing. Rejected with VOTE_OPEN during a vote. */
  @TypeName("EditCatalog")
  record EditCatalog(String requestId, CatalogEdit edit) implements CatalogCommand {}

  /** A partition or partitioned range, or the table itself if {@code partitionId} is null. */
  record RelationId(long tableId, @Nullable Long partitionId) {}

  /**
   * Reports that a shard has applied and replicated the drops of these partitions. It is
   * idempotent.
   */
  @TypeName("ConfirmDrops")
  record ConfirmDrops(List<Long> partitionIds) implements CatalogCommand {
    @Override
    public String requestId() {
      return "";
    }
  }

  /** Makes the shards refuse every earlier catalog, once they have read the resulting one. */
  @TypeName("RaiseMinimumVersion")
  record RaiseMinimumVersion(String requestId) implements CatalogCommand {}

  /** Replaces the rejected partitions that an adopted table has on {@code shardId}. */
  @TypeName("SetRejectedPartitions")
  record SetRejectedPartitions(
      String requestId, long tableId, int shardId, List<Partition> partitions)
      implements CatalogCommand {}

  /** Gives a request this outcome unless it has one. The result is Accepted if it has committed. */
  @TypeName("DecideRequest")
  record DecideRequest(String requestId, boolean commit) implements CatalogCommand {}

  /**
   * A partition to create; the state machine selects the shard if {@code shardId} is null.
   *
   * @param considersHosts false in log entries that were written before placement did so
   * @param hasChosenShard whether {@code shardId} is set; false in log entries of 0.2.0
   */
  record NewPartition(
      String name,
      long lowerBound,
      long upperBound,
      @Nullable Integer shardId,
      @OptionalField boolean considersHosts,
      @OptionalField @Nullable DiscreteBound discreteBound,
      @OptionalField @Nullable PartitionedRange parent,
      @OptionalField boolean hasChosenShard) {
    /** Creates a request for a range partition. */
    public NewPartition(String name, long lowerBound, long upperBound, @Nullable Integer shardId) {
      this(name, lowerBound, upperBound, shardId, true, null, null, shardId != null);
    }

    /** Creates a request for a leaf of {@code parent}, or of the table if that is null. */
    public NewPartition(
        String name,
        DiscreteBound bound,
        @Nullable PartitionedRange parent,
        @Nullable Integer shardId) {
      this(
          name,
          parent == null ? Long.MIN_VALUE : parent.lowerBound(),
          parent == null ? Long.MAX_VALUE : parent.upperBound(),
          shardId,
          true,
          bound,
          parent,
          shardId != null);
    }

    public Partition toPartition(long partitionId, int ownerShardId) {
      return new Partition(
          partitionId, name, lowerBound, upperBound, ownerShardId, discreteBound, parent);
    }

    /** Returns whether {@code partition} has this name and these bounds. */
    public boolean matchesPartition(Partition partition) {
      return toPartition(partition.partitionId(), partition.shardId())
          .equals(partition.withFoundOnServer(false));
    }
  }
}
