package dev.lockstep.core;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The logins of a gateway. On Lockstep's own servers each is the PostgreSQL role of that name. */
public enum ClientLogin {
  /** Runs any statement, and owns the unpartitioned objects. */
  OPERATOR,
  /** Reads and writes rows. */
  APPLICATION,
  /** Reads rows. */
  READER;

  /** The setting in which a gateway passes the login to a shard. Clients cannot assign it. */
  public static final String SETTING_NAME = "session_authorization";

  private final String loginName = name().toLowerCase(Locale.ROOT);

  public String getName() {
    return loginName;
  }

  public static Optional<ClientLogin> findByName(String name) {
    return Arrays.stream(values()).filter(login -> login.loginName.equals(name)).findFirst();
  }

  /** Returns the login that {@code settings} name, or {@code defaultLogin} if they name none. */
  public static ClientLogin fromSettings(Map<String, String> settings, ClientLogin defaultLogin) {
    String name = settings.get(SETTING_NAME);
    return name == null ? defaultLogin : findByName(name).orElseThrow();
  }
}
