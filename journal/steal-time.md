# Placement by steal time

**Problem.** In [a full-size run](scheduled-profile.md#change-a-with-a-slow-target-commit-5d23728c), today's partition moved to a host that lost 3.4 of its 8 cores to other machines, and never caught up.

## The share persists

Stolen cores say little, because an idle host can lose none. Stolen time over requested time does: it shows at a low load, and lasts for minutes. Three 8-core hosts of that run:

| Host | Before the submission, two periods of 30 s | The next six minutes, lowest and highest period |
|---|--:|--:|
| 117 | 14, 10% | 0 to 14% |
| 118 | 37, 52% | 28 to 70% |
| 119, the target | 78, 78% | 49 to 75% |

The plan had treated the three as equal. The first would have done, with the same standbys.

## Design

| Question | Choice | Rejected |
|---|---|---|
| The signal | `/proc/stat` every 5 s on each node, over 20 s | A benchmark of the host at the submission: it takes seconds, and disturbs clients |
| A standby's steal time | It counts once the standby gets under a third of what the primary gets | Ignoring it, because replay lag throttles the build. The slowest of the three hosts, which would hide a healthy primary. |
| Noise | Speeds are rounded up to eighths | Exact values: they would override every other criterion |
| A target that becomes slow | A busy partition starts again on a shard with twice the capacity, also of the same hosts | Using the measured build rate. One growing partition in a group of 24 processors looks overdue in every run, and a needless restart doubles the change. |

A slow disk under the target of a busy partition is still left to [the handover](slow-hosts.md).

## Two rules that slowed the last shards

- **Suspensions.** A host suspended its bulk work for writes of 50 ms. That stopped the urgent build 11 times for a few dozen writes a second, where the table allows 600. It now requires 200 ms, as
  a handover does. The simulation's scenario with slight delays used to expect a suspension, and now forbids one.
- **The equal share of the budget** stayed at 2.5 slow writes a second per shard when only four shards were left, and those were throttled for minutes. The coordinator's poll now carries the number of shards that still build.

None of the three was timed alone.

**A wrong inference.** The last profile blamed six late moves on the urgent one. The logs show that all 16 other moves were READY within 24 s. The late builds were the own ones of throttled shards.
