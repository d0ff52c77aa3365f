# clients2-5: TRUNCATE and DDL ignored the search path

**Found by** a model tester of clients.

**Symptom.** With `search_path = staging`, `TRUNCATE events` and `DROP TABLE IF EXISTS orders` destroyed the tables in `public`, which a
SELECT could not even name. With an empty search path every query got 42601.

**Cause.** The gateway resolved names by the search path for adopted tables only. For the others it sent the internal name. PostgreSQL
stores an empty path as `""`, which the lexer refuses.

**Fix.** `SearchPathResolver` treats a table on Lockstep's own servers as one in `public`, for DDL, TRUNCATE and COPY FROM. The shards
resolve the names of queries themselves. `SearchPath` parses the setting.

**Test.** `clients2/ddl_ignores_search_path.py`.

**Cost.** One query on shard 0 for such a statement, if the path does not start with `public`.

**routines2-4**, found by a model tester of this fix: `setval` and `ALTER SEQUENCE` also ignored the path, and now follow it. Test:
`routines2/sequence_ignores_search_path.py`. For maintenance and `regclass` constants, see [sql-13](sql-13-catalog-answered-for-one-shard.md). The names of
types in DDL still ignore it.
