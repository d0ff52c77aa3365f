package dev.lockstep.postgres.change;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.change.move.MoveSourceChange;
import dev.lockstep.postgres.change.move.MoveTargetChange;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.table.ClientRoles;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Moves the partition of day 0 of table t between two servers, and compares the result with the
 * control table of the target's {@link TableFixture}. An instance runs one change.
 */
final class MoveFixture implements PeerServers, AutoCloseable {
  private final TemporaryPostgres sourceServer;
  private final ChangeEngine sourceEngine;
  private final TableFixture table;
  private final Partition partition;
  private Connection sourceConnection;
  private volatile StatementListener sourceListener;
  private volatile ConnectionSource standby;
  private ChangePlan plan;
  private MoveSourceChange source;
  private MoveTargetChange target;

  /**
   * Creates the table on both servers.
   *
   * @param columns must include the partition key {@code day int}
   * @param script runs on each copy of the table, and may write only rows of day 0
   */
  MoveFixture(
      TemporaryPostgres sourceServer,
      TemporaryPostgres targetServer,
      String columns,
      String partitionPrefix,
      String script)
      throws SQLException {
    StringBuilder creation =
        new StringBuilder("CREATE TABLE t (" + columns + ") PARTITION BY RANGE (day);");
    for (int day = 0; day < 2; day++) {
      String name = quoteIdentifier(partitionPrefix + day);
      creation.append(
          "CREATE TABLE %s PARTITION OF t FOR VALUES FROM (%d) TO (%d); %s;"
              .formatted(name, day, day + 1, ClientRoles.buildTableGrants(name)));
    }
    creation.append(ClientRoles.buildTableGrants("t")).append(';').append(script);
    this.sourceServer = sourceServer;
    sourceEngine = new ChangeEngine(new LocalShardEnvironment(sourceServer.getAgentLogin()));
    table = new TableFixture(targetServer, "t", creation.toString());
    table.executeOnBoth(
        "REVOKE TRUNCATE ON t, %s, %s FROM lockstep_app"
            .formatted(quoteIdentifier(partitionPrefix + 0), quoteIdentifier(partitionPrefix + 1)));
    partition = new Partition(table.getTableId(), partitionPrefix + 0, 0, 1, 0);
    for (TemporaryPostgres server : List.of(sourceServer, targetServer)) {
      try (StateStore store = new StateStore(server.getAgentLogin())) {
        store.runTransaction(
            connection ->
                Jdbc.update(
                    connection,
                    "INSERT INTO lockstep.managed_table VALUES (?, 't', 1)",
                    table.getTableId()));
      }
    }
    connectToSource();
    executeOnSource("CREATE SCHEMA " + table.getLiveNamespace() + ";" + creation);
    CatalogRecords.insertPartition(sourceConnection, table.getTableId(), partition);
    table.executeIn(table.getLiveNamespace(), "DROP TABLE " + quoteIdentifier(partition.name()));
  }

  private void connectToSource() throws SQLException {
    sourceConnection = table.registerResource(openConnection(0));
    executeOnSource("SET search_path = " + table.getLiveNamespace());
  }

  /** Applies to the connections that the target opens later. */
  void setSourceListener(StatementListener listener) {
    sourceListener = listener;
  }

  void setStandby(ConnectionSource server, StatementListener listener) {
    standby = () -> listener.createProxy(Connection.class, server.openConnection());
  }

  @Override
  public ShardServers describeServers(int shardId) {
    return new ShardServers(4, standby == null ? List.of() : List.of("standby"));
  }

  @Override
  public Connection openStandbyConnection(int shardId, String standbyName) throws SQLException {
    return standby.openConnection();
  }

  @Override
  public Connection openConnection(int shardId) throws SQLException {
    Connection connection = sourceServer.getAgentLogin().openConnection();
    return sourceListener == null
        ? connection
        : sourceListener.createProxy(Connection.class, connection);
  }

  @Override
  public boolean confirmReplication() {
    return true;
  }

  TableFixture getTable() {
    return table;
  }

  MoveSourceChange getSource() {
    return source;
  }

  MoveTargetChange getTarget() {
    return target;
  }

  String getIncomingTable() {
    return "%s_i2.%s".formatted(table.getLiveNamespace(), quoteIdentifier(partition.name()));
  }

  /** Begins the change on both servers, and starts the source. An empty {@code ddl} only moves. */
  void beginChange(String ddl, Strategy strategy) throws Exception {
    Map<String, String> indexNames =
        Jdbc.queryList(
                sourceConnection,
                """
                SELECT parent.relname, child.relname FROM pg_index JOIN pg_inherits ON inhrelid = indexrelid
                  JOIN pg_class parent ON parent.oid = inhparent JOIN pg_class child ON child.oid = inhrelid
                WHERE indrelid = quote_ident(?)::regclass
                """,
                row -> Map.entry(row.getString(1), row.getString(2)),
                partition.name())
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    Move move =
        new Move(
            partition,
            KeyType.INTEGER,
            indexNames,
            1,
            partition.partitionId(),
            false,
            List.of(),
            null);
    plan =
        (ddl.isEmpty() ? ChangePlan.EMPTY : table.setStrategy(strategy).planChange(ddl, Map.of()))
            .withMoves(List.of(move));
    source =
        table.registerResource((MoveSourceChange) sourceEngine.openChange(createIntent(0), null));
    source.begin(NO_HOOK);
    source.startBuild();
    target = table.registerResource(table.getEngine().openTargetChange(createIntent(1), this));
    target.begin(NO_HOOK);
  }

  /** Begins the change and waits until it is ready. */
  void buildChange(String ddl, Strategy strategy) throws Exception {
    beginChange(ddl, strategy);
    target.startBuild();
    TableFixture.waitUntilReady(target);
  }

  private Intent createIntent(int shardId) {
    return new Intent("move", shardId, table.getTableId(), "t", 1, 2, plan, List.of());
  }

  /** Replaces the target's execution by one whose build has not started. */
  void reopenTarget() throws SQLException {
    target.close();
    target = table.registerResource(table.getEngine().openTargetChange(createIntent(1), this));
  }

  void crashSource() throws IOException, SQLException {
    sourceServer.crashAndRestart();
    connectToSource();
  }

  void executeOnSource(String sql) throws SQLException {
    Jdbc.execute(sourceConnection, sql);
  }

  /** Runs {@code sql} on the source and on the control table. */
  void executeWrite(String sql) throws SQLException {
    executeOnSource(sql);
    table.executeIn(table.getControlNamespace(), sql);
  }

  void handOffPartition() throws SQLException, InterruptedException {
    source.stopWriters(SwapGate.NONE);
    target.drainSource(0, source.readServerRun(), true);
  }

  /** Commits the change, with {@code lastWrite} between the votes and the handoff. */
  void commitAndCompare(String lastWrite) throws Exception {
    table.prepareChange(target);
    table.prepareChange(source);
    // As in SourceHandoff, this suspends the background rounds, which stopWriters could terminate.
    target.drainSource(0, source.readServerRun(), false);
    executeWrite(lastWrite);
    handOffPartition();
    source.swap(NO_HOOK, SwapGate.NONE);
    target.swap(NO_HOOK, SwapGate.NONE);
    table.cleanUpChange(target);
    source.cleanUp();
    assertThat(
            Jdbc.queryList(
                sourceConnection,
                "SELECT nspname FROM pg_namespace WHERE starts_with(nspname, current_schema || '_')"
                    + " UNION SELECT 'a row' FROM t",
                row -> row.getString(1)))
        .isEmpty();
    table.executeIn(table.getControlNamespace(), String.join(";", plan.statements()));
    table.assertEqualToControl();
  }

  @Override
  public void close() {
    table.close();
  }
}
