package dev.lockstep.postgres.change.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.ds.PGSimpleDataSource;

class WatermarkTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  /** A database has the OIDs of its template. */
  @Test
  void writerOfAnotherDatabaseHasNotReadTheWatermark() throws Exception {
    String write = "BEGIN; SELECT pg_current_xact_id(), nextval('lockstep_t1_w2.watermark_1')";
    Watermark watermark =
        new Watermark(new PartitionTables(TableLayout.ofManagedTable(1, "t", 2), 1, "public", "p"));
    try (Connection agent = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(agent, "CREATE SCHEMA lockstep_t1_w2 CREATE SEQUENCE watermark_1");
      Jdbc.execute(agent, "CREATE DATABASE other TEMPLATE lockstep");
      Path rules = Path.of(Jdbc.<String>queryOne(agent, "SHOW hba_file", row -> row.getString(1)));
      Files.writeString(
          rules, "host other all 127.0.0.1/32 scram-sha-256\n" + Files.readString(rules));
      Jdbc.execute(agent, "SELECT pg_reload_conf()");
      try (Connection writer = POSTGRES.getAdminLogin().openConnection();
          Connection otherWriter = openOtherDatabase()) {
        Jdbc.execute(writer, write);
        Jdbc.execute(otherWriter, write);
        Jdbc.execute(agent, "BEGIN; SELECT pg_current_xact_id()");

        assertThat(watermark.readOpenWriters(agent)).hasSize(1);
      }
    }
  }

  private static Connection openOtherDatabase() {
    var login = POSTGRES.getAdminLogin();
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://%s:%d/other".formatted(login.host(), login.port()));
    return await()
        .ignoreExceptions()
        .until(() -> source.getConnection(login.user(), login.password()), _ -> true);
  }
}
