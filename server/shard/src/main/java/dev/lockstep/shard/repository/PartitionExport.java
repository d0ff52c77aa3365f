package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods.ExportState;
import dev.lockstep.client.repository.RepositoryMethods.ExportedPartition;
import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.RestoreStaging;
import dev.lockstep.postgres.server.StagedReplay;
import dev.lockstep.rpc.Credentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers one shard of a repository in a private server, and yields the rows of one partition. It
 * ends, and deletes its files, once its client stops polling. Thread-safe.
 */
final class PartitionExport {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionExport.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int BLOCK_BYTES = 512 << 10;

  /** The live servers keep this fraction of the space that was free at the start. */
  private static final double RESERVED_FRACTION = 0.2;

  private static final ExportState STAGING = new ExportState(false, "", null, null);
  private static final ExportState READY = new ExportState(true, "", null, null);

  private final ExportedPartition partition;
  private final RestoreStaging staging;
  private final Credentials credentials;
  private final BulkPacer pacer;
  private final long reservedBytes;
  private final BlockingQueue<ExportState> blocks = new ArrayBlockingQueue<>(2);
  private final Thread thread;
  private volatile long pollNanos = System.nanoTime();
  private volatile boolean cancelled;
  private volatile ExportState idleState = STAGING;

  PartitionExport(
      ExportedPartition partition,
      RestoreStaging staging,
      Credentials credentials,
      BulkPacer pacer) {
    this.partition = partition;
    this.staging = staging;
    this.credentials = credentials;
    this.pacer = pacer;
    this.reservedBytes = (long) (RESERVED_FRACTION * staging.measureFreeBytes());
    // A virtual thread that blocks on a hung file system would take a carrier from the data path.
    this.thread = Thread.ofPlatform().daemon().name("partition-export").unstarted(this::runExport);
  }

  void start() {
    thread.start();
  }

  /** Returns whether the export has ended, and no client can ask for its result. */
  boolean isObsolete() {
    return !thread.isAlive() && !isRequired();
  }

  /** Waits briefly for progress. Each block is returned once. */
  ExportState pollState(boolean readsRows) throws InterruptedException {
    pollNanos = System.nanoTime();
    if (!readsRows) {
      Thread.sleep(RETRY_INTERVAL);
      return idleState;
    }
    ExportState block = blocks.poll(POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    return block == null ? idleState : block;
  }

  /** Ends the export, and waits up to {@code timeout} for the deletion of its files. */
  void cancelExport(Duration timeout) throws InterruptedException {
    cancelled = true;
    var _ = thread.join(timeout);
  }

  private void runExport() {
    try {
      ShardStager stager =
          new ShardStager(
              Repository.open(partition.location()).getShard(partition.shardId()),
              partition.position(),
              staging);
      try (StagedReplay replay = stager.extractBackup(this::admitBytes)) {
        replay
            .getServer()
            .installCredentials(
                credentials.getCaCertificateFile(),
                credentials.getCertificateFile(),
                credentials.getPrivateKeyFile());
        stager.writeWal(replay, this::admitBytes);
        replay.requestPromotion();
        try (Connection connection = awaitConnection(replay)) {
          finishRecovery(connection);
          idleState = READY;
          copyRows(connection);
        }
      }
    } catch (Exception | LinkageError failure) {
      idleState = new ExportState(false, "", null, Repository.describeFailure(failure));
    }
    try {
      staging.discardData();
    } catch (IOException failure) {
      LOG.warn("cannot delete the files of a partition's restore: {}", failure.toString());
    }
  }

  private void admitBytes(long byteCount) throws IOException, InterruptedException {
    checkRequired();
    if (staging.measureFreeBytes() < reservedBytes) {
      throw new IOException("the disk has less than %d bytes free".formatted(reservedBytes));
    }
    pacer.awaitAdmission(byteCount);
  }

  private boolean isRequired() {
    return !cancelled && System.nanoTime() - pollNanos < CLIENT_TIMEOUT.toNanos();
  }

  private void checkRequired() throws IOException {
    if (!isRequired()) {
      throw new IOException("the command has stopped polling");
    }
  }

  private Connection awaitConnection(StagedReplay replay)
      throws IOException, SQLException, InterruptedException {
    while (true) {
      admitBytes(0);
      replay.ensureRunning();
      try {
        return replay.getServer().openAdminConnection(Map.of("currentSchema", "pg_catalog"));
      } catch (SQLException failure) {
        if (!SqlState.CANNOT_CONNECT_NOW.equals(failure.getSQLState())) {
          throw failure;
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private void finishRecovery(Connection connection) throws SQLException, IOException {
    long endLsn =
        Jdbc.queryOne(connection, "SELECT pg_last_wal_replay_lsn() - '0/0'", row -> row.getLong(1));
    if (endLsn != partition.position().lsn()) {
      throw new IOException(
          "the archived WAL is valid up to %016X; expected %016X"
              .formatted(endLsn, partition.position().lsn()));
    }
    for (String globalId :
        Jdbc.queryList(connection, "SELECT gid FROM pg_prepared_xacts", row -> row.getString(1))) {
      String command = partition.committedIds().contains(globalId) ? "COMMIT" : "ROLLBACK";
      Jdbc.execute(connection, command + " PREPARED " + Sql.quoteLiteral(globalId));
    }
  }

  private void copyRows(Connection connection)
      throws SQLException, IOException, InterruptedException {
    long rowCount = 0;
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    // A shard creates a partition after the metadata has it, and before its first row.
    for (String name :
        Jdbc.queryList(
            connection,
            "SELECT partition_name FROM lockstep.managed_partition WHERE partition_id = ?",
            row -> row.getString(1),
            partition.partitionId())) {
      CopyOut copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT %s FROM ONLY %s) TO STDOUT"
                      .formatted(
                          Sql.joinIdentifiers(partition.columns()),
                          Sql.qualifyName(partition.namespace(), name)));
      for (byte[] row; (row = copy.readFromCopy()) != null; rowCount++) {
        block.writeBytes(row);
        if (block.size() >= BLOCK_BYTES) {
          pacer.awaitAdmission(block.size());
          offerBlock(new ExportState(true, encodeRows(block), null, null));
          block.reset();
        }
      }
    }
    offerBlock(new ExportState(true, encodeRows(block), rowCount, null));
  }

  private static String encodeRows(ByteArrayOutputStream block) {
    return Base64.getEncoder().encodeToString(block.toByteArray());
  }

  private void offerBlock(ExportState block) throws IOException, InterruptedException {
    do {
      checkRequired();
    } while (!blocks.offer(block, POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
  }
}
