# Where the time goes with parallel moves (commit 71d63525)

**Questions.** One machine cannot show what 60,000 writes/s do beside a change. With sequential verification, reads from standbys, isolation and
the new write path: how long does today's partition take in each phase, and which seconds still make a run invalid? A rehearsal gives its small hosts ten times
the writes of the real ones. So only 120 hosts can show whether a quiet shard has become faster, and whether change B now commits.

**Machines.** As in [the starting profile](full-size-profile-0.2.md), but other instances, and six 6-core load hosts. Untuned, `--cooldown 40`. **Each column is one run, and
they did not alternate with the release's,** whose figures from that profile are in parentheses. The flush gate was made [cheaper](write-stalls.md) afterwards.

**Neither run is valid. Neither had a violation.** Each phase has the seconds until half, 90% and all of the shards had finished.

| | A: column and index | B: rewrite |
|---|--:|--:|
| **Time, s** | **32** (122) | **168** (aborted at 196) |
| Limit, s: half, 90% and all of the hosts | 8.6, 11, 24 | 41, 50, 66 |
| Time over the median host's limit | 3.8 (14) | 4.1 |
| Submitted, s | 2.8 (4.3) | 3.6 (5.3) |
| Begin | 3.0, 3.2, 3.7 | 5.1, 5.8, 9.4 |
| Built and verified | 17, 24, 30 (19, 51, 118) | 97, 125, 164 (134, 166, never) |
| Moved partitions READY | 16, 21, 28 | 29, 35, 158 |
| Today's partition: start; copy, index, catch up, verify, s | 3.9; 9, 6, 6, 3 (11; 21, 16, 12, 46) | 5.9; 49, 40, 56, 7 (12; 38, 29, 39, 46) |
| Vote, with a coordinator kill | 31.1, 31.2, 31.4 | 163.9, 164.3, 165.9 |
| Swap | 32.1, 32.2, 32.3 | 167.2, 167.3, 167.6 |
| Write p50, p99 before, ms | 13, 48 | 20, 2,556 |
| During | 17, **89** (26, 5,308) | 18, **97** (25, 416) |
| After | 18, 258 | 20, 59 |
| Longest write during the change, ms | 404 (5,800) | 2,163 (2,064) |
| The busiest source's gate was closed for, ms | 122 | 426 |
| **A 2-core host until the 90%, % of its processors** | | |
| The change's backends | 27 (14) | 22 (18) |
| Agent and WAL replay | 16 (7) | 22 (14) |
| Sending: tunnel, WAL senders and receivers | 11 | 13 |
| Clients, kernel and the rest | 11 | 14 |
| Idle; stolen | 29; 7 | 22; 7 |
| Disk busy, % | 18 | 19 |
| **Its shard in that period, % of the time** | | |
| In a statement: running, runnable or frozen | 52 | 46 |
| A statement waits for the agent, or none runs | 1 | 24 (42) |
| Disk, lock or standby | 8 | 5 |
| Waiting for Begin | 11 | 3 |
| Finished, waiting for others | 27 | 20 |
| Busiest host, busy cores before and during | 2.6, 3.7 (4.1, 4.8) | 3.3, 3.6 (3.9, 5.0) |

The limit was counted as before, on A's table after both runs.

## What stands in the way

1. **A quiet shard takes 2.0 and 2.4 times the limit.** In B the agent uses 0.34 cores where the backends get 0.44: it relays every row, and ran the flush gate.
   The COPY waits for that relay for a fifth of the shard's time.
2. **Today's partition is the tail, and every delay feeds on itself,** because it grows by 45,000 rows/s. In B its target lost 2 to 7 cores to steal time during the
   copy and the index builds, and also built its own partitions and replayed those of two other shards; nothing gives the urgent build priority there. One COPY backend
   writes it. The catch-up reads from the primary through one connection, and its six writers wait for the extension lock. Nothing moves a build from a slow host: the last
   2-core shards took 141 to 164 s.
3. **The handoff spends most of the latency budget.** In A, 16,940 of the 17,657 slow writes fell into its two seconds, and 19,500 are allowed. In B all sources had voted
   after 130 ms, but learned the decision 300 ms later. I infer that the last voter's notifications delay it: with quiet partitions spread, they go to about 50 targets at once.
4. **The new owner writes 400 MiB/s for two seconds,** 17 s after A's commit, probably for a checkpoint of the moved pages. That alone broke the p99 after the change.
5. **Steal time.** The busiest host lost 2 cores in second -4 of A, which made the p99 before unsteady, and 2 to 4 cores before B, which overloaded it.

## The rehearsal before it

12 shard hosts, six of them with 2 cores, at commit 01518b52. Those six use 1.0 to 1.2 cores before any change, so a rehearsal needs larger ones. The busiest host lost 1 to 3 cores.

| One run each | Time, s | Limit, s | Write p99 before, during, ms | Note |
|---|--:|--:|--:|---|
| A | 62 | 8.7 | 58, 1,311 | The 17 capture triggers each stopped writers for 11 to 48 ms. With the neighbours' index builds, seconds 8 to 17 were slow; seconds 40 to 52 coincide with steal time. |
| B | 188 | 42 | 63, 2,654 | A saturated 2-core host refused 7,922 writes with `53300`. I did not find whether isolation contributed. |
| B at db3fff21, same hosts | 241 | 42 | No report | Its busiest host lost 3.7 cores and was overloaded before the change, so the quiet shards had fewer writes. They finished after 64 to 149 s, against 101 to 178. |

In change A, a target's `CREATE INDEX CONCURRENTLY` waits for the incoming partition's COPY, whose transaction can last 60 s, and holds a worker meanwhile.
