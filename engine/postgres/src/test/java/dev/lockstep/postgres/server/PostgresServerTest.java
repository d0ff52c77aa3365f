package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class PostgresServerTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @Test
  void refusesDataOfAMajorVersionThatIsNotInstalled(@TempDir Path directory) throws Exception {
    Files.writeString(
        Files.createDirectory(directory.resolve("data")).resolve("PG_VERSION"), "99\n");
    assertThatThrownBy(
            () ->
                new PostgresServer(
                    PostgresInstallation.findInstallation(), directory, 1, _ -> "unused"))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageMatching(".* has data of PostgreSQL 99, but .* has PostgreSQL 1[5-8]: .*");
  }

  @Test
  void doesNotReportClonedDataOfAnotherMajorVersionAsCorrupt() throws Exception {
    PostgresServer server = POSTGRES.getServer();
    String version = Files.readString(server.getVersionFile());
    Files.writeString(server.getVersionFile(), "99\n");
    try {
      assertThatThrownBy(() -> server.getWalDirectory().scanEndPosition())
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("has data of PostgreSQL 99");
    } finally {
      Files.writeString(server.getVersionFile(), version);
    }
  }

  @Test
  void distinguishesCorruptDataFromAnInvalidSetting() throws Exception {
    PostgresServer server = POSTGRES.getServer();
    server.stopImmediately();
    Path walDirectory = server.getDataDirectory().resolve("pg_wal");
    Path movedDirectory = Files.move(walDirectory, walDirectory.resolveSibling("moved"));
    try {
      assertThatThrownBy(() -> server.start(Map.of())).isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> server.start(Map.of("shared_preload_libraries", "missing")))
          .isExactlyInstanceOf(IOException.class);
    } finally {
      Files.move(movedDirectory, walDirectory);
      server.start(Map.of());
    }
  }

  @Test
  void keepsCommittedRowsThroughCrash() throws Exception {
    try (Connection connection = POSTGRES.getApplicationLogin().openConnection()) {
      Jdbc.execute(connection, "CREATE TABLE durable AS SELECT 7 AS id");
    }
    POSTGRES.crashAndRestart();
    try (Connection connection = POSTGRES.getAgentLogin().openConnection()) {
      assertThat(Jdbc.queryList(connection, "TABLE durable", row -> row.getInt(1)))
          .containsExactly(7);
    }
  }

  @Test
  void keepsTheSharedMemoryOfARunningServerWhoseBackendReusesAKilledPid() throws Exception {
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      var files = TemporaryPostgres.listSegmentFiles(connection);
      SharedMemory memory = new SharedMemory();
      memory.recordSegments(
          Jdbc.queryOne(connection, "SELECT pg_backend_pid()", row -> row.getLong(1)));
      memory.removeSegments();
      POSTGRES.getAdminLogin().openConnection().close();
      assertThat(files).isNotEmpty().allMatch(Files::exists);
    }
  }

  @Test
  void startsDespiteAStaleOrCorruptPidFile() throws Exception {
    PostgresServer server = POSTGRES.getServer();
    Process unrelated = new ProcessBuilder("cat").start();
    try {
      for (String content : List.of(unrelated.pid() + "\n", "", "\0\0\0\0", "\u00ff\n")) {
        server.stopImmediately();
        Files.writeString(server.getDataDirectory().resolve("postmaster.pid"), content, ISO_8859_1);
        server.start(Map.of());
        POSTGRES.getAdminLogin().openConnection().close();
      }
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroy();
    }
  }

  @Test
  void overrideOfMaxWalSizeOutlastsARestartWithOtherSettings() throws Exception {
    POSTGRES.getServer().overrideSettings(Map.of("max_wal_size", "200MB"));
    POSTGRES.getServer().start(Map.of("max_wal_size", "100MB"));
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      assertThat(Jdbc.queryList(connection, "SHOW max_wal_size", row -> row.getString(1)))
          .containsExactly("200MB");
    }
  }

  @Test
  void flushesAllButTheEndOfAnExtendedRelationInSmallParts() throws Exception {
    ExtensionFlusher flusher =
        new ExtensionFlusher(POSTGRES.getServer().getDataDirectory(), () -> 0);
    long relationBytes = createRelation("extended", 16_000);

    LongSummaryStatistics flushes = new LongSummaryStatistics();
    for (int index = 0; index < 40; index++) {
      flushes.accept(flusher.flushExtensions());
    }

    assertThat(flushes.getSum()).isBetween(relationBytes - (4 << 20), relationBytes - (1 << 20));
    assertThat(flushes.getMax()).isLessThanOrEqualTo(relationBytes / 16);
  }

  @Test
  void flushesBulkGrowthSlowlyAndLeavesItToACheckpoint() throws Exception {
    PostgresServer server = POSTGRES.getServer();
    AtomicLong checkpointerBytes = new AtomicLong();
    ExtensionFlusher flusher =
        new ExtensionFlusher(server.getDataDirectory(), checkpointerBytes::get);
    createRelation("loaded", 64_000);
    assertThat(flusher.flushExtensions()).isEqualTo(2 << 20);

    long earlierBytes = server.readCheckpointerBytes();
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(connection, "CHECKPOINT");
    }
    checkpointerBytes.set(server.readCheckpointerBytes() - earlierBytes);

    assertThat(checkpointerBytes.get()).isPositive();
    assertThat(flusher.flushExtensions()).isZero();
  }

  /** Returns the size of the new table. */
  private static long createRelation(String name, int rowCount) throws SQLException {
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(
          connection,
          "CREATE TABLE %s AS SELECT repeat('x', 1000) FROM generate_series(1, %d)"
              .formatted(name, rowCount));
      return Jdbc.queryOne(
          connection, "SELECT pg_relation_size(?::regclass)", row -> row.getLong(1), name);
    }
  }

  @Test
  void rejectsWrongPassword() {
    assertThatThrownBy(() -> POSTGRES.getAdminLogin().openConnection(Map.of("password", "wrong")))
        .hasMessageContaining("password authentication failed");
  }
}
