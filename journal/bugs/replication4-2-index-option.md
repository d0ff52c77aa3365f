# replication4-2: an option of a partition's function index aborts an adopted copy (open)

- **Found by:** A model tester of replication.
- **Symptom:** After a direct `ALTER INDEX … SET (fillfactor = 70)` during a copy, the change aborts with 0A000. An index on a plain column does not cause that.
- **Cause:** Not traced beyond the comparison of the live definition with the followed one. No fix was attempted.
- **Test:** `DirectDdlTest.followsAnOptionOfAPartitionsFunctionIndex`, expected to fail.
