# A newer PostgreSQL made a node replace healthy data

- **Found by:** A model tester, who installed a second major version and restarted a node.
- **Symptom:** 33 clones in 25 s, and no message with a version. With all three nodes, every shard was down.
- **Cause:** The launcher prefers the newest installation. Its `pg_waldump` found no valid record, which counted as corruption.
- **Fix:** `ServerDirectory` compares `PG_VERSION` with the programs before it runs any, so also after a clone onto an empty disk. It takes
  another installation of that version, or fails with both versions.
- **The same kind:** Three failed starts led to a clone whatever their cause. Now a start counts only if the server reached recovery or
  rejected its data. A control file that cannot be accessed no longer counts as missing.
- **Tests:** Three in `PostgresServerTest`.
