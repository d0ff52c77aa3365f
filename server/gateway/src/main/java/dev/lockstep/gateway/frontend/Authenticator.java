package dev.lockstep.gateway.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.rpc.Passwords;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.FrontendType;
import dev.lockstep.wire.MessageReader;
import dev.lockstep.wire.MessageWriter;
import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.ScramKeys;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The server side of SCRAM-SHA-256 for the gateway logins. Thread-safe. */
final class Authenticator {
  private static final int ITERATION_COUNT = 4096;
  private static final int MAX_MESSAGE_BYTES = 1024;

  private final String salt = ScramKeys.generateNonce();
  private final Map<String, ScramKeys> keysByLogin = new HashMap<>();
  private final Supplier<Passwords> passwords;
  private @Nullable Passwords derivedPasswords;

  /** An unknown login fails at the same step as a wrong password. */
  private final ScramKeys unknownLoginKeys = deriveKeys(ScramKeys.generateNonce());

  Authenticator(Supplier<Passwords> passwords) {
    this.passwords = passwords;
  }

  /** Derives the keys of all logins again after a rotation. */
  private synchronized ScramKeys getKeys(String loginName) {
    Passwords current = passwords.get();
    if (!current.equals(derivedPasswords)) {
      for (ClientLogin login : ClientLogin.values()) {
        keysByLogin.put(login.getName(), deriveKeys(current.getLoginPassword(login)));
      }
      derivedPasswords = current;
    }
    return keysByLogin.getOrDefault(loginName, unknownLoginKeys);
  }

  private ScramKeys deriveKeys(String password) {
    return new ScramKeys(password, Base64.getDecoder().decode(salt), ITERATION_COUNT);
  }

  /** Runs the exchange up to AuthenticationOk, or throws {@link PostgresException}. */
  void authenticateLogin(String login, MessageReader reader, MessageWriter writer)
      throws IOException {
    writeAuthentication(writer, ScramKeys.SASL_START, ScramKeys.MECHANISM + "\0\0");
    PayloadReader initialResponse = readResponse(reader, writer);
    if (!initialResponse.readString().equals(ScramKeys.MECHANISM)) {
      throw new PostgresException(
          SqlState.PROTOCOL_VIOLATION, "client selected an invalid SASL authentication mechanism");
    }
    String clientFirst = new String(initialResponse.readBytes(initialResponse.readInt()), UTF_8);
    if (!clientFirst.startsWith("n,,") && !clientFirst.startsWith("y,,")) {
      throw new PostgresException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "SCRAM channel binding and authorization identities are not supported");
    }
    String channelBinding =
        Base64.getEncoder().encodeToString(clientFirst.substring(0, 3).getBytes(UTF_8));
    String nonce = ScramKeys.getAttribute(clientFirst, 'r') + ScramKeys.generateNonce();
    String serverFirst = "r=" + nonce + ",s=" + salt + ",i=" + ITERATION_COUNT;
    writeAuthentication(writer, ScramKeys.SASL_CONTINUE, serverFirst);

    String clientFinal = "c=" + channelBinding + ",r=" + nonce;
    String transcript = String.join(",", clientFirst.substring(3), serverFirst, clientFinal);
    ScramKeys keys = getKeys(login);
    String expectedResponse = clientFinal + ",p=" + keys.computeClientProof(transcript);
    if (!MessageDigest.isEqual(
        expectedResponse.getBytes(UTF_8), readResponse(reader, writer).readRemainder())) {
      throw new PostgresException(
          SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + login + "\"");
    }
    writeAuthentication(
        writer, ScramKeys.SASL_FINAL, "v=" + keys.computeServerSignature(transcript));
    writeAuthentication(writer, ScramKeys.AUTHENTICATION_OK, "");
  }

  private static void writeAuthentication(MessageWriter writer, int code, String data) {
    writer
        .beginMessage(BackendType.AUTHENTICATION)
        .writeInt(code)
        .writeBytes(data.getBytes(UTF_8))
        .endMessage();
  }

  private static PayloadReader readResponse(MessageReader reader, MessageWriter writer)
      throws IOException {
    writer.flush();
    if (reader.peekType() != FrontendType.SASL_RESPONSE
        || reader.peekBodyLength() > MAX_MESSAGE_BYTES) {
      throw new PostgresException(
          SqlState.PROTOCOL_VIOLATION,
          "expected a SASL response of at most " + MAX_MESSAGE_BYTES + " bytes");
    }
    return reader.readMessage().openPayload();
  }
}
