# operator6-1: after `accept-data-loss`, a function index missed rows

- **Found by:** A model tester of the operator's tools. It was a regression of the fix of [operator5-4](operator5-repairs-and-restores.md).
- **Symptom:** The command and `verify` exited with 0, and a query through the index counted 1 of 2 rows.
- **Cause:** The shard repeated a lost CREATE INDEX with the old function body, which the repair then replaced.
- **Fix:** After copying the routines, the repair rebuilds each index of the shard that calls a client's function.
- **Test:** `AdministrationTest.repairRebuildsIndexesThatWereBuiltWithAnOldFunctionBody`.
- **Limit:** A repeated CHECK constraint is still validated with the old body.
- **Cost:** Each run of the command rebuilds these indexes, which blocks their tables meanwhile.
