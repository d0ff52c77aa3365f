# Three fixes of the gateway delayed or refused valid statements

**Found by** a model tester of those fixes.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| gateway3-1 | A scan, a writer and a `DROP` waited 30 s for each other. | Only a transaction on the partition's shard preceded the drop. | Any earlier use of the table does, as in PostgreSQL. |
| gateway3-4 | A partition's constraint got 42704 in `SET CONSTRAINTS`. | Shard 0 received every name. | It receives its own, and those that no shard has. |
| gateway3-6 | A corrected migration with `DROP NOT NULL` always got 55006. | Every `DROP` counted as modifying values. | Only that of a column does. |

**Remaining.** The wait for a drop is no edge of the deadlock detector, so a cycle through a row of another table ends with 40001 after 30 s.
The scan waits in its gateway, which reports no waits to the shards. Letting it proceed would show dropped rows again (history-1). No fix was
attempted; `SchemaStatementTest.endsACycleThroughAScanThatWaitsForADrop`.

**Cost.** One more query for each constraint name.

**Tests.** In `clients2/`: `scan_deadlocks_with_pending_drop.py`, `transaction_state_misses_shards.py`, `rerun_after_failed_migration_is_refused.py`.

**That cycle was later removed** by the [vote before a drop](../drop-vote.md): no scan waits for a drop that waits for a client. The test is now
`scansATableWhileItsDropWaitsForTheScannersLock`.
