# SQLAlchemy 2 gave objects the ids of other rows

**Found by** a model tester of SQL. An update of one object was committed to another row.

**Cause.** SQLAlchemy sorts the ids that `INSERT … SELECT … ORDER BY … RETURNING` returns, because PostgreSQL draws them in row
order. Each shard drew the ids of its own rows.

**Fix.** For a source that is ordered, also in a WITH query or in FROM, shard 0 draws the values of the omitted serial and identity columns (`OrderedSequences`). The
sequences of adopted servers can overlap, so there such a statement with RETURNING is refused once it reaches a second server.

**Open.** `VALUES` and COPY still draw on each shard; RETURNING keeps their row order. Drawing on one shard was designed but not
built: it takes such inserts out of the shared commits, and a bulk load would exhaust one shard's share of an `integer` sequence.
`--open-cases` shows it.

**Cost.** Those statements need shard 0, take one more transaction per batch, and use only its share of the sequence's range.

**Test.** `sql/serial_values_out_of_order.py`, which sends SQLAlchemy's statement.
