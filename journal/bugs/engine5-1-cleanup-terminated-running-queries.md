# engine5-1: a cleanup terminated running queries and cursors

- **Found by:** A model tester of the attempt at [known-13](known-13-cleanup-beside-overlapping-writers.md), before any release had it.
- **Symptom:** Beside overlapping long readers, the cleanup of a cancelled copy gave 12 of 128 cross-shard queries, `COPY TO` statements and cursors `40001`.
- **Cause:** The attempt took a backend without a snapshot for an idle reader. A shard that has finished its part of a READ COMMITTED scan has none,
  while another shard still runs its part.
- **Fix:** The attempt was undone. A late cleanup harms less than a terminated query, and the promise that no reader is terminated stands.
- **Test:** `CutoverLockTest.cleanupTerminatesNoReaderWithoutASnapshot`.
