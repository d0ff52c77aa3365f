# Several tables in one decision

## The problem

A transaction that altered two sharded tables was refused. With a partition statement between the two it was accepted as three
steps, and a failure of the last left the first committed, without the migration's version row.

## The group

| Option | Verdict |
|---|---|
| One `Change` with a list of tables | Every shard class, checkpoint and namespace is keyed by one change and one table. Not built. |
| Independent changes with a shared cutover | Two decisions: one can abort after the other has committed. |
| One ordinary change per table, joined by the metadata | Chosen. No class of the shards changed. |

The member ids are in the plan, because the shards store the plan and a recovery has nothing else.

`DecideCommit` carries the votes of all members. One command per member would need a further stored state between "counted" and
"handoff open", and one log record per table.

Moves need no common gate: each source closes its table's gate, at [one time for the group](bugs/group-1-gates-close-apart.md), and the last handoff vote of the
group commits. A transaction that holds one table and waits at the other's gate is terminated by the first table's handoff after 250 ms.
It would get 40001 anyway, because its second statement would see the new schema.

`MultiTableChangeTest` runs a join, two readers and two writers that use both tables in opposite orders, through four groups: a copy with an in-place
change, two in-place changes, two copies with a coordinator kill, and moves of both tables. One run on a loaded machine had 2,049 write
transactions and 7 retries, and its slowest request took 618 ms. The two handoffs held their writers for 227 and 138 ms.

A wrong guess: passing the first plan's time to the later ones was not enough for one value of `now()`. A plan records its time only if it is
given one, so the first member is planned with the time `now`.

## Partition statements

| Option | Verdict |
|---|---|
| Create first, and drop again on failure | Another client can have written to the partition: a loss of acknowledged rows. |
| Validate first, and apply after the change | A gateway that dies during hours of copying leaves the change without its partitions and version row. That order was complete before. |
| Reserve names and bounds until the decision | The nightly creation of partitions would wait for the change. |
| Apply them in the COMMIT's log entry | Chosen. The entry is first tried on a copy of the state, so the existing handlers need no undo. |

The edit names a dropped partition by id and name, because a move, also the change's own, replaces the id.

## An independent trial

Two writers inserted each id into both tables, in opposite orders, and a join compared the schemas, on three shards of three replicas that archived to S3.

| Trial | Result |
|---|---|
| Seven groups with moves. A shard node was killed after the submission, at the start of the vote, 0.3 to 0.5 s into it and after the end, and paused in the vote. | All committed. |
| Six transactions that also created and dropped partitions and wrote a version row. A shard node or the gateway was killed in the vote and after the end, and a node paused in the vote. | All committed with their partitions and rows. |
| The record of these 13 groups | 9,839 transactions, each in both tables once; none lost, and no mixed schemas |
| Three restores to points of that run. A target node was killed during the staging, and during the replay; the command and the metadata and shard nodes were killed during the replay. | The first failed without a modification, and its repetition succeeded. Each equalled the record, and accepted a further group. |
| Three further groups with moves, with the common barrier. A shard node was killed between the COMMIT and its swaps. | Its successor swapped both tables 3 to 4 s later. 2,964 transactions, without an error or a loss. |
| A rolling upgrade from `db3fff21` under load | A group was refused at five stages, and committed after the last node's restart. |
| Logical backups during a postponed group with moves, and one started just before its cutover | Restored on another shard count, with both tables old and both new |

## What remains

- A new sharded table is a step of its own. A change on it needs its shadow on every shard, so the table must exist first.
- A partition that reuses the name or bounds of a dropped one must wait until the shard has confirmed the drop, which no single entry can do.
- The vote of a drop precedes the change. A reader that starts during the change is terminated after the decision.
- The tables of a group are previewed one after another, and each plans its moves without the others.
- An index name cannot pass from one table to another in one change (42P07).
