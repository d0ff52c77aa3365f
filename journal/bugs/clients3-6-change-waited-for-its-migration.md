# clients3-6: a change waited for a lock of its own migration

- **Found by:** A model tester of clients, before any release.
- **Symptom:** A transaction that altered a table and replaced its trigger function never ended.
- **Cause:** The fix of known-6 locks every object that the new table uses. The migration's prepared transaction keeps an exclusive
  lock on a routine that it replaces, or a type that it drops, until the change ends.
- **Fix:** Only the objects that the live table does not use yet are locked. If a migration has locked one of them, the change fails
  with 0A000 and names it.
- **Test:** The case clients3-5.
- **Cost:** That refusal, also if the lock is another migration's.
