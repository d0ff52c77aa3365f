package dev.lockstep.postgres.change;

import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each test of prepare, swap, abort and cleanup a standard table of 300 rows. */
abstract class CutoverTestBase {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES = new TemporaryPostgres(Map.of("max_connections", "150"));

  static final String DDL = "ALTER TABLE t ALTER v TYPE int USING v::int; CREATE INDEX ON t (v)";

  TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createStandardTable(POSTGRES, 300);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }
}
