package dev.lockstep.shard.backend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableMasks;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackendStartupTest {
  @Test
  void normalizesAPasswordAsPostgresDoes() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection admin = postgres.getAdminLogin().openConnection()) {
      PostgresLogin login = postgres.getApplicationLogin();
      // SASLprep prohibits the last password, so PostgreSQL uses it unchanged.
      for (String password : List.of("no\u00a0break", "cafe\u0301", "bell\u0007\u00a0")) {
        Jdbc.execute(
            admin, "ALTER ROLE " + login.user() + " PASSWORD " + Sql.quoteLiteral(password));
        try (BackendConnection connection =
            new BackendConnection(
                new PostgresLogin(
                    login.host(), login.port(), login.database(), login.user(), password),
                new TableGate(new TableMasks()))) {
          assertThat(connection.queryValues("SELECT current_user")).containsExactly(login.user());
        }
      }
    }
  }
}
