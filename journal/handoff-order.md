# The order in which sources close their gates

**Problem.** With 25 sources, [five of six handoffs failed](steal-aware-profile.md). Each source waits 700 ms for the decision, and its writers wait too. In the logs of those attempts:

| Cause | Example |
|---|---|
| A source finished its running rounds after the leader's release, and closed its gate late. The first ones had given up by its vote. | Gates closed over 370 ms; the last source then needed 350 ms |
| The leader waited only 1 s for the others, and then closed its gate without them | Shard 8 closed its gate 1.2 s after the rest |
| One source could not drain within 500 ms | Stopping the writers took 540 ms on a host with half of its processors |

The busiest shard stopped 54,000 writes a second for 320 to 650 ms in each attempt, mostly while it waited for shards with a few dozen.

## Options

| Option | Verdict |
|---|---|
| Longer limits from the third attempt on | It ends the repetition, but with writes of over a second. Not built. |
| Fewer sources | The limit of eight triples had just left the slowest shard unrelieved. |
| A decision of its own for the quiet moves | Their copies have the new schema, so they cannot switch earlier. |
| End all long rounds first, close the quiet gates, and close the busy ones after those have drained | Chosen |

The leader now waits up to 3 s for the others, which delays no writer. If a quiet source fails, the busy ones see the vote end and never close their gates. The price is that a quiet source's writers also wait for the
busy sources' drain, so its limit is 900 ms.

A missing source still only delays the leader, and does not fail the attempt. Otherwise a source that the list names wrongly could prevent every commit.

**The gain is not measured against the earlier order.** `HandoffSequenceTest` checks the order. In the [last quieter run](scheduled-profile.md) the busiest gate was closed for 238 ms, and [alone](busy-shard-builds.md) it needs 127.

## With a slow disk

**Question.** Do added moves and the ordered handoff work over a network, beside a busy source, and what does a disk of 15 MiB/s cost a rewrite? That needs disks of their own and enough triples to receive the builds:
24 shards, of which the first and the last triple have eight cores, at 30,000 writes/s.

`bench --reference --partitions 408 --rate 30000 --connections 3000 --warmup 30 --cooldown 30 --change B` at `b79d2996`, one run each, in this order. Neither is valid, and neither had a violation.
One 2-core host's disk was limited from the start of the traffic.

| | With the slow disk | Without |
|---|--:|--:|
| Time, s | 195 | 175 |
| Moves; sources; votes | 85; 8; 1 | 64; 7; 1 |
| Write p99 before, during, after, ms | 63, 127, 46 | 17, 67, 46 |
| Longest write, ms | 11,993 | 1,172 |
| The busiest source's gate was closed until the decision for, ms | 169 | Not read |
| Those of the five early sources | 339 to 358 | |

The slow disk cost 12% of the time. Its primary handed over in second 17, and its writes had waited for up to 12 s by then. The 18 small hosts also received 51 planned moves, so these times
do not compare with the reference run's.
