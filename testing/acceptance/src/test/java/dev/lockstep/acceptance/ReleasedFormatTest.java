package dev.lockstep.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.MetadataWitness;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.OptionalField;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.rpc.Passwords;
import dev.lockstep.shard.transaction.DecisionStore;
import dev.lockstep.testkit.history.History;
import dev.lockstep.wire.link.GlobalTransactionId;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Opens the files that releases wrote. The fixtures never change. */
class ReleasedFormatTest {
  private static final Path FIXTURES = Path.of("src/test/resources/formats/v1");
  private static final Path FIXTURES_0_3_0 = FIXTURES.resolveSibling("0.3.0");

  @Test
  void readsTheConfigurationFiles() throws IOException {
    assertThat(ClusterConfig.readFile(FIXTURES).getReplicas(1)).hasSize(1);
    assertThat(readJson("passwords.json", Passwords.class).operator())
        .isEqualTo("placeholder-operator");
    assertThat(Fleet.readStored(FIXTURES).servers()).hasSize(1);
  }

  @Test
  void readsTheWitnessAndTheChaosHistory() throws IOException {
    assertThat(MetadataWitness.readPosition(FIXTURES).index()).isPositive();
    assertThat(readJson("history.json", History.class).listOutcomes()).isNotEmpty();
  }

  @Test
  void readsTheShardStateAndTransactionDecisions() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection connection = postgres.getAgentLogin().openConnection()) {
      Jdbc.execute(connection, Files.readString(FIXTURES.resolve("shard-state.sql")));
      try (StateStore store = new StateStore(postgres.getAgentLogin())) {
        assertThat(store.readState().epoch()).isEqualTo(1);
        assertThat(store.readCatalog().findTable("events").orElseThrow().history()).hasSize(2);
        assertThat(store.readAllChanges()).hasSize(4);
        assertThat(store.readPhase("committed")).isEqualTo(ShardPhase.COMMITTED);
        assertThat(store.readPhase("aborted")).isEqualTo(ShardPhase.ABORTED);
        assertThat(store.readPhase("running")).isEqualTo(ShardPhase.COPYING);
      }
      DecisionStore.createSchema(connection);
      Jdbc.execute(connection, "SELECT lockstep_transaction.record_commit_v1('abc')");
      String tokenHash =
          Jdbc.queryOne(
              connection,
              "SELECT token_hash FROM lockstep_transaction.decision_v1 WHERE committed",
              row -> row.getString(1));
      GlobalTransactionId globalId =
          GlobalTransactionId.parse(
                  "lockstep:1:2:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad")
              .orElseThrow();
      assertThat(globalId.decisionShardId()).isEqualTo(2);
      assertThat(globalId.tokenHash()).isEqualTo(tokenHash);
    }
  }

  @Test
  void readsZonesAndAPaddedWitness() throws IOException {
    assertThat(ClusterConfig.readFile(FIXTURES_0_3_0).nodes())
        .extracting(NodeConfig::zone)
        .containsOnly("a", "b", "c");
    assertThat(MetadataWitness.readPosition(FIXTURES_0_3_0).index()).isPositive();
  }

  @Test
  void readsAShardStateWithARetentionAPolicyAndReceipts() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection connection = postgres.getAgentLogin().openConnection()) {
      Jdbc.execute(connection, Files.readString(FIXTURES_0_3_0.resolve("shard-state.sql")));
      try (StateStore store = new StateStore(postgres.getAgentLogin())) {
        assertThat(store.readCatalog().findTable("events").orElseThrow().policy()).isNotNull();
        assertThat(store.readAllChanges()).hasSize(6);
        assertThat(store.readPhase("retained")).isEqualTo(ShardPhase.COMMITTED);
        assertThat(store.readPhase("retained.revert")).isEqualTo(ShardPhase.COPYING);
      }
      DecisionStore.createSchema(connection);
      assertThat(
              Jdbc.queryList(
                  connection,
                  "SELECT sent_at FROM lockstep_transaction.receipt_v1",
                  row -> row.getLong(1)))
          .containsExactly(1_799_616_558L);
    }
  }

  /**
   * Each line has a class name, which follows a move to another package, and its released
   * components.
   */
  @Test
  void requiresNoRpcFieldThatTheReleaseOmits() throws Exception {
    for (String line : Files.readAllLines(FIXTURES.resolve("rpc-records.txt"))) {
      List<String> names = List.of(line.split(" "));
      assertThat(Class.forName(names.getFirst()).getRecordComponents())
          .as("the components of %s without @OptionalField", names.getFirst())
          .filteredOn(component -> !component.isAnnotationPresent(OptionalField.class))
          .extracting(RecordComponent::getName)
          .containsExactlyInAnyOrderElementsOf(names.subList(1, names.size()));
    }
  }

  private static <T> T readJson(String name, Class<T> type) throws IOException {
    return Json.fromBytes(Files.readAllBytes(FIXTURES.resolve(name)), type);
  }
}
