# A shard timeout that needs no coordinator

## Problem

P4 has no condition on coordinators, but only a coordinator detected a shard that was lost before the
vote. The [audit](final-audit.md) found that by reading the chaos checker, which excluded that time. It
also measured 62.8 s from the restart of a bare metadata majority to the abort.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Shards probe their neighbours | Nothing aborts if all shards are lost, which is every outage of a 3-shard cluster. A shard has no state for a change without intents. |
| The metadata leader takes the lease | It raises the epoch, and must give the lease back to a returning coordinator. |
| Each replica keeps a timer in memory | No new log record, but restarts of one replica at a time reset every timer while a quorum exists. |
| Each replica probes, and records the result in the existing timers | One new log record, `AdvanceClock`. It reuses `TimeoutTracker` and the planner's rule. |

Hazards that shaped it:

- **Time counted twice.** A paused holder's renewals can arrive after the replicas have counted the same
  time. They add at most 3 s, so the replicas keep the quorum clock 3 s behind their own.
- **Old probes.** A replica that resumes from a pause would clear a timer with a result from before the
  loss. Results expire after 5 s.
- **An isolated majority** sees no coordinator and no shard, and would abort a healthy copy. It counts no
  time unless a gateway or client is on its side. If one is, it cannot tell the partition from a loss, and aborts.
- **Rolling upgrades.** Release 0.1.0 stops at an unknown record, so none is sent while such a replica
  answers. This is the only one of the four without a test.

| Paused, on real processes | `lockstep wait` reports ABORTED after |
|---|--:|
| All coordinators and one shard | 50.4 s |
| All coordinators, shards and gateways, before any intent | 47.7 s |

30,000 simulator seeds include 1,150 such aborts, none early or late.

## A restarted bare majority

The 12 s reproduce only if the missing nodes are silent: SIGSTOP of two replicas and one of three
witnesses. A survey then waited 1 s for the peers, 2 s for the witnesses and 1 s for the peers again.
Three surveys ran. The first was inconclusive, because it measured the required 3 s of waiting before
its last 3 s. The second permitted the election. The third had to end before the replica noticed that it had
caught up. Now the wait is measured at the end, and the replica polls for the election's result before it
surveys again. The rules of `ReplicaSurvey` are unchanged.

| At load averages of 120 to 200 | Before | After |
|---|--:|--:|
| From the log line `started` to `caught up`, 3 restarts | 11.2 to 11.4 s | 6.1 to 6.6 s |
| From the new lease to the abort | 52.0 s | 47.3 s; 52.0 s to the client's answer in another run |

The second gain is that the timer starts when the new holder's `Begin` is 2 s overdue, not at its 5 s
timeout. The logs of the slower run were not kept. At that load a JVM took 6 to 10 s to start, so the whole
time from the start command was still 64 s (before: 72 s).

## Slow elections

All runs are `chaos --outage-interval 10s` on 3 shards, at load averages of 100 to 200, with the stricter checker.

| Seed | Minutes | Of a gap over 5 s between two views, the shard timer counts | Seconds to a shard timeout | Violations |
|---|--:|---|---|---|
| 11 | 12 | nothing | 46.9, 47.5, 48.1, 49.5 | 0 |
| 31 | 11 | nothing | 48.4, 49.2, 57.9, **63.5, 64.1** | **2 of P4** |
| 11 | 6 | 5 s | 45.8, 49.3 | 0 |
| 31 | 5 | 15 s | 47.2, 47.6 | 0 |

In both violations the metadata group had no leader for 11 and 14 s after a minority was killed.

**First fix, reverted.** We suspected slow syncs of votes, and let the first 15 s of every gap count toward
the shard timeout (`fc0137d`, the last row). That gave up the rule that only time with a quorum counts: a
failover needs the quorum, so three short metadata outages could abort a healthy change. The guess was also
unsupported, since PostgreSQL's checkpoints on the same disk synced in under 0.1 s around that time.

**The likelier cause is the partition proxy.** Both elections ran while some shard nodes were isolated, and
after two replicas had restarted, so the candidates needed new connections to each other. Calls to the
killed leader timed out instead of being refused, so the proxy was holding new connections. It held each for up to two
scans of every process on the machine, to learn which node had opened it. Only a connection to PostgreSQL
can come from a process other than a node's JVM, so the other connections now wait for a scan of the JVMs'
descriptors alone. The proxy cuts the same links as before, and the checker is unchanged.

The first 5 s of a gap still count. An election follows every return of the quorum, and P4's 60 s include it.

## A cold majority at 120 shards

The 6 s above did not hold on separate 2-core hosts with 120 shards. After a power loss, the audit measured 17
and 26 s from the start of a bare majority to its first answer, so one abort came 66 s after the processes
started (49 s after the quorum). The replicas were CPU-bound: of 21 s in a profile, the optimizing compiler used
8 to 9 s and the gRPC threads 5 to 7 s, because every node retried all replicas every 100 ms. Local clusters had
hidden this, as they run metadata replicas without that compiler.

Deployed replicas now do too, which alone gave 13.4 s in one trial. A client's delay between rounds also grows
to an eighth of the outage, up to 1 s. The [audit](final-audit.md) has the combined result.
