# The cleanup competed with the handoff's backlog

## The problem

A handoff closes the gate for under 200 ms, yet writes stayed slow for 3 to 8 s. We had blamed the target's cold code. Samples of
its wait events every 80 ms, and of processor time by process, showed the cleanup instead, which began right after the swap.

- Each `DROP TABLE` of a retired 300,000-row partition took 60 to 130 ms to commit. Client commits meanwhile waited 20 to 55 ms
  for their WAL. Three shards dropped 17 partitions each on the same disks, which are mounted with `discard`.
- For half a second, about 2.5 cores were busy in no sampled process. We infer the exit of the build's backends.

## Options

| Option | Verdict |
|---|---|
| Admit drops through the throttle | Not built. It admits bytes to copy, and the target's latency before the swap is no baseline for its new load. |
| Keep hard links, and truncate them gradually | Not built. PostgreSQL truncates a file before it unlinks it. |
| Pace only on a busy host | Not built. The hosts of the target's standbys learn of its load 2 s late. |
| After any change with moves, wait 3 s, close one connection per 100 ms, and give drops 1% of the time | Chosen |

Pauses are at most 10 s, so that a full disk is relieved within minutes. One drop of a 20 GB partition is still a single stall,
and was not measured.

## Result

Each row is one rehearsal with [idle polling](idle-polling.md) and a cooldown of 30 s. Hosts were replaced between some, and the
three parts of the change were not measured apart. A slow write takes over twice the p99 before.

| Change | Cleanup | Time, s | p99 before, ms | During | After | Slow writes around the handoff |
|---|---|--:|--:|--:|--:|--:|
| B; a load host lost 6 cores | Immediate | 127 | 33 | 758 | 133 | 69,000 |
| B; trap limits of 0, and the target lost up to a core | Immediate | 138 | 27 | 49 | 909 | 345,000 |
| B | Paced | 128 | 24 | 52 | 45 | 33,000 |
| A | Immediate | 91 | 27 | 51 | 334 | 109,000 |
| A; larger `shared_buffers` | Paced | 101 | 28 | 51 | 136 | 66,000 |

The third run also reported leftovers: `verify` waited only 20 s for the cleanup. That was already too short for large tables, so
it now waits while relations are being dropped. In the [published runs](full-scale-runs.md#the-rehearsal-with-moves), a handoff made
58,000 to 77,000 writes slow. Those runs have a cooldown of 120 s, of the reference run's 600; with 30 s, the valid one would
have failed the limit after the change.

## What remains

- **Checkpoints break change B.** The source's disk writes double at about second 100, during the verification; change A ends before that.
- **A slow preliminary drain predicts a failed handoff,** but the source closes its gate anyway. That cost 76,000 slow writes once.
- **The pause has no dominant part:** about 80 ms to drain, 45 to vote, 30 to read the decision and 35 to swap.
- **The capture alone** raises the source's p50 from about 8 to 10-15 ms, and the verification to 15-27 ms.
- Midnight, and the loss of the source or the target, during a change at this load are not measured.
