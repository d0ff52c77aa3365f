# Prepared clients hung once transactions held all sessions of a shard

- **Found by:** `pgbench -M prepared` with 600 clients that hold a transaction for 50 ms. It made no progress for eight minutes.
- **Cause:** A Parse before Sync is described by a shard, in an ordinary session. pgbench prepares synchronously, on the thread that also
  drives the clients which hold the sessions. Those could not commit, so each Parse waited for its timeout of 10 s.
- **Fix:** A description takes a session only if one is free. Otherwise it uses one of 4 further links of the gateway and one of 2 further
  connections of the agent. Using only those would let two descriptions that wait for a table lock block all others.
  The sessions that are reserved for multi-shard transactions would not do, because transactions hold them too.
- **Tests:** `DataPathLimitsTest.describesAStatementWhileTransactionsHoldAllSessions`, and
  `SessionLinkTest.describesAStatementWhileTheLinksAndConnectionsOfAllSessionsAreHeld`.
