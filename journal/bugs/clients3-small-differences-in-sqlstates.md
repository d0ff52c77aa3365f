# Errors with another SQLSTATE than PostgreSQL's or 0A000

**Found by** model testers of clients. The tests are in `QueryDifferentialTest`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A syntax error in a failed transaction got 25P02 | The gateway parses only the start of DDL and utility statements | A shard parses them first | `reportsASyntaxErrorInAFailedTransaction` |
| `nextval` of a standalone sequence got 42P01 on other shards than 0, also in a `WITH HOLD` cursor | The sequence exists on shard 0 only | 0A000 if shard 0 has it | `refusesASequenceOfShardZeroOnOtherShards` |
| `DROP FUNCTION` after `DROP TRIGGER` on a sharded table gets 2BP01 | The trigger's drop waits for COMMIT | Open | `dropsATriggerAndItsFunction`, expected to fail |
| A cross-shard sort by an enum that its transaction has created again gets 22P02 | Probably a merge in another session, which sees the old type | Open | `sortsByATypeOfItsTransaction`, expected to fail |

A `WITH HOLD` cursor over `nextval` on shard 0 gave PostgreSQL's rows.

**Cost.** One more round trip before each of the two errors.
