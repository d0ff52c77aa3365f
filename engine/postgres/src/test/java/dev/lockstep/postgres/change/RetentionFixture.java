package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Retention;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.change.retain.ReversePlanner;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.table.ClientRoles;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Commits a retained change of table t, and reverts it. The control table keeps the old schema, and
 * each write names its effect on that table.
 *
 * <p>The table is on shard 0. With a second server, the change moves partition p0 to shard 1.
 */
final class RetentionFixture implements PeerServers, AutoCloseable {
  private static final long VERSION = 2;
  private static final long REVERSE_VERSION = 3;

  private final List<TemporaryPostgres> servers;
  private final TableFixture table;
  private final List<ChangeEngine> engines = new ArrayList<>();
  private final List<ChangeExecution> changes = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();
  private ChangePlan plan;
  private ChangePlan reversePlan;
  private volatile BooleanSupplier replicationConfirmation = () -> true;

  /** {@code script} runs after the creation of t with {@code columns} and partitions p0 and p1. */
  RetentionFixture(List<TemporaryPostgres> servers, String columns, String script)
      throws SQLException {
    this.servers = servers;
    String parent = "CREATE TABLE t (" + columns + ") PARTITION BY RANGE (day);";
    this.table =
        new TableFixture(
            servers.getFirst(),
            "t",
            parent
                + "CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1);"
                + "CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (1) TO (2);"
                + script);
    for (TemporaryPostgres server : servers) {
      engines.add(new ChangeEngine(new LocalShardEnvironment(server.getAgentLogin())));
      try (StateStore store = new StateStore(server.getAgentLogin())) {
        store.runTransaction(
            connection ->
                Jdbc.update(
                    connection,
                    "INSERT INTO lockstep.managed_table VALUES (?, 't', 1)",
                    table.getTableId()));
      }
    }
    if (servers.size() > 1) {
      long partitionId = 10 * table.getTableId();
      Partition partition = new Partition(partitionId, "p0", 0, 1, 0);
      moves.add(
          new Move(
              partition, KeyType.INTEGER, Map.of(), 1, partitionId + 1, false, List.of(), null));
      execute(1, "CREATE SCHEMA " + table.getLiveNamespace() + ";" + parent);
      table.executeOnBoth(
          "REVOKE ALL ON t, p0, p1 FROM lockstep_app;"
              + Stream.of("t", "p0", "p1")
                  .map(ClientRoles::buildTableGrants)
                  .collect(joining(";")));
      execute(1, ClientRoles.buildTableGrants("t"));
      try (Connection connection = openConnection(0)) {
        CatalogRecords.insertPartition(connection, table.getTableId(), partition);
      }
    }
  }

  TableFixture getTable() {
    return table;
  }

  /** Returns the retained change until its commit, and then the reverse change. */
  ChangeExecution getChange(int shardId) {
    return changes.get(shardId);
  }

  int getOwnerOfFirstPartition() {
    return servers.size() - 1;
  }

  String getWorkNamespace() {
    return Namespaces.getWork(table.getTableId(), REVERSE_VERSION);
  }

  String getRetainedNamespace() {
    return Namespaces.getShadow(table.getTableId(), REVERSE_VERSION);
  }

  void setReplicationConfirmation(BooleanSupplier confirmation) {
    replicationConfirmation = confirmation;
  }

  ChangePlan planChange(String ddl) throws SQLException {
    ChangePlan copy = table.planChange(ddl, Map.of());
    ChangePlan reverse =
        ReversePlanner.planReverse(table.getEnvironment(), table.getLayout(), copy);
    return copy.withMoves(moves)
        .withRetention(new Retention(1, reverse, List.of(), HiddenObjects.NONE, REVERSE_VERSION));
  }

  void prepareChange(String ddl) throws Exception {
    plan = planChange(ddl);
    for (int shardId = 0; shardId < servers.size(); shardId++) {
      changes.add(openChange(createIntent(shardId)));
      getChange(shardId).begin(NO_HOOK);
      getChange(shardId).startBuild();
    }
    for (ChangeExecution change : changes) {
      table.prepareChange(change);
    }
  }

  /** Commits {@code ddl}, and opens the reverse change without starting its replay. */
  void commitChange(String ddl) throws Exception {
    prepareChange(ddl);
    if (!moves.isEmpty()) {
      handOff(0, List.of(1));
    }
    swapAndCleanUp();
    ChangePlan derived = Retention.createReversePlan("change", plan);
    reversePlan =
        derived.withMoves(
            derived.moves().stream()
                .map(move -> move.withNewPartitionId(move.partition().partitionId() + 1))
                .toList());
    reopenReverseChange();
  }

  /** Replaces the executions, as restarted agents do. Their replay has not started. */
  void reopenReverseChange() throws SQLException {
    for (int shardId = 0; shardId < servers.size(); shardId++) {
      getChange(shardId).close();
      changes.set(shardId, openChange(createIntent(shardId).createReverseIntent()));
    }
    publishReversePlan();
  }

  void cancelReverseMoves() {
    reversePlan =
        reversePlan.withMoves(reversePlan.moves().stream().map(Move::withCancellation).toList());
    publishReversePlan();
  }

  private void publishReversePlan() {
    changes.forEach(
        change -> change.findLayer(TargetChange.class).orElseThrow().updateMoves(reversePlan));
  }

  void startReplay() {
    changes.forEach(ChangeExecution::startBuild);
  }

  void prepareRevert() throws Exception {
    startReplay();
    for (ChangeExecution change : changes) {
      TableFixture.waitUntilReady(change);
      change.prepare(NO_HOOK);
    }
  }

  void handOffAllShards() throws Exception {
    for (int shardId = 0; shardId < servers.size(); shardId++) {
      handOff(shardId, IntStream.range(0, servers.size()).boxed().toList());
    }
  }

  void revertAndCompare() throws Exception {
    prepareRevert();
    handOffAllShards();
    finishRevertAndCompare();
  }

  void finishRevertAndCompare() throws Exception {
    swapAndCleanUp();
    assertNoObjectRemains();
    table.assertEqualToControl();
  }

  void abortAndCleanUp() throws Exception {
    for (ChangeExecution change : changes) {
      change.abort(NO_HOOK);
    }
    cleanUpChanges();
    assertNoObjectRemains();
  }

  private void handOff(int sourceId, List<Integer> targetIds) throws Exception {
    SourceChange source = getChange(sourceId).findLayer(SourceChange.class).orElseThrow();
    source.stopWriters(SwapGate.NONE);
    for (int targetId : targetIds) {
      getChange(targetId)
          .findLayer(TargetChange.class)
          .orElseThrow()
          .drainSource(sourceId, source.readServerRun(), true);
    }
  }

  private void swapAndCleanUp() throws Exception {
    for (ChangeExecution change : changes) {
      change.swap(NO_HOOK, SwapGate.NONE);
    }
    cleanUpChanges();
  }

  private void cleanUpChanges() {
    for (ChangeExecution change : changes) {
      await()
          .atMost(TableFixture.TIMEOUT)
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .ignoreExceptionsMatching(
              failure -> failure instanceof SQLException cause && SqlFailures.isLockFailure(cause))
          .untilAsserted(change::cleanUp);
    }
  }

  private void assertNoObjectRemains() throws SQLException {
    for (int shardId = 0; shardId < servers.size(); shardId++) {
      assertThat(
              queryValues(
                  shardId,
                  """
                  SELECT name FROM (SELECT nspname FROM pg_namespace UNION SELECT tgname FROM pg_trigger) names(name)
                  WHERE starts_with(name, '%s_')
                  """
                      .formatted(table.getLiveNamespace())))
          .isEmpty();
    }
  }

  /** Runs {@code sql} on the live table of the shard that has p0, and on the control table. */
  void executeWrite(String sql) throws SQLException {
    executeWrite(sql, sql);
  }

  void executeWrite(String liveSql, String controlSql) throws SQLException {
    execute(getOwnerOfFirstPartition(), liveSql);
    table.executeIn(table.getControlNamespace(), controlSql);
  }

  void execute(int shardId, String sql) throws SQLException {
    try (Connection connection = openConnection(shardId)) {
      Jdbc.execute(connection, "SET search_path = " + table.getLiveNamespace() + ", public;" + sql);
    }
  }

  List<String> queryValues(int shardId, String sql) throws SQLException {
    try (Connection connection = openConnection(shardId)) {
      return VerbatimSql.queryList(
          connection,
          "SET search_path = " + table.getLiveNamespace() + ", public;" + sql,
          row -> row.getString(1));
    }
  }

  void crashServer(int shardId) throws IOException, SQLException {
    if (shardId == 0) {
      table.crashServer();
    } else {
      servers.get(shardId).crashAndRestart();
    }
  }

  private ChangeExecution openChange(Intent intent) throws SQLException {
    return table.registerResource(engines.get(intent.shardId()).openExecution(intent, null, this));
  }

  private Intent createIntent(int shardId) {
    return new Intent("change", shardId, table.getTableId(), "t", 1, VERSION, plan, List.of());
  }

  @Override
  public Connection openConnection(int shardId) throws SQLException {
    return servers.get(shardId).getAgentLogin().openConnection();
  }

  @Override
  public ShardServers describeServers(int shardId) {
    return new ShardServers(4, List.of());
  }

  @Override
  public Connection openStandbyConnection(int shardId, String standbyName) {
    throw new UnsupportedOperationException("the servers have no standby");
  }

  @Override
  public boolean confirmReplication() {
    return replicationConfirmation.getAsBoolean();
  }

  @Override
  public void close() {
    table.close();
  }
}
