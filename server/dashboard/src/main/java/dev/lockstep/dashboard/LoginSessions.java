package dev.lockstep.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.core.ClientLogin;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The bearer tokens of signed-in operators. They are not cookies, because a browser sends a cookie
 * to every port of a host. Thread-safe.
 */
final class LoginSessions {
  private static final Duration LIFETIME = Duration.ofHours(24);
  private static final int MAX_SESSION_COUNT = 1_000;

  /** The password with which each token was obtained, so that a rotation invalidates it. */
  private final Cache<String, String> tokens =
      Caffeine.newBuilder().expireAfterWrite(LIFETIME).maximumSize(MAX_SESSION_COUNT).build();

  private final Supplier<String> operatorPassword;

  LoginSessions(Supplier<String> operatorPassword) {
    this.operatorPassword = operatorPassword;
  }

  /** Returns a new token if {@code user} and {@code password} are the operator's. */
  Optional<String> openSession(String user, String password) {
    if (!MessageDigest.isEqual(operatorPassword.get().getBytes(UTF_8), password.getBytes(UTF_8))
        || !user.equals(ClientLogin.OPERATOR.getName())) {
      return Optional.empty();
    }
    String token = UUID.randomUUID().toString();
    tokens.put(token, password);
    return Optional.of(token);
  }

  boolean isOpen(String token) {
    return operatorPassword.get().equals(tokens.getIfPresent(token));
  }

  void closeSession(String token) {
    tokens.invalidate(token);
  }
}
