package dev.lockstep.shard.session;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.shard.backend.Admission;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Delays the statements of one session link until the prepared transactions have ended that their
 * client may already have seen on another shard. Not thread-safe.
 */
final class PrecedingCommits {
  /** Exceeds the time in which the resolver finishes the transaction of a paused gateway. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A gateway commits the writes of a catalog request once the shards have applied that. */
  private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(1);

  private static final Pattern SNAPSHOT_ISOLATION =
      Pattern.compile("repeatable|serializable", Pattern.CASE_INSENSITIVE);
  private static final Pattern SUBQUERY =
      Pattern.compile("\\b(select|table)\\b", Pattern.CASE_INSENSITIVE);

  private final ShardResources resources;
  private final GatedSession session;
  private final SessionBarrier barrier;

  /** Whether the snapshot of the next statement may serve the rest of its transaction. */
  private boolean startsTransactionSnapshot;

  PrecedingCommits(ShardResources resources, GatedSession session, SessionBarrier barrier) {
    this.resources = resources;
    this.session = session;
    this.barrier = barrier;
  }

  /**
   * Must precede the admission of each statement.
   *
   * @throws LinkException SNAPSHOT_LOST if such a transaction is in doubt
   */
  void awaitCommits(StatementTemplate template, Map<String, String> settings)
      throws InterruptedException {
    Versions versions = template.versions();
    if (!session.isInTransaction()) {
      String level = settings.get("default_transaction_isolation");
      startsTransactionSnapshot = level != null && SNAPSHOT_ISOLATION.matcher(level).find();
    }
    if (!versions.dependsOnCatalog()) {
      startsTransactionSnapshot |= SNAPSHOT_ISOLATION.matcher(template.sql()).find();
      return;
    }
    if (!resources.getCommits().isIdle() && !versions.tables().isEmpty()) {
      awaitMigrations(versions);
      if (readsRows(template)) {
        // The statement already lacks the partitions that such a request has dropped.
        awaitCatalogRequests(
            versions.tables().stream().map(Versions.TableVersion::tableId).toList(),
            versions.catalogVersion());
      }
    }
    // A barrier has waited for the earlier commits, and the later ones may be waiting for it.
    if (!barrier.hasBarrier()
        && !resources.getCommits().isIdle()
        && (startsTransactionSnapshot || readsRows(template))) {
      // The statement's catalog can contain a change that the shard has not read yet.
      resources.getAdmission().awaitVersions(new Versions(versions.catalogVersion(), List.of()));
      awaitWriters(
          startsTransactionSnapshot
              ? List.of()
              : versions.tables().stream().map(Versions.TableVersion::tableId).toList(),
          versions.catalogVersion());
    }
    startsTransactionSnapshot = false;
  }

  /**
   * The new schema of a table needs the routines and rows that the transaction of its change has
   * written. That commits at the latest once the serving leases of the old schema have expired.
   */
  private void awaitMigrations(Versions versions) throws InterruptedException {
    List<DdlTransactionId> migrations = resources.getCommits().listMigrations();
    if (migrations.isEmpty()) {
      return;
    }
    Admission admission = resources.getAdmission();
    Versions catalogVersion = new Versions(versions.catalogVersion(), List.of());
    admission.checkNotLagging(catalogVersion);
    admission.awaitVersions(catalogVersion);
    List<String> globalIds =
        migrations.stream()
            .filter(migration -> admission.usesChangedTable(versions, migration.decisionId()))
            .map(DdlTransactionId::toString)
            .toList();
    globalIds.forEach(resources.getResolver()::expireTransaction);
    // A barrier defers other commits, so its statement is repeated instead.
    awaitEnd(globalIds, barrier.hasBarrier() ? Duration.ZERO : TIMEOUT);
  }

  /** On an adopted server, triggers and foreign keys read rows for any INSERT. */
  private boolean readsRows(StatementTemplate template) {
    return template.access() != Access.APPEND
        || resources.getAccessGuard() != null
        || SUBQUERY.matcher(template.sql()).find();
  }

  private void awaitWriters(List<Long> tableIds, long catalogVersion) throws InterruptedException {
    if (tableIds.isEmpty()) {
      // A restarted migration tool must see the version row of the partition DDL that it has sent.
      awaitCatalogRequests(tableIds, catalogVersion);
    }
    List<String> globalIds = new ArrayList<>(resources.getCommits().findPrecedingIds(tableIds));
    // The gateway of a committed change would notice its outcome only at its next poll.
    globalIds.stream()
        .filter(globalId -> DdlTransactionId.parse(globalId).isPresent())
        .forEach(resources.getResolver()::expireTransaction);
    globalIds.addAll(
        resources
            .getResolver()
            .expirePartialCommits(resources.getCommits().findMultiShardRequests(tableIds)));
    awaitEnd(globalIds, TIMEOUT);
  }

  /** Waits for the writes of the catalog requests that {@code catalogVersion} can contain. */
  private void awaitCatalogRequests(List<Long> tableIds, long catalogVersion)
      throws InterruptedException {
    List<String> globalIds = listVisibleRequestIds(tableIds, catalogVersion);
    if (!globalIds.isEmpty() && !resources.getCommits().awaitCommits(globalIds, GATEWAY_TIMEOUT)) {
      globalIds.forEach(resources.getResolver()::expireTransaction);
      awaitEnd(globalIds, TIMEOUT);
    }
  }

  private void awaitEnd(List<String> globalIds, Duration timeout) throws InterruptedException {
    if (!resources.getCommits().awaitCommits(globalIds, timeout)) {
      throw new LinkException(
          LinkException.Kind.SNAPSHOT_LOST,
          "a cross-shard transaction has not finished its commit on shard "
              + resources.getShardId());
    }
  }

  private List<String> listVisibleRequestIds(List<Long> tableIds, long catalogVersion) {
    try {
      return resources.getResolver().listVisibleRequestIds(tableIds, catalogVersion);
    } catch (MetadataUnavailableException failure) {
      throw new LinkException(
          LinkException.Kind.SNAPSHOT_LOST,
          "shard %d cannot read the outcome of a transaction with DDL: %s"
              .formatted(resources.getShardId(), failure.getMessage()));
    }
  }
}
