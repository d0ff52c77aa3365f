# Small differences in bounds, COPY, defaults and pruning

**Found by** a model tester of SQL.

| Symptom | Cause | Fix |
|---|---|---|
| `TO ('infinity')` accepted `'infinity'` | The catalog stores MAXVALUE as the largest key | That bound is refused; a separate value would change the catalog's format |
| COPY sent a row to the wrong shard | Escapes were decoded as characters; `FORCE_NOT_NULL` was ignored | Escapes are bytes; both `FORCE` options apply |
| COPY accepted mixed line endings | A shard sees only its own lines | `RowSplitter` compares them |
| `INSERT … SELECT` into a partition stored the shard's `now()` | Only `VALUES` received the defaults | They are appended to the query |
| `day < 4294967295::oid` pruned matching partitions | The cast to `integer` wraps | An `oid` does not prune |
| `'now'` had several values in COPY data and in `'now'::text::timestamptz` (from the journal) | Each shard read its clock | `RelativeTimeFields` and `RelativeTimeBinder` replace it |
| `DEFAULT now()` had several values in one COPY | Likewise | `ClockDefaults` prepends the omitted date and time columns to each row |

**Failed attempt.** The first pruning query had a type error, which only disabled pruning. `DiscreteKeyDifferentialTest` found it.

**Second fix.** The actions of MERGE receive the defaults too (`givesTheDefaultsOfAMergeTheTransactionTime`), except on adopted servers, where a login
can lack the privilege to list a column.

**Undone.** So did a COPY into one partition. A model tester of the gateway showed that it then waited for a paused shard 0, which evaluated
the default (gateway6-1), and refused rows of over 32 MiB (gateway6-3). `givesTheDefaultsOfACopyIntoAPartitionTheTransactionTime` is expected to fail.

**Remainder.** The shard's clock still applies to a cast of a text column or binary parameter, to a composite in COPY data, to COPY
into one partition, and to the defaults of COPY with `HEADER MATCH`, the `DEFAULT` marker or another type.
A session cannot set its transaction's start, so a value that only the shard sees cannot be replaced.
Wrapping each cast in a `CASE` that tests for `'now'` was tried in SQL and rejected: an index on `(at::date)` no longer matched the query.
`QueryDifferentialTest.givesACastOfAColumnTheTransactionTime` is expected to fail.

**Cost.** One refusal, and a scan of each COPY row of a table with a time column.

**Test.** `sql/small_key_differences.py`, `QueryDifferentialTest.givesTheDefaultsOfACopyTheTransactionTime`.

**Regression (gateway4-5, found by a model tester of the gateway).** A listed column needs the `INSERT` privilege, so a COPY under column grants got 42501.
`ClockDefaults` now leaves out a column without that privilege on the server that evaluates the default; it reads each shard's clock.
Test: `sql/adopted_types_and_sequences.py`.
