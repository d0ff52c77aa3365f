# `metadata recover` could not read a shard that crashed in a transaction with many savepoints

- **Found by** a model tester of the known issues.
- **Symptom:** every attempt ended with `recovery made no progress for 60 s`.
- **Cause:** a stopped replica is read as a hot standby, which accepts no connection while a transaction with over 64
  subtransactions spans its starting checkpoint.
- **Fix:** after 10 s without progress the node promotes a temporary copy of the data, reads that, and deletes it.
- **Rejected:** crash recovery in place. It appends WAL to the old timeline, so two replicas could diverge within one term.
- **Test:** `testing/reproducers/known/recover_after_subtransaction_overflow.py`.
- **Cost:** in this case only, free space of twice the replica's size. Without it the command fails and says so.
