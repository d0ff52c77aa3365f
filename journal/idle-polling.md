# Most steal time came from idle processors

## The problem

Rehearsals lost 0.5 to 4 of a host's 8 cores to steal time, but only under the real load. A busy loop never predicted it, so
selecting hosts by a probe failed. We blamed other tenants, and compared variants in noise that hid every result.

| Runs near `0db4c57`, two kills, no violation | Time, s | Write p99 before, ms | During |
|---|--:|--:|--:|
| B, 300,000 rows a partition | 246, 385 | 181, 35 | 766, 823 |
| B, 30,000 rows | 102, 94 | 28, 55 | 342, 281 |
| A, 30,000 rows | 168 | 51 | 3,801 |

Two more runs were overloaded; in one, a timeout for idle transactions kept restarting the verification, which is fixed. The
first row's 181 ms coincided with the load generator's heap growing beyond its pre-touched size. Without a change, one quiet
8-core primary sustained about 100,000 writes/s on a small table.

## The cause

On one 32-core virtual machine, steal time fell to zero whenever a backlog kept the processors busy. Four-second probes:

| Load | Busy cores | Stolen cores |
|---|--:|--:|
| 20 busy loops | 20.0 | 0.05 |
| The same, and 520 MB/s of synced writes | 21.4 | 0.08 |
| 60 processes that compute briefly and sleep 0.2 ms | 11.8, 12.1 | 6.7, 6.3 |

A halted virtual processor waits for the host's scheduler at each wake-up, and a database wakes constantly. These guests use
the `haltpoll` governor with an interval of 0. The third probe, alternately:

| `guest_halt_poll_ns` | Stolen cores | Thousand wake-ups/s |
|---|--:|--:|
| 0 | 6.9, 5.6, 1.6 | 124, 141, 163 |
| 200 µs | 8.2, 6.3, 2.4 | 130, 141, 167 |
| 2 ms, with `guest_halt_poll_allow_shrink=N` | 2.3, 0.15, 0.38 | 166, 180, 176 |

Rehearsals now use the last row. It costs the host real processor time, up to the guest's allotted cores. The busiest
primary then loses about 0.2 cores on average, and the product's own spikes [became visible](cleanup-pacing.md).
Episodes of 3 to 6 stolen cores remain. They broke three of the nine later runs with a real change.

## What did not help

| Guess | Trial | Result |
|---|---|---|
| Page faults on memory that the guest never used | The page cache was filled first; one run | Still 2 to 12 stolen cores |
| Too few concurrent batches | 12 and 20 instead of 8, alternating every 4 s, without polling | No gain |
| Too many commits | A batch every 2 and 3.5 ms instead of 1, likewise | Backends 2.31, 2.17 and 2.01 cores; no lower latency |
| TLB misses | Huge pages, without polling | No clear gain |
| Deoptimization at the handoff | `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`; one run | The target's compiler still took up to 1.3 cores |
| Verification evicts the clients' pages | `shared_buffers` at 40% instead of 25%; one run | p99 51 ms, as before |
| Bulk reads delay client backends | `SCHED_IDLE` every other 3 s; we did not confirm that it was applied | p50 17.8 to 18.2 ms with it, 17.2 to 17.3 without |

The batch limit deserves another trial: during verification, all 8 batches were running in a third of the samples.
