package dev.lockstep.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.OptionalField;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The generated passwords of a cluster.
 *
 * @param operator of the gateway and dashboard login
 * @param application of the gateway login
 * @param reader of the gateway login, or null if an earlier release wrote the file
 */
public record Passwords(
    int formatVersion,
    String operator,
    String application,
    String postgresSuperuser,
    String postgresReplication,
    String postgresAgent,
    String postgresApplication,
    @OptionalField @Nullable String reader) {
  public static final int FORMAT_VERSION = 1;

  /** Tells a shard node the PostgreSQL passwords. Responds with whether any of them changed. */
  public static final RpcMethod<Passwords, Boolean> UPDATE_POSTGRES =
      new RpcMethod<>("UpdatePostgresPasswords", Passwords.class, Boolean.class, Set.of());

  /** Returns a copy in which the passwords that {@code roles} do not use are empty. */
  public Passwords restrictToRoles(Set<NodeRole> roles) {
    boolean hasGateway = roles.contains(NodeRole.GATEWAY);
    boolean hasShard = roles.contains(NodeRole.SHARD);
    return new Passwords(
        formatVersion,
        hasGateway ? operator : "",
        hasGateway ? application : "",
        hasShard ? postgresSuperuser : "",
        hasShard ? postgresReplication : "",
        hasShard ? postgresAgent : "",
        hasShard ? postgresApplication : "",
        hasGateway ? reader : null);
  }

  /** Returns a copy with the PostgreSQL passwords of {@code source}. */
  public Passwords withPostgresPasswords(Passwords source) {
    return new Passwords(
        formatVersion,
        operator,
        application,
        source.postgresSuperuser,
        source.postgresReplication,
        source.postgresAgent,
        source.postgresApplication,
        reader);
  }

  /** Returns whether the operator's password reveals the reader's. */
  public boolean isReaderPasswordDerived() {
    return getLoginPassword(ClientLogin.READER).equals(deriveReaderPassword());
  }

  public Passwords applyUpdate(PasswordUpdate update) {
    ClientLogin login = update.login();
    return new Passwords(
        formatVersion,
        login == ClientLogin.OPERATOR ? update.password() : operator,
        login == ClientLogin.APPLICATION ? update.password() : application,
        postgresSuperuser,
        postgresReplication,
        postgresAgent,
        postgresApplication,
        login == ClientLogin.READER ? update.password() : reader);
  }

  /** Throws unless the passwords that {@code role} uses are present. */
  public void checkRole(NodeRole role) throws IOException {
    if ((role == NodeRole.GATEWAY && operator.isEmpty())
        || (role == NodeRole.SHARD && postgresSuperuser.isEmpty())) {
      throw new IOException(
          "passwords.json lacks the passwords of the role "
              + role
              + "; run cluster export-host for this host");
    }
  }

  public String getLoginPassword(ClientLogin login) {
    return switch (login) {
      case OPERATOR -> operator;
      case APPLICATION -> application;
      case READER -> reader == null ? deriveReaderPassword() : reader;
    };
  }

  /** The files of earlier releases have no password for the reader, so it is a hash of another. */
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
