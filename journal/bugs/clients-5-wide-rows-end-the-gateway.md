# clients-5, sql-16, moves-6: wide rows ended the gateway

**Found by** model testers of clients, SQL and moves.

**Symptom.** A cursor with a fetch size of 2,000 over rows of 200 kB, or an `INSERT … SELECT` whose later rows were wider than its first,
ended the gateway with an `OutOfMemoryError`.

**Cause.** Both buffers were limited in rows. A suspended cursor must read the rest of each shard's batch to free the session.

**Fix.** Those rows go to a `RowSpool`, which held cursors now share: 32 MiB of memory for the gateway, then temporary files. A batch of
`INSERT … SELECT` ends at 2 MiB, and is reserved in the memory budget. A cursor that has failed cannot be read after a rollback to a
savepoint, because it would omit the discarded rows.

**Rejected.** Reserving the buffered rows in the budget: the default fetch size of psycopg2 and Django would fail on such rows. Sizing the
batch by earlier rows: that estimate was the cause of the second crash.

**Tests.** `clients/cursor_buffer_exhausts_gateway_heap.py`, `sql/gateway_out_of_memory.py`; both now also check the rows.

**Cost.** Up to 1 GiB of temporary files, beyond which a statement gets 54000.

**routines2-7**, found by a model tester of this fix: a suspended sorted cursor also holds one row of each shard in its merge. Those are
now reserved in the budget (53200). Test: `routines2/sorted_cursors_exhaust_gateway_heap.py`.
