package dev.lockstep.shard.control;

import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.core.participant.CatalogProgress;
import dev.lockstep.core.participant.CatalogProgress.TableProgress;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.wire.link.Versions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each table, the catalog versions by which statements may be routed to this shard.
 * Thread-safe; readers never block.
 */
final class CatalogVersions {
  /** {@code names} matches any SQL text that can name the table or one of its indexes. */
  private record Creation(long version, Pattern names) {}

  private final long initialMinimumVersion;
  private final CatalogProgress catalogProgress;
  private final Map<Long, Long> minimumVersions = new ConcurrentHashMap<>();
  private final Map<Long, Creation> creations = new ConcurrentHashMap<>();
  private final Map<Long, List<Partition>> overlappedPartitions = new ConcurrentHashMap<>();
  private volatile Map<String, List<Versions.TableVersion>> revisionsByChangeId;

  /**
   * The stored minimum version is that of all tables; {@code catalog} may be only partly applied.
   */
  CatalogVersions(int shardId, StoredState stored, Catalog catalog) {
    initialMinimumVersion = stored.minimumCatalogVersion();
    revisionsByChangeId = collectRevisions(catalog);
    catalogProgress = new CatalogProgress(shardId, stored.catalogVersion(), catalog);
    catalog.tables().forEach(table -> observeOverlaps(table, catalog.version()));
  }

  /** Records a catalog that the shard has read. It must precede the application of that catalog. */
  synchronized void observeCatalog(@Nullable Catalog catalog) {
    if (catalog == null || catalog.version() <= catalogProgress.getObservedVersion()) {
      return;
    }
    Set<Long> tableIds = new HashSet<>();
    for (Table table : catalog.tables()) {
      tableIds.add(table.tableId());
      observeOverlaps(table, catalog.version());
    }
    revisionsByChangeId = collectRevisions(catalog);
    catalogProgress.observeCatalog(catalog);
    List.of(minimumVersions, creations, overlappedPartitions)
        .forEach(map -> map.keySet().retainAll(tableIds));
  }

  private static Map<String, List<Versions.TableVersion>> collectRevisions(Catalog catalog) {
    Map<String, List<Versions.TableVersion>> revisions = new HashMap<>();
    for (Table table : catalog.tables()) {
      for (SchemaRevision revision : table.history()) {
        revisions
            .computeIfAbsent(revision.changeId(), _ -> new ArrayList<>())
            .add(new Versions.TableVersion(table.tableId(), revision.schemaVersion()));
      }
    }
    return revisions;
  }

  boolean isChangeCommitted(String changeId) {
    return revisionsByChangeId.containsKey(changeId);
  }

  /** See {@link ServingAuthority#includesChange}. */
  boolean includesChange(Versions.TableVersion table, String changeId) {
    return revisionsByChangeId.getOrDefault(changeId, List.of()).stream()
        .anyMatch(
            revision ->
                revision.tableId() == table.tableId()
                    && revision.schemaVersion() <= table.schemaVersion());
  }

  /** A gateway must learn that a partition of another server now overlaps a local one. */
  private void observeOverlaps(Table table, long version) {
    List<Partition> overlapped =
        table.partitions().stream()
            .filter(partition -> table.findOverlap(partition).isPresent())
            .toList();
    if (!overlappedPartitions.getOrDefault(table.tableId(), List.of()).containsAll(overlapped)) {
      raiseMinimumVersion(table.tableId(), version);
    }
    overlappedPartitions.put(table.tableId(), overlapped);
  }

  /** Records an attempt to apply {@code version} to a table, which may then be served. */
  void markServable(
      long tableId, long version, boolean applied, @Nullable SQLException creationFailure) {
    catalogProgress.markServable(tableId, version, applied, creationFailure);
  }

  /**
   * Must precede the commit of a partition's drop, which makes older catalogs stale for its table.
   */
  void raiseMinimumVersion(long tableId, long version) {
    minimumVersions.merge(tableId, version, Math::max);
  }

  /** Must precede the creation of {@code table} on the shard that stores unsharded tables. */
  void recordCreation(Table table, long version) {
    String names =
        Stream.concat(
                Stream.of("U&\"", table.name()),
                table.schema().indexes().stream().map(TableSchema.Index::name))
            .flatMap(name -> Stream.of(name, name.replace("\"", "\"\"")))
            .distinct()
            .map(Pattern::quote)
            .collect(Collectors.joining("|"));
    creations.put(
        table.tableId(), new Creation(version, Pattern.compile(names, Pattern.CASE_INSENSITIVE)));
  }

  /** See {@link ServingAuthority#mayNameNewerTable}. */
  boolean mayNameNewerTable(long version, String sql) {
    return version < catalogProgress.getObservedVersion()
        && creations.values().stream()
            .anyMatch(
                creation -> version < creation.version() && creation.names().matcher(sql).find());
  }

  ServingAuthority.Verdict checkVersions(Versions versions) {
    long version = versions.catalogVersion();
    if (versions.dependsOnCatalog() && version < initialMinimumVersion) {
      return ServingAuthority.Verdict.STALE;
    } else if (version > catalogProgress.getObservedVersion()) {
      return ServingAuthority.Verdict.BEHIND;
    }
    for (Versions.TableVersion table : versions.tables()) {
      TableProgress progress = catalogProgress.findTable(table.tableId());
      if (progress == null || version < minimumVersions.getOrDefault(table.tableId(), 0L)) {
        return ServingAuthority.Verdict.STALE;
      } else if (version > progress.servableVersion()) {
        return ServingAuthority.Verdict.BEHIND;
      }
    }
    return ServingAuthority.Verdict.CURRENT;
  }

  /** Returns whether the local relations of a table equal those of {@code version}. */
  boolean isApplied(long tableId, long version) {
    return getAppliedVersion(tableId) >= version;
  }

  /** Returns the newest version whose relations a table has, or -1 for an unknown table. */
  long getAppliedVersion(long tableId) {
    return catalogProgress.getAppliedVersion(tableId);
  }

  /** Returns whether {@code request} can be answered; {@code localTableIds} exist on the shard. */
  boolean isSynchronized(ShardMethods.SyncRequest request, Set<Long> localTableIds) {
    long version = request.catalogVersion();
    return catalogProgress.getObservedVersion() >= version
        && (request.ignoresDrops()
            || localTableIds.stream()
                .filter(request::includesTable)
                .allMatch(catalogProgress.getTables()::containsKey))
        && streamProgress(request)
            .allMatch(
                progress ->
                    progress.appliedVersion() >= version
                        || (progress.servableVersion() >= version
                            && (request.ignoresDrops() || progress.creationFailure() != null)));
  }

  Optional<SQLException> findCreationFailure(ShardMethods.SyncRequest request) {
    return streamProgress(request)
        .map(TableProgress::creationFailure)
        .filter(Objects::nonNull)
        .map(SQLException.class::cast)
        .findFirst();
  }

  private Stream<TableProgress> streamProgress(ShardMethods.SyncRequest request) {
    return catalogProgress.getTables().entrySet().stream()
        .filter(entry -> request.includesTable(entry.getKey()))
        .map(Map.Entry::getValue);
  }
}
