package dev.lockstep.shard.routine;

import dev.lockstep.shard.backend.ConnectionPool;
import dev.lockstep.shard.backend.DdlCommits;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link UserCode} of a primary while statements use it, and reads it again in the
 * background after DDL or a swap. A statement that finds none takes the path that is correct for
 * any code. Thread-safe.
 */
public final class UserCodeCache {
  private static final Logger LOG = LoggerFactory.getLogger(UserCodeCache.class);

  /** A function can create an unpartitioned relation, and no command tag shows that. */
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  /** Every DO and CALL counts as DDL, and clients can send thousands in a second. */
  private static final Duration MIN_READ_INTERVAL = Duration.ofMillis(100);

  private static final Duration READ_TIMEOUT = Duration.ofMillis(100);

  private final ConnectionPool pool;
  private final ServingAuthority authority;
  private final DdlCommits ddlCommits;
  private final RelationNames relationNames = new RelationNames();
  private volatile @Nullable UserCode latest;
  private @Nullable Thread reader;
  private long readStartNanos = System.nanoTime() - MIN_READ_INTERVAL.toNanos();

  public UserCodeCache(ConnectionPool pool, ServingAuthority authority, DdlCommits ddlCommits) {
    this.pool = pool;
    this.authority = authority;
    this.ddlCommits = ddlCommits;
  }

  /** Does not block. The caller must hold the tables of {@code versions} in the gate. */
  public @Nullable UserCode findCode(Versions versions) {
    UserCode code = latest;
    long ageNanos =
        code != null && isCurrent(code) && code.coversTables(versions)
            ? code.getAgeNanos()
            : Long.MAX_VALUE;
    if (ageNanos > MAX_AGE.toNanos() / 2) {
      startRead();
    }
    return ageNanos > MAX_AGE.toNanos() ? null : code;
  }

  /** Like {@link #findCode}, but waits briefly for a running read. */
  public @Nullable UserCode awaitCode(Versions versions) throws InterruptedException {
    UserCode code = findCode(versions);
    Thread runningReader = code == null ? startRead() : null;
    return runningReader != null && runningReader.join(READ_TIMEOUT) ? findCode(versions) : code;
  }

  /** Returns whether no commit with DDL has begun since {@code code} was read. */
  public boolean isCurrent(UserCode code) {
    return ddlCommits.isCurrent(code.getEpoch());
  }

  /**
   * Returns whether the query {@code sql} references a relation other than a sharded table. That
   * can be a view which a function has created since the last read.
   */
  public boolean mayReferenceNewRelation(String sql) {
    return !relationNames.referencesOnly(sql, authority.getTables());
  }

  /** Returns the thread of the last read. */
  private synchronized @Nullable Thread startRead() {
    OptionalLong epoch = ddlCommits.findEpoch();
    if (epoch.isPresent()
        && (reader == null || !reader.isAlive())
        && System.nanoTime() - readStartNanos >= MIN_READ_INTERVAL.toNanos()) {
      readStartNanos = System.nanoTime();
      reader = Thread.startVirtualThread(() -> readCode(epoch.getAsLong()));
    }
    return reader;
  }

  private void readCode(long epoch) {
    Set<Versions.TableVersion> tableVersions =
        authority.getTables().stream()
            .map(table -> new Versions.TableVersion(table.tableId(), table.schemaVersion()))
            .collect(Collectors.toSet());
    try {
      latest =
          pool.callWithConnection(
              connection -> UserCode.readCatalog(connection, epoch, tableVersions));
    } catch (IOException | LinkException | PostgresException failure) {
      LOG.debug("the user-defined code cannot be read from the catalog", failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }
}
