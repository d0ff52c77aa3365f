# The SQL of ORMs and migration tools

## The problem

With the real tools against three shards, Django's `save()` and `iterator()` failed, as did the first migration of
Django, ActiveRecord, Knex and TypeORM. Each cause was a refusal that was wider than necessary. No option below was
timed; they differ in what they can answer exactly.

## A catalog read in a transaction with DDL

| Option | Verdict |
|---|---|
| Run the queued DDL on an empty copy, and show that copy | Exact, but client roles own no sharded table, and the catalog rewriter would need a second namespace. Not built. |
| Always show the committed schema | ActiveRecord would silently skip `change_column_default` on a column that the same migration adds |
| Show it unless the query names a table with queued DDL | Chosen. Most such reads precede the DDL, or concern the version table. |

ActiveRecord lists the table's indexes after every `rename_column`. That is answered if no index has the column.

## Assigning the partition key

Django assigns every column, and finds the row by its id alone. Reading the row's shard first would race. Instead the
UPDATE runs on all shards: one that has a matching row but not the destination fails by itself, and only that error becomes 0A000.

## LIMIT with FOR UPDATE

PostgreSQL locks a row when a portal produces it. The portals are therefore bound together and read in turn, each for the
remaining count. A sorted merge would lock one extra row per shard, so `ORDER BY` stays refused.

## The input 'now'

Refusing it across shards would have broken `day >= 'today'`. Replacing every such string would corrupt text. The
gateway sends a marker in its place, and replaces the keyword only if PostgreSQL rejects that marker as a time. A statement without
a keyword, or one that autocommits unchanged on one shard, sends no probe.

## VACUUM, ANALYZE and REINDEX

PostgreSQL 15 and 16 have no MAINTAIN privilege, so the agent runs them. It parses the text again, and a polled
request makes a long statement cancellable and ends it when its gateway dies.

## One longer run of Knex, ActiveRecord and Liquibase

Each ran against three shards of PostgreSQL 15. `LibpqClientTest` replays the statements of Knex from `knex_migration.sql`;
the tests now run the other two themselves.

| Tool | Result |
|---|---|
| Knex | 11 migrations, 9 of them in one transaction, with a native enum; `columnInfo` and row access. All passed. |
| ActiveRecord 6.1.7 | 15 migrations, row access and the schema dump. Renaming an indexed column needs `disable_ddl_transaction!`: the tool reads the new name back to rename the index, so the committed schema would make it skip that silently. |
| Liquibase 4.33 | 6 change sets. `defaultNullValue` updates rows before its DDL and needs `runInTransaction: false`. `generate-changelog` failed on `pg_sequence_last_value`, which takes no partition and is now allowed. |

## A wrong assumption

Running a query about one partition on that partition's shard looked exact. SQLAlchemy 1.4 passes the resulting OID to a second
query, which ran on shard 0 and returned the wrong columns. A plain lookup in `pg_class` now returns the virtual OID.
