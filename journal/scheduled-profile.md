# Where the time goes with one pipeline and the scheduler (commit bc5b0a84)

**Questions.** [The last profile](parallel-moves-profile.md) named five obstacles, and only 120 machines under 60,000 writes/s show them together. Do the priority of today's
partition, the shorter handoff and the spread checkpoints make a run valid? Does the scheduler shorten the tail, or does steal time make it move partitions and lengthen the handoff? Does
steal time cause a switchover of the busiest shard?

**Machines.** As in the last profile, but other instances. **This is one run of change B, and it did not alternate with the last profile's,** whose figures are in parentheses.

**The run is not valid. It had no violation** in 614.7 million rows. Each phase has the seconds until half, 90% and all of the shards had finished.

| | B: rewrite |
|---|--:|
| **Time, s** | **181** (168) |
| Limit, s: half, 90% and all of the hosts | 50, 67, 72 (41, 50, 66) |
| Time over the median host's limit | 3.6 (4.1) |
| Submitted, s | 3.7 |
| Begin | 4.8, 5.8, 9.7 |
| Built and verified | 118, 152, 174 (97, 125, 164) |
| Today's partition is READY | 76 (158) |
| Vote, with a coordinator kill | 176.5, 176.8, 178.3 |
| Swap | 180.0, 180.2, 180.4 |
| Cleanup | 226, 250, 291 |
| Moves: planned, added | 51, 92 |
| Write p50, p99 before, ms | 14.5, 29 (20, 2,556) |
| During | 23, **377** (18, 97) |
| After | 24, **762** (20, 59) |
| Longest write during the change, ms | 4,227 (2,163) |
| The busiest source's gate was closed until the decision for, ms | 238 (426) |
| **A 2-core host until the 90%, % of its processors** | |
| The change's backends | 20 (22) |
| Agent and WAL replay | 20 (22) |
| Sending: tunnel, WAL senders and receivers | 14 (13) |
| Clients, kernel and the rest | 14 (14) |
| Idle; stolen | 25; 7 (22; 7) |
| Disk busy, % | 17 (19) |
| **Its shard in that period, % of the time** | |
| In a statement: running, runnable or frozen | 38 (46) |
| A statement waits for the agent, or none runs | 33 (24) |
| Disk, lock or standby | 5 (5) |
| Waiting for Begin | 3 (3) |
| Finished, waiting for others | 21 (20) |
| Busiest host, busy cores before and during | 3.0, 4.2 (3.3, 3.6) |

The limit is PostgreSQL's own time for B on the 2-core hosts, after the run. The added moves had left them with unequal numbers of partitions, and 4 of 114 did not report. So it is less exact
than the last one, and the better ratio is no proven gain.

## What stands in the way

1. **The tail is no longer today's partition,** which takes half as long. It is the quiet shards, at 2.4 times the limit for the median and 3.5 for the last.
2. **The scheduler added 92 moves from 22 sources,** in 8 revisions between seconds 77 and 148. The last shard took 1.47 times as long as the median one (1.69). Their gates stayed closed
   for 288 to 569 ms. The last move waited for a target that [switched over](slow-hosts.md) and back within 40 s.
3. **A sixth of the quiet shards' writes took over twice the earlier p99:** about 900 a second, where the whole table may have 600. 27 hosts logged slow flushes, of 40 to 600 ms, and one
   shard failed over. Each host's controller sees only its own writes.
4. **Shard 0 had 641,000 of the 877,000 slow writes,** most of them after second 135. One load host lost 1 to 3 of its 6 cores to steal time, and the clients' own send delay had a p99 of 281 ms.
   So the run does not show how much of that is Lockstep's.
5. **Shard 3 has 570 writes/s on a 2-core host,** which is 68% busy before the change. 42% of its writes were slow.

I did not run change A, nor the slow disk.

## One triple of 2-core hosts

**Question.** Does a triple cause the slow sixth by itself, or only 120 hosts on shared storage together? One machine cannot answer that, because it has neither these disks nor their hypervisor.

**It does.** The [starvation guard](bulk-isolation.md#design) gave bulk work normal priority whenever it got under a quarter of the host for 150 ms, for up to 16 s at a time. On two cores the relay,
the tunnel and replication leave it just about that quarter. In samples of 15 s, the three hosts were isolated for only 28, 89 and 81% of the time. The threshold is now a sixteenth: a saturated machine
leaves an idle cgroup far less.

`bench --partitions 51 --rows 100000 --rate 150 --warmup 30 --relocate never --change B`, alternately, with the gateway on a fourth host. No run had a violation.

| Threshold | Time, s | Write p50, ms | Write p99, ms | p99 before, ms |
|---|--:|--:|--:|--:|
| A quarter | 43.3, 33.1, 36.4 | 18.9, 10.7, 14.2 | 110, 79, 100 | 17, 11, 17 |
| A sixteenth (kept) | 30.9, 33.3, 31.8 | 8.5, 8.8, 10.2 | 58, 72, 55 | 11, 11, 10 |

Two runs with the old threshold had a noisier baseline, so the second pair is the fairest: the same time, and a p99 that is 9% lower. The first 7 s remain the slowest. In one sampled run, two
hosts had normal priority for their first 5 and 10 s, while the agent compiles its relay. With `pgbench` directly on an idle primary, a commit had a p99 of 55 ms in a period of high steal time.

## Change A with a slow target (commit 5d23728c)

**Question.** With that threshold, is change A valid at full size, and do B's quiet shards stay within the table's budget?

**Change A did not finish: I cancelled it after 461 s.** It had no violation in 629.1 million rows. I measured no limit on these instances, and did not run B, so the second question is open.

| One run | A: column and index |
|---|--:|
| Begin, s: half, 90% and all of the shards | 3.9, 4.3, 4.6 |
| Built and verified | 23, 42, never (17, 24, 30) |
| Today's partition: copy, index, catch up, s | 189, 105, over 160 (9, 6, 6) |
| Write p99 before, during, after, ms | 102, 3,686, 2,040 |
| The clients' own send delay, p99, ms | 3,310 |
| A 2-core host until the 90%: busy, idle, stolen cores | 1.10, 0.74, 0.16 |
| Its shard: finished, in a statement, before Begin, no statement, % | 42, 36, 9, 6 |
| The target of today's partition: busy, idle, stolen cores | 1.9, 2.5, 3.4 |

**Why it was last: a slower machine, which nothing avoided.** The target already lost 2.6 of 8 cores before the submission. Its copy barely exceeded the partition's growth, and the partition passed 3 GB.

- **The plan ignores steal time** when it selects a target.
- **The scheduler never moves a busy partition to save time** (`SchedulingRound.isBusy`), and a slow host is no reason for an evacuation. The only other large hosts had this target as their standby.
- **The slow-host rule suspended that build 11 times** for about 5 s, mostly because the target's few writes took 53 to 106 ms. It does not know that the build is urgent.
- **The estimate ignores growth.** `status` showed 91.4% and 10 to 36 s for almost four minutes.
- **Six other moves from shard 0 were READY only after 97 to 453 s.** I inferred that they yielded to the urgent one, which [was wrong](steal-time.md#two-rules-that-slowed-the-last-shards).
