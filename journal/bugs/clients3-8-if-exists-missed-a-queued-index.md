# IF EXISTS missed an index of the same transaction

**Found by** a model tester of clients. `CREATE INDEX ON events (a); DROP INDEX IF EXISTS events_a_idx` kept the index.

**Cause.** Of the queued DDL, only explicit index names counted, so shard 0 received the statement and skipped it.

**Fix.** A name that queued DDL can generate, or give to a constraint, joins the queue unless shard 0 has such a relation. A name in
which PostgreSQL truncates the table's name is not recognized.

**Cost.** One catalog query for such a statement.

**Test.** `sql/catalog_omits_other_shards.py`, case `name_queued_indexes`.
