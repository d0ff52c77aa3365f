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
- Open: seed 207 failed on PostgreSQL 18. With two identical indexes, a type change attached the
  partition indexes to the opposite parents than on the control table. Rows and definitions were equal.
  The likely cause is that PostgreSQL pairs identical indexes in catalog order.
