# Binary arrays and composites had each shard's type OIDs

**Found by** a model tester of SQL and of clients. psycopg returned raw bytes for an enum inside an array, except from shard 0.

**Cause.** Only the descriptions were translated, not the OIDs inside binary values.

**Fix.** `RowTranslator` rewrites them in the rows of portals and of batched writes. Parameters need no translation: PostgreSQL
ignores a user-defined OID inside a binary input.

**Cost.** One catalog query for each type and shard, and one pass over such values.

**Second fix.** Ranges and multiranges of composites or arrays are translated too. Binary `COPY TO` was listed as a remainder, but it
formats the rows of a translated query.

**Test.** `sql/binary_nested_type_oids.py`.
