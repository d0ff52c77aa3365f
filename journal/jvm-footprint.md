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
