package dev.lockstep.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ShardMethods.ExportedState;
import dev.lockstep.common.Json;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.RepositoryCommand;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.DropBudget;
import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotRebuilderTest {
  private static final Decision COMMIT = new Decision(Outcome.COMMIT, null, 3, 0);

  private static ShardChange createRecord(Decision decision) {
    return new ShardChange(
        "a",
        new Intent("a", 0, 1, "events", 1, 2, ChangePlan.EMPTY, List.of()),
        ChangeControls.DEFAULT,
        ChangePhase.VOTING,
        decision);
  }

  private static ExportedState createShard(
      long catalogVersion, List<Partition> partitions, ShardChange... changes) {
    Table table =
        new Table(
            1,
            new TableDefinition("events", "", Map.of(), "day", KeyType.DATE),
            1,
            TableSchema.EMPTY,
            List.of(),
            partitions);
    return new ExportedState(3, new Catalog(catalogVersion, List.of(table)), List.of(changes));
  }

  private static MetadataSnapshot rebuildSnapshot(ExportedState... shards) {
    return new SnapshotRebuilder(List.of(shards), List.of(), MetadataSnapshot.EMPTY, Map.of(), 0)
        .buildSnapshot(10, List.of(), Membership.INITIAL);
  }

  @Test
  void commitOnOneShardCommitsTheChange() {
    MetadataSnapshot snapshot =
        rebuildSnapshot(
            createShard(1, List.of(), createRecord(null)),
            createShard(1, List.of(), createRecord(COMMIT)));
    assertThat(snapshot.changes()).extracting(Change::state).containsExactly(ChangeState.COMMITTED);
    assertThat(snapshot.catalog().tables()).extracting(Table::schemaVersion).containsExactly(2L);
    assertThat(snapshot.lease().epoch()).isGreaterThan(3);
  }

  @Test
  void rebuiltSnapshotHasTheFormatVersionOfARepositoryAndOfAPolicy() {
    MetadataStateMachine log = new MetadataStateMachine();
    log.apply(1, new RepositoryCommand.SetRepository("/backups"));
    ExportedState shard = createShard(1, List.of());
    assertThat(
            new SnapshotRebuilder(List.of(shard), List.of(), log.takeSnapshot(), Map.of(), 0)
                .buildSnapshot(10, List.of(), Membership.INITIAL)
                .formatVersion())
        .isEqualTo(MetadataSnapshot.REPOSITORY_FORMAT_VERSION);

    var interval = new PartitionPolicy.Interval(0, 1, PartitionPolicy.Unit.DAYS, "UTC");
    var policy = new PartitionPolicy(3, null, 10, null, interval, List.of());
    Table table =
        shard
            .catalog()
            .tables()
            .getFirst()
            .withPolicy(new PolicyState(policy, DropBudget.FULL, null, false));
    assertThat(
            rebuildSnapshot(new ExportedState(3, new Catalog(1, List.of(table)), List.of()))
                .formatVersion())
        .isEqualTo(MetadataSnapshot.GROUP_FORMAT_VERSION);
  }

  @Test
  void recoveredCommitOfARetainedChangeAbortsItsReverseChange() {
    var retention = new Retention(1_000, ChangePlan.EMPTY, List.of(), HiddenObjects.NONE, 3);
    var intent =
        new Intent("a", 0, 1, "events", 1, 2, ChangePlan.EMPTY.withRetention(retention), List.of());
    var swapped =
        new ShardChange("a", intent, ChangeControls.DEFAULT, ChangePhase.APPLYING, COMMIT);

    for (ExportedState shard :
        List.of(
            createShard(1, List.of(), swapped),
            createShard(1, List.of(), swapped, swapped.findReverseChange().orElseThrow()))) {
      MetadataSnapshot snapshot = rebuildSnapshot(shard);

      assertThat(snapshot.changes())
          .extracting(change -> change.changeId() + " " + change.state())
          .containsExactly("a COMMITTED", "a.revert ABORTED");
      assertThat(snapshot.catalog().tables()).extracting(Table::schemaVersion).containsExactly(2L);
      assertThat(snapshot.formatVersion())
          .isGreaterThanOrEqualTo(MetadataSnapshot.RETENTION_FORMAT_VERSION);
    }
  }

  @Test
  void missingDecisionMeansAbortAndItsVersionIsNotReused() {
    MetadataSnapshot snapshot =
        rebuildSnapshot(createShard(1, List.of(), createRecord(null)), createShard(1, List.of()));
    assertThat(snapshot.changes()).extracting(Change::state).containsExactly(ChangeState.ABORTED);
    assertThat(snapshot.catalog().tables()).extracting(Table::schemaVersion).containsExactly(1L);
    assertThat(snapshot.lastSchemaVersion()).isGreaterThan(2);
  }

  @Test
  void recreatedPartitionReplacesTheDroppedOneOfALaggingShard() {
    Partition kept = new Partition(2, "first", 0, 10, 0);
    Partition dropped = new Partition(3, "second", 10, 20, 0);
    Partition recreated = new Partition(4, "third", 15, 30, 1);
    MetadataSnapshot snapshot =
        rebuildSnapshot(createShard(3, List.of(kept, dropped)), createShard(5, List.of(recreated)));
    assertThat(snapshot.catalog().tables().getFirst().partitions())
        .containsExactly(kept, recreated);
  }

  @Test
  void movedPartitionBelongsToItsTargetWhicheverShardLags() {
    Move move =
        new Move(new Partition(2, "first", 0, 10, 0), KeyType.DATE, Map.of(), 1)
            .withNewPartitionId(3);
    ChangePlan plan = ChangePlan.EMPTY.withMoves(List.of(move));
    ShardChange record =
        new ShardChange(
            "a",
            new Intent("a", 0, 1, "events", 1, 2, plan, List.of()),
            ChangeControls.DEFAULT,
            ChangePhase.APPLYING,
            COMMIT);
    ExportedState laggingTarget = createShard(1, List.of(), record);
    Table swapped =
        laggingTarget.catalog().tables().getFirst().withRevision(new SchemaRevision(2, "a", plan));

    for (ExportedState source :
        List.of(
            createShard(1, List.of(move.partition()), record),
            new ExportedState(3, new Catalog(2, List.of(swapped)), List.of(record)))) {
      assertThat(rebuildSnapshot(source, laggingTarget).catalog().tables().getFirst().partitions())
          .containsExactly(move.getMovedPartition());
    }
  }

  @Test
  void refusesToCommitMovesUnlessEverySourceHandedOff() {
    assertThatThrownBy(() -> recoverMoves(Map.of("a", Outcome.COMMIT), true, false))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Shard 1 never handed off");
    assertThat(recoverMoves(Map.of(), true, false)).isEqualTo(ChangeState.ABORTED);
    assertThat(recoverMoves(Map.of("a", Outcome.ABORT), false, false))
        .isEqualTo(ChangeState.ABORTED);
  }

  @Test
  void movesAreInDoubtOnceEverySourceHandedOff() {
    assertThatThrownBy(() -> recoverMoves(Map.of(), true, true))
        .hasMessageStartingWith("in doubt: a");
    assertThat(recoverMoves(Map.of("a", Outcome.COMMIT), true, true))
        .isEqualTo(ChangeState.COMMITTED);
  }

  /** Shards 0 and 1 each move a partition to shard 2, and all three have voted yes. */
  private static ChangeState recoverMoves(
      Map<String, Outcome> operatorOutcomes, boolean... handedOffBySource) {
    List<Move> moves =
        Stream.of(new Partition(2, "first", 0, 10, 0), new Partition(3, "second", 10, 20, 1))
            .map(
                partition ->
                    new Move(partition, KeyType.DATE, Map.of(), 2)
                        .withNewPartitionId(partition.partitionId() + 2))
            .toList();
    ChangePlan plan = ChangePlan.EMPTY.withMoves(moves);
    List<ExportedState> shards =
        IntStream.range(0, 3)
            .mapToObj(
                shardId ->
                    createShard(
                        1,
                        shardId < 2 ? List.of(moves.get(shardId).partition()) : List.of(),
                        new ShardChange(
                            "a",
                            new Intent("a", shardId, 1, "events", 1, 2, plan, List.of()),
                            ChangeControls.DEFAULT,
                            ChangePhase.VOTING,
                            null,
                            0,
                            shardId < 2 && handedOffBySource[shardId])))
            .toList();
    return new SnapshotRebuilder(shards, List.of(), MetadataSnapshot.EMPTY, operatorOutcomes, 0)
        .buildSnapshot(10, List.of(), Membership.INITIAL)
        .changes()
        .getFirst()
        .state();
  }

  @Test
  void commitOfOneMemberCommitsItsGroup() {
    assertThat(
            recoverGroup(
                Map.of(),
                createMember("a", ChangePhase.VOTING, null),
                createMember("a#2", ChangePhase.APPLYING, COMMIT)))
        .containsExactly(ChangeState.COMMITTED, ChangeState.COMMITTED);
  }

  @Test
  void groupIsInDoubtOnlyWithTheVotesOfEveryMember() {
    ShardChange first = createMember("a", ChangePhase.VOTING, null);
    ShardChange second = createMember("a#2", ChangePhase.VOTING, null);
    assertThat(recoverGroup(Map.of(), first, createMember("a#2", ChangePhase.COPYING, null)))
        .containsExactly(ChangeState.ABORTED, ChangeState.ABORTED);
    assertThatThrownBy(() -> recoverGroup(Map.of(), first, second))
        .hasMessageStartingWith("in doubt: a. ");
    assertThat(recoverGroup(Map.of("a", Outcome.COMMIT), first, second))
        .containsExactly(ChangeState.COMMITTED, ChangeState.COMMITTED);
  }

  private static ShardChange createMember(String changeId, ChangePhase phase, Decision decision) {
    ChangeGroup group = new ChangeGroup(List.of("a", "a#2"), List.of(), null);
    int tableId = group.changeIds().indexOf(changeId) + 1;
    return new ShardChange(
        changeId,
        new Intent(
            changeId, 0, tableId, "", 1, tableId + 1, ChangePlan.EMPTY.withGroup(group), List.of()),
        ChangeControls.DEFAULT,
        phase,
        decision);
  }

  private static Stream<ChangeState> recoverGroup(
      Map<String, Outcome> operatorOutcomes, ShardChange... records) {
    return new SnapshotRebuilder(
            List.of(createShard(1, List.of(), records)),
            List.of(),
            MetadataSnapshot.EMPTY,
            operatorOutcomes,
            0)
        .buildSnapshot(10, List.of(), Membership.INITIAL).changes().stream().map(Change::state);
  }

  @Test
  void witnessedCommitThatNoShardAppliedCommitsTheChange() {
    List<ExportedState> shards = List.of(createShard(1, List.of(), createRecord(null)));

    MetadataSnapshot snapshot =
        new SnapshotRebuilder(
                shards, createCommittedLog().changes(), MetadataSnapshot.EMPTY, Map.of(), 0)
            .buildSnapshot(10, List.of(), Membership.INITIAL);

    assertThat(snapshot.changes())
        .extracting(Change::state)
        .containsExactly(ChangeState.ABORTED, ChangeState.COMMITTED);
    assertThat(snapshot.catalog().tables()).extracting(Table::schemaVersion).containsExactly(2L);
  }

  @Test
  void commitInASurvivingLogRequiresTheYesVotesThatItCounted() {
    ShardChange prepared = createRecord(null);
    ShardChange withdrawn =
        new ShardChange(
            "a", prepared.intent(), prepared.controls(), ChangePhase.COPYING, null, 1, false);

    assertThat(recoverFromLog(prepared)).containsExactly("tombstone ABORTED", "a COMMITTED");
    assertThat(recoverFromLog(withdrawn)).containsExactly("tombstone ABORTED", "a ABORTED");
  }

  private static Stream<String> recoverFromLog(ShardChange record) {
    return new SnapshotRebuilder(
            List.of(createShard(1, List.of(), record)),
            List.of(),
            createCommittedLog(),
            Map.of(),
            0)
        .buildSnapshot(10, List.of(), Membership.INITIAL).changes().stream()
            .map(change -> change.changeId() + " " + change.state());
  }

  private static MetadataSnapshot createCommittedLog() {
    MetadataStateMachine machine = new MetadataStateMachine();
    Stream.of(
            new PlacementCommand.InitializeTopology(List.of(List.of("shard-0"))),
            new CatalogCommand.CreateTable(
                "create",
                new TableDefinition("events", "", Map.of(), "day", KeyType.DATE),
                TableSchema.EMPTY),
            new LeaseCommand.AcquireLease("coordinator-0", 1, CoordinatorLease.NONE, 0),
            new ChangeCommand.ResolveStatus("tombstone", 0),
            new ChangeCommand.Submit("a", 1, 1, ChangePlan.EMPTY, ChangeOptions.DEFAULT, 0),
            new CoordinatorCommand.RecordIntents(1, "a", List.of(0), 0),
            new CoordinatorCommand.OpenVote(1, "a", 0),
            new CoordinatorCommand.DecideCommit(1, "a", List.of(0), 0, 0))
        .forEach(command -> machine.apply(1, command));
    return machine.takeSnapshot();
  }

  @Test
  void keepsAllLeavesOfARangeUnlessTheNewestCatalogLacksIt() {
    PartitionKey key = new PartitionKey(PartitionMethod.HASH, "id", KeyType.BIGINT);
    PartitionedRange kept = new PartitionedRange(2, "kept", 0, 10, key);
    PartitionedRange dropped = new PartitionedRange(3, "dropped", 10, 20, key);
    Partition first = new Partition(4, "first", 0, 10, 0, new DiscreteBound.Hash(2, 0), kept);
    Partition second = new Partition(5, "second", 0, 10, 1, new DiscreteBound.Hash(2, 1), kept);
    Partition orphan = new Partition(6, "orphan", 10, 20, 0, new DiscreteBound.Hash(2, 0), dropped);
    Table newest =
        createShard(9, List.of(second))
            .catalog()
            .tables()
            .getFirst()
            .withPartitionedRanges(List.of(kept));

    MetadataSnapshot snapshot =
        rebuildSnapshot(
            createShard(8, List.of(first, orphan)),
            new ExportedState(3, new Catalog(9, List.of(newest)), List.of()));

    assertThat(Json.fromBytes(Json.toBytes(snapshot), MetadataSnapshot.class).catalog().tables())
        .containsExactly(newest.withPartitions(List.of(first, second)));
  }
}
