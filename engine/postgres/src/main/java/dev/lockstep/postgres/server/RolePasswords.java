package dev.lockstep.postgres.server;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The passwords of one server's roles. A standby receives them through the WAL. Thread-safe. */
final class RolePasswords {
  private static final String COPY_CLIENT_PASSWORDS =
      """
      DO $$
      DECLARE
        role_name name;
      BEGIN
        FOR role_name IN SELECT rolname FROM pg_authid WHERE rolcanlogin
          AND rolname IN ('operator', 'application', 'reader', 'lockstep_procedure', 'lockstep_routine')
        LOOP
          EXECUTE format('ALTER ROLE %I PASSWORD %L', role_name,
            (SELECT rolpassword FROM pg_authid WHERE rolname = 'lockstep_app'));
        END LOOP;
      END $$
      """;

  private final Function<PostgresRole, String> configured;
  private volatile Map<PostgresRole, String> assigned = Map.of();

  RolePasswords(Function<PostgresRole, String> configured) {
    this.configured = configured;
  }

  String getConfiguredPassword(PostgresRole role) {
    return configured.apply(role);
  }

  /** Returns the last password that this primary assigned, or else the configured one. */
  String getEffectivePassword(PostgresRole role) {
    return assigned.getOrDefault(role, getConfiguredPassword(role));
  }

  /** Commits locally, because the standbys may need the new password to connect. */
  synchronized void assignPasswords(Connection admin) throws SQLException {
    Map<PostgresRole, String> current =
        Stream.of(PostgresRole.values()).collect(Collectors.toMap(role -> role, configured));
    Jdbc.runInTransaction(
        admin,
        transaction ->
            Jdbc.execute(
                transaction,
                "SET LOCAL synchronous_commit = local;"
                    + BootstrapScript.buildPasswordStatements(
                        role -> Objects.requireNonNull(current.get(role)))
                    + COPY_CLIENT_PASSWORDS));
    assigned = current;
  }

  void clearAssignedPasswords() {
    assigned = Map.of();
  }
}
