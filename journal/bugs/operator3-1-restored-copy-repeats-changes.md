# operator3-1: after a restore of the cluster directory, agents repeated committed changes

- **Found by** a model tester of the operator's tools.
- **Symptom:** `USING amount * 100` was applied twice if the table was released and adopted again after the copy.
- **Cause:** the server had no record under the copy's table id. The rewind accepted that, and the new record started at the first version.
- **Fix:** the rewind refuses a table without a record, until it is released. The server stores that a rewind is due, because later commands advance the catalog version that revealed the restore. In any case, no agent
  registers an adopted table that has committed changes.
- **Failed first:** the agent kept the refusal in memory. After a restart it attached and repeated the changes.
- **Test:** `operator2/restored_copy_repeats_changes.py`. No test reaches the second rule: deleting a server's record does not, because the agent
  does not apply an unchanged table again.
- **Cost:** the table `lockstep.rewind_due_v1`. If a failover loses both the adoption of a table and a change of it, the table must be adopted again.
