package dev.lockstep.shard.replica;

import static dev.lockstep.shard.replica.ReplicaSetFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ConnectionProbeTest {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES = new TemporaryPostgres(Map.of("max_connections", "100"));

  @Test
  void ignoresTheConnectionLimit() throws Exception {
    POSTGRES
        .getServer()
        .start(Map.of("max_connections", "1", "superuser_reserved_connections", "0"));
    try (Connection _ = POSTGRES.getAdminLogin().openConnection()) {
      assertConnectionFails("53300");
      assertThat(findServerError(TIMEOUT)).isEmpty();
    } finally {
      // A start without the setting would keep the value in the control file.
      POSTGRES.crashAndRestart();
    }
  }

  @Test
  void ignoresRecovery() throws Exception {
    POSTGRES.getServer().startDetached(Map.of("hot_standby", "off"), 1);
    assertConnectionFails("57P03");
    assertThat(findServerError(TIMEOUT)).isEmpty();
  }

  @Test
  void ignoresAPostmasterThatGetsNoCpuTime() throws Exception {
    POSTGRES.crashAndRestart();
    signalPostmaster("STOP");
    try {
      assertThat(findServerError(Duration.ofSeconds(1))).isEmpty();
    } finally {
      signalPostmaster("CONT");
    }
  }

  @Test
  void ignoresALoginThatWaitsBesideAnIdlePostmaster() throws Exception {
    POSTGRES.getServer().start(Map.of("autovacuum", "off"));
    try (Connection blocker = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(blocker, "BEGIN; LOCK pg_db_role_setting");
      ConnectionProbe probe = new ConnectionProbe(POSTGRES.getServer());

      // The probe connects after 10 s, and reports an idle postmaster after another 10 s.
      for (int pollCount = 0; pollCount < 240; pollCount++) {
        assertThat(probe.pollRestartReason()).isEmpty();
        Thread.sleep(100);
      }
    }
  }

  @Test
  void reportsAShutdownThatWaitsForAnOpenSession() throws Exception {
    POSTGRES.crashAndRestart();
    try (Connection _ = POSTGRES.getAdminLogin().openConnection()) {
      signalPostmaster("TERM");
      assertThat(await().atMost(TIMEOUT).until(() -> findServerError(TIMEOUT), Optional::isPresent))
          .get()
          .asString()
          .contains("57P03");
    }
  }

  private static Optional<String> findServerError(Duration timeout) {
    return ConnectionProbe.findServerError(POSTGRES.getServer(), timeout);
  }

  private static void assertConnectionFails(String expectedSqlState) {
    assertThatThrownBy(POSTGRES.getAdminLogin()::openConnection)
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getSQLState()).isEqualTo(expectedSqlState));
  }

  private static void signalPostmaster(String signalName) throws Exception {
    Path pidFile = POSTGRES.getServer().getDataDirectory().resolve("postmaster.pid");
    String command = "kill -s " + signalName + " " + Files.readAllLines(pidFile).getFirst();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
