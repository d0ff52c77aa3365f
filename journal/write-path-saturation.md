# Why the busiest host saturated with idle cores

**Question.** On separate machines one 8-core primary fell behind at 110,000 writes/s with two cores idle. One machine does not
show this. In which queue does a write wait at saturation?

**Setup.** Three 8-core shard hosts, a metadata host, and six 8-core load hosts with a gateway and 1,000 connections each. All are virtual
AMD EPYC machines on a tunneled network with a round trip of 2 ms; the tunnel uses their cores. PostgreSQL 15, TLS, fsync, three copies. The
traffic is the benchmark's, on 51 partitions of 10,000 rows. **Rates are the cluster's; shard 0 gets 93%.** Both builds had added counters, and the
load generator stepped through rates and closed-loop client counts. A step lasted 4 to 12 s unless stated, of which the first 2 are
omitted, so the highest rates say nothing about a table that exceeds memory. Every run checked all answers and stored rows, and found no violation.

## One write through every queue

Means in ms, from one run per column.

| | db3fff21, 60,000/s | db3fff21, saturated | Now, 60,000/s | Now, saturated |
|---|--:|--:|--:|--:|
| Writes/s on shard 0 | 55,600 | 106,400 | 55,600 | 160,000 |
| Waiting for a client connection | 0.1 | grows | 0.1 | grows |
| Gateway, network and link flush (the remainder) | 3 | 2 | 4 | 4 |
| **The agent's queue, insert** | 0.8 | **30.8** | 1.6 | 5.6 |
| The same for an update, including the wait for its row | 1.6 | 24.6 | 2.4 | 9.3 |
| Executing the batch | 2.5 | 10.6 | 3.5 | 14.8 |
| Commit and standby | 5.0 | 7.9 | 3.2 | 5.9 |
| Batches/s; writes in each | 826; 67 | 416; **256** | 318; 175 | 357; 448 |
| Running batches, of 8 | 6.2 | **7.8** | 2.2 | 7.5 |
| Backends that wait for a standby | 2.3 | 2.2 | 0.8 | 1.6 |
| For the WAL write lock; for the extension lock | 0.5; under 0.2 | 0.4; 0.6 | under 0.1 | 0.3; 0.7 |
| A point read, at the client | 3.7 | 6.6 | 6, in another run | 7.8 |
| Busy cores | 5.4 | 6.2 | 3.3 | 6.2 |

**The limit was 8 batches of 256 writes in 18.7 ms.** A batch holds its connection while it commits, so backends used only 3.2 cores. At
60,000/s, six of them were already taken, because 64 queued writes started a batch: any delay then filled all eight.

Wrong guesses: updates of the hottest key waited less than inserts, because they return to the head of the queue. Point reads held
under 20 of the 6,000 client connections. The tunnel's one thread used 0.7 cores at most.

## Each change by itself

One run each, so differences under 10% are not established.

| Highest throughput of shard 0 | Writes/s |
|---|--:|
| db3fff21 | 107,000 |
| Batched reads and the new schedule, 256 writes per batch | 131,000 |
| That with 16 concurrent batches | 140,000 |
| **512 writes per batch instead (chosen)** | 143,000 to 160,000 |
| 1,024 | 148,000 |
| 512 and 12 batches, while background processes took 0.45 cores | 125,000, with 2.4 backends waiting for the extension lock |
| 512 and COPY for merged inserts | 166,000 |

| At 60,000 writes/s | Busy cores | p99, ms |
|---|--:|--:|
| db3fff21 | 5.4 | 23, 27 |
| Batched reads, with a batch every 1 ms or 64 writes | 5.2 | |
| A batch every 3 ms | 3.6 to 4.0 | 19 to 23 |
| **Also link flushes every 2 ms instead of 1 (chosen)** | 3.2 to 3.5 | 19 to 21 |
| A batch every 4 ms; every 5 ms, with flushes every 1 ms | 3.0, 3.2; 3.2 | 23, 75; 26 |
| COPY for merged inserts | 3.2 against 3.3 | |
| No cross-shard reads at all | 3.4, with up to 0.2 cores less in backends | 20 |

Reads gain almost nothing until they are spaced too: at 1 ms a batch had 1.6 of them. COPY saves 0.15 cores of backend time, and would need checks of each
parameter's type and of identity columns, so it was not kept. The last row bounds the gain of cross-shard reads without sessions, which were not built.

## Which requests may wait

A fixed interval halves the throughput of a few closed-loop clients. The agent cannot recognize those: 1,000 open-loop writes/s and three
closed-loop clients have the same concurrency. A gateway can, by the time since the client's last reply. It marks a request as deferrable
after 6 ms, twice the interval. The queue keeps the old schedule while the other requests are an eighth of its load. A controller that probes
the effect of the interval on throughput was rejected on paper: it has to slow closed-loop clients in order to detect them.

Reads use the session pool, so they need no further connections and never queue behind a commit. A batch reports only rows. Every error
comes from a repetition in a session, so errors and lock waits are unchanged.

## Result

Three alternating runs of each build on the same hosts.

| | db3fff21 | Now | Target |
|---|--:|--:|---|
| Highest step with p99 under 100 ms, thousand writes/s | 110, 120, 110 | 175, 175, 165 | 150 met; twice missed |
| Busy cores at 60,000/s, for 20 s | 5.35, 5.35, 5.36 | 3.71, 3.28, 3.52 | 66%; 60% missed |
| p50 there, ms | 11.0, 10.8, 11.2 | 12.6, 11.2, 12.5 | |
| p99 there | 46, 28, 31 | 25, 22, 25 | Met |
| p99 at 60,000/s, 6 s after the closed-loop steps; two runs | 26, 18 | 49, 51 | Worse; cause unknown |
| p99 during `CHECKPOINT` | 43, 46, 40 | 32, 39, 32 | Met |
| p99 beside two busy loops at nice -20; two runs | 64, 61 | 76, 80 | Missed |
| Writes/s of 1 closed-loop client | 224, 208, 231 | 208, 216, 219 | Within the noise |
| Of 8 | 1,629, 1,644, 1,601 | 1,675, 1,714, 1,684 | Met |
| Of 64 | 10,175, 10,753, 11,012 | 10,445, 11,018, 11,673 | Met |
| Busy cores at 1,000 writes/s | 1.42, 1.73, 1.51 | 1.13, 1.02, 1.27 | Met |
| p99 there, ms | 6.8, 6.3, 6.9 | 8.3, 8.2, 8.7 | The cost of the interval |
| Point reads/s of 1 client | 500, 519, 474 | 415, 496, 524 | |
| Of 64 | 12,548, 14,144, 13,291 | 21,552, 23,395, 21,118 | |
| Those per busy core of the host | 1,890, 2,160, 1,950 | 7,950, 9,320, 8,310 | Three times met |
| A gateway at 10,000 writes/s, µs per write | 76, 72, 77 | 70, 63, 63 | 35 missed |

In the step with busy loops, the load generators of both builds sent 0.7 to 1 ms late on average instead of 0.1, so its p99 includes a pause of theirs. The agent's
mean waits were unchanged. Real-time busy loops stopped the whole host for seconds, with either build, and were discarded as a method.

Closed-loop clients on one shared machine, where a commit takes 1 ms; one noisy run per build, with two steps of 64 clients:

| Clients | Writes/s, db3fff21 | Now | Point reads/s, db3fff21 | Now |
|--:|--:|--:|--:|--:|
| 1 | 545 | 651 | 2,100 | 2,900 |
| 8 | 2,800 | 3,900 | 19,000 | 20,300 |
| 64 | 18,800, 11,500 | 18,000, 19,600 | 24,700, 32,800 | 37,300, 30,900 |

At 60,000 writes/s, a rewrite with a move committed in 25 s, and a shard node was then killed. No answer was wrong and no write was lost. The worst step of the change had a p99 of 153 ms.

## What stands in the way

- **The rate.** At 175,000/s the host uses 5.3 to 6.2 cores, so all eight would give at most 230,000 to 260,000. Backends take 19 to 21 µs per write, with a flat
  profile. Beyond that rate the 6,000 client connections are all in use, and further batches wait for the relation extension lock.
- **The host's CPU.** Of 3.5 cores, backends take 1.4, the agent and the tunnel 0.5 each, replication 0.45, and the kernel's workers most of the rest. The
  standbys of two quiet shards flush as often as the busy primary.
- **The gateway.** At 29,000 writes/s it takes 45 to 49 µs per write. 38% is kernel time, and no Java method has 4%. Waking a further carrier at 200 queued tasks instead
  of 12 saved 16% at 27,000/s and nothing consistent at 10,000/s, and added 4 ms to the mean latency, so it was not kept. The target probably requires removing the
  TLS socket and the thread per client from the path of a prepared statement.
