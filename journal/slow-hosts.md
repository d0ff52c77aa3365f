# Slow hosts

## Problem

Only a complete stall caused a failover. A primary with 0.2 processors served a median write in 49 s and kept copying. One whose disk
fell to 15 MiB/s had writes of 17 s for minutes. A wrong switchover is costly too: on the busiest shard it takes seconds of slow writes,
and virtual hosts lose half of their processors at random.

## What counts as slow

| Option | Why not |
|---|---|
| A limit on write latency | An overloaded shard would move its overload from host to host. |
| The latency of a probe against that of the standbys | A busy primary always queues more than its quiet standbys. |
| Pressure stall information | It covers the machine, and counts bulk work that waits by design. |
| Slow writes, while the node waits for a resource, receives little of it, and a standby has it to spare | Chosen |

"Receives little" separates a slow host from a busy one: an overloaded node uses all its processors, and a disk in a checkpoint moves
hundreds of MiB/s. A small read counts as 64 KiB, because standbys do not read, so a disk at its limit of operations would look slow.
"To spare" protects nodes that share a machine. It takes the worst of the last five samples, because the nodes do not sample at the same time.

The waiting is read from the scheduler statistics of the agent's threads. With a quota of 0.2 processors, 7 to 8 of them waited and 0.12
ran. On a healthy node of a machine with a load average of 90 on 32 cores, 0.3 to 0.9 waited and 0.3 ran, so waiting alone proves nothing.

The coordinator decides, because it already has the replies of all three nodes. Nodes measure only while it asks, so an idle cluster pays nothing.

## What the simulation found

- **A suspension hid the fault.** If bulk work alone overloads the disk, each suspension ends the slow writes, and each resumption brings them
  back. The slow time never added up to a handover. So repeated relapses count too.
- **Two coordinators made the hosts alternate.** The first design allowed one handover per shard in five minutes, in the planner's memory. Now the
  node keeps its quarantine, and no shard with a quarantined standby hands over. The price is that a second slow host of a triple keeps its primary.

A quarantined host looks healthy, because it has no clients. So it must pass active tests before it receives a primary again.

## Measurements

Three shards on one machine that other work kept at a load average of 70 to 110, during a rewrite; one run each. The clients' latencies
there say little, so these are the times in the logs.

| Fault | Bulk work suspended | The successor serves |
|---|--:|--:|
| The node's own volume is limited to 1 MiB/s | 1.0 s | 9.1 s |
| The node is limited to 0.2 processors | 6.1 s | 11.8 s |

The second row misses both goals. The starved node took 3.8 s for its first usable sample, so it now loads that code at its start, and its first
sample counts; that was not measured. In that run the whole cluster had a quota of eight processors, whose unused part stood for the standbys' idle ones.
The final code also requires idle processors on the machine. The shard's median write was 8 ms again 16 s after the fault. In a run without a handover it reached 34 s.

The same machine caused no suspension and no handover on the other nodes of these runs, or in a cluster of six shards with a zone paused.
A run with 0.2 processors and no idle ones for the standbys caused none either, as intended. Nothing was measured on separate hosts.

`lockstep chaos --seed 11 --duration 200s` had 38 faults, among them five starved nodes and two slow disks, and no violation. A run with
four full disks as the only shard faults lost no write. Its 28 changes with `53100` were flagged, so the checker now accepts that error around a full disk.

## Needless handovers at full size

In a change on 120 hosts, 27 suspended bulk work and two handed over, with median writes of 81 and 106 ms. The suspensions had mostly helped, but
three relapses alone reached the score of a handover, and slow time before a suspension counted like slow time during it. Both successors
suspended bulk work 2 s later, with writes of 57 and 851 ms: a standby flushes fast because it has no clients. One shard returned 40 s later.
That was the ordinary return to the preferred node after the change, whose host had never been slow and so passed its tests.

A handover now has a score of its own. It counts writes of 200 ms from one second after a suspension began, and faster writes reduce it at the full rate.
The successor's own primaries must write four times as fast. Ignoring relapses altogether would leave a disk of 15 MiB/s stalling its clients
every few seconds for hours, so five consecutive ones with writes of 500 ms still count. `SlowHostSimulation` has four new scenarios; the earlier rule
was run on three, and failed each. The measurements above predate this rule.

## Not solved

- A standby's host whose processors are all in bulk work offers none, although that work would yield.
- Only writes start a measurement. A slow host that serves only reads keeps its primary.
