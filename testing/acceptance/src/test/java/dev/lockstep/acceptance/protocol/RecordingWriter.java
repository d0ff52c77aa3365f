package dev.lockstep.acceptance.protocol;

import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Inserts rows through a gateway until it is closed, and records the ids that were acknowledged.
 */
final class RecordingWriter implements AutoCloseable {
  private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final TestCluster cluster;
  private final int partitionCount;
  private final Thread thread;
  private long nextId;

  RecordingWriter(TestCluster cluster, int partitionCount) {
    this.cluster = cluster;
    this.partitionCount = partitionCount;
    thread = Thread.startVirtualThread(this::writeUntilInterrupted);
  }

  Set<Long> getAcknowledgedIds() {
    return new HashSet<>(acknowledgedIds);
  }

  private void writeUntilInterrupted() {
    try {
      while (true) {
        writeUntilFailure();
        Thread.sleep(100);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeUntilFailure() throws InterruptedException {
    try (Connection connection = cluster.connectToGateway();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO events (day, id) VALUES (?, ?)")) {
      while (true) {
        long id = nextId++;
        insert.setInt(1, (int) (id % partitionCount));
        insert.setLong(2, id);
        insert.executeUpdate();
        acknowledgedIds.add(id);
        Thread.sleep(5);
      }
    } catch (SQLException _) {
      // The row is not acknowledged, so it may be present or absent.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
