# known-13: with one shard down, the others did not clean up an aborted change

- **Found by:** A model tester of the known issues.
- **Symptom:** Triggers and logs stayed for the whole outage, because transactions that waited 30 s for the lost shard
  overlapped.
- **Cause:** The cleanup skipped a table with any holder older than 500 ms, and never escalated.
- **Fix:** After two successive sets of long write transactions have ended, `TriggerRemoval` terminates the next. It
  does so with an EXCLUSIVE lock request, which no reader blocks, so a backup is never terminated.
- **Test:** `SwapSafetyTest.cleanupTerminatesOverlappingWritersAndNoReader`, and the case known-13.
- **Cost:** Those clients get 40001.
- **Open:** Overlapping long readers still delay the cleanup. `DROP TRIGGER` conflicts with every reader, so it would have to block the
  table's clients or terminate a possible backup. The triggers do nothing by then, and the copy's disk space is free. `CutoverLockTest.cleanupEndsBesideOverlappingReaders` is expected to fail.
- **Tried and undone:** Terminating also recurring readers that are idle and have no snapshot. With `SELECT` in place of the case's `UPDATE`, the
  healthy shards were clean after 57 s. But it caused [engine5-1](engine5-1-cleanup-terminated-running-queries.md).
