package dev.lockstep.gateway.schema;

import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.KnownRevisions;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prevents the repetition of a change whose migration, a transaction with other writes, was
 * interrupted. Its version row may have rolled back, or a tool may have read the version table too
 * early. A gateway records the end of such a transaction in the metadata, so a missing record
 * identifies that change. An instance serves one transaction. Not thread-safe.
 */
final class MigrationReceipts {
  private static final Logger LOG = LoggerFactory.getLogger(MigrationReceipts.class);

  /** Ends the id of each change that gets a record. */
  private static final String ID_SUFFIX = "-tx";

  /** A repetition of any other ALTER TABLE fails or modifies no value. */
  private static final Set<String> MODIFYING_WORDS = Set.of("using", "drop", "rename");

  /** After DROP, these remove no column. */
  private static final Set<String> PROPERTY_WORDS =
      Set.of("not", "default", "constraint", "identity", "expression");

  private final Session session;
  private final List<String> changeIds = new ArrayList<>();

  MigrationReceipts(Session session) {
    this.session = session;
  }

  /** Returns a change id; throws 55006 if {@code statements} repeat an interrupted migration. */
  String generateChangeId(List<String> statements) {
    if (statements.stream().noneMatch(MigrationReceipts::canModifyValues)) {
      return ChangeRequest.generateId();
    }
    for (Table table : session.getServices().statements().getRouter().getCatalog().tables()) {
      SchemaRevision revision = KnownRevisions.findLastRevision(table).orElse(null);
      if (revision != null
          && revision.changeId().endsWith(ID_SUFFIX)
          && ChangeGroup.listSubmittedStatements(revision.plan()).equals(statements)
          && !decideCompletion(revision.changeId(), false)) {
        throw new SqlException(
            RejectionCode.CHANGE_IN_PROGRESS.getSqlState(),
            "change %s has applied the same statements to table \"%s\", and its transaction was interrupted"
                .formatted(revision.changeId(), table.name()),
            "If the migration is still pending, remove those statements from it. To apply them"
                + " again, send them in a transaction without other writes.");
      }
    }
    changeIds.add(ChangeRequest.generateId() + ID_SUFFIX);
    return changeIds.getLast();
  }

  /** Must follow the commit of the transaction's writes. */
  void recordCompletion() {
    try {
      changeIds.forEach(changeId -> decideCompletion(changeId, true));
    } catch (MetadataUnavailableException failure) {
      LOG.warn("the transaction of changes {} counts as interrupted", changeIds, failure);
    }
  }

  private boolean decideCompletion(String changeId, boolean completed) {
    return new DdlTransactionId(false, changeId + CatalogCommand.PERMANENT_ID_SUFFIX)
        .decideRequest(session.getServices().metadata(), completed);
  }

  private static boolean canModifyValues(String statement) {
    TokenRange tokens = TokenRange.tokenize(statement);
    return tokens.matchesWords(0, "alter", "table")
        && IntStream.range(0, tokens.size())
            .anyMatch(
                index ->
                    tokens.get(index).isAnyWord(MODIFYING_WORDS)
                        && !(tokens.get(index).isWord("drop")
                            && tokens.get(index + 1).isAnyWord(PROPERTY_WORDS)));
  }
}
