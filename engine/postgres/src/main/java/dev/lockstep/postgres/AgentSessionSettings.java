package dev.lockstep.postgres;

/**
 * Isolates the agent's sessions from the settings that an adopted server, database or role has for
 * its applications. The settings that determine values remain, as do the server's resource limits,
 * its durability, and default_transaction_read_only, by which operators fence a server.
 */
public final class AgentSessionSettings {
  /**
   * Restores PostgreSQL's defaults of the timeouts, the transaction modes, the planner's methods
   * and the settings that alter parsing or results. It skips those that the server's version lacks.
   */
  public static final String RESET_SCRIPT =
      """
      SELECT pg_catalog.set_config(name, value, false) FROM (VALUES
        ('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'),
        ('idle_in_transaction_session_timeout', '0'), ('idle_session_timeout', '0'),
        ('default_transaction_isolation', 'read committed'), ('default_transaction_deferrable', 'off'),
        ('exit_on_error', 'off'), ('gin_fuzzy_search_limit', '0'), ('constraint_exclusion', 'partition'),
        ('standard_conforming_strings', 'on'), ('plan_cache_mode', 'auto'),
        ('force_parallel_mode', 'off'), ('debug_parallel_query', 'off'),
        ('enable_seqscan', 'on'), ('enable_indexscan', 'on'), ('enable_tidscan', 'on'), ('enable_sort', 'on'),
        ('enable_nestloop', 'on'), ('enable_hashjoin', 'on'), ('enable_hashagg', 'on'),
        ('enable_partition_pruning', 'on')) setting(name, value)
      WHERE pg_catalog.current_setting(name, true) OPERATOR(pg_catalog.<>) value;
      """;

  private AgentSessionSettings() {}
}
