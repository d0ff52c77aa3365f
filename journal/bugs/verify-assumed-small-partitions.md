# `verify` assumed small partitions

**Found by** a model tester.

**Cancelled scans.** The primary prunes any busy table, and a standby cancels a scan that delays that replay by 1 s. `verify` now holds a
snapshot on the primary, and scans once the standby has passed it. Rejected: `hot_standby_feedback`, because the slot of a dead standby would
stop all pruning; and a scan in block ranges, because an update that keeps a row's values could move it between ranges and cause a false
difference. The wait for a standby's replay now ends only after 20 s without progress, and a long scan gets three attempts.

**Long cleanups.** The cleanup pauses 1 s per GiB, and can validate a foreign key for minutes; `verify` allowed 20 s per dropped relation.
`CleanupProgress` also counts a statement that runs for the first time, and the pauses are such statements. A repeated one is a retry, so a
cleanup that keeps failing still ends the wait. `add-shards` uses the same wait.

**Other timeouts.** A review of the constants of 5 s or more found two that depend on size, and both fail safely. The search for a rejected
row's key ends after 20 s. `accept-data-loss` waits 10 minutes for a repeated change, and then reports it.

**Tests.** `VerificationTest.verifyDoesNotPassAStandbyThatItCannotRead`, `TableInspectorTest`.
