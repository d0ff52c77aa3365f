package dev.lockstep.cluster;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.common.Parallel;
import dev.lockstep.postgres.external.Fleet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/** A local cluster on free ports that is killed and deleted on close or when the JVM exits. */
public final class TemporaryCluster implements AutoCloseable {
  private final PortReservation ports;
  private final LocalCluster cluster;
  private boolean closed;

  /** Initializes the cluster without starting it. The base port of {@code layout} is ignored. */
  public TemporaryCluster(ClusterLayout layout) throws IOException {
    this(layout, null);
  }

  /** Creates a cluster whose agents attach to {@code fleet}, unless that is null. */
  public TemporaryCluster(ClusterLayout layout, @Nullable Fleet fleet) throws IOException {
    ports = new PortReservation(layout.getPortCount());
    Path directory = Files.createTempDirectory("lockstep-cluster-");
    // Under root, PostgreSQL runs as another user that must traverse the directory.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    ClusterInitializer.initializeCluster(
        directory, layout.withBasePort(ports.getBasePort()), fleet);
    cluster = new LocalCluster(ClusterConnection.open(directory));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (ports;
        ClusterConnection connection = cluster.connection()) {
      reloadNodes(connection);
      // During JVM shutdown, another thread can still start a node. It exits without this file.
      Files.deleteIfExists(ClusterConfig.resolveFile(connection.directory()));
      cluster.kill();
      // Each PostgreSQL server has over 1,000 files.
      Parallel.forEach(cluster.getNodes(), node -> deleteDirectory(node.getDataDirectory()));
      deleteDirectory(DiskFingerprint.getDirectory(connection.config().clusterId()));
      deleteDirectory(connection.directory());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException _) {
      closed = false;
      Thread.currentThread().interrupt();
    }
  }

  private static void deleteDirectory(Path directory) throws IOException, InterruptedException {
    // A session of its own keeps a repeated Ctrl-C from reaching rm.
    new ProcessBuilder("setsid", "rm", "-rf", directory.toString()).start().waitFor();
  }

  /** Another process may have added nodes. */
  private static void reloadNodes(ClusterConnection connection) throws IOException {
    if (Files.exists(ClusterConfig.resolveFile(connection.directory()))) {
      connection.reloadAddresses();
    }
  }
}
