# Where the time goes in release 0.3

**Questions.** Since [the last profile](steal-aware-profile.md), sources close their gates in order, a new primary admits handshakes at a bounded rate, and slow primaries have their own forecast. None of that had run at full size.
What are the times and latencies of both changes in consecutive runs, beside a control on the same hosts? And what do a slow disk, a starved primary and the loss of a zone cost at 60,000 writes/s?
Only 120 shard machines show the tail, the handoff of many sources and a third of the shards failing over together.

**Machines.** 114 shard hosts of 2 virtual cores and 6 of 8, five metadata hosts and six load hosts of 6 cores; untuned, with a tunneled network of 2 ms. After the first run I replaced one load host, which lost 25% of its
processor time. Steal time fell during the 100 minutes, so the later runs are better partly for that reason: the two commits differ in no part of the pipeline or the scheduler.

## All runs, in their order

**No run is valid, and none is within twice the limit. None had a violation or a failed operation.** Each change committed through both kills, in one vote. A's limit is 8.3 to 8.8 s, and B's 46.

| Run | Commit | Cooldown, s | Time, s | Write p99 before, during, after, ms | Longest write, ms | Moves; sources | The busiest gate was closed until the decision for, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| A | `7e6fdd20` | 120 | 72 | 78, 1,393, 369 | 1,958 | 17; 1 | 359 |
| B | `7e6fdd20` | 120 | 157 | 69, 2,048, 428 | 4,981 | 125; 26 | 541 |
| Control, its first four minutes | `7e6fdd20` | | | 36; then 58, 56, 31, 46 | 463 | | |
| A | `8661d79e` | 600 | 47 | 33, 159, 1,303 | 2,163 | 28; 6 | 139 |
| B | `8661d79e` | 120 | 131 | 26, 121, 141 | 5,538 | 159; 26 | 442 |
| B with [two sick hosts](#faults) | `8661d79e` | 60 | 175 | 34, 92, 33 | 13,173 | 174; 27 | 112 |
| A with `--relocate always` | `8661d79e` | 120 | 33 | 21, 45, 135 | 582 | 22; 2 | 96 |

Two more runs ended before their traffic, because a host's disk stalled for 5 s and its primary handed over: one while it measured the limit, and one while it generated rows. `bench` now continues in both cases.
The last run came closest: its p99 was 2.11 times the earlier one during the change, and afterwards only the two seconds after the start of a checkpoint broke the limit.
There is no third undisturbed run of B, no run of B with a cooldown of 600 s, and no new run of `94a0c09` or `db3fff21`.

## The profile

From `bench --profile`, at `8661d79e`. Each phase has the seconds until half, 90% and all of the shards had finished.

| | A: in place | B: rewrite |
|---|--:|--:|
| **Time, s** | **47.4** | **130.6** |
| Limit: PostgreSQL's own work on all shards at once, without clients | 8.3, 10.9, 12.0 | 46.1, 59.8, 77.3 |
| Time over the median shard's limit | 5.7 | 2.8 |
| Submitted | 4.0 | 2.7 |
| Begin | 4.3, 4.6, 5.2 | 3.5, 4.0, 6.9 |
| Built and verified | 19.8, 37.1, 45.1 | 104.2, 120.5, 127.0 |
| Vote | 44.6, 44.7, 45.2 | 126.7, 127.2, 128.2 |
| Swap | 46.7, 46.8, 47.0 | 130.2, 130.3, 130.4 |
| Write p50 and p99 before, ms | 16, 33 | 14, 26 |
| During | 22, 159 | 18, 121 |
| **A 2-core host until the 90%, mean % of its processors** | | |
| Computing; the kernel's network code | 53; 3 | 73; 5 |
| Idle or waiting for the disk; stolen | 40; 4 | 14; 8 |
| Disk busy, %; sent, MB/s | 12; 4 | 19; 16 |
| **The shards in that period, % of the time** | | |
| In a statement: running or runnable | 35 | 67 |
| Waiting for the disk, a lock or a standby | 8 | 7 |
| Waiting for the agent, or no statement | 9 | 8 |
| Waiting for Begin | 11 | 2 |
| Finished, waiting for others | 37 | 16 |
| The last shards | Two targets of moves, one with today's partition; two that the throttle slowed | Two targets of moves; three that the throttle slowed |

The tail of B is now 6.5 s, against 88 in the last profile, and the first handoff of 26 sources succeeded in both undisturbed runs.

## What stands in the way

1. **B: the small hosts are busy.** The median shard alone takes 2.3 times the limit, while its host computes for 78% of the time and loses 8%. In the first run of B the change's backends had 0.45 of the 1.44 busy cores,
   the agent 0.28, and replication with the tunnel 0.39. Twice the limit requires less work per row, not another schedule.
2. **A: today's partition moves,** and a move costs a rewrite. Its target was ready at second 42, and at 68 in the first run, while the median shard had finished at 20. In place it is faster, but [its hot rows suffer](busy-shard-builds.md).
3. **The handoff alone uses the budget.** A valid run may have 1% slow writes: 28,000 in A and 78,000 in B. The seconds from the vote to the swap had 35,000 and 119,000. Most of the rest belong to the 2-core shards 3 and 6,
   with 570 and 340 writes/s.
4. **Capture takes the busiest shard's headroom.** In the first run of B its clients' backends went from 2.0 to 2.8 cores. At 3.2 it fell behind with 1.5 cores idle: of about seven running batches, 3.7 were computing,
   0.9 waited for the relation extension lock and 0.8 for the agent. Its partition had been READY since second 57, so it paid that for 100 s while it waited for the others.
5. **Each checkpoint of the busiest shard stalls its writes, with or without a change.** Only the cooldown of 600 s showed that clearly. Slow periods began at seconds 141, 264, 358, 462 and 572, each in the second in which a checkpoint started.
   The primary key is random, so the next writes log an image of nearly every index page: 540 and 850 MB in the two that I examined, against 19 MB/s otherwise. WAL then flowed at 120 to 150 MB/s to each standby, five to nine backends waited for them,
   and three to four cores were idle. The longest write of each took 0.8 to 2.2 s. These disks allowed 2.7 GB between checkpoints; the 16 GiB of a larger disk should make the stalls rarer, but not shorter.
   Untried remedies: `wal_compression = zstd`, and [a day spread over shards](../docs/partitioning.md).

The control had one such period too: 143,000 slow writes in seconds 256 to 259. I did not confirm its cause. So on these hosts no run with the full cooldown can be valid until the last item is solved.

## Faults

| Fault at 60,000 writes/s, one run each | Result | Target |
|---|---|---|
| A 2-core primary's disk at 15 MiB/s, from 14 s before change B | It suspended its bulk work about 2 s after the submission, and handed over 6 s later. Its shard's p99 was 6 s in that period. | 2 s and 10 s |
| Busy loops leave another about 0.2 cores, from second 10 of that change | An election began after 5.8 s, because it "does not respond". The new primary served after 8.9 s. The progress lines named no reachable primary for 15 s more. | The same |
| Both together | 175 s, or 1.34 times the undisturbed run; the longest write took 13 s | 1.5 times |
| 40 shard hosts, among them the busiest, and two metadata hosts are cut off for 40 s, late in the control | 14 s of slow writes, the longest 6.8 s. No operation failed, so none got `40003`. | 6 s and 4 s; no `40003` |

In the zone's loss, elections began after 2.6 s, and the busiest shard served again after 4.8 s. Its backlog then shrank by half a second per second, which is the rest of the 14 s.

**Two deposed primaries were cloned after their rewind.** Nothing was lost, but their shards had two copies for minutes.

- The busiest one's rewind took 161 s, and started from a checkpoint 7 GB back. Its slot on the new primary began at that checkpoint too, beyond these small disks' `max_slot_wal_keep_size`, so the next checkpoint invalidated it
  and removed WAL that the rewound server needed. Advancing the slot to the point of divergence should prevent that; it is not built.
- The slow disk's rewind ran for over five minutes, until the fault ended. The server then received no WAL for 60 s. I did not examine why.
