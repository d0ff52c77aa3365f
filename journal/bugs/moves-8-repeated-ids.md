# Generated ids repeated (moves-8, moves-9, sql-18, adoption-14)

**Found by** model testers of moves, SQL and adoption.

| Id | Trigger | Cause | Fix |
|---|---|---|---|
| moves-8 | `remove-shards`, backup, restore | A shard that is advanced to another's value stands up to one step before it, and the backup took that as the highest drawn value. | A position is the last value before the shard's next one. That replaces the extra `nextval` of `add-shards`. |
| moves-9 | `setval` during `add-shards` | The joining shard received it only after its activation, or never after an interruption. | `setval` checks the membership before and after its calls, and gets `55006` while a shard joins. |
| sql-18, adoption-14 | `setval` on adopted servers with disjoint ranges | All servers moved to one position. | `0A000` unless their values interleave. |
| sql-18 | `setval` with an alias on adopted servers | It ran on one server. | `0A000` for any other form in a query, unless a literal names an unsharded sequence. |
| moves-8 | The restore of such a backup of 0.2.0 | It has the early position, and does not record the stride. | The restore advances to the stored ids within the largest possible stride. |
| sql-18 | `setval` inside an `INSERT` on adopted servers | An `INSERT` was not scanned for it. | The same `0A000`. |
| sql-18 | `setval` inside a routine or `DO` block on adopted servers | Only the statement's own tokens were scanned. | The same `0A000` for the bodies that `RoutineEffects` reads (`AdoptedCatalogTest`). An autocommit `DO` now pays for that query too. |
| clients5-11 | `"setval"(…)`, or a database in the sequence's name, on adopted servers (a model tester of the clients) | Neither form was recognized. | The first is handled like `setval`; the second gets `0A000`. |

**Remaining.** As in sql-3, a routine that only a trigger, view or default reaches is not examined.
`AdoptedCatalogTest.advancesASequenceOnAllServersOrNoneInAView` is expected to fail.

**Tests.** `moves/{restore_after_remove_shards_repeats_id,setval_during_add_shards}.py`, `sql/adopted_types_and_sequences.py`,
`adoption/shared_sequences.py`, `BackupTest`.

**Cost.** `setval` on a sharded sequence needs a metadata quorum. A new RPC, `GetResidueClass`. The manifest has the optional field
`hasExactPositions`; without it, a restore scans each table that owns a sequence.

**Closed later:** the agent checks every call of `setval` that a statement can reach (`refusesSetvalThatAViewOrTriggerReaches`). See [wrong answers by cause](../wrong-answers.md).
