package dev.lockstep.gateway.session;

import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes a statement on both sharded and unpartitioned tables see the writes of each transaction
 * whose DDL it sees. Shard 0 waits for writes to unpartitioned tables only before a statement that
 * names no sharded table, so this sends one, once per catalog version. Thread-safe.
 */
public final class MigrationWrites {
  private final AtomicLong visibleVersion = new AtomicLong(-1);

  /**
   * Precedes a statement on shard 0 that was routed by {@code catalogVersion}. It also waits for
   * any commit in doubt there.
   */
  public void awaitWrites(Session session, long catalogVersion) {
    if (visibleVersion.get() >= catalogVersion) {
      return;
    }
    StatementTemplate query =
        new StatementTemplate(
            "SELECT WHERE false",
            List.of(),
            new Versions(catalogVersion, List.of()),
            Access.READ,
            false);
    try (ShardSession shard = session.openShardSession(Session.HOME_SHARD_ID)) {
      shard
          .executeStatement(
              new BoundStatement(query, BoundStatement.encodeBindings(List.of(), Formats.TEXT)))
          .awaitCompletion();
    }
    visibleVersion.accumulateAndGet(catalogVersion, Math::max);
  }
}
