package dev.lockstep.postgres.server;

import dev.lockstep.core.Sql;
import dev.lockstep.wire.ScramKeys;
import java.util.function.Function;

/** The SQL that creates the roles of a new server in single-user mode, one statement per line. */
final class BootstrapScript {
  /** Passwords are generated random keys, so key stretching would only slow every connection. */
  private static final int SCRAM_ITERATIONS = 16;

  private static final String STATEMENTS =
      """
      CREATE ROLE lockstep_app LOGIN
      CREATE ROLE operator
      CREATE ROLE reader
      CREATE ROLE lockstep_agent LOGIN IN ROLE lockstep_app, pg_monitor, pg_signal_backend, pg_checkpoint
      CREATE ROLE lockstep_replication LOGIN REPLICATION
      ALTER ROLE lockstep_agent SET deadlock_timeout = '20ms'
      ALTER DATABASE lockstep OWNER TO lockstep_agent
      ALTER DATABASE template0 IS_TEMPLATE false
      DROP DATABASE template0
      CREATE SCHEMA lockstep_replication
      CREATE TABLE lockstep_replication.heartbeat AS SELECT 0::bigint AS write_count
      GRANT USAGE, CREATE ON SCHEMA public TO lockstep_app
      GRANT SET ON PARAMETER session_replication_role, deadlock_timeout, wal_compression TO lockstep_agent
      GRANT EXECUTE ON FUNCTION pg_ls_dir(text, boolean, boolean) TO lockstep_replication
      GRANT EXECUTE ON FUNCTION pg_stat_file(text, boolean) TO lockstep_replication
      GRANT EXECUTE ON FUNCTION pg_read_binary_file(text) TO lockstep_replication
      GRANT EXECUTE ON FUNCTION pg_read_binary_file(text, bigint, bigint, boolean) TO lockstep_replication
      """;

  private BootstrapScript() {}

  static String buildScript(Function<PostgresRole, String> passwords) {
    return STATEMENTS + buildPasswordStatements(passwords);
  }

  static String buildPasswordStatements(Function<PostgresRole, String> passwords) {
    StringBuilder script = new StringBuilder();
    for (PostgresRole role : PostgresRole.values()) {
      String verifier =
          Sql.quoteLiteral(ScramKeys.generateVerifier(passwords.apply(role), SCRAM_ITERATIONS));
      script.append("ALTER ROLE " + role.getRoleName() + " PASSWORD " + verifier + ";\n");
    }
    return script.toString();
  }
}
