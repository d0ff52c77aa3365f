package dev.lockstep.shard.policy;

import dev.lockstep.client.policy.PolicyMethods.ArchiveRequest;
import dev.lockstep.client.repository.PartitionArchive;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.table.ClosedPartition;
import dev.lockstep.postgres.table.ClosedPartitionReader;
import dev.lockstep.shard.repository.BulkPacer;
import dev.lockstep.sql.key.BoundCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to close a leaf and export it. It runs on a platform thread, because the storage can
 * hang. Thread-safe.
 */
final class LeafExport {
  private static final Logger LOG = LoggerFactory.getLogger(LeafExport.class);
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(10);

  private final PolicyHost host;
  private final ArchiveRequest request;
  private final Table table;
  private final Partition leaf;
  private final String location;
  private final ClosedPartition partition;
  private final Runnable closingListener;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("partition export").unstarted(this::runExport);
  private volatile String activity = "opening the archive";
  private volatile @Nullable String failure;
  private volatile ClosedPartitionReader.@Nullable Identity exportedIdentity;

  /** {@code closingListener} runs after each statement that can have closed the leaf. */
  LeafExport(
      PolicyHost host,
      ArchiveRequest request,
      Table table,
      Partition leaf,
      String location,
      Runnable closingListener) {
    this.host = host;
    this.request = request;
    this.table = table;
    this.leaf = leaf;
    this.location = location;
    this.closingListener = closingListener;
    partition =
        new ClosedPartition(table.tableId(), table.getNamespace(), leaf.name(), request.expiryId());
  }

  ArchiveRequest getRequest() {
    return request;
  }

  void startExport() {
    thread.start();
  }

  void cancelExport() {
    thread.interrupt();
  }

  Optional<String> findFailure() {
    return Optional.ofNullable(failure);
  }

  /** Returns what the attempt is doing, or nothing if its export still has every row. */
  Optional<String> pollActivity(Duration timeout) throws InterruptedException {
    var _ = thread.join(timeout);
    ClosedPartitionReader.Identity identity = exportedIdentity;
    if (identity != null) {
      try (Connection connection = openConnection()) {
        createReader(connection).checkIdentity(identity);
        return Optional.empty();
      } catch (SQLException obsolete) {
        failure = SqlFailures.describeFailure(obsolete);
      }
    }
    return Optional.of(activity);
  }

  private void runExport() {
    try {
      PartitionArchive archive = PartitionArchive.openOwned(location, host.clusterId());
      activity = "closing it to writes";
      try (Connection connection = openConnection()) {
        closeLeaf(connection);
        exportRows(connection, archive);
      }
    } catch (SQLException refusal) {
      failure = activity + ": " + SqlFailures.describeFailure(refusal);
    } catch (Exception | LinkageError cause) {
      failure = activity + ": " + Repository.describeFailure(cause);
    }
  }

  private void closeLeaf(Connection connection) throws SQLException, IOException {
    try {
      partition.refuseWrites(connection);
    } finally {
      closingListener.run();
    }
    // Otherwise a successor could accept writes, or lack rows that the export has.
    if (!host.primary().replication().confirmReplication(REPLICATION_TIMEOUT)) {
      throw new IOException("no standby acknowledges commits");
    }
  }

  private void exportRows(Connection connection, PartitionArchive archive)
      throws SQLException, IOException, InterruptedException {
    activity = "exporting it";
    host.isolation().addBackend(connection.unwrap(PGConnection.class).getBackendPID());
    ClosedPartitionReader reader = createReader(connection);
    ClosedPartitionReader.Identity identity = reader.readIdentity();
    var source =
        new PartitionArchive.Source(
            table.name(),
            leaf.parent() == null ? leaf.name() : leaf.parent().name(),
            BoundCodec.formatRange(table.keyType(), leaf.lowerBound(), leaf.upperBound()),
            leaf.name(),
            leaf.partitionId(),
            request.leafIds(),
            request.expiryId(),
            request.schemaVersion(),
            identity.columns().stream()
                .map(column -> new PartitionArchive.Column(column.getKey(), column.getValue()))
                .toList());
    PartitionArchive.Manifest manifest =
        archive.writeExport(source, output -> copyRows(reader, identity, output));
    LOG.info(
        "shard={} archived {} rows of {} as {}",
        request.shardId(),
        manifest.rowCount(),
        leaf.name(),
        manifest.rowsKey());
    exportedIdentity = identity;
  }

  private long copyRows(
      ClosedPartitionReader reader, ClosedPartitionReader.Identity identity, OutputStream output)
      throws IOException, InterruptedException {
    BulkPacer pacer = new BulkPacer(host.scheduler(), host.isolation());
    try {
      long rowCount =
          reader.copyRows(
              identity,
              output,
              (byteCount, finishedFraction) -> {
                if (Thread.interrupted()) {
                  throw new InterruptedException();
                }
                activity = "exporting it (%d%%)".formatted((int) (100 * finishedFraction));
                pacer.awaitAdmission(byteCount);
              });
      activity = "checking its export";
      return rowCount;
    } catch (SQLException refusal) {
      throw new IOException(SqlFailures.describeFailure(refusal), refusal);
    }
  }

  private ClosedPartitionReader createReader(Connection connection) throws SQLException {
    return new ClosedPartitionReader(
        connection, partition, leaf.partitionId(), request.schemaVersion());
  }

  private Connection openConnection() throws SQLException {
    return host.primary()
        .agentLogin()
        .openConnection(Map.of("ApplicationName", "lockstep_archive"));
  }
}
