# known-15: a trigger or function got 23505 for a key that its calling statement had freed

- **Found by:** `CopyModelTest`, whose generator then omitted the write, and a model tester of the known issues.
- **Symptom:** Between Prepare and the swap, a DELETE whose trigger inserts a tombstone failed.
- **Cause:** The nested insert was mirrored before the outer delete.
- **Fix:** Such an insert deletes the outdated copy and records its locator in `pending_deletes`. The outer trigger consumes the record
  instead of the new copy.
- **Test:** `CaptureHazardTest.nestedStatementInsertsAKeyThatTheOuterOneHasFreed`, `CopyModelTest`, and the case known-15.
- **Rejected:** Records in a setting, which `RESET ALL` would lose together with the row. Catching the violation, which takes a
  subtransaction per row. Evicting under any conversion: after a true collision the shadow would keep the wrong row.
- **Cost:** One index lookup per mirrored delete, and per insert of a transaction that has updated or deleted rows.
- **Remaining:** The write still fails, without an effect, if the key is converted other than from an integer to a number or text; if
  it takes a freed value of another unique index under another key (case known-15b); or if the outer statement inserts the key too.
- **core4-5, found by a model tester of the core:** In REPEATABLE READ the insert also got 23505 after a write of that row was rolled back,
  because the eviction took any `xmax` for a delete. `pg_xact_status` needs a 64-bit id and cannot read a multixact, so a copy with an `xmax` is
  now deleted in a subtransaction, which ignores 40001. That costs a second lookup for such inserts in REPEATABLE READ and SERIALIZABLE.
  `CaptureHazardTest.repeatableReadInsertsAFreedKeyAfterARolledBackUpdate`.
