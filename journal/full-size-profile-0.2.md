# Where the time of the main job goes at full size (commit db3fff21)

**Questions.** The 32-core profile says nothing about 60,000 writes/s, and the reference run had never been made with moves. Is it valid,
and what limits it? What does it survive at that load? Does a spread day remove the busiest host as the limit?

**Machines.** 120 shard hosts: shards 0-2 and 117-119 with 8 cores, the others with 2; 4 GiB per core, 24 GB of free disk, 0.9 to 3.9 GiB/s of direct
writes. Five metadata hosts, and four 8-core load hosts with a gateway each. All are virtual and untuned (no idle polling), on a tunneled network with a round trip of
2 ms. Speed varies, and steal time reached 4 of 8 cores. PostgreSQL 15, default settings, 2,000 partitions, 60,000 writes/s, `--cooldown 40`, which ended before most cleanups.
**Each column is one run.**

**No run was valid. None of the five that were checked lost a write.** Each phase has the seconds until half, 90% and all of the shards had finished.

| 300,000 rows per partition | A: column and index | B: rewrite | B, today spread over 60 shards |
|---|--:|--:|--:|
| **Time, s** | **122** | **ABORTED at 196: a full disk** | **260** |
| Limit, s | 8.6 | 39 | 39 |
| Time over limit | 14 | over 5 | 6.6 |
| Submitted, s | 4.3 | 5.3 | 2.3 |
| Begin | 4.5, 4.7, 5.4 | 6.7, 7.3, 10 | 3.4, 4.5, 6.4 |
| Built and verified | 19, 51, 118 | 134, 166, never | 129, 192, 256 |
| Vote, with a coordinator kill | 120.0, 120.1, 120.3 | | 257.6, 258.2, 259.0 |
| Swap | 121.3, 121.4, 121.5 | | 259.3, 259.4, 259.6 |
| Write p50, p99 before, ms | 12, 27 | 12, 46 | 9, 52 |
| During | 26, **5,308** | 25, **416** | 17, **134** |
| Longest write, ms | 5,800 | 2,064 | 2,179 |
| **A 2-core host until the 90%, % of its processors** | | | |
| The change's backends | 14 | 18 | 17 |
| Agent and WAL replay | 7 | 14 | 13 |
| Sending: tunnel, WAL senders and receivers | 8 | 12 | 18 |
| Clients, kernel and the rest | 10 | 12 | 20 |
| Idle; stolen | 54; 8 | 39; 6 | 25; 8 |
| Disk busy, % | 9 | 12 | 19 |
| **Its shard in that period, % of the time** | | | |
| In a statement, running or runnable | 27 | 33 | 39 |
| A statement waits for the agent, or none runs | 7 | 42 | 27 |
| Disk or standby | 2 | 3 | 4 |
| Waiting for Begin | 9 | 3 | 2 |
| Finished, waiting for others | 54 | 18 | 27 |
| Busiest host, busy cores before and during | 4.1, 4.8 | 3.9, 5.0 | 1.7, 2.3 |

**The limit** is PostgreSQL's own work on the same hosts, all at once and without clients, until both standbys had replayed it: `CREATE INDEX`, or
`CREATE TABLE AS` and both indexes, one partition per core. It is the median host's time, so it assumes that work can leave slow hosts. For 90% and the slowest
2-core host it was 11 and 18 s (A), and 47 and 72 s (B). It omits capture, verification, freezing, `ANALYZE` and the growth of today's partition:
shard 0, where that had reached about 12 million rows and was built on one core, took 47 and 107 s.

## What the machines waited for

1. **The throttle.** In B the 2-core hosts gave the change 0.36 cores while 0.75 were idle, and `status` named "client write latency" for shards with
   tens to hundreds of writes/s. We infer that it reacts to noise that it does not cause.
2. **The busiest shard's evacuation.** In A the other shards had built their own indexes after 19, 24 and 35 s. Its 17 partitions passed one at a time through one reader on the busy
   primary. Today's alone took 21 s to copy, 16 to index, 12 to catch up and 46 to verify (in B: 38, 29, 39, 46), and began only in second 11 or 12.
3. **The slowest host.** Shard 47 lost one of its two cores to steal time, and was unfinished in B. In the spread run the last 10% of the shards took 64 s.
4. **A placement that ignores disks.** B moved all 50 partitions of the busiest triple to the one other large triple. Its disk filled, with about 10 GB of WAL on it.
   The preflight had accepted the plan, and the change aborted instead of waiting.

## Why writes were slow

- **The busiest host has no headroom.** It uses 4 cores before the change. With one stolen core its median write rose from 25 to 60-180 ms, while about two cores were idle.
  The move adds 0.5 to 1.1 cores of reads. With 2 stolen cores in A, all writes fell a second behind.
- **A starved load host** delayed its quarter of the writes. That caused the 5 s in A, and the periods in B with exactly 15,000 slow writes a second. It is the
  benchmark's fault or the gateway's, which shared that host; we cannot tell them apart.
- **Seconds 183 to 185 of B** were all slow while the busiest host wrote 200-300 MiB/s, probably for a checkpoint.
- **The handoff** took 70 to 200 ms from the closing of the gate to the decision, in four runs.
- A further run of B, with 200,000 rows, overloaded the busiest host under 3 to 4 stolen cores. **The load hosts then exited**, because their own poll of
  shard 0 got `53300`, so that run has no latencies and no check. Shard 0 also holds every unpartitioned table.

## Faults during change B (150,000 rows per partition)

| Fault | Result |
|---|---|
| A third of the shard hosts, the busiest primary among them, and two metadata hosts are cut off until the decision | COMMITTED in 149 s with no violation; some returning standbys were not compared. 40 failovers began within 0.3 s of each other. All writes were slow for 15 s, the longest took 11.7 s, and 5,967 got `40003`. The new primary needed 2 s at 2-3 cores of agent time before it served, then 8 s for the backlog. |
| One 2-core host's disk is limited to 15 MiB/s, at 30,000 writes/s | 90% of the shards were finished after 49 s. The slowest shard of that triple was half done after 245 s, when we lifted the limit. All three shards waited for that host's replay. Its primary stayed, and 91% of its writes were slow, for up to **17 s**. |

## Headroom of the busiest host

Three 8-core shard hosts of an older processor, six load hosts, no change, three alternating runs. The prototype has fewer commits and batched reads.

| Offered writes/s | db3fff21: p99, ms | Busy cores | Prototype: p99, ms | Busy cores |
|--:|--:|--:|--:|--:|
| 60,000 | 9,372, 63, 590 | 4.6, 4.8, 4.4 | 187, 324, 80 | 4.5, 4.1, 4.0 |
| 110,000 | 39,322, 20,709, 12,321 | 4.7, 5.6, 5.8 | 17,039, 7,799, 356 | 5.0, 5.2, 5.3 |

Steal time was 0 to 1.8 cores. Over a network the prototype saves about a tenth of the host's CPU time, against a third on one machine. **Both builds saturate with about two cores
idle,** so something other than CPU limits them; we did not find what.

## The demo

From a fresh clone on 32 cores: 197 s, no violation, write p99 1.2 s at 200 writes/s, and a report that says NOT VALID. Only seconds 0-8 and 41-45 were slow: planning, Begin, the vote and the swap.
