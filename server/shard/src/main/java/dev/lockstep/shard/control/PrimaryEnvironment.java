package dev.lockstep.shard.control;

import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.change.throttle.BulkGrant;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.postgres.table.SequenceStride;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.shard.data.DataServer;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.replica.StandbyLagMonitor;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The services of a local primary that a change requires. */
record PrimaryEnvironment(
    PrimaryContext primary,
    SequenceStride stride,
    WriteLatencyMonitor latencyMonitor,
    HostScheduler hostScheduler,
    BackendIsolation backendIsolation,
    StandbyGrants standbyGrants,
    StandbyLagMonitor lagMonitor,
    LongSupplier localFreeBytes,
    CrashHistory.Monitor crashMonitor,
    Path spoolDirectory,
    DataServer dataServer)
    implements ShardEnvironment {
  @Override
  public Connection openConnection() throws SQLException {
    return primary.agentLogin().openConnection();
  }

  @Override
  public Optional<String> findReplicationDelay(Connection connection) throws SQLException {
    return lagMonitor.findDelay(connection);
  }

  @Override
  public long getFreeDiskBytes() {
    return findFullerStandby().map(Map.Entry::getValue).orElseGet(this::getLocalFreeBytes);
  }

  @Override
  public String getFullestNodeName() {
    return findFullerStandby()
        .map(Map.Entry::getKey)
        .orElseGet(
            () ->
                primary
                    .replication()
                    .findNodeName()
                    .orElse(ShardEnvironment.super.getFullestNodeName()));
  }

  @Override
  public boolean reclaimWal(long minFreeBytes) {
    return primary.replication().reclaimWal(minFreeBytes);
  }

  private Optional<Map.Entry<String, Long>> findFullerStandby() {
    return primary.replication().readStandbyFreeBytes().entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .filter(standby -> standby.getValue() < getLocalFreeBytes());
  }

  @Override
  public void recordBackend(int pid, String workNamespace) {
    crashMonitor.recordBackend(pid, workNamespace);
  }

  @Override
  public Optional<String> findRepeatedCrash(String workNamespace) {
    return crashMonitor.findRepeatedCrash(workNamespace);
  }

  @Override
  public Path getSpoolDirectory() {
    return spoolDirectory;
  }

  long getLocalFreeBytes() {
    return localFreeBytes.getAsLong();
  }

  @Override
  public WriteLatencyMonitor getWriteLatencyMonitor() {
    return latencyMonitor;
  }

  @Override
  public HostScheduler getHostScheduler() {
    return hostScheduler;
  }

  @Override
  public BackendIsolation getBackendIsolation() {
    return backendIsolation;
  }

  @Override
  public BulkGrant requestStandbyGrant(HostScheduler.Demand demand) throws InterruptedException {
    return primary.isExternal()
        ? BulkGrant.UNLIMITED
        : standbyGrants.requestGrant(primary.shardId(), demand);
  }

  @Override
  public boolean cancelGatewayStatement(int pid) {
    return dataServer.cancelMigrationWait(primary.shardId(), pid);
  }

  @Override
  public void restrictSequence(Connection connection, String sequence) throws SQLException {
    stride.restrictSequence(connection, sequence);
    if (!primary.isExternal()) {
      TableDdl.grantSequence(connection, sequence);
    }
  }
}
