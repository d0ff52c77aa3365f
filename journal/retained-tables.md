# Retained tables

**Problem.** After a conversion or a dropped column, a revert must take seconds, keep every later write, return exactly the
old value where none was written, and never fail a writer for the old schema. The old tables must therefore stay current.

## Why the copy's replay and mirror are not used

The first plan was to treat the old tables as a finished shadow, and to run the existing replay with an inverse mapping. Reading that code
against the requirements ruled it out before it was built:

| The pipeline | Conflict |
|---|---|
| The replay is a function of the live row, and applies keys in any order and more than once. | An old value is not a function of the live row. It depends on the order of a key's deletes, inserts and key updates. |
| Prepare starts a mirror, which makes the yes vote true by refusing rows. | No writer may fail for the old schema. |
| A rejected row suspends a partition, which is then copied again. | A second copy loses the old values. |

So the reverse change has a log with positions and a mask of written columns, and every shard commits through the handoff of moves.
It shares the locks, the gate, the binary COPY, the write fence, the sequence transfer and the cleanup with the copy.

A change that inverse DDL can revert, such as change B, retains no tables and has none of the costs below.

## Decisions

| Question | Choice | Rejected, without a measurement |
|---|---|---|
| What is logged | The key and the mask; the replay reads the live row | Row images store every large value again, and nested triggers can log them out of order. |
| Is `SET v = 5` a write if the conversion gave 5 from 5.25? | Yes; an `UPDATE OF` trigger logs it | Comparing values would return 5.25 after an acknowledged write of 5. |
| A key update beyond the batch | The old values wait in `pending_rows` | A batch up to the last key update is unbounded. |
| Exactly once across shards | The old owner stores the positions with the rows; the next round deletes them | Marking a batch on the source needs another replicated commit. |
| Writes that a failover of the new owner loses | A round waits for that shard's standby before it commits | A move verifies again, which needs a reproducible mapping. |
| Moved partitions | They stay attached to the retained parent on their old owner, so the revert attaches nothing | |

## Cost

`CaptureCostBenchmark.measureRetention`: five clients write to one partition with a primary key, in transactions of 46 inserts and 0 or 8 updates, on one server without
standbys. CPU time is from `/proc/PID/schedstat`, per written row. Two runs, on a 32-core machine with a load average of 70 to 240, so the times are
high and noisy. The offered load was 46,000 and 54,000 writes/s.

| Load | State | Client backend, µs | Replay, µs | WAL bytes |
|---|---|---|---|---|
| Inserts | Before | 21.7, 20.7 | | 246 |
| Inserts | Retained | 36.7, 29.2 | 25.9, 20.1 | 726 |
| Inserts | After the expiry | 16.6, 18.0 | | 246 |
| 15% updates | Before | 16.7, 19.0 | | 229 |
| 15% updates | Retained | 36.2, 35.4 | 21.6, 20.4 | 705 |
| 15% updates | After the expiry | 20.7, 20.6 | | 230 |

The retention costs a writer 9 to 20 µs per row, which nearly doubles its backend's time in this load. In the second run, `pg_stat_statements` gave these
shares of the replay's statements: 38% to read the log and the live rows, 33% to insert, 17% to delete the old rows, and the rest to delete the entries.

**What stands in the way.** One backend replays a partition, so it follows 40,000 to 50,000 writes/s; that is derived from the CPU time, and is below the
54,000 of the reference run's busiest partition. Lanes by key hash would have to exclude key updates, which cross lanes. The copy's
unlogged inserts would remove most of the writers' cost, but rows at the end of the heap have no log position.
