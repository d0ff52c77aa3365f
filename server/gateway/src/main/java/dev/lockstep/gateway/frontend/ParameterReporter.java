package dev.lockstep.gateway.frontend;

import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.SessionSettings;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sends ParameterStatus for each reported setting whose value the client does not know yet. */
final class ParameterReporter {
  private final Session session;
  private final Map<String, String> defaults =
      new TreeMap<>(
          Map.of(
              "application_name",
              "",
              "client_encoding",
              "UTF8",
              "DateStyle",
              "ISO, MDY",
              "default_transaction_read_only",
              "off",
              "integer_datetimes",
              "on",
              "IntervalStyle",
              "postgres",
              "is_superuser",
              "off",
              "server_encoding",
              "UTF8",
              "standard_conforming_strings",
              "on",
              "TimeZone",
              "UTC"));
  private final Map<String, String> reportedValues = new HashMap<>();
  private @Nullable SessionSettings reportedSettings;

  ParameterReporter(Session session) {
    this.session = session;
    defaults.put("in_hot_standby", "off");
    defaults.put("session_authorization", session.getLogin().getName());
    String serverVersion = session.getServices().settingValidator().getServerVersion(session);
    defaults.put("server_version", serverVersion);
    if (session.getServices().settingValidator().getServerMajorVersion(session) >= 18) {
      defaults.put("search_path", SessionSettings.DEFAULT_SEARCH_PATH);
    }
  }

  void reportChanges() {
    if (session.getSessionSettings().equals(reportedSettings)) {
      return;
    }
    reportedSettings = session.getSessionSettings();
    defaults.forEach(
        (name, defaultValue) -> {
          String value =
              session.getSettings().getOrDefault(name.toLowerCase(Locale.ROOT), defaultValue);
          if (!value.equals(reportedValues.put(name, value))) {
            session
                .getChannel()
                .sendMessage(
                    Message.encode(
                        BackendType.PARAMETER_STATUS,
                        payload -> payload.writeString(name).writeString(value)));
          }
        });
  }
}
