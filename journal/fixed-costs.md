# The costs of a change that do not depend on rows

## Before the submission

In the [reference run](full-size-profile-0.2.md), the submission came after 4.3 and 5.3 s with moves, and after 2.3 s without. The server's log
of one shard showed the chain: four new backends of 110 to 230 ms each, for the plan, the strategy, the check of the partitions and the sample.
With moves, the sources then measured their write rates for a second.

- The client now starts that measurement on all primaries before it plans. Those requests also open the TLS connections.
- A shard checks its partitions while it converts its sample.

`alter --dry-run` of a new column and index on 12 shards with 204 partitions, on an idle 32-core machine. These are the first commands on a
new cluster, in three alternating runs. They include the command's start: `history` took 1.6 to 2.0 s.

| | Before, s | After, s |
|---|--:|--:|
| `--relocate always` | 5.8, 4.7, 4.9 | 3.9, 3.6, 3.6 |
| `--relocate never` | 3.5, 3.0, 2.9 | 2.9, 2.7, 2.7 |

The second row has only the concurrent check and the merged grants below. Sampling three shards instead of all was rejected: the sample
is now concurrent, and it is the only protection of a shard whose rows differ from a full disk.

## Begin with thousands of partitions

With 3,333 empty partitions and three indexes, Begin took 81 s: 56 to create, grant and attach the tables, 13 for their indexes, 8 for
`CloneCheck` and 4 for the DDL. Stack samples showed two causes.

- **One GRANT for each privilege and partition.** Each fires the event triggers of the [routine grants](routine-grants.md), one of which
  sets `session_replication_role` and thereby discards all cached plans. `GrantBatch` merges them into one per grantee. Begin
  then took 62 s on a similar table (one run each, on a shared machine). With 17 partitions its median fell from 0.49 to 0.46 s.
- **ATTACH PARTITION parses the bounds of all attached partitions, twice.** That is the quadratic part, about 10 ms for the 3,333rd. It
  remains. `CREATE TABLE … PARTITION OF` also parses them, and loses a partition's column order and defaults. Creating the same partitions through a gateway took 55 s.

## The in-place swap

An earlier trial had blocked clients for 14 s at 3,333 partitions per shard. That did not recur: on one shard the writers
waited for 1.10 and 1.14 s, and on three shards with the trial's own steps for 1.23 s, with a longest write of 1.3 s. The cause of the 14 s is unknown.
By hand, in three runs:

| Statement | ms |
|---|--:|
| `LOCK TABLE` | 29, 38, 33 |
| `ADD COLUMN` with a default | 452, 439, 608 |
| `CREATE INDEX` that attaches the built indexes | 292, 250, 363 |
| Renaming them | 202, 294; in one `DO` block 411 |

Per partition that is close to the [figures for 2,000](in-place-at-scale.md#the-swap), so the swap is linear. Only the renames could leave the lock,
for a fifth of the pause, and they would need their own durable state.

## The steps of a copy

One run each on one shard with empty partitions and three indexes, from the agent's log, on a shared machine with a load average over 100. The run with 17 partitions had a cold agent.

| Partitions | Begin, ms | Prepare | Swap | Cleanup |
|--:|--:|--:|--:|--:|
| 17 | 922 | 176 | 41 | 148 |
| 300 | 8,362 | 1,589 | 82 | 2,206 |

Begin is the largest step. Nothing was changed, and no larger table was measured.
