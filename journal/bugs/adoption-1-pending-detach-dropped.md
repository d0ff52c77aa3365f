# adoption-1: the cleanup dropped a partition whose DETACH CONCURRENTLY was interrupted

- **Found by:** A model tester of adoption.
- **Symptom:** The partition and its rows no longer existed. A partition that was pending before the change kept it
  RUNNING, and a DETACH near the vote could abort it with 42P07.
- **Cause:** `pg_partition_tree` omits a pending partition, so the swap left it attached to the retired parent, whose
  DROP includes it. `DirectPartitionDdl` read `pg_inherits`, which has it.
- **Fix:** A pending partition counts as detached everywhere. The cleanup runs `DETACH … FINALIZE` on the retired
  parent, and never drops a child with rows that was not copied. A name conflict is retried while a detachment has not
  been followed.
- **Rejected:** Blocking the swap until FINALIZE. After the vote that would make the table unavailable.
- **Test:** `SwapSafetyTest.partitionWithAnInterruptedDetachmentKeepsItsRows`, and the case adoption-1.
- **Cost:** The job's own later FINALIZE finds that the table is no partition any more.
