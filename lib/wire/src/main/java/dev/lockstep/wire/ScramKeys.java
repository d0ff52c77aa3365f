package dev.lockstep.wire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import dev.lockstep.core.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;

/** The keys that SCRAM-SHA-256 derives from one password (RFC 5802), for a server. Immutable. */
public final class ScramKeys {
  public static final String MECHANISM = "SCRAM-SHA-256";

  /** The codes of PostgreSQL's Authentication messages. */
  public static final int AUTHENTICATION_OK = 0;

  public static final int SASL_START = 10;
  public static final int SASL_CONTINUE = 11;
  public static final int SASL_FINAL = 12;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] clientKey;
  private final byte[] serverKey;

  public ScramKeys(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount);
    clientKey = ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword);
    serverKey = ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword);
  }

  /** Returns a verifier of {@code password} with a random salt, in the format of pg_authid. */
  public static String generateVerifier(String password, int iterationCount) {
    byte[] salt = new byte[16];
    RANDOM.nextBytes(salt);
    ScramKeys keys = new ScramKeys(password, salt, iterationCount);
    Base64.Encoder base64 = Base64.getEncoder();
    return "%s$%d:%s$%s:%s"
        .formatted(
            MECHANISM,
            iterationCount,
            base64.encodeToString(salt),
            base64.encodeToString(computeSha256(keys.clientKey)),
            base64.encodeToString(keys.serverKey));
  }

  /** Returns 144 random bits in Base64. */
  public static String generateNonce() {
    byte[] nonce = new byte[18];
    RANDOM.nextBytes(nonce);
    return Base64.getEncoder().encodeToString(nonce);
  }

  /** Returns the value of attribute {@code name} in a SCRAM message. */
  public static String getAttribute(String message, char name) {
    for (String attribute : message.split(",", -1)) {
      if (attribute.startsWith(name + "=")) {
        return attribute.substring(2);
      }
    }
    throw new PostgresException(
        SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message: no attribute " + name);
  }

  /** Returns the ClientProof in Base64. */
  public String computeClientProof(String authenticationMessage) {
    byte[] signature =
        ScramFunctions.clientSignature(
            SCRAM_SHA_256, computeSha256(clientKey), authenticationMessage);
    return Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature));
  }

  /** Returns the ServerSignature in Base64. */
  public String computeServerSignature(String authenticationMessage) {
    return Base64.getEncoder()
        .encodeToString(
            ScramFunctions.serverSignature(SCRAM_SHA_256, serverKey, authenticationMessage));
  }

  public static byte[] computeSha256(byte[] input) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(input);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("SHA-256 is unavailable", failure);
    }
  }
}
