# moves-5: a move of a large row ended the target's node and its successor

**Found by** a model tester of moves.

**Symptom.** One value of 140 MB in a moving partition caused an `OutOfMemoryError` on two of the target's three nodes.

**Cause.** The driver allocates a whole COPY row. `BinaryCopy` held it, the next row and two copies, and the replay queued twelve batches.

**Fix.** The source fails the query before it sends a row over 32 MiB, the gateway's limit for a COPY row, and the move aborts with that
cause. A wide row is copied once, and the replay applies it without the queue.

**Failed first.** The check wrapped each exported query, but the replay's starts with a data-modifying WITH, which must be at the top level.
The test of rows just under the limit showed that. `pg_column_size` alone does not suffice: it can count compressed bytes.

**Test.** `moves/move_of_large_rows_kills_target.py`.

**Cost.** Rows of 32 to about 70 MB moved before, and no longer do. The source serializes each row over 8 kB twice.
