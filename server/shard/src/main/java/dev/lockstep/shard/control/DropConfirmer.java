package dev.lockstep.shard.control;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.shard.primary.Replication;
import java.time.Duration;
import java.util.List;

/** Releases the bounds of dropped partitions, once no copy of the shard can serve them again. */
record DropConfirmer(
    CatalogVersions versions, ViewReader views, Replication replication, MetadataClient metadata) {
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

  void confirmDrops() {
    List<Long> applied =
        views.findLatest().stream()
            .flatMap(leased -> leased.view().pendingDrops().stream())
            .filter(drop -> versions.isApplied(drop.tableId(), drop.catalogVersion()))
            .map(DropRecord::getRelationId)
            .toList();
    if (!applied.isEmpty() && replication.confirmReplication(REPLICATION_TIMEOUT)) {
      metadata.execute(new CatalogCommand.ConfirmDrops(applied));
    }
  }
}
