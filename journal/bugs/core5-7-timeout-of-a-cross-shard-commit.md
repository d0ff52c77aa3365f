# core5-7: `statement_timeout` cancelled the deferred triggers of a cross-shard COMMIT

- **Found by:** A model tester of the core.
- **Cause:** The fix of gateway4-4 covered the agent's deferred checks. Before a two-phase commit the gateway runs them itself.
- **Fix:** It first sends `SET LOCAL statement_timeout = 0`, in the same round trip.
- **Test:** `ShardIsolationTest.exemptsDeferredTriggersFromTheStatementTimeout`.
