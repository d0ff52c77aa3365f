# What the agent costs a small host during a rewrite

**Problem.** [At full size](parallel-moves-profile.md) the agent of a 2-core host used 0.34 cores, and the change's backends 0.44. We blamed the relay,
which handles a protocol message per row. **That guess was wrong.**

## Where the time goes

Change B on three shards with three copies, eight partitions of 300,000 rows each, without clients. Each node was pinned to two cores and restarted before
its run. Other work kept the machine's load average between 35 and 125, so the elapsed times of 35 to 62 s mean little, and CPU times varied by 20%.

| One node, one run | CPU time, s | µs per row |
|---|--:|--:|
| The change's backends | 26.6 | 11.1 |
| WAL replay of two standbys | 4.4 | 1.8 |
| WAL writer, senders and receivers | 7.0 | 2.9 |
| The agent's compiler threads | 5.1 | 2.1 |
| The rest of the agent | 7.6 | 3.2 |

By `perf`, the backends spend 35% on index builds, 29% on COPY in, 11% on COPY out and 9% on ANALYZE; most of the rest is the verification.
In 1,206 CPU-time samples of a warm agent's Java threads:

| RPCs | The relay | Flush probe and gate | Extension flusher | Reading `/proc` | The rest |
|--:|--:|--:|--:|--:|--:|
| About 30% | 12% | 11% | 7% | 4% | 36%, of which no caller has over 4% |

**The relay costs about 0.25 µs per row.** Most of the agent's cost is per second, not per row.

## Options

| Option | Compiler threads, s | The whole agent, s | Outcome |
|---|--:|--:|---|
| Unchanged | 5.1 | 12.7 | |
| C2 thresholds ten times higher | 1.3 | 10.2 | Adopted below four processors. A larger host must warm up quickly when it receives today's partition. |
| C1 only | 0.5 | 7.5 | Rejected without a measurement under load: it also slows a small host that becomes busy, and its TLS. |

Each is one run. Four later runs with the higher thresholds had 1.5 to 1.8 s of compilation.

A server sends a COPY in pieces of 8 KiB, and we expected each to wake the agent. Commit `47fe9b2b` let a chunk accumulate in the socket, and `f3794467` reverted that:

| Chunk | Context switches of the agent | Its carrier threads, s |
|---|--:|--:|
| 512 KiB | 53,700 | 6.5 |
| 1 MiB | 47,700 | 8.6 |
| 1 MiB, read after a delay | 49,700, 43,700 | 6.6, 6.6 |

An idle machine has more wake-ups to save; that was not measured.

## What stands in the way

The target of 1.6 times PostgreSQL's own work is **not shown to be reached**; the compiler's gain is 5 to 7% of the node's CPU time. The backends do twice the work of
`CREATE TABLE AS` and its indexes, by an estimate from this profile, and [each part](work-per-row.md#not-adopted) that could go costs safety or statistics. Next are the agent's
RPCs and probes.
