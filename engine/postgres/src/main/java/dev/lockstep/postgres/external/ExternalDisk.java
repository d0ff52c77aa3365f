package dev.lockstep.postgres.external;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.WalUsage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free disk space of an external server, which SQL does not expose. It is the declared capacity
 * less the databases and the WAL, or else is read from the file system if the server runs on the
 * agent's host. Thread-safe.
 */
public final class ExternalDisk {
  /** Reads the capacity that the operator has declared, or 0. */
  @FunctionalInterface
  public interface CapacitySource {
    long readCapacityBytes() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(ExternalDisk.class);

  /** The size query calls stat for every file of the server. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  private final ConnectionSource source;
  private final CapacitySource capacitySource;
  private long nextSampleNanos = System.nanoTime();
  private long freeBytes = Long.MAX_VALUE;

  public ExternalDisk(ConnectionSource source, CapacitySource capacitySource) {
    this.source = source;
    this.capacitySource = capacitySource;
  }

  /** Returns a recent sample, or {@link Long#MAX_VALUE} if the free space is unknown. */
  public synchronized long getFreeBytes() {
    if (System.nanoTime() - nextSampleNanos >= 0) {
      try (Connection connection = source.openConnection()) {
        long capacityBytes = capacitySource.readCapacityBytes();
        freeBytes =
            capacityBytes > 0
                ? Math.max(0, capacityBytes - readUsedBytes(connection))
                : readLocalFreeBytes(connection);
      } catch (SQLException | IOException failure) {
        LOG.warn("cannot sample the free disk space of {}: {}", source, failure.getMessage());
      }
      nextSampleNanos = System.nanoTime() + SAMPLE_INTERVAL.toNanos();
    }
    return freeBytes;
  }

  /** A copy makes the WAL grow to max_wal_size; a replication slot can retain more. */
  private static long readUsedBytes(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        """
        SELECT sum(pg_database_size(oid)) + greatest(pg_size_bytes(current_setting('max_wal_size')), ?)
        FROM pg_database
        """,
        row -> row.getLong(1),
        WalUsage.readAllocatedBytes(connection));
  }

  /** A backend's working directory is the data directory, whose pg_control starts with its id. */
  private static long readLocalFreeBytes(Connection connection) throws SQLException {
    Path directory =
        Jdbc.queryOne(
            connection,
            "SELECT pg_backend_pid()",
            row -> Path.of("/proc", row.getString(1), "cwd"));
    try (InputStream controlFile = Files.newInputStream(directory.resolve("global/pg_control"));
        Stream<Path> tablespaces = Files.list(directory.resolve("pg_tblspc"))) {
      long localId =
          ByteBuffer.wrap(controlFile.readNBytes(Long.BYTES))
              .order(ByteOrder.nativeOrder())
              .getLong();
      long serverId =
          Jdbc.queryOne(
              connection,
              "SELECT system_identifier FROM pg_control_system()",
              row -> row.getLong(1));
      return localId == serverId
          ? tablespaces
              .mapToLong(path -> path.toFile().getUsableSpace())
              .reduce(directory.toFile().getUsableSpace(), Math::min)
          : Long.MAX_VALUE;
    } catch (IOException _) {
      // The server runs on another host, or as a user whose processes the agent cannot inspect.
      return Long.MAX_VALUE;
    }
  }
}
