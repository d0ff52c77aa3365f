# Where an in-place change spends its time

## A whole change

One run of `lockstep bench rewrite --rows 300000 --warmup 6 --connections 128` at `64f7d5f`: 17 partitions, 3,000
writes/s, PostgreSQL 15, on a 32-core machine that other work shared. [The page of that release](benchmarks-0.2.md#change-a-against-a-script) has larger partitions.

| `--methods` | Seconds | Write p99 before, during, ms | Longest write, ms |
|---|--:|--:|--:|
| `SCRIPT_1` | 6.96 | 5.2, 6.6 | 14 |
| `SCRIPT_4` | 2.16 | 6.7, 12 | 17 |
| `IN_PLACE` | 4.65 | 11, 17 | 55 |
| `INDEXED_COLUMN` | 3.70 | 6.4, 22 | 40 |

The last method had warm processes and a constant leading key. By the logs, `IN_PLACE` took 2.5 s from its intents to
its vote, and 0.3 s from there to its end. The other 1.8 s include the preflight, which was not profiled.

## The swap

Plain PostgreSQL 15, 2,000 empty partitions, two runs:

| Statement | ms |
|---|--:|
| `LOCK TABLE` | 9, 7 |
| `ADD COLUMN` with a constant default | 223, 165 |
| `CREATE INDEX` that attaches existing indexes | 172, 140 |
| Renaming those indexes | 92, 71 |
| `RENAME COLUMN` | 41, 45 |

Of these, only the renaming of indexes needs no lock that blocks writers. Running it earlier would save under a fifth
of change A's pause, and was not built.

## Planning on a sample

The empty copy had every partition: planning took 7 to 17 s at 1,000 partitions, and each new partition repeated it.
Partitions that differ only in name and bounds now share one copy, and the index names of the others follow from its
name. If PostgreSQL would truncate or number a name, planning uses every partition instead of imitating that rule.

The full copy had also shown, before the vote, that the swap's locks fit the lock table. An estimate replaces that.

## Spacing the builds

Builds of equal size start together, and so log and flush their indexes together. We suspect that this sets the write p99:
a smaller index had less than half of it. Commit `e4a7d86` starts them 250 ms apart per million rows. Change A on 12 partitions
of 1,000,000 rows at 3,000 writes/s, in alternating runs on an idle 32-core machine:

| Starts | Time, s | Serial script, s | Write p99 before, ms | During, ms | Longest write, ms |
|---|--:|--:|--:|--:|--:|
| Together (`f814866`) | 6.1, 6.0, 6.0 | 23.1, 14.3, 15.6 | 5.1, 6.4, 7.9 | 18, 22, 37 | 54, 77, 87 |
| Spaced | 6.4, 6.9, 7.2 | 16.3, 14.9, 16.2 | 6.0, 5.1, 5.7 | 18, 20, 15 | 58, 80, 75 |

It was not adopted: it takes longer, and its median p99 lies within the other's range. One pair of runs on a shared machine
had suggested 22 instead of 326 ms.
