# replication2-6: one table kept all UNLOGGED tables unlogged after an upgrade

**Found by** a model tester of the fix of protocol-7.

**Symptom.** After a rolling upgrade, rows of an unrelated table were lost at the next restart.

**Cause.** A promotion can leave a recent unlogged sequence unreadable. The conversion skipped its table, converted a table that references
it, could not add the foreign key again, and rolled everything back.

**Fix.** The conversion first finds the unreadable sequences, and leaves out only their tables and the tables that reference those.

**Failed first.** `SELECT last_value` scans the empty page without an error. `pg_sequence_last_value` checks it.

**Still open.** Those tables stay unlogged until the next start, which empties them (`--serial-table`). `SET LOGGED` must read the sequence.
The upgrade step in the changelog avoids it.

**Test.** `operator/upgrade_leaves_tables_unlogged.py`.

**Cost.** None.
