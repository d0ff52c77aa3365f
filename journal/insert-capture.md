# Capturing 46,000 inserts per second

**Problem.** Each insert called a trigger and wrote a log entry, and the mirror could not sustain the rate.

**Measurement.** `CaptureCostBenchmark`: 46-row inserts with random keys, a generated column and two indexes,
PostgreSQL 15. Backend CPU in µs and WAL bytes per row. Single runs on a shared machine at a load average of 7 to
45: CPU time varied by 15%, WAL bytes are reliable.

| Method | Client | Replay | WAL |
|---|--:|--:|--:|
| No change | 22-25 | | 247 |
| Row log (`60f6736`) | 34.7 | 31.8 | 715 |
| **Watermark** | 28.7 | 23.6 | 631 |
| Statement trigger that logs an array of rows | 27.7 | 13.6 | 621 |
| Row mirror (`60f6736`) | 82.3 | | 580 |
| **Statement mirror** | 52.9 | | 572 |

With 15% updates and upserts, READY fell from 43.5 + 32.9 µs and 698 bytes to 37.5 + 21.5 and 550 in one run,
and to 43.7 + 27.7 and 595 in a profiled one. PREPARED fell from 98.5 to 78-81 µs.

**Decision.** The array log is a prototype in the benchmark of `293c305`, "Capture a busy partition's inserts by
watermark and mirror them per statement". It was cheaper, but it handles only inserts: it does not probe the shadow, order
arrays against updates, or route rows to partitions. It also stores each row a third time, large values included.
The watermark's cost does not depend on the row width, and the same code can [copy a whole
partition](short-snapshots.md).

**Advancing the watermark.** It is a sequence, so no snapshot hides a new value, and a reader locks it until
its transaction ends: `pg_locks` names exactly the writers to wait for. The copy skips keys that the shadow has,
so any range can be repeated. That would hide a key collision, so it requires a preserved key.

**Wrong guesses.** We expected the mirror's 17 SET clauses to dominate; they cost 9 µs of about 57.
We expected almost no logged inserts; about a quarter still are, probably because PostgreSQL extends a contended heap
by 20 or more blocks and fills the last one first.

**The statement mirror was deleted** in `ee2a892`; `373a502` has it. We had assumed that a transition table holds
the stored rows. For a partition whose attribute numbers differ from its parent's it lacks the generated values, and
`DROP EXPRESSION` committed them as NULL. A mirrored insert again costs the row mirror's time.

**A position in memory lost rows.** Batches commit asynchronously, and the start block was stored a round later. A
crash in between discarded the rows and kept the position. Storing it right after the batches is not enough either,
because the pool can reconnect unnoticed. It is now stored on a connection that was opened before them.
