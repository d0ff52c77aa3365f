# Deriving the row mapping from PostgreSQL's catalog

**Problem.** A copy must hold the rows that native DDL would produce. Copying the columns whose names
match is wrong for a rename, for `DROP x, ADD x`, for `USING`, and for `DEFAULT now()`, which would
differ between chunks and shards.

**Options.**

| Option | Assessment |
|---|---|
| Parse every ALTER TABLE action | Reimplements PostgreSQL's passes, type rules and naming. |
| Copy the rows, then run the DDL on the full copy | Rewrites twice, and still needs a mapping for later writes. |
| Run the DDL on an empty shadow and compare `pg_attribute` by attribute number | Chosen. Only `USING` must come from the statement text. |

Each statement becomes one projection over the previous one, so statements that depend on each other
compose. The same projections give the INSERT, the key lookup and the checksum input.

**Details that a plain reading gets wrong.**

- An explicit cast to `varchar(n)` truncates; ALTER TYPE raises 22001. The mapping calls the length
  coercion function with assignment semantics, also through domains and arrays.
- In `ADD x DEFAULT 1, ALTER x SET DEFAULT 2` existing rows get 1, but the catalog shows 2. Such a
  statement is split in two.
- Volatility is not guessed from function names for defaults: a probe column is added, and
  `atthasmissing` tells whether PostgreSQL would have evaluated the default once.
- `LIKE … INCLUDING CONSTRAINTS` marks NOT VALID constraints as valid, and any constraint on the
  shadow rejects old rows. They are added under the swap's lock.
- A key conversion can merge two keys (`USING abs(id)`). Replay would delete one row and insert the
  other without any unique violation. Log entries therefore carry a row count delta, and every replay
  must change the shadow's row count by their sum.

**Checks.** Tests run each change on a control table with native DDL and compare `pg_dump` output and
rows, on PostgreSQL 15 and 18, with writes through both the log and the mirror.

**Bugs and wrong guesses.**

- The search for a rejected row never found one: PL/pgSQL does not expand `variable.*` of type
  `record`, and the error was taken for "not found". The tests that expect the key caught it.
- Seed 101 of the differential test failed because the engine rejected a row that a later write had
  removed before the oracle looked. The design permits that, so the oracle now evaluates the DDL after
  every write; a rejection still needs a state that native DDL rejects.
- `USING t.column` was assumed to be valid. PostgreSQL rejects it on the control table.
- Seed 207 on PostgreSQL 18 attached two identical partition indexes to the opposite parents. We
  blamed the type change. `AttachPartitionEnsureIndexes` gives each parent index, oldest first, the
  oldest matching index of the partition, and the copy built them in parallel, so their age was a race.
  The match ignores `DESC`, so different definitions could be exchanged too. Indexes on the same columns
  are now built one after another, in their parents' order.
- The type change was a cause too, but not ours. PostgreSQL rebuilds indexes in the physical order of
  `pg_depend`: on plain 15.20 and 18.6 the same statements named one index `p_a_idx`, or `p_a_idx1` if that
  catalog had been vacuumed. After a type change the differential test still requires the same set of
  names, and ignores only which index of such a pair has which.
- Of two invalid actions in one statement, the split for `SET DEFAULT` reported the other one than
  PostgreSQL (seed 1029). The whole statement now runs first, in a savepoint.

**Intermediate schemas.** PostgreSQL validates rows after each statement; the shadow has only the last
schema. `ADD CHECK (n >= 0)` followed by `DROP CONSTRAINT`, or by `ALTER n TYPE int USING abs(n)`,
rejected nothing. Nor did a failing conversion of a column that was dropped later.

| Option | Assessment |
|---|---|
| Refuse such changes | `ADD CHECK; SET NOT NULL; DROP CONSTRAINT` is a common migration. |
| A validation query per partition | Misses the writes after it. |
| A function in the projection that raises the error | Cannot check uniqueness. |
| Auxiliary shadow columns that store the expression and carry the constraint | Chosen. Copy, replay and mirror need no change, and the SQLSTATE is PostgreSQL's. The swap drops them. |

A requirement is identified by its object and by how often each input column has been computed. Only
those in neither the first nor the last schema get columns, so ordinary changes pay nothing.

**Names.** Each table has its own namespace, so PostgreSQL saw no collision with another table's
relations. Comparing the final index names would refuse `CREATE INDEX IF NOT EXISTS` and generated names,
where PostgreSQL skips or appends a number. Planning instead adds a placeholder for each colliding name
and runs the DDL again. The check for `CREATE TABLE` is on shard 0, so two concurrent statements could
take one index name. The metadata state machine now rejects the second, and the gateway validates it again.
The command carries a flag for that check, because a new rejection would change the replay of existing logs.

**Differential runs.** After these fixes, 450 new seeds showed no difference: 225 each on PostgreSQL 15.20
and 18.6, of which 240 ran at commit 7955b7c and the others at 78ae33a. Each seed makes 8 changes in each
of three modes: copy, `auto`, and adopted with direct DDL after the vote.
