package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.change.move.MoveSourceChange;
import dev.lockstep.postgres.change.move.MoveTargetChange;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.state.CatalogRecords;
import dev.lockstep.postgres.state.StateStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A change that moves partitions p0 and p1 of a {@link TableFixture} to a second server. */
final class RemoteBuildFixture implements PeerServers {
  private final TableFixture table;
  private final TemporaryPostgres targetServer;
  private final ChangePlan plan;
  private MoveSourceChange source;
  private MoveTargetChange target;

  /**
   * Creates the table on {@code targetServer} with {@code script}, and drops its partitions there.
   */
  RemoteBuildFixture(
      TableFixture table, TemporaryPostgres targetServer, String script, ChangePlan localPlan)
      throws SQLException {
    this.table = table;
    this.targetServer = targetServer;
    new StateStore(table.getEnvironment()).close();
    new StateStore(targetServer.getAgentLogin()).close();
    String registerTable =
        "INSERT INTO lockstep.managed_table VALUES (%d, 't', 1)".formatted(table.getTableId());
    List<Move> moves = new ArrayList<>();
    try (Connection sourceConnection = openConnection(0);
        Connection targetConnection = targetServer.getAgentLogin().openConnection()) {
      Jdbc.execute(
          targetConnection,
          "CREATE SCHEMA %1$s; SET search_path = %1$s; %2$s; DROP TABLE p0, p1; %3$s"
              .formatted(table.getLiveNamespace(), script, registerTable));
      Jdbc.execute(sourceConnection, registerTable);
      // Only a partition with the standard privileges can move.
      table.executeIn(
          table.getLiveNamespace(),
          "REVOKE TRUNCATE ON p0, p1 FROM lockstep_app; GRANT TRUNCATE ON p0, p1 TO operator; GRANT"
              + " SELECT ON p0, p1 TO reader");
      for (int day = 0; day < 2; day++) {
        Partition partition =
            new Partition(4 * table.getTableId() + day, "p" + day, day, day + 1, 0);
        CatalogRecords.insertPartition(sourceConnection, table.getTableId(), partition);
        moves.add(
            new Move(partition, KeyType.INTEGER, Map.of(), 1)
                .withNewPartitionId(partition.partitionId() + 2));
      }
    }
    this.plan = localPlan.withMoves(moves);
  }

  /** Opens the change on both servers, as restarted agents do. */
  List<ChangeExecution> openChanges() throws SQLException {
    source =
        table.registerResource(
            (MoveSourceChange) table.getEngine().openChange(createIntent(0), null));
    target =
        table.registerResource(
            new ChangeEngine(new LocalShardEnvironment(targetServer.getAgentLogin()))
                .openTargetChange(createIntent(1), this));
    return List.of(source, target);
  }

  /** Requires that the writers have stopped. */
  void drainSource() throws Exception {
    String serverRun = source.readServerRun();
    source.stopWriters(SwapGate.NONE);
    target.drainSource(0, serverRun, true);
  }

  /** Swaps both sides, and compares the rows of the target with those of the control table. */
  void swapAndCompare() throws Exception {
    target.swap(NO_HOOK, SwapGate.NONE);
    source.swap(NO_HOOK, SwapGate.NONE);
    table.executeIn(table.getControlNamespace(), String.join(";", plan.statements()));
    try (Connection connection = targetServer.getAgentLogin().openConnection()) {
      List<String> expectedRows =
          table.queryValues("SELECT t::text FROM " + table.getControlNamespace() + ".t");
      String query =
          """
          WITH actual AS (SELECT t::text FROM %s.t), expected AS (SELECT unnest(?::text[]))
          SELECT 'unexpected ' || r FROM (TABLE actual EXCEPT ALL TABLE expected) d(r)
          UNION ALL SELECT 'missing ' || r FROM (TABLE expected EXCEPT ALL TABLE actual) d(r) LIMIT 10
          """
              .formatted(table.getLiveNamespace());
      assertThat(
              Jdbc.queryList(
                  connection,
                  query,
                  row -> row.getString(1),
                  (Object) expectedRows.toArray(String[]::new)))
          .isEmpty();
    }
  }

  @Override
  public ShardServers describeServers(int shardId) {
    return new ShardServers(4, List.of());
  }

  @Override
  public Connection openStandbyConnection(int shardId, String standbyName) throws SQLException {
    throw new SQLException("the source has no standby " + standbyName);
  }

  @Override
  public Connection openConnection(int shardId) throws SQLException {
    return table.getEnvironment().openConnection();
  }

  /** The target has no standby, so its own flushed WAL is what survives a crash. */
  @Override
  public boolean confirmReplication() {
    try (Connection connection = targetServer.getAgentLogin().openConnection()) {
      Jdbc.execute(connection, "UPDATE lockstep.shard_state SET epoch = epoch");
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private Intent createIntent(int shardId) {
    return new Intent(
        "move-" + table.getTableId(), shardId, table.getTableId(), "t", 1, 2, plan, List.of());
  }
}
