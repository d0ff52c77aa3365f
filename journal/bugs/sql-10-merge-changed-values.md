# Merges lost domains and spellings, and mixed OIDs

**Found by** a model tester of SQL.

**Cause.** PostgreSQL describes a domain as its base type, so copied values resolved to another overload. Shards grouped text by a
nondeterministic collation before the final query applied an expression to it. Only `regclass` counted as local to a shard.

**Fix.** `DomainColumns` casts a column back if a named function or an operator accepts its domain. Casting every domain was
rejected, because that checks its constraints again. Text that is grouped again gets a second key in the C collation. No object
identifier is copied, so `pg_typeof` is evaluated in the final query.

**Cost.** One more planning query for a merge with a user-defined type or routine. Grouping by `pg_typeof` copies the rows, and a
merge of a stored `regtype` or `regproc` column gets 0A000.

**Test.** `sql/merge_changes_values.py`.
