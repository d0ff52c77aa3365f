# Where the time goes with placement by steal time

**Questions.** [The last profile](scheduled-profile.md) ended with a target that had lost its processors, and with quiet shards whose hosts were idle for a quarter of the time. Does the plan now avoid such
a target? Do the quiet shards finish within twice the limit, and within the table's latency budget? Only 120 machines under 60,000 writes/s show the tail and the budget together.

**Machines.** As in the last profile, but other instances, with far more steal time. Before the run I replaced two: the busiest shard's host, which lost 68% of its processor time, and a load host with 48%. During the change
the busiest host lost 19%, and the load hosts 24 to 45%. **This is one run of change B,** with a cooldown of 120 s, at `db101483`. It did not alternate with the last profile's, whose figures are in parentheses. I did not run change A:
the p99 before the change already excluded a valid run on these hosts.

**The run is not valid, and slower than the last. It had no violation** in 626.4 million rows. Each phase has the seconds until half, 90% and all of the shards had finished.

| | B: rewrite |
|---|--:|
| **Time, s** | **328** (181) |
| Limit, s: half, 90% and all of 112 hosts | 55, 66, 86 (50, 67, 72) |
| Time over the median host's limit | 6.0 (3.6) |
| Submitted, s | 5.8 |
| Begin | 7.8, 10, 14.5 |
| Built and verified | 134, 166, 254 (118, 152, 174) |
| Today's partition: copied, indexed, caught up, READY | 49, 66, 83, 100 (READY at 76) |
| Votes | Six, from 254 to 326 |
| Swap | 325.9, 327.0, 327.6 |
| Cleanup | 390, 430, 487 |
| Moves: planned, added | 51, 85 |
| Write p50, p99 before, ms | 23, 82 (14.5, 29) |
| During | 257, **36,438** (23, 377) |
| After | 25, **7,569** (24, 762) |
| Longest write, ms | 53,215 |
| **A 2-core host until the 90%, % of its processors** | |
| The change's backends | 22 (20) |
| Agent and WAL replay | 22 (20) |
| Sending: tunnel, WAL senders and receivers | 15 (14) |
| Clients, kernel and the rest | 14 (14) |
| Idle; stolen | 14; 13 (25; 7) |
| Disk busy, % | 24 (17) |
| **Its shard in that period, % of the time** | |
| In a statement: running, runnable or frozen | 60 (38) |
| A statement waits for the agent, or none runs | 18 (33) |
| Disk, lock or standby | 7 (5) |
| Waiting for Begin | 4 (3) |
| Finished, waiting for others | 10 (21) |

The limit is PostgreSQL's own time for B on the 2-core hosts, after the run, when the added moves had left them with unequal numbers of partitions.

**The plan avoided the slow target.** Of the three spare large hosts it chose the one that lost 6%; another lost over half.

## What stands in the way

1. **The hosts are busy.** While they built, the typical one was idle for 2 to 4% of the time, and the median shard took 2.4 times the limit. The clients' traffic takes a quarter of such a host before the change, and the limit has none.
   The backends get less time than the agent, replication and the tunnel together ([details](quiet-hosts.md)). Twice the limit requires less work per row, not another schedule.
2. **The tail took 88 s, because of hosts that lost 25 to 55% of their time.** Shard 116 was last: eight triples had already lost builds, which was the maximum. Shard 8 lost ten builds, but then served their reads alone, one at a time, for 100 s.
   Slow shards 49 and 93 were chosen as targets, because their triples looked healthy. All three [are changed](move-scheduler.md#slow-primaries), and only simulated since.
3. **Five of six handoffs failed,** which cost 72 s and stopped the busiest shard's writers each time. The 25 sources now [close their gates in order](handoff-order.md); that has not run at this size.
4. **One switchover stalled the whole table.** Shard 3, with 570 writes/s on two cores, counted as slow at second 138 and handed over to a host that was saturated too. There its outgoing moves started again, the promotion's checkpoint ran, and
   the server reached its connection limit. Its clients got almost no processor time for about 50 s. The benchmark's 6,000 connections all came to wait for that shard, so every write was 25 to 36 s late until after the commit. The gateways'
   [connection attempts](connection-bursts.md) reproduce that on a triple, and are now limited.
5. **25 hosts suspended their bulk work, 42 times,** although that now requires writes of 200 ms.
