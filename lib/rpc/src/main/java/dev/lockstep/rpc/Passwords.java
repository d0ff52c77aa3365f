package dev.lockstep.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ClientLogin;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * The generated passwords of a cluster.
 *
 * @param operator of the gateway and dashboard login
 * @param application of the gateway login
 */
public record Passwords(
    int formatVersion,
    String operator,
    String application,
    String postgresSuperuser,
    String postgresReplication,
    String postgresAgent,
    String postgresApplication) {
  public static final int FORMAT_VERSION = 1;

  public String getLoginPassword(ClientLogin login) {
    return switch (login) {
      case OPERATOR -> operator;
      case APPLICATION -> application;
      case READER -> deriveReaderPassword();
    };
  }

  /** The files of release 0.1.0 have no password for the reader, so it is a hash of another. */
  private String deriveReaderPassword() {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256").digest(("reader:" + operator).getBytes(UTF_8)),
              0,
              16);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("SHA-256 is unavailable", failure);
    }
  }

  @Override
  public String toString() {
    return "Passwords[redacted]";
  }
}
