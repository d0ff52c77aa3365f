# The targets of release 0.3, and their results

Each row has the latest measurement. **Most were made before the last commits, and were not repeated.** "At" names the measured commit. Where the journal did not record that,
"recorded in" names the commit that added the figure. A list has one figure per run. The previous release is `db3fff21`. Features without a figure are in the [changelog](../CHANGELOG.md).

## Scheduling across the cluster

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| Reference run B: valid, within twice the limit | 157 and 131 s against a limit of 46, with a write p99 of 2,048 and 121 ms, at `7e6fdd20` and `8661d79e` ([profile](final-profile.md)). No violation. | Missed: 2.8 times at best, and not valid | The median shard takes 2.3 times the limit on a host that is 14% idle. The handoff and each checkpoint of the busiest shard exceed the latency budget; see [the profile](final-profile.md#what-stands-in-the-way). |
| Reference run A: valid in 30 s, also with `--relocate always` | 72 and 47 s against a limit of 8.3 to 8.8, with a write p99 of 1,393 and 159 ms; with `--relocate always` and less steal time, 33 s and 45 ms ([profile](final-profile.md)) | Missed | Today's partition moves, which costs a rewrite: its target was ready at second 42. The latency is exceeded as in B. |
| From 90% of the shards to the last: a quarter of the time | B: 15 of 157 s, and 6.5 of 131. A: 36 of 72 s, and 8 of 47. | Met, except in the first run of A | There, today's partition was last, on a source that had fallen behind its clients. |
| One disk at 15 MiB/s: 1.5 times the undisturbed time | 1.34 times on 120 shards, together with a starved host, one run each ([faults](final-profile.md#faults)) | Met | |
| The large run: 150,000 rows/s until READY | Rewrite 160,500, move 147,700, one run each, at `4e1d0d1a` ([method](large-run.md)) | Rewrite met, move missed | The move spent 103 s copying, 152 s on indexes and 103 s on the rest, on a disk that both nodes shared and saturated. |
| The large run: CPU time and disk bytes per row within 1.3 times those at 2 GB | 23 µs at both sizes; 3.0 against 1.0 kB; the same runs | CPU time met, disk bytes missed | The bytes were not attributed. Only a partition's first 60 s [use `COPY FREEZE`](one-pipeline.md#what-a-crash-loses); later rows write 580 instead of 384 bytes. |
| Four rows with 1,000 updates/s beside a build of minutes: p99 under 100 ms | At 20 GB, 3.2 s beside a move and 71 s beside a local rewrite; the same runs, before the scheduler. Beside a cached rewrite of 59 s, 52 ms, and 367 ms just after it; one run at `42aa3f2b` ([method](../docs/benchmarks.md#concurrent-changes-and-hot-rows)). | Missed at 20 GB, which was not repeated | A local index build holds a snapshot, which prevents pruning. The move's slow writes coincide with the saturated disk. |
| The in-place swap at 3,333 partitions per shard: 1 s | 1.14 s on a loaded machine, recorded in `1edde2ae`; earlier 1.10, 1.14 and 1.23 s ([method](fixed-costs.md#the-in-place-swap)) | Missed | PostgreSQL's statements under the lock: `ADD COLUMN` 0.44 to 0.61 s, attaching the indexes 0.25 to 0.36, renaming them 0.20 to 0.29 |
| The simulator at 120 shards of 333 GB, with a slow host and a midnight: 1.5 times an even division | Rewrite 1.26, 1.25, 1.22; in place 3.62, 2.82, 3.23; recorded in `42a87938` ([method](move-scheduler.md#the-estimate)) | Rewrite met, in place missed | Reading a partition for a move costs the slow source more than its index build: 0.3 against 0.2 copied rows. |
| One pipeline, with less source | 1,194 lines added and 808 removed in `85ea1080`, and 69 more removed later ([count](one-pipeline.md#the-source-grew)) | Missed | The two builds shared only about 150 lines. |
| Smaller fixed costs before the first shard begins | Submitted after 2.8 to 5.8 s in the runs above, against 4.3 and 5.3 at `db3fff21` | No gain shown for B | A copy's Begin still takes 17 s at 1,000 partitions per shard, because [`ATTACH PARTITION` is quadratic](fixed-costs.md#what-stands-in-the-way). |
| Three runs of each change, two of them valid, one with a cooldown of 600 s; a control run; a comparison with `94a0c09` | Three of each; one B had faults, and one A `--relocate always`; none valid. A with 600 s; a control of four minutes. | Missed; no comparison with `94a0c09` | |

## Bulk work near the limit

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| A rewrite twice as fast as pg_repack, at 50 and 3,000 writes/s | 1.27 and 0.94 times, at `7e6fdd20`; `db3fff21` had 1.16 and 0.74 ([runs](final-measurements.md#the-rewrite-and-change-a)) | Missed | Three copies write to one disk, whose throughput [falls from 1,000 to 200-400 MB/s](write-stalls.md#what-the-samples-show) after 2 to 4 GB. The backends also do an [estimated](agent-cost.md#what-stands-in-the-way) twice the work of a plain copy. |
| Over ten such runs, a median write p99 of 50 ms and no write over 250 ms | Six runs: p99 338, 28, 79 ms at 50 writes/s, and 1,024, 70, 1,171 at 3,000. Three had a write over 250 ms, the longest 1.24 s. **At 3,000 writes/s `db3fff21` was better:** 36, 29, 87 ms. | Missed | These runs were not profiled. Earlier stalls began when that disk slowed down, and [continued at the throttle's minimum](write-stalls.md#what-the-samples-show). |
| The median quiet shard of the reference run: 1.6 times the limit | B: 2.3. A: 2.4, including 4 s until the submission, at `8661d79e` ([profile](final-profile.md)) | Missed | Of two cores, the change's backends get 0.45; replication and the tunnel take 0.39, the agent 0.28 and steal time 0.16. |
| 300 GiB/hour per 8-core host, beyond memory | 200, with one replica, at `4e1d0d1a` ([method](large-run.md)). Three replicas were not measured. | Missed | One partition's phases run in sequence: 120 s of copying, 134 s of indexes and 76 s for the rest. |
| Change A: 1.2 times as long as `SCRIPT_8` | 1.72 times: 2.8, 3.0, 2.8 s against 1.4, 1.8, 1.6, at `7e6fdd20`; `db3fff21` had 2.16 ([runs](final-measurements.md#the-rewrite-and-change-a)) | Missed | It takes 1.2 s longer, which includes planning, validation and the commit; the script has none of these. That time was not divided further. |
| Another table's write p99 beside 20 concurrent rewrites: 100 ms | Inserts 87, 93, 54 ms and updates 95, 70, 69, at `76fd2e27` ([runs](final-measurements.md#twenty-concurrent-rewrites)) | Met, but no gain: `db3fff21`'s inserts had 54, 41, 47 ms in the same runs | |
| A crash loses about a minute of work at 20 GB; a bounded replay | A stream commits after 60 s, and `max_wal_size` is limited to [two minutes of replay](write-stalls.md#the-checkpoint-after-a-move). No recovery was timed. | Not measured | An index build and a verification pass are repeated as a whole; the indexes of 20 GB took 134 s. |

## The busiest shard

Unless a row names another, the source is [three alternating runs on separate machines](write-path-saturation.md#result), recorded in `0e66a0ac` to `59de0274`.

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| The highest rate with p99 under 100 ms: twice the release's, and 150,000 writes/s | 175, 175, 165 thousand against 110, 120, 110, for the cluster; one shard gets 93% | 150,000 met, twice missed | Backends take 19 to 21 µs per write, with a flat profile. Further batches wait for the relation extension lock. |
| The busiest host's CPU time at 60,000 writes/s: 60% | 66%: 3.71, 3.28, 3.52 cores against 5.35 | Missed | Backends take 1.4 cores, the agent and the tunnel 0.5 each, and replication 0.45. |
| Write p99 at that rate without two cores: 50 ms | 76, 80 ms against 64, 61 | Missed | Not established: the load generators also paused in that step. |
| The same through checkpoints | 32, 39, 32 ms on a small table. At full size, each checkpoint delayed writes by 0.8 to 2.2 s, at `8661d79e`. | Missed at full size | Page images of the random primary key, which the network carries at 120 to 150 MB/s to each standby; see [the profile](final-profile.md#what-stands-in-the-way). |
| The longest write at a handoff or swap: 100 ms | The gate alone was closed for 127 ms until the decision, and the target swapped in another 54 ([six shards](busy-shard-builds.md)). [At full size](final-profile.md) it was closed for 96 to 541 ms. | Missed | The last replay round took 95 of the 127 ms. It has [about ten round trips and flushes](short-handoff.md#what-stands-in-the-way). |
| A gateway's CPU time per write: 35 µs | 70, 63, 63 µs at 10,000 writes/s; 45 to 49 at 29,000 | Missed | [System calls](gateway-cpu-time.md#the-gateway) are 36%, and no function has 4%. |
| Three times the point reads per CPU-second | 7,950, 9,320, 8,310 against 1,890, 2,160, 1,950 | Met | |
| Half the CPU time for an ORM's transaction | 0.80 of `31357960`'s, recorded in `bfcb96e8` ([method](plain-transactions.md#results)). The later [receipt](commit-receipts.md#cost) adds about 6%. | Missed | 17 socket writes of 19 µs each are three quarters of the target. |
| A third for an insert with a trigger | 0.18; the same runs | Met | |
| 1, 8 and 64 closed-loop clients: no worse | Medians of 216, 1,684 and 11,018 writes/s against 224, 1,629 and 10,753 | Met, within the noise | |
| Write p99 at 60,000 writes/s without a change: no worse | 25, 22, 25 ms against 46, 28, 31. Just after the closed-loop steps, 49, 51 against 26, 18. | Met in the steady state | The cause of the second result is unknown. |

## Slow hosts, full disks and zones

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| A slow disk: bulk work stops in 2 s, and a handover follows in 10 s | At full size, about 2 s and 6 s more, at `8661d79e` ([faults](final-profile.md#faults)) | Met in one run, counted from the submission | Its shard's writes still took up to 6 s. |
| A primary with 0.2 cores: the same | At full size the new primary served after 8.9 s; the longest write of that run took 13 s ([faults](final-profile.md#faults)) | The handover is met; the suspension was not observed | The node stopped answering first. |
| A failover if only the gateways cannot reach a primary | The reproducer of [core4-4](bugs/core4-4-primary-without-gateways.md) is listed as fixed. | Met; not timed | |
| A full disk: free WAL, then wait | A checkpoint round removed 29 segments in about a second, and the rewrite committed (`ChangeResourceFaultTest`, [method](full-disk.md#freeing-the-wal)) | Met | |
| The loss of a zone at 60,000 writes/s: 6 s of slow writes, the longest 4 s | 14 s and 6.8 s at full size, at `7e6fdd20`, against 15 and 11.7 ([faults](final-profile.md#faults)) | Missed | The busiest shard served after 4.8 s, and its backlog took 9 s to drain. |
| No `40003` while the gateway lives | None in that loss of a zone, against 5,967 | Met | |
| `HOST@ZONE`; a returning zone does not overload the others | Zones are [built](../docs/deployment.md). [Nothing limits the catch-up](zone-failover.md#what-remains). | Placement met, catch-up missed | Not built |
| The three failures of `FailuresAtScaleTest` on separate machines, at full load | Only [on one machine](local-scale.md) | Not measured | |

## Several tables, revert and repack

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| Several tables in one decision, under load and faults | 13 groups with kills and pauses; 9,839 transactions, none lost and none with mixed schemas, recorded in `1e3bf64e` ([trial](several-tables.md#an-independent-trial)) | Met | |
| A revert in seconds at any size | With 4.8 million rows and 3,000 writes/s: 3.0, 2.7, 2.8 s for a conversion, and 2.3 s for a column and an index, at `76fd2e27` ([method](../docs/benchmarks.md#repack-retention-and-revert)) | Met at that size; no other was timed | |
| The reference run's changes are revertible under load | Both are reverted by [inverse DDL](revert.md#inverse-ddl), which retains no tables. | Not measured at full size | |
| The cost of a retention for writers is recorded | At 3,000 writes/s, p99 rises from 7-8 to 11-12 ms with old tables, and not at all with inverse DDL, at `76fd2e27`. With old tables, 9 to 20 µs more per row in the writer's backend, 20 to 26 in the replay, and three times the WAL, recorded in `e5e1f490` ([method](retained-tables.md#cost)) | Met | One backend replays a partition. Its CPU time allows 40,000 to 50,000 writes/s, and the busiest partition has 54,000. |
| A repack under load and faults | 6 repacks committed under 35 faults with no violation, recorded in `566e062f` ([method](repack.md#under-faults)). 4.8 million rows on three shards took 13.8, 12.0, 11.9 s at a write p99 of 44, 52, 73 ms, at `76fd2e27`. | Met | |
| An independent test with faults at every phase | 18 crashes, and two audits of 61,746 statements, with no violation, after two findings were fixed or refused ([check](promise-check-0.3-operations.md)) | Met | |

## Backup and restore

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| A shard's backup at 250 MB/s | 249, 257, 252 MB/s, at `76fd2e27` ([method](../docs/benchmarks.md#backup-and-restore)) | At the target, without a margin | |
| A restore of its three copies at 250 MB/s each | 119, 146, 150 MB/s; the same runs | Missed | Staging takes 12 of the 15 to 19 s, and its three copies [share one disk](final-measurements.md#the-restore) there. |
| A time that does not grow with the shard count, on separate machines | None | Not measured | |
| Restorable points do not break the main job's write p99 | 12.4, 11.1, 11.7 ms against 12.7, 10.6, 12.0, on three shards at 10,000 writes/s, at `f49720e2` | Met at a sixth of the rate; not measured at full size | |
| Ten restored points equal the clients' record | `PointInTimeRestoreTest.tenPointsEqualTheRecord` | Met | |

## The daily routine

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| A simulated week ends with the right partitions and every acknowledged row | `PolicyWeekTest`: 33 archived ranges, and all 2,819 acknowledged inserts, recorded in `2b5f3a28` ([evidence](partition-policy.md#evidence)) | Met | |
| No statement is delayed by a drop for over 1 s | At most 0.57 s, against 8.48 before, recorded in `66bfe873` ([method](drop-vote.md#measurements)); 0.33 s beside 22 archived drops. One run each. The week's test checks no delay; an [audit](promise-check-0.3-operations.md#promises) had at most 0.31 s before its faults. | Met without faults | |
| The dashboard in a browser at 120 shards and 2,000 partitions | One run with Chromium; a median of 238 ms for the change's data, recorded in `2920947f` ([method](dashboard-answers.md#one-run-at-120-shards)) | Met | A gateway cannot see its clients' queues: the page had a p99 of 391 ms, and the clients 5,407. |

## Faults and wrong answers

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| Every row of wrong answers and leaks ends as PostgreSQL's answer or a refusal | Of 20 rows, 10 are gone, 5 narrower and 5 unchanged, recorded in `832ba532` ([journal](wrong-answers.md)). The [known issues](../docs/known-issues.md) have the current list. | Missed | [Each row's obstacle](wrong-answers.md#what-remains) |
| The DDL of shared objects is recorded in the metadata, and replaces the repair | Not built | Missed | The objects that 0.2.0 created need the repair in any case. |
| One analysis of what a routine can reach | Three share `RoutineGraph`; `RoutineEffects` is separate ([journal](wrong-answers.md#one-routine-graph)). | Missed | The graph takes 2.9 ms and that lookup 0.24, in every transaction that calls a routine. |
| Fewer lines of DDL handling, routine analyses and catalog emulation | 10,152 against 9,033; the same journal | Missed | The vote before a drop and the migrations of several tables added 653. The emulation had almost no untested code to remove. |

## Idle cost, CI, the demo and the release

| Target | Latest result | Verdict | What stands in the way |
|---|---|---|---|
| An idle cluster of 120 shards: 4 cores | 4.7, 5.1, 4.7 cores for the whole machine, at `42aa3f2b` ([method](final-measurements.md#hot-rows-the-demo-and-the-idle-cost)). The cluster's threads alone had 3.7 and 3.3 against 6.2, recorded in `c37d46c4` ([method](idle-cost.md)). | Missed | The last run was not profiled. In the earlier one, 120 agents took 2.0 to 2.4 cores. |
| `bin/test` in 25 minutes on 32 cores | 37 minutes at `b79d2996`, on an otherwise idle machine ([journal](test-run-time.md)) | Missed | The tests need an estimated 55,000 CPU-seconds, or 29 minutes of 32 cores, with a flat profile. |
| The demo in 120 s from a fresh clone | 202 s without the build, one run, at `42aa3f2b` ([journal](final-measurements.md#hot-rows-the-demo-and-the-idle-cost)) | Missed | The change begins after 126 s. [Earlier](local-scale.md#the-demo), starting 360 servers and their agents took 106 s. |
| Its write p99 under 100 ms, and no write over 1 s | 2.0 and 4.0 s; the same run | Missed | 120 cold agents begin and commit at once on 32 cores. |
| It works on 2 cores | A demo of 6 shards started in 115 s on two busy cores ([journal](local-scale.md#the-control-nodes-starved)). | Only its start is recorded | |
| An independent promise check under load | No lost or repeated write and no wrong answer in seven runs, at `7e6fdd20` and `ca39d8e0`; P4 failed five times ([check](promise-check-0.3.md)). No run was at peak load. | Missed for P4 | A command that lacks processor time spends a timeout of 5 s on loading its own classes. |
| An upgrade from `db3fff21` with a copy, a move and a pending drop; earlier backups restore | Passed from that release and three earlier ones, which had fewer of these operations ([runs](rolling-upgrade.md#release-030)) | Met | |
| The archive and a clone run the demo | Both, with three shards, at `f725b665`; the same journal | Met | |
