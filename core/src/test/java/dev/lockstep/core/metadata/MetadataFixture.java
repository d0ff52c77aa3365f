package dev.lockstep.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
import java.util.Map;

/** A state machine with three shards, one table and a lease in epoch 1. */
final class MetadataFixture {
  static final long TABLE_ID = 1;
  static final List<Integer> SHARD_IDS = List.of(0, 1, 2);

  final MetadataStateMachine machine = new MetadataStateMachine();
  private long logIndex;

  MetadataFixture() {
    apply(
        new PlacementCommand.InitializeTopology(
            SHARD_IDS.stream().map(id -> List.of("shard-" + id)).toList()));
    apply(
        new CatalogCommand.CreateTable(
            "create",
            new TableDefinition("events", "CREATE TABLE events", Map.of(), "day", KeyType.DATE),
            TableSchema.EMPTY));
    acquireLease("coordinator-0");
  }

  CommandResult apply(Command command) {
    return machine.apply(++logIndex, command);
  }

  void acquireLease(String candidate) {
    apply(new LeaseCommand.AcquireLease(candidate, 1, getView().lease(), 0));
  }

  CoordinatorView getView() {
    return machine.query(new Query.GetCoordinatorView());
  }

  Table getTable() {
    return machine.query(new Query.GetCatalog()).findTable(TABLE_ID).orElseThrow();
  }

  Change getChange(String changeId) {
    return machine.query(new Query.GetChange(changeId)).findFirst().orElseThrow();
  }

  ChangeCommand.Submit createSubmit(String changeId, String statement) {
    return new ChangeCommand.Submit(
        changeId,
        TABLE_ID,
        getTable().schemaVersion(),
        new ChangePlan(
            List.of(statement), Map.of(), Strategy.COPY, "", Map.of(), TableSchema.EMPTY),
        ChangeOptions.DEFAULT,
        0);
  }

  void startCopy(String changeId) {
    apply(createSubmit(changeId, "DDL"));
    apply(new CoordinatorCommand.RecordIntents(1, changeId, SHARD_IDS, 0));
  }

  void startVote(String changeId) {
    startCopy(changeId);
    apply(new CoordinatorCommand.OpenVote(1, changeId, 0));
  }

  /** Asserts that {@code command} is rejected and modifies nothing but the position. */
  void assertRejected(Command command, RejectionCode expectedCode) {
    MetadataSnapshot before = machine.takeSnapshot();
    assertThat(apply(command))
        .isInstanceOfSatisfying(
            CommandResult.Rejected.class,
            rejected -> assertThat(rejected.code()).isEqualTo(expectedCode));
    assertThat(machine.takeSnapshot())
        .usingRecursiveComparison()
        .ignoringFields("position")
        .isEqualTo(before);
  }
}
