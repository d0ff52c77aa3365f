# operator3-1: after a restore of the cluster directory, agents repeated committed changes

- **Found by** a model tester of the operator's tools.
- **Symptom:** `USING amount * 100` was applied twice if the table was released and adopted again after the copy.
- **Cause:** the server had no record under the copy's table id. The rewind accepted that, and the new record started at the first version.
- **Fix:** the rewind refuses a table without a record, until it is released. The agent remembers the refusal, because later commands advance the catalog version that revealed the restore.
- **Remaining:** that memory ends with the agent's process. Release all named tables before adopting one again.
- **Test:** `operator2/restored_copy_repeats_changes.py`.
- **Cost:** none.
