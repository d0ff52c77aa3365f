package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.backup.BackupManifest.PartitionFile;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.table.GeneratedValues;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.postgresql.PGConnection;

/** Loads the files of rows in the backup {@code directory}. */
record RowLoader(Path directory) {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Loads {@code rows} in one transaction. The caller must close {@code shard} afterwards. */
  void loadRows(Connection shard, String relation, List<String> ordinaryColumns, PartitionFile rows)
      throws SQLException, IOException {
    String sql =
        "COPY %s (%s) FROM STDIN"
            .formatted(
                relation, BackupManifest.formatColumns(ordinaryColumns, rows.generatedColumns()));
    shard.setAutoCommit(false);
    GeneratedValues.setGenerated(shard, relation, rows.generatedColumns(), false);
    // The routines of constraints and generated columns resolve names as for a client.
    Jdbc.execute(shard, "SET search_path = pg_catalog, public");
    try (InputStream input =
        new GZIPInputStream(
            Files.newInputStream(directory.resolve(rows.file().name())), BUFFER_BYTES)) {
      long rowCount = shard.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, input);
      if (rowCount != rows.rowCount()) {
        throw new IOException(
            "%s received %d rows; expected %d".formatted(relation, rowCount, rows.rowCount()));
      }
    }
    GeneratedValues.setGenerated(shard, relation, rows.generatedColumns(), true);
    shard.commit();
  }
}
