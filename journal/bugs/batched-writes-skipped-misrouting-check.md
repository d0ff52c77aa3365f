# Batched writes skipped the check against misrouting

**Found by** a review of the journal. With a defect of the gateway's parser, a batched write could have read one shard's part of a second table.

**Cause.** Only sessions ran `UndeclaredTableCheck`. Its probe can wait 1 s for a lock, which a batch must not.

**Fix.** A write with an identifier that names an undeclared table runs in a session until its text and versions have passed there.

**Cost.** With several sharded tables, each batch scans each distinct text once. Such a write without parameters is never batched. Not measured.

**Test.** `UndeclaredTableTest.batchesAWriteThatNamesAnUndeclaredTableOnlyAfterItsCheck`.
