package dev.lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The keys that SCRAM-SHA-256 derives from one password (RFC 5802), for both peers. Immutable. */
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
    try {
      byte[] saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterationCount, 256))
              .getEncoded();
      clientKey = computeHmac(saltedPassword, "Client Key");
      serverKey = computeHmac(saltedPassword, "Server Key");
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("PBKDF2WithHmacSHA256 is unavailable", failure);
    }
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
    byte[] proof = computeHmac(computeSha256(clientKey), authenticationMessage);
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= clientKey[index];
    }
    return Base64.getEncoder().encodeToString(proof);
  }

  /** Returns the ServerSignature in Base64. */
  public String computeServerSignature(String authenticationMessage) {
    return Base64.getEncoder().encodeToString(computeHmac(serverKey, authenticationMessage));
  }

  public static byte[] computeSha256(byte[] input) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(input);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("SHA-256 is unavailable", failure);
    }
  }

  private static byte[] computeHmac(byte[] key, String message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac.doFinal(message.getBytes(UTF_8));
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("HmacSHA256 is unavailable", failure);
    }
  }
}
