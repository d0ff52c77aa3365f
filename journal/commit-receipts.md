# Known outcomes after a failover

**Problem.** When a zone was cut off at 60,000 writes/s, 5,967 writes got `40003`. Their gateways were alive, and the new primaries had the answer.
A batched write needs more than yes or no: its client expects a row count and the rows of `RETURNING`.

## Options

| Option | Verdict |
|---|---|
| Ask `pg_xact_status` for the transaction id | The new timeline reuses ids, so it needs the exact next id at each promotion, which an adopted server does not give. The gateway would have to receive the id and the results before the commit: one more round trip per batch. |
| Repeat the write with an idempotency key per row | A row and an index entry per write, on the host that has no CPU time to spare. |
| The highest committed request id per link | Batches commit out of order, the row's lock would serialize a link's batches, and it has no results. |
| The decision records of two-phase commit | They are deleted within seconds, after which a commit looks like an abort. |
| **One receipt per transaction, with the replies of its writes** | Chosen. It travels in the round trip of the `COMMIT`. |

## The fence

A missing receipt proves nothing while the request can still commit: in a paused agent, in the network, or in a backend that waits for a standby.
A fence in the agent's memory misses the backends that outlive an agent on an adopted server. So the fence is in the database.

- A session's gateway chooses the key of the receipt, and the fence inserts that key. This also works under the old snapshot of REPEATABLE READ.
- A gateway cannot know the key of a batch. So its whole link is fenced, each batch checks the fences after it has locked the table of receipts, and the
  question waits for the holders of that lock. Taking a conflicting lock instead would have stalled every batch for one commit.

## Deletion

Deleting by age alone is unsafe: a gateway that was suspended for minutes would take a deleted receipt for a rollback. So the deletion records the highest
timestamp that it has removed, and a request at or below that horizon has an unknown outcome. Clocks decide only how often that happens.

`WriteOutcomeModelTest` explores every interleaving of a write, its resolution, the deletion and failovers. Omitting the fence, the wait, the horizon or the
confirmation of replication each gives a wrong answer there. It models the steps; only the verdict is the agent's code.

## Checks

`KnownOutcomeTest` has 24 clients with counters of their own, in six forms of write, through a kill of the primary's node, a pause, a kill of the agent
alone and one of PostgreSQL alone. Each client knows the value that its next write must return. None got `40003`.
`ReceiptTest` holds a commit before and after its receipt while the gateway asks.
One run of `lockstep chaos --seed 7 --duration 4m` had 14 partitions, 9 kills, 6 pauses and 5 changes with moves. Its 39,660 operations had no violation and no `40003`;
68 lost their connection to a gateway.

## Cost

A backend's CPU time and WAL per transaction, on PostgreSQL 15 with pgbench, three alternating runs of 1,500 transactions on a shared machine:

| One update and | µs | WAL, bytes |
|---|--:|--:|
| no receipt | 80, 86, 113 | 176 |
| the receipt of a session | 140, 113, 126 | 321 to 338 |
| the receipt of a batch, with 6 links and 1,200 bytes of replies | 186, 160, 186 | 1,622 to 1,657 |

A batch's receipt has 6 bytes per write and each distinct reply once. *Estimate* for the 318 batches/s at 60,000 writes/s: 0.03 cores, 0.5 MB/s of WAL,
and 65 MB of retained receipts. Encoding them was 2.8% of the agent's samples in one profile. A session pays about 40 µs, or 6% of an ORM's
transaction. Neither the deletion nor the whole path on separate hosts was measured.
