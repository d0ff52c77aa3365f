# Reading a busy source in parallel

## The problem

One advisory lock let one target at a time read from a source, on its primary. In change A at full size the other 119 shards had finished after
35 s, and the busiest shard's 17 partitions took until second 118. Today's partition began in second 11 or 12, because its capture started last, and
took 21 s to copy through one reader ([the profile](full-size-profile-0.2.md)). The reads also took 0.5 to 1.1 cores from the one host that has none to spare.

## Decisions

**Standbys serve a busy source; a quiet primary serves itself.** The neighbours of the busiest shard move too, and one of their standbys is on the busiest
host. A target tells the cases apart by the primary's WAL rate, which needs no new message and stays right after a failover.

**A standby's replay goes first.** A snapshot on a standby blocks the replay of the next pruning record, and hot rows produce one every few
milliseconds. Continuous reads therefore stop the replay until `max_standby_streaming_delay` cancels them all: in a trial, two of seven runs
stalled with 20 to 30 s of lag. A standby now admits a read only while its replay is within 4 MiB of what it has received, so reads and replay alternate.

| Alternative | Why not |
|---|---|
| `hot_standby_feedback` | It is reported at most once a second, so the primary would keep a second's versions of each hot row. |
| Pause the replay | Twice as fast in the trial, but a promotion then took 24 s, and the pause outlives its controller. |
| Replay rounds from a standby | Cancelled 50 to 97% of the time in the trial. |

**A standby must prove its history.** A position alone is not enough: a standby that still follows a deposed primary can be beyond it. It must also be
streaming the primary's timeline. The position is that of a committed logical message, because an idle primary never flushes up to its insert position.

**A standby can show a commit before the primary does,** while that commit waits for an acknowledgement. The log on the primary then lacks a key that the
copy has twice, or that the scan has seen changed. Such a writer holds its table lock, but so does an idle transaction, which must not delay a move. So the target
waits up to 1 s for the open writers, and waits without a limit only if the index build or the comparison has then failed.

**A chunk is buffered,** so that a cancelled read can be repeated on the primary. One over 4 MiB is streamed from the primary instead.

**One stream follows the growth.** Earlier, the rows that arrived during the first pass went into a second, unfrozen COPY.

**A rate limit ends a stream after a quarter of a second's rows.** It used to end it after four blocks, so that any limit gave 9,500 rows/s.
Waiting inside the stream instead would keep its transaction open during a pause.

**Only duplicates are deleted before the index builds.** Deleting every logged key took 5 s for 4.5 million rows in a rehearsal, because the planner sorted the
unanalyzed partition for a merge join, and it dirtied most frozen pages. Indexing today's partition took 13 s there and 6 s afterwards, on other hosts.

**A round over an unchanged partition takes three round trips instead of eleven.** Its gain was not measured alone.

**Quiet partitions avoid the busy partition's hosts.** By processor count alone, all 50 partitions of the busiest triple went to the one other large
triple, whose disk filled.
