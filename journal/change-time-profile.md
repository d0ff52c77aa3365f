# Where the time of a change goes

Commit `1a751d6e`, PostgreSQL 15. **All 120 shards, with three copies each, shared one virtual machine** (32 AMD EPYC cores,
125 GB, one disk) with five metadata replicas and the clients; no larger size was available. The table had 2,000 partitions
and 16 million rows, under 3,000 writes/s.

**The rewrite took 4.4 to 5.9 times the limit, and writes waited for up to 44 s.** The processors were saturated. All five runs
committed with no violation and no failed operation, but none is [valid](../docs/benchmarks.md#the-reference-run) as a benchmark.

Runs 1, 2 and 5 used the defaults. In runs 3 and 4 the metadata, coordinators, gateways and clients had priority (nice -15).
Each phase has the seconds from the start of the submission until half, 90% and all of the shards had finished.

| | 1: rewrite | 2: rewrite | 5: rewrite | 3: rewrite, priority | 4: in place, priority |
|---|--:|--:|--:|--:|--:|
| **Time, s** | **67.9** | **54.0** | **68.7** | **72.0** | **18.8** |
| Limit, s | 12.2 | 12.2 | 12.2 | 12.2 | 2.3 |
| Time over limit | 5.6 | 4.4 | 5.6 | 5.9 | 8.3 |
| Coordinator kills, of 2 planned | 1 | 1 | 1 | 2 | 2 |
| Planned and submitted, s | 6.3 | 3.0 | 3.9 | 4.4 | 4.7 |
| All intents recorded, s | 6.6 | 3.1 | 4.0 | 4.5 | 4.8 |
| Begin | 13, 15, 57 | 12, 14, 18 | 12, 13, 52 | 16, 18, 19 | 5.5, 6.0, 6.3 |
| Rows copied | Not measured | 41, 43, 50 | 45, 48, 63 | 56, 59, 64 | No copy |
| Indexes built | Not measured | 42, 44, 51 | 46, 48, 64 | 58, 59, 65 | 14, 14, 15 |
| Caught up and verified | 49, 52, 60 | 43, 44, 51 | 47, 48, 64 | 58, 60, 65 | 14, 14, 15 |
| Vote | 64.7, 64.9, 65.2 | 52.2, 52.4, 52.5 | 65.4, 65.9, 66.5 | 67.4, 68.4, 69.8 | 15.2, 15.3, 15.4 |
| Swap | 66.3, 66.8, 67.3 | 53.2, 53.5, 53.6 | 67.6, 68.2, 68.4 | 70.7, 71.1, 71.7 | 17.6, 18.0, 18.7 |
| Cleanup; COMMITTED does not wait for it | 72, 72, 73 | 60, 60, 60 | 77, 77, 78 | 77, 77, 77 | 18.0, 18.3, 18.8 |
| Write p50, p99 before, ms | 5.3, 25 | 3.6, 18 | 4.4, 21 | 4.9, 34 | 4.1, 28 |
| Write p50, p99 during, **s** | 32, 44 | 28, 36 | 38, 44 | 28, 41 | 0.28, 2.5 |
| **Shards' time until 90% were verified, %** | | | | | |
| Running in PostgreSQL | 3 | 3 | 4 | 4 | 2 |
| Waiting for a processor | 18 | 23 | 26 | 32 | 15 |
| Disk, including the WAL write lock | 22 | 35 | 19 | 12 | 2 |
| Waiting for a standby | 9 | 12 | 8 | 6 | 0 |
| Waiting for other locks | 1 | 1 | 1 | 1 | 0 |
| In the agent, between statements | 24 | 14 | 25 | 34 | 39 |
| Waiting for Begin | 16 | 9 | 15 | 8 | 36 |
| Finished, waiting for other shards | 8 | 4 | 4 | 3 | 6 |
| **The machine in that period** | | | | | |
| Processors busy, % | 99 | 98 | 98 | 99 | 94 |
| Of that: computing, sending, disk, % | 88, 4, 8 | 82, 3, 15 | 84, 4, 12 | 87, 4, 10 | 92, 4, 4 |
| Of that: the change's backends, agents, replay, % | 34, 41, 9 | 38, 34, 11 | 37, 34, 9 | 30, 34, 8 | 25, 39, 4 |
| Disk busy, % | 54 | 56 | 65 | 66 | 65 |
| Disk writes, loopback traffic, GB | 17, 9.4 | 18, 9.6 | 18, 9.3 | 20, 9.9 | 3.1, 1.6 |

A sixth run, a rewrite with the defaults at 200 writes/s, committed after about 56 s and one kill; its metadata reads timed out too.
It was stopped during its final check, so it is unchecked and has no other figures.

## The limit

The limit is the time of the bare work on the same servers, measured once for each change, without clients. Forty primaries at
a time ran `CREATE TABLE AS` and both `CREATE INDEX` for each partition, or only the new index for the change in place, until
both standbys had replayed them. There was no capture, verification, `ANALYZE` or protocol.

The bare rewrite wrote 17.1 GB in 12.2 s, with the disk 88% busy. That is faster than `fio`'s 0.90 and 0.95 GB/s, so we took it
as the disk's bandwidth. Its 165 s of CPU time would need 5.2 s on 32 cores. The bare index took 2.3 s, 1.3 GB and 37 s of CPU time.

## Why the last shards were last

- **Runs 1 and 5: waiting for the metadata.** One and five shards could not validate Begin (`no metadata quorum answered`), and
  applied it only after second 50. In each default run the coordinator lost its lease without a kill, and
  no takeover succeeded until second 44 to 53. Shards logged 520 to 775 failed lease renewals in each default run, and one in
  run 3, so the cause is the metadata's share of the processors. The kill during the vote did not occur in the default runs.
- **Runs 2 and 3: more work.** Shard 0 takes 90% of the writes, and had 234,000 and 255,000 rows against a median of 136,000.
  It finished 5 to 7 s after the 90%. In run 2 the next were shards 1 and 2, whose nodes hold its standbys.
- **Run 4** has no tail that the samples resolve.

## What stands in the way of twice the limit

- **CPU time.** Twice the limit is 780 s of CPU time, and the rewrites used 1,650 to 2,250 s. The change's backends ran for 510 to
  560 s, and the agents about as long. The cluster uses 11 cores without clients or a change.
- **Fixed costs.** Half of the shards had not begun to copy after 12 to 16 s, which is already the limit. The vote and the swap take 3 to 7 s.
- **The throttle does not protect a shared machine.** Each of the 120 nodes schedules as if it had its own processors, and the
  backends spent 87 to 90% of their runnable time in the run queue. Priority for the metadata did not shorten the writes, so lost
  leases are not their only cause. We infer that shard 0's processes get too small a share; that was not tested.

## What this does not show

Separate machines do not compete for processors or a disk, but have network delay and differ in speed; [benchmarks.md](full-scale-runs.md#120-shards-without-moves)
has such runs. A partition here has 8,000 rows and is cached, so fixed costs dominate and the streamed copy is not used on the quiet shards.
Nothing here predicts 40 TB or 60,000 writes/s. The agent's time between statements is not divided into running and waiting.

## Method

```sh
fio --name=w --rw=write --bs=1M --size=1G --numjobs=8 --direct=1 --end_fsync=1 --refill_buffers --group_reporting
export LOCKSTEP_CLUSTER=$PWD/cluster
lockstep cluster up --shards 120
lockstep bench --json --change B --partitions 2000 --rows 8000 --rate 3000 --connections 256 \
  --warmup 24 --kills 1 --kill-during-vote    # --change A in place
```

The runs used one cluster, with `DROP TABLE` between them. Every server ran `CHECKPOINT` at the start of each warm-up. Priority
was set in `/proc/PID/autogroup`. Write latency counts from the scheduled start, so it includes the clients' queue.

| Figure | Source |
|---|---|
| Begin, vote, swap, cleanup | `applied … in N ms` in the nodes' logs |
| Copied, built, verified | The `partitions` table of the change on each primary, about once a second. A shard's partitions overlap, so these phases end together. Run 1 has the last sample with a bulk statement instead, and run 4 the dashboard's `api/changes/ID`, which a takeover delayed. |
| Shards' time | `pg_stat_activity` of each primary, about once a second. A sample is divided among the change's active backends, by wait event and process state; a wait includes the run queue after it. Runnable time is divided by `/proc/PID/schedstat`. |
| The machine | `/proc/stat`, `/proc/diskstats`, `/proc/net/dev` and `perf record -a -F 19 -g --kernel-callchains`. A stack with socket, TCP or OpenSSL frames is sending, and one with ext4 or block frames is disk. Java's TLS counts as computing. |

The sampler used 0.07 to 0.11 cores. Its queries took under 3% of the CPU time; the cost of its dashboard request, once a second, was not separated.
