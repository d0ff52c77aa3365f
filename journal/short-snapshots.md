# Building a busy shard without long snapshots

**Problem.** At 60,000 writes/s on 8-core hosts, an open snapshot cost the busiest shard about 0.07 cores per
second of its age, in the version chains of hot rows. An index build of 6 million rows took 20 s, and the clients
collapsed. The log that grew meanwhile then needed a long snapshot of its own.

**Decision.** On a shard with many updates, a large partition gets its indexes first, and its whole heap is
treated as [an unlogged tail](insert-capture.md). Ordinary chunks would conflict with the replay and with
each other in the unique indexes; the tail's copy already skips existing keys. The log is replayed every 400 ms.

Verification compares 50,000 keys per snapshot, after replaying the backlog in that snapshot. Both sides end a range by
LIMIT, since all keys of a daily partition share their first column and a row comparison as upper bound
is not expected to end the index scan.

That verification was later [replaced](block-verification.md).

**Not solved.** Key conversions and the replay of a bulk update still hold long snapshots. Inserting into indexes is slower
than building them; that cost was not measured.
