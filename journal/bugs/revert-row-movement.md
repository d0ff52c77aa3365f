# A row that changed its partition lost its retained values silently

An `UPDATE` of the partition key fires the row triggers of a delete and an insert. The replay of a retained copy therefore took the
row for a new one: after a revert its dropped columns had their defaults, and its converted ones were cast back.

| Option | Result |
|---|---|
| Transfer the old values | Partitions replay independently, and after a move their old tables can be on different shards. Not built. |
| Refuse the `UPDATE` | The retention would fail a writer |
| Detect it with a `BEFORE UPDATE` row trigger | Such a trigger locks the tuple of every update, and a client's trigger can follow it |
| Detect it between statement triggers, and reject the row | Chosen. The statement triggers fire only if the partition key can be assigned. |

The sign bit of the write mask marks the row, which then waits among the rejected rows. `RetainedSchemaTest` has the tests.
