# SQLAlchemy 2 gave objects the ids of other rows

**Found by** a model tester of SQL. An update of one object was committed to another row.

**Cause.** SQLAlchemy sorts the ids that `INSERT … SELECT … ORDER BY … RETURNING` returns, because PostgreSQL draws them in row
order. Each shard drew the ids of its own rows.

**Fix.** For a source that is ordered, also in a WITH query or in FROM, shard 0 draws the values of the omitted serial and identity columns (`OrderedSequences`). The
sequences of adopted servers can overlap, so there such a statement with RETURNING is refused once it reaches a second server.

**Open.** `VALUES` and COPY still draw on each shard; RETURNING keeps their row order, and ORMs that send `VALUES` rely only on that.
The ids of an ordered source, which come from shard 0, can be lower than earlier ids of their partition. `--open-cases` shows both.

**Failed attempt.** Shard 0 also drew the ids of a multi-shard `VALUES`. They ascended in row order, but two cases that work broke, so it was undone:

- The newest row of a partition no longer had its highest id, because shard 0's position can be behind (`ascend_within_partition`).
- 15,000 rows exhausted a `smallserial` on three shards (2200H), because all ids came from one third of the range.

Drawing on another shard has the same effects, and so would COPY. Keeping both orders needs one position for all shards, which every insert would have to read.

**Cost.** Those statements need shard 0, take one more transaction per batch, and use only its share of the sequence's range.

**Test.** `sql/serial_values_out_of_order.py`, which sends SQLAlchemy's statement.

**Closed later** as a documented difference; `--open-cases` is deleted. See [wrong answers by cause](../wrong-answers.md).
