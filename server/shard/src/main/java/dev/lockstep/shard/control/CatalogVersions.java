package dev.lockstep.shard.control;

import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.wire.link.Versions;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each table, the catalog versions by which statements may be routed to this shard. A version
 * that leaves a table's local partitions unchanged is servable as soon as the shard has read it.
 * Thread-safe; readers never block.
 */
final class CatalogVersions {
  /**
   * The state of one table.
   *
   * @param partitions the local partitions in the newest catalog
   * @param changedVersion the first version that was read with those partitions
   * @param servableVersion the shard has tried to create all relations of this version
   * @param appliedVersion the local relations equal those of this version
   * @param creationFailure why a relation of {@code servableVersion} is missing
   */
  private record Progress(
      List<Partition> partitions,
      long changedVersion,
      long servableVersion,
      long appliedVersion,
      @Nullable SQLException creationFailure) {}

  /** {@code names} matches any SQL text that can name the table or one of its indexes. */
  private record Creation(long version, Pattern names) {}

  private final long initialMinimumVersion;
  private final Map<Long, Progress> tables = new ConcurrentHashMap<>();
  private final Map<Long, Long> minimumVersions = new ConcurrentHashMap<>();
  private final Map<Long, Creation> creations = new ConcurrentHashMap<>();
  private final Map<Long, List<Partition>> overlappedPartitions = new ConcurrentHashMap<>();
  private volatile long observedVersion;

  /**
   * The stored minimum version is that of all tables; {@code catalog} may be only partly applied.
   */
  CatalogVersions(StoredState stored, Catalog catalog) {
    initialMinimumVersion = stored.minimumCatalogVersion();
    observedVersion = catalog.version();
    for (Table table : catalog.tables()) {
      observeOverlaps(table, catalog.version());
      tables.put(
          table.tableId(),
          new Progress(
              table.partitions(),
              catalog.version(),
              stored.catalogVersion(),
              stored.catalogVersion(),
              null));
    }
  }

  /** Records a catalog that the shard has read. It must precede the application of that catalog. */
  synchronized void observeCatalog(@Nullable Catalog catalog) {
    if (catalog == null || catalog.version() <= observedVersion) {
      return;
    }
    long version = catalog.version();
    Set<Long> tableIds = new HashSet<>();
    for (Table table : catalog.tables()) {
      tableIds.add(table.tableId());
      observeOverlaps(table, version);
      Progress previous =
          tables.getOrDefault(
              table.tableId(), new Progress(table.partitions(), version, 0, 0, null));
      long changedVersion =
          previous.partitions().equals(table.partitions()) ? previous.changedVersion() : version;
      putProgress(
          table.tableId(),
          new Progress(
              table.partitions(),
              changedVersion,
              previous.servableVersion(),
              previous.appliedVersion(),
              previous.creationFailure()),
          version);
    }
    List.of(tables, minimumVersions, creations, overlappedPartitions)
        .forEach(map -> map.keySet().retainAll(tableIds));
    observedVersion = version;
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
  synchronized void markServable(
      long tableId, long version, boolean applied, @Nullable SQLException creationFailure) {
    Progress previous = tables.get(tableId);
    if (previous != null) {
      putProgress(
          tableId,
          new Progress(
              previous.partitions(),
              previous.changedVersion(),
              Math.max(version, previous.servableVersion()),
              Math.max(applied ? version : 0, previous.appliedVersion()),
              creationFailure),
          observedVersion);
    }
  }

  /** Progress that has reached the table's last change also holds for {@code newestVersion}. */
  private void putProgress(long tableId, Progress progress, long newestVersion) {
    LongUnaryOperator extension =
        version -> version >= progress.changedVersion() ? newestVersion : version;
    tables.put(
        tableId,
        new Progress(
            progress.partitions(),
            progress.changedVersion(),
            extension.applyAsLong(progress.servableVersion()),
            extension.applyAsLong(progress.appliedVersion()),
            progress.creationFailure()));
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
    return version < observedVersion
        && creations.values().stream()
            .anyMatch(
                creation -> version < creation.version() && creation.names().matcher(sql).find());
  }

  ServingAuthority.Verdict checkVersions(Versions versions) {
    long version = versions.catalogVersion();
    if (versions.dependsOnCatalog() && version < initialMinimumVersion) {
      return ServingAuthority.Verdict.STALE;
    } else if (version > observedVersion) {
      return ServingAuthority.Verdict.BEHIND;
    }
    for (Versions.TableVersion table : versions.tables()) {
      Progress progress = tables.get(table.tableId());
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
    Progress progress = tables.get(tableId);
    return progress == null ? -1 : progress.appliedVersion();
  }

  /** Returns whether {@code request} can be answered; {@code localTableIds} exist on the shard. */
  boolean isSynchronized(ShardMethods.SyncRequest request, Set<Long> localTableIds) {
    long version = request.catalogVersion();
    return observedVersion >= version
        && (request.ignoresDrops()
            || localTableIds.stream().filter(request::includesTable).allMatch(tables::containsKey))
        && streamProgress(request)
            .allMatch(
                progress ->
                    progress.appliedVersion() >= version
                        || (progress.servableVersion() >= version
                            && (request.ignoresDrops() || progress.creationFailure() != null)));
  }

  Optional<SQLException> findCreationFailure(ShardMethods.SyncRequest request) {
    return streamProgress(request)
        .map(Progress::creationFailure)
        .filter(Objects::nonNull)
        .findFirst();
  }

  private Stream<Progress> streamProgress(ShardMethods.SyncRequest request) {
    return tables.entrySet().stream()
        .filter(entry -> request.includesTable(entry.getKey()))
        .map(Map.Entry::getValue);
  }
}
