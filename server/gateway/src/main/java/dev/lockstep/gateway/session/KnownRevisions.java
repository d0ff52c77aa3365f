package dev.lockstep.gateway.session;

import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The last change of each table that a connection knows of. A change outlives its client, so a
 * restarted migration tool can read its version table before that change commits, and send the same
 * migration afterwards. Not thread-safe.
 */
public final class KnownRevisions {
  private final Set<String> changeIds = new HashSet<>();

  /** The reads of a connection that starts with {@code catalog} see the writes of its changes. */
  KnownRevisions(Catalog catalog) {
    for (Table table : catalog.tables()) {
      findLastRevision(table).ifPresent(revision -> changeIds.add(revision.changeId()));
    }
  }

  public void addChange(String changeId) {
    changeIds.add(changeId);
  }

  /** Throws 55006, once, if an unknown change has just applied {@code statements}. */
  public void checkNotRepeated(Catalog catalog, List<String> statements) {
    for (Table table : catalog.tables()) {
      SchemaRevision revision = findLastRevision(table).orElse(null);
      if (revision != null
          && ChangeGroup.listSubmittedStatements(revision.plan()).equals(statements)
          && changeIds.add(revision.changeId())) {
        throw new SqlException(
            RejectionCode.CHANGE_IN_PROGRESS.getSqlState(),
            "change %s has applied the same statements to table \"%s\" since this connection started"
                .formatted(revision.changeId(), table.name()),
            "Check whether the migration is still pending, and if so send it again.");
      }
    }
  }

  /** Ignores the revisions that only move partitions. */
  public static Optional<SchemaRevision> findLastRevision(Table table) {
    return table.history().reversed().stream()
        .filter(revision -> !revision.plan().statements().isEmpty())
        .findFirst();
  }
}
