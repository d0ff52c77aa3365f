package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.Sql;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The SQL that creates the roles of a new server in single-user mode, one statement per line. */
final class BootstrapScript {
  /** Passwords are generated random keys, so key stretching would only slow every connection. */
  private static final int SCRAM_ITERATIONS = 16;

  private static final String STATEMENTS =
      """
      CREATE ROLE lockstep_app LOGIN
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
    StringBuilder script = new StringBuilder(STATEMENTS);
    for (PostgresRole role : PostgresRole.values()) {
      String verifier = Sql.quoteLiteral(computeScramVerifier(passwords.apply(role)));
      script.append("ALTER ROLE " + role.getRoleName() + " PASSWORD " + verifier + "\n");
    }
    return script.toString();
  }

  private static String computeScramVerifier(String password) {
    byte[] salt = new byte[16];
    new SecureRandom().nextBytes(salt);
    try {
      byte[] saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(new PBEKeySpec(password.toCharArray(), salt, SCRAM_ITERATIONS, 256))
              .getEncoded();
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(saltedPassword, "HmacSHA256"));
      byte[] storedKey =
          MessageDigest.getInstance("SHA-256").digest(mac.doFinal("Client Key".getBytes(UTF_8)));
      byte[] serverKey = mac.doFinal("Server Key".getBytes(UTF_8));
      Base64.Encoder base64 = Base64.getEncoder();
      return "SCRAM-SHA-256$%d:%s$%s:%s"
          .formatted(
              SCRAM_ITERATIONS,
              base64.encodeToString(salt),
              base64.encodeToString(storedKey),
              base64.encodeToString(serverKey));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("the JDK lacks an algorithm of SCRAM-SHA-256", failure);
    }
  }
}
