package dev.lockstep.cluster.backup;

import dev.lockstep.client.repository.PartitionArchive;
import dev.lockstep.client.repository.PartitionArchive.Manifest;
import dev.lockstep.client.repository.PartitionArchive.Source;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.core.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Loads a range from the archive of a partition policy into a new table. */
public final class ArchiveLoader {
  private final PartitionArchive archive;
  private final List<Manifest> leaves;

  /**
   * Selects the last export of {@code rangeName}, or the last one at or before {@code maxTime}.
   * {@code progress} is told of those that belong to an earlier expiry of the same name.
   */
  public ArchiveLoader(
      String location, String rangeName, @Nullable Instant maxTime, Consumer<String> progress)
      throws IOException {
    archive = PartitionArchive.open(location);
    List<Manifest> exports =
        archive.listExports(rangeName).stream()
            .filter(export -> maxTime == null || export.timeMillis() <= maxTime.toEpochMilli())
            .toList();
    Source last =
        exports.reversed().stream()
            .map(Manifest::source)
            .max(
                Comparator.comparingLong(Source::expiryId).thenComparingLong(Source::schemaVersion))
            .orElseThrow(
                () -> new IOException("%s has no export of %s".formatted(location, rangeName)));
    Map<Long, Manifest> exportsByLeafId = new TreeMap<>();
    for (Manifest export : exports) {
      Source source = export.source();
      if (source.expiryId() != last.expiryId()) {
        progress.accept(
            "skipping an earlier export of %s with %d rows; --to-time %s selects it"
                .formatted(
                    source.leafName(),
                    export.rowCount(),
                    Instant.ofEpochMilli(export.timeMillis())));
      } else if (source.schemaVersion() == last.schemaVersion()) {
        exportsByLeafId.put(source.leafId(), export);
      }
    }
    exportsByLeafId.keySet().retainAll(last.leafIds());
    if (exportsByLeafId.size() < last.leafIds().size()) {
      throw new IOException(
          "the last export of %s has %d of its %d leaves, so the policy has not dropped it"
              .formatted(rangeName, exportsByLeafId.size(), last.leafIds().size()));
    }
    leaves = List.copyOf(exportsByLeafId.values());
  }

  public Instant getExportTime() {
    return Instant.ofEpochMilli(
        leaves.stream().mapToLong(Manifest::timeMillis).max().orElseThrow());
  }

  /** Creates {@code targetName} with all rows, or not at all. Returns the row count. */
  public long restoreInto(ClusterConnection cluster, String targetName)
      throws IOException, SQLException {
    RestoreTarget target =
        new RestoreTarget(
            cluster,
            targetName,
            leaves.getFirst().source().columns().stream()
                .map(column -> Map.entry(column.name(), column.type()))
                .toList());
    long rowCount = 0;
    try (Connection gateway = target.connectToGateway()) {
      String table = target.createTable(gateway);
      for (Manifest leaf : leaves) {
        List<String> columns =
            leaf.source().columns().stream().map(PartitionArchive.Column::name).toList();
        var copy =
            new PGCopyOutputStream(
                gateway.unwrap(PGConnection.class),
                "COPY %s (%s) FROM STDIN".formatted(table, Sql.joinIdentifiers(columns)));
        archive.readRows(leaf, copy);
        rowCount += copy.endCopy();
      }
      gateway.commit();
    }
    return rowCount;
  }
}
