# JVM options for 130 processes on one machine

## Problem

The first full demo (commit `94a0c09`, tagged `baseline`) took 162 s to start 120 shards and used 87
CPU-minutes in all, on a 32-core machine that was also running builds and tests. An agent's JVM used
10 s of CPU before it served; its three PostgreSQL servers used 2.6 s.

## Options

CPU seconds and RSS of one process after `cluster up` of 3 shards and one small change. One run each,
at a load average near 150, so only the ratios mean anything.

| Options | Agent | Metadata | Coordinator | Gateway |
|---|---|---|---|---|
| Default tiers | 19.6 s, 166 MB | 24.3 s, 263 MB | 19.0 s, 167 MB | 24.7 s, 276 MB |
| C2 thresholds 20 times higher | 14.4 s, 160 MB | 30.1 s, 238 MB | 14.4 s, 152 MB | 16.7 s, 232 MB |
| C1 only | 11.0 s, 144 MB | 21.5 s, 217 MB | 11.4 s, 139 MB | 14.2 s, 213 MB |
| C1 and a CDS archive of 10,390 classes | 10.0 s, 184 MB | 13.8 s, 232 MB | 7.5 s, 176 MB | 10.7 s, 248 MB |

The metadata column is confounded: the sampled replica may have been the leader in some runs.

## Decision

Local metadata replicas and coordinators use C1 only. Local agents keep C2 with thresholds 10 times
higher: one agent in 120 takes 90% of the writes, nobody knows in advance which, and it crosses the
thresholds within seconds. Test clusters use C1 everywhere. `node run` on a host of its own keeps the
default tiers.

The guess was that class loading dominated and that CDS would be the large gain. The compiler was the
larger cost. CDS was left out: it needs a training run and a class path of jars, took 16 s to build,
and raised RSS by 15 to 40 MB.

## The demo at 24 shards

Other work kept the load average of the 32 cores between 60 and 210, so CPU times mean more than elapsed times.

**Start.** Until it served, a shard took 7.7 CPU-seconds in its JVM and 2.5 in PostgreSQL. The JVM's main thread took 1.4,
and its compilers 2.1.

**Idling.** Twenty seconds after its start, a 3-shard cluster used 1.07 cores: metadata 0.59, agents 0.20, gateways 0.12,
coordinators 0.12 and PostgreSQL 0.04. The guess was the agents' polling of PostgreSQL. The cause is 50 linearizable metadata
queries a second, which need 119 further RPCs between the replicas. The profile is flat across gRPC, Netty and context switches;
JSON is about 4%. Only fewer queries would help, such as long polling by gateways and coordinators. That changes the timing
of takeovers and failovers, and was not tried.

| Change | Measure | Before | After |
|---|---|--:|--:|
| The demo's processes use only C1 | CPU-seconds of the nodes until all shards serve | 327, 335, 349 | 288, 284, 292 |
| The copy rate rises once only the busiest shard copies | Seconds of the change | 63, 65, 62 | 38, 40, 41 |
| Both | CPU-seconds of the whole demo | 922, 942, 885 | 689, 673, 678 |
| Both | Write p99 during the change, ms | 89, 96, 188 | 69, 91, 253 |
| One `rm` per node instead of one in all | Seconds from COMMITTED to the exit | 49, 34, 44 | 15 (one later run) |

The runs of the first four rows alternated. Skipping the compilation of tests in the launcher's build saved 7 of 87
CPU-seconds in one run, and required an empty test jar, so it was rejected.
