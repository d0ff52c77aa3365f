package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Retention;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an in-place change does with {@link RetainedObjects}: a retained change hides them, and its
 * reverse change maintains, restores or drops them. Thread-safe.
 */
final class InPlaceRetention {
  private static final Logger LOG = LoggerFactory.getLogger(InPlaceRetention.class);
  private static final Duration ESTIMATE_INTERVAL = Duration.ofSeconds(30);

  private final Intent intent;
  private final ChangeConnections connections;
  private final TableMasks masks;
  private final RetainedObjects objects;
  private final boolean isReverse;
  private final AtomicLong nextEstimateNanos = new AtomicLong(System.nanoTime());
  private volatile long retainedBytes;

  InPlaceRetention(
      Intent intent, TableLayout layout, ChangeConnections connections, TableMasks masks) {
    this.intent = intent;
    this.connections = connections;
    this.masks = masks;
    this.objects = new RetainedObjects(layout);
    this.isReverse = intent.plan().reversal() != null;
  }

  /** Runs {@code statements} in the swap's transaction, under its lock. */
  void runSwapStatements(Connection connection, List<String> statements) throws SQLException {
    Retention retention = intent.plan().retention();
    HiddenObjects hidden = retention == null ? HiddenObjects.NONE : retention.hiddenObjects();
    if (hidden.isEmpty()) {
      VerbatimSql.executeAll(connection, statements);
      if (isReverse) {
        objects.restoreObjects(connection);
      }
      return;
    }
    Intent reverse = intent.createReverseIntent();
    TableLayout layout =
        TableLayout.ofManagedTable(reverse.tableId(), reverse.tableName(), reverse.targetVersion());
    new RetainedObjects(layout).hideObjects(connection, hidden);
    VerbatimSql.executeAll(connection, statements);
    if (!hidden.columns().isEmpty()) {
      // The mask applies only to the new version, and must precede its first statement.
      MaskPublisher mask = new MaskPublisher(reverse, layout, masks);
      mask.createRowType(connection);
      mask.reloadMask(connection);
    }
  }

  void hideInheritedIndexes(Connection connection) throws SQLException {
    if (isReverse) {
      objects.hideInheritedIndexes(connection);
    }
  }

  void dropIndexes(EarlyObjects earlyObjects) throws SQLException, InterruptedException {
    if (isReverse) {
      earlyObjects.dropRetainedIndexes(objects);
    }
  }

  /** Returns the latest estimate, and starts the next one if it is due. */
  long getRetainedBytes() {
    long dueNanos = nextEstimateNanos.get();
    long nowNanos = System.nanoTime();
    if (isReverse
        && nowNanos - dueNanos >= 0
        && nextEstimateNanos.compareAndSet(dueNanos, nowNanos + ESTIMATE_INTERVAL.toNanos())) {
      Thread.startVirtualThread(this::estimateBytes);
    }
    return retainedBytes;
  }

  private void estimateBytes() {
    try {
      retainedBytes = connections.callWithConnection(objects::estimateBytes);
    } catch (SQLException failure) {
      LOG.debug("change={} cannot estimate its retained bytes", intent.changeId(), failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
