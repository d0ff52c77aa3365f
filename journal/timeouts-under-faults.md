# Reaching the shard and vote timeouts in chaos runs

## Problem

Random faults had never reached the 45 s shard timeout or the 30 s vote timeout. A run now couples some
changes to an outage: two or three nodes of a triple stay away until the change has ended. For the vote
timeout they are paused or isolated just before the cutover, because a coordinator notices a killed node
at once and opens no vote. The other roles' faults continue, 2 to 10 of them on the control plane per
outage. The checker requires an abort within 60 s of uninterrupted quorum, and none before the timeout.

The later work on these timeouts is in [a separate entry](shard-loss-monitor.md).

## Runs

All are `chaos --seed 11 --outage-interval 10s` on 3 shards, on 32 cores shared with other work. The net
time omits the periods without a metadata majority or without any coordinator.

| Code | Minutes | Load average | Shard, vote timeouts | Net time to a shard timeout | Violations |
|---|---|---|---|---|---|
| Before these fixes | 12 | 60 to 80 | 4, 5 | 53 to 61 s | 0 |
| `c0701f9` | 12 | 20 to 80 | 5, 4 | 41 to 84 s | 2 of P4 |
| `92c5f30` | 12 | 40 to 260 | 6, 5 | 46 to 62 s | 1 of P4, 3 early vote timeouts |
| `5d908db` | 7 | 120 to 240 | 3, 2 | 59 to 65 s | **1 of P4** |

## Fixed

- **The quorum clock stopped during each takeover and election**, because only renewals advance it. A tick
  from the metadata leader needs a new log record, and a larger step changes the replay of old logs. So
  each candidate measures the timers on its own clock (`TimeoutTracker`). That was not enough: a restarted
  candidate had counted nothing. The holder now also adds the omitted time to its renewals, within the
  existing limit of 1 s each.
- **A bare metadata majority without its witnesses** took 1 s per round and up to 2 s per call, which
  exceeded the coordinators' call timeout. That caused the 84 s. The wait is now shorter.
- **The vote timeout expired 40 to 70 ms early.** A vote opens between two steps of the quorum clock, and
  the whole step counted.

## Two more misses

P4 was still missed twice, by 1.8 s and 1.2 s, on a machine with four to eight runnable threads per core.
The budget is small: 45 s, plus 5 s to detect an unresponsive shard, leaves 10 s. In both cases an
isolation of a metadata minority left a status request unanswered for 8 to 10 s, and a gap of over 5 s
does not count toward the timeouts.

Why that took so long is not established. The partition proxy is a suspect: it holds each connection
until it has scanned `/proc`, once per isolated node, and one scan took 0.4 to 1.7 s at that load. An
isolation of only a coordinator once stalled all clients for 2.2 s.
The shard timer now starts when a report is 2 s overdue, instead of at the call's 5 s timeout.

## Thirty minutes at 120 shards

Seed 31 on `1f30139`, at load averages of 80 to 175, had 304 faults and 219,636 operations. It lost no
write and showed no mixed schema, but had three violations of P4.

- **All three coordinators were paused for 55 s during a vote**, which then ended after 94 s. Only a
  coordinator enforced the vote timeout. A shard that sees a vote open for 40 s now writes ABORT itself.
- **Two shard timeouts took 71 s and 60.0002 s.** In both, status requests stopped being answered at the
  instant when some shard nodes were isolated, for 29 and 9 s, although no metadata replica had a fault.
  The partition proxy held every connection behind one lock while it scanned `/proc`, those between
  metadata replicas included. So it removed the quorum without recording that. It now scans before the
  partition starts, and only new connections wait for a later scan. The checker and the seed are unchanged.

## The second run

The same seed on `6d957c2` reported 673 violations. From 1,259 s on, each of 671 changes was refused with
`58P01`: a file in `/dev/shm` of shard 56's running primary had been deleted, so it accepted no new
connection. The other two violations were a node of the same triple that did not recover, and the final
read of the replicas, which failed with that error. So the final contents were not checked.

The cause and both fixes are in [a separate entry](deleted-shared-memory.md).

## Runs without a violation

All used seed 31, 120 shards and 30 minutes. The first ran at load averages of 110 to 180. The last two have the
stricter `TimeoutCheck`.

| Commit | Faults | Committed, aborted changes | Shard, vote timeouts | Operations |
|---|--:|--:|--:|--:|
| `40b7c58` | 328 | 57, 22 | 3, 4 | 255,444 |
| `43e5b94` | 330 | 73, 28 | 5, 3 | 321,257 |
| `79a3ed2` | 339 | 75, 29 | 5, 4 | 291,217 |

One abort in each of the last two runs shows the cost of the [shard loss monitor](shard-loss-monitor.md). All five metadata
replicas were isolated for 55 s from every node, but not from the client. They could not tell that from the loss
of all shards, and aborted a healthy change, as P4 requires for such a loss.
