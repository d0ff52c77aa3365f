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

Moves were expected to need a common gate. They do not: each source closes its table's gate as before, and the last handoff vote of the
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

## What remains

- A new sharded table is a step of its own. A change on it needs its shadow on every shard, so the table must exist first.
- A partition that reuses the name or bounds of a dropped one must wait until the shard has confirmed the drop, which no single entry can do.
- The vote of a drop precedes the change. A reader that starts during the change is terminated after the decision.
- The tables of a group are previewed one after another, and each plans its moves without the others.
- An index name cannot pass from one table to another in one change (42P07).
