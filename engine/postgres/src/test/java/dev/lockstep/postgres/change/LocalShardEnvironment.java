package dev.lockstep.postgres.change;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** The environment of one temporary server, with a free disk space that a test controls. */
public final class LocalShardEnvironment implements ShardEnvironment {
  private final ConnectionSource login;
  private final WriteLatencyMonitor latencyMonitor = new WriteLatencyMonitor();
  private final HostScheduler hostScheduler = new HostScheduler(4, 1);
  private final List<String> restrictedSequences = new CopyOnWriteArrayList<>();
  private final List<Integer> isolatedPids = new CopyOnWriteArrayList<>();
  private volatile long freeDiskBytes = Long.MAX_VALUE;
  private volatile StatementListener listener;

  public LocalShardEnvironment(ConnectionSource login) {
    this.login = login;
    hostScheduler.addMonitor(0, latencyMonitor);
  }

  @Override
  public Path getSpoolDirectory() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  @Override
  public Connection openConnection() throws SQLException {
    Connection connection = login.openConnection();
    return listener == null ? connection : listener.createProxy(Connection.class, connection);
  }

  /** Applies to the connections that are opened later. */
  void setStatementListener(StatementListener listener) {
    this.listener = listener;
  }

  @Override
  public long getFreeDiskBytes() {
    return freeDiskBytes;
  }

  @Override
  public WriteLatencyMonitor getWriteLatencyMonitor() {
    return latencyMonitor;
  }

  @Override
  public void restrictSequence(Connection connection, String sequence) {
    restrictedSequences.add(sequence);
  }

  @Override
  public HostScheduler getHostScheduler() {
    return hostScheduler;
  }

  /** Separates the bulk connections as on a hosted server, but only records their backends. */
  @Override
  public BackendIsolation getBackendIsolation() {
    return new BackendIsolation() {
      @Override
      public void addBackend(int pid) {
        isolatedPids.add(pid);
      }

      @Override
      public boolean isDiskCongested() {
        return false;
      }

      @Override
      public Optional<String> findProblem() {
        return Optional.empty();
      }
    };
  }

  List<Integer> getIsolatedPids() {
    return isolatedPids;
  }

  public void setFreeDiskBytes(long freeDiskBytes) {
    this.freeDiskBytes = freeDiskBytes;
  }

  public List<String> getRestrictedSequences() {
    return restrictedSequences;
  }
}
