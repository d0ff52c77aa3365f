# upgrade7-1: `add-shards` failed with "The connection attempt failed" (open)

- **Found by:** A test: one run of `bin/check-upgrade` from `373a502`, on a loaded machine. Its logs were deleted with its cluster.
- **Symptom:** `add-shards` exited with 2, shortly after the last change that followed the rolling restart.
- **Probable cause, from reading the code:** Shards return to their preferred primaries 10 s after the last change. `SequenceAllocator.readPositions`
  connects to every primary without the retry of `readFromPrimary`, and `pg_dump` has none either. This is not confirmed, and no fix was tried.
- **Way around:** Each step of the command is idempotent, so a repetition finishes it.
- **Test:** None.
