# A load host exited when its own poll was refused

- **Found by:** A full-size run in which shard 0 was overloaded.
- **Symptom:** The run had no latencies and no check, because a load host ended with `53300`.
- **Cause:** The hosts coordinate through a table on shard 0, and did not repeat a failed statement.
- **Fix:** `ControlConnection` repeats each of these statements after a transient error, and reconnects. They are idempotent.
  A refused operation of the measured traffic still makes the run invalid.
- **Test:** `ControlConnectionTest`.
