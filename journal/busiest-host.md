# What limits the busiest host at 60,000 writes/s

No run at this rate is valid yet. This entry records what we measured on the way; the current figures are in
`docs/benchmarks.md`.

**Setup.** Six shards unless stated, 100 partitions of 300,000 rows, PostgreSQL 15, four load hosts with a
gateway each. The busiest triple had 8 virtual cores per host, on a tunneled network. We chose those hosts
by a bandwidth test: pairs reached either about 200 or about 60 MB/s. Steal time varied from 0 to 3 cores
within minutes. **Each variant ran once or twice**, so only large differences count. Latencies in the tables are
from the agent, as the mean of per-second percentiles, in ms.

## The host without a change

| Cores of 8 | Use |
|--:|---|
| 1.9-2.8 | Client backends; the 2% of reads take a quarter of that, with their session reset |
| 1.3-1.6 | The network tunnel and the kernel's workers |
| 0.6-0.8 | The agent |
| 0.5-0.7 | WAL senders, and the standbys of two other shards |

The profile is flat: no symbol has over 2.1%. Latency rises steeply once fewer than two cores are idle, because
a batch passes through about ten process wake-ups. So a change has roughly one core.

## Faults found

1. [A convoy on the hottest row](hot-row-convoy.md).
2. **Checkpoints fed themselves.** `max_wal_size` was 1.3 GiB on a 24 GB disk. Once the primary key outgrew the
   checkpoint distance, nearly every insert logged a page image: 96% of the WAL, and a checkpoint every 5 s.
   Servers now use lz4 and 3.2 GiB there. We changed both together with early flushing, so none is measured by
   itself. A checkpoint still raises p99 to 100-290 ms for a second or two: every 80 s without a change, every
   30 s during the busiest partition's build.
3. **Any open snapshot.** During a 20 s index build the client backends went from 2.2 to 3.6 cores, walking the
   version chains of hot rows. Under a long replay round, updates alone took 3 cores and throughput halved. A copy
   now [avoids long snapshots](short-snapshots.md). `CREATE INDEX CONCURRENTLY` cannot. Giving it a worker
   per million rows did not visibly shorten it: the build's last phase is serial.
4. **The throttle accepted an overload as its baseline.** After 15 s at the minimum it measured p99 again, during
   the clients' backlog, doubled that, and went to full speed. A raised baseline is now at most 50 ms.

## Tried and rejected

These were settings of an instrumented build or of the kernel, so they are not in the history.

| Variant | p50 / p99 | Backend cores |
|---|---|--:|
| A batch every 1 ms (kept) | 7.1 / 15, 10.3 / 22 | 1.9, 2.2 |
| Every 2 ms | 8.3 / 18, 12.7 / 36 | 1.8, 2.0 |
| Every 3 ms | 11.0 / 21, 12.5 / 25 | 1.8, 2.0 |
| Every 2 ms, one merged INSERT instead of powers of two | 9.7 / 18, 11.9 / 24 | 2.0, 2.0 |

| Variant | p50 / p99 |
|---|---|
| No other load | 8.5 / 19 |
| Three busy processes | 17.0 / 37 |
| The same under `SCHED_IDLE` | 11.7 / 26 |
| The same at nice 19 | 13.1 / 29 |
| `SCHED_IDLE`, and client backends under `SCHED_BATCH` or at nice 8 | 14.3 / 34, 15.4 / 34 |

A low priority for bulk work removes about half of its effect, and deserves another try. It needs a separate
connection pool, because an unprivileged agent cannot raise a priority again for the cutover.

| Variant, on two triples | p50 / p99 | With synthetic WAL from another session |
|---|---|---|
| 8 concurrent batches (kept) | 11.5 / 24, 14.6 / 32 | 13.6 / 34, 21.5 / 48 |
| 20 | 12.3 / 29, 14.3 / 33 | 14.3 / 32, 16.4 / 41 |
| 20, with CUBIC instead of BBR | 14.1 / 30, 16.1 / 37 | 12.6 / 31, 16.6 / 37 |

**Wrong guess:** latency tracked the WAL rate, so we blamed replication. During a real change the faster standby's
flush lag stayed at 3 to 8 ms while writes took 40 ms. The WAL rate only indicated how much CPU the copy used.

## One budget for the table

Each shard used to compare its writes with its own earlier p99. A quiet shard then either crawled for the sake of a
few writes, or copied at full speed on the busiest shard's hosts. The preflight now merges the shards' latency
histograms and stores one limit with the change. Each shard polls the histograms of the nodes that hold its replicas.
This is a shared signal, not yet one scheduler: the three primaries of a triple still admit their work separately,
and replay is not admitted at all. Its gain, and that of placing consecutive days on different triples, was not
measured by itself.

The first version polled every peer ten times a second: 2,400 RPCs/s when 120 shards share one machine. Early flushing
also applied to all of their 360 servers. The demo used 22% more CPU than at `60f6736`, and in `FailuresAtScaleTest` the
metadata did not answer for 5 s at the start of a change, so the coordinator lost its lease. We suspected both without
isolating either. Quiet peers are now polled every 2 s, and machines with over 48 servers do not flush early.
That test failed in the same way afterwards, so the guess was wrong or incomplete. Raft had no election; the coordinator's
own calls started 0.8 s after their deadline. We infer that Linux's autogroups gave each control process the share of one PostgreSQL
backend. The local launcher now raises the weight of the metadata's and coordinators' sessions where it may, which
requires `CAP_SYS_NICE`. The coordinator then kept its lease in one run.

## What remains

With short snapshots, clients kept up at a p50 of 42 ms, but the busiest partition's build ran at little more than its
growth. After 272 s the change aborted for lack of disk space. At 30,000 writes/s on a host with more steal time, it
was still verifying after 405 s.
Building a fast-growing partition first (commit "Build a fast-growing partition first",
reverted) did not help either: on 120 machines that change aborted for disk space after 302 s.

We do not expect tuning to find a factor of two here. The work must leave that host: by moving
its cold partitions, or by spreading a day over several shards.

At 20,000 writes/s, change B committed on 120 machines in 218 s at `eec7a93`. A machine was lost at about that time, and the
benchmark then waited for its metrics without a timeout, so that run has no latencies and no check of the rows.
