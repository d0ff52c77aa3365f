# A build retried a deterministic error without end

- **Found by:** A model tester, with an index sort above `temp_file_limit`.
- **Cause:** All of SQLSTATE class 53 except a full disk counted as transient, and retries had no limit.
- **Fix:** `53400` is permanent. A lack of memory or disk space can come from other sessions or from the statement, so it gets nine retries
  with delays from 1 to 256 s, as does `08P01`. The throttle's own check of the disk reserve still ends a change at once, because the copy
  holds the space that clients need.
- **Remaining:** A statement that crashes the server each time restarts the build with it, so nothing counts its attempts. A function that
  always raises a rollback or lock error is retried, as that SQLSTATE requests.
- **Test:** `BuildFailuresTest`.
