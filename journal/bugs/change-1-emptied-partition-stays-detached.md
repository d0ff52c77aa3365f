# change-1: a partition that was emptied before its copy was missing after the commit

- **Found by:** A model tester of changes.
- **Symptom:** After a TRUNCATE and a restart, the change committed without that partition. Its later rows were in a
  detached table without indexes, and the next copy dropped them.
- **Cause:** The shadow of a large partition is detached before its turn. After a restart, the shortcut for empty
  partitions made it READY without attaching it. Nothing compared the shadow with the live table.
- **Fix:** The shortcut skips a detached shadow. `ShadowIntegrity` requires, at each vote and in the swap, that every
  partition has a READY, attached copy with its bound and valid indexes. `RetiredTables` lets the cleanup drop a table
  with rows only if the swap made its copy live or the change moved it; that also protects the tables that 0.2.0 left
  detached.
- **Test:** `SwapSafetyTest` (restart, unattached partition, uncopied table), and the case change-1.
- **Cost:** Three catalog queries in each swap. On Lockstep's own servers they precede the closing of the gate.
