# The timeouts of an adopted server applied to the agent

- **Found by:** A model tester: `transaction_timeout` of PostgreSQL 17 aborted a change with `25P04`.
- **Cause:** Only the sessions of a change cleared any timeout, from a list that predates that setting.
- **Fix:** `AgentSessionSettings` resets the timeouts, transaction modes and planner switches in every session of the agent and the commands.
- **Kept on purpose:** Resource limits, durability, the settings that determine values, and `default_transaction_read_only`, with which
  operators fence a server. Client sessions keep the timeouts of their roles.
- **Test:** `AgentSessionSettingsTest`, which takes the list of timeouts from the server, so that a new one fails it.
