package dev.lockstep.cluster;

import dev.lockstep.cluster.TableVerifier.Verification;
import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Table;
import java.io.IOException;
import java.util.Optional;

/** Runs a {@link TableVerifier} beside DDL, whose intermediate states are no problems. */
public record ConcurrentVerifier(ClusterConnection cluster) {
  private static final int MAX_ATTEMPTS = 3;

  /** Returns empty if the table has been dropped. */
  public Optional<Verification> verifyTable(long tableId) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      boolean wasChanging = findRunningChange(tableId).isPresent();
      Catalog catalog = readCatalog();
      Table table = catalog.findTable(tableId).orElse(null);
      if (table == null) {
        return Optional.empty();
      }
      Verification result = new TableVerifier(cluster, table).verifyTable();
      if (result.problems().isEmpty()) {
        return Optional.of(result);
      }
      Optional<String> changeId = findRunningChange(tableId);
      if (changeId.isPresent()) {
        return Optional.of(result.withRunningChange(changeId.get()));
      } else if (attempt == MAX_ATTEMPTS
          || (!wasChanging && readCatalog().version() == catalog.version())) {
        return Optional.of(result);
      }
    }
  }

  private Catalog readCatalog() {
    return cluster.metadata().query(new Query.GetCatalog());
  }

  /** A reverse change leaves the definitions alone until the revert is requested. */
  private Optional<String> findRunningChange(long tableId) {
    return cluster.metadata().query(new Query.GetCoordinatorView()).changes().stream()
        .map(ActiveChange::change)
        .filter(change -> change.tableId() == tableId && change.state() == ChangeState.RUNNING)
        .filter(change -> change.plan().reversal() == null || !change.controls().postponed())
        .map(Change::changeId)
        .findFirst();
  }
}
