# operator4-6: an added shard bound a routine to an older overload

- **Found by:** A model tester of the operator's tools.
- **Symptom:** Equal rows stored 1005 on the old shards and 1100 on the new one.
- **Cause:** Definitions were copied in OID order, and only failures were repeated. A replaced body preceded the overload that it
  called, and an implicit cast let it bind another.
- **Fix:** Domains are created after the routines, and each routine that still differs is replaced once all exist. Ordering by
  `pg_depend` was the first idea, but it moves the same problem to the callers.
- **Stored damage:** `verify` names such a routine, but no domain.
- **Test:** `operator/verify_fails_after_add_shards.py`.
- **Cost:** One more comparison of the definitions in `add-shards`.
