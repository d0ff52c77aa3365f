# A row that changed its partition lost its retained values silently

An `UPDATE` of the partition key fires the row triggers of a delete and an insert. The replay of a retained copy therefore took the
row for a new one: after a revert its dropped columns had their defaults, and its converted ones were cast back.

| Option | Result |
|---|---|
| Transfer the old values | Partitions replay independently, and after a move their old tables can be on different shards. Not built. |
| Refuse the `UPDATE` | The retention would fail a writer |
| Detect it with a `BEFORE UPDATE` row trigger | Such a trigger locks the tuple of every update, and a client's trigger can follow it |
| Detect it between statement triggers, and reject the row | Chosen |

The sign bit of the write mask marks the row, which then waits among the rejected rows. `RetainedSchemaTest` has the tests.

## Two UPDATEs in one statement

The statement triggers were at first `UPDATE OF` the partition key. PostgreSQL considers the `BEFORE` ones only for the first `UPDATE` of a table in a
statement, and the `AFTER` ones only for the last. So `WITH a AS (UPDATE t SET day = 1 …) UPDATE t SET n = 1 …` moved its row unnoticed, and the
revert gave it defaults. In the other order the state outlasted the statement, and a later insert was rejected.

They now fire for every `UPDATE`. That costs two trigger calls per statement (not measured), and a `MERGE` with all three actions can have an insert
rejected that directly follows a delete. `RetainedRowMovementTest` failed in both orders before.
