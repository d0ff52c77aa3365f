package dev.lockstep.core.model;

import java.util.HashMap;
import java.util.Map;

/**
 * The session setting by which a restore marks definitions that a cluster has already accepted. A
 * deparsed statement can be longer than the original, and a trigger's function can have been
 * replaced since, so the checks of those are skipped. A plan records it as a constant.
 */
public final class RestoreSetting {
  public static final String NAME = "lockstep.restores_backup";

  private RestoreSetting() {}

  public static boolean isEnabled(Map<String, String> clientSettings) {
    return "on".equals(clientSettings.get(NAME));
  }

  public static void enableSetting(Map<String, String> values) {
    values.put(NAME, "on");
  }

  /** Returns the client settings with which another shard repeats the planning of {@code plan}. */
  public static Map<String, String> getPlanningSettings(ChangePlan plan) {
    Map<String, String> settings = new HashMap<>(plan.settings());
    if (isEnabled(plan.constants())) {
      enableSetting(settings);
    }
    return settings;
  }
}
