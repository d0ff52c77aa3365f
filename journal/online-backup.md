# A backup of one instant

The only consistent backup was a copy of a stopped cluster. An export through a gateway takes one
snapshot per shard, so it can contain half of a cross-shard transaction.

## Physical or logical

| Option | For | Against |
|---|---|---|
| `pg_basebackup` per shard, and WAL up to a common restore point | Fast at 40 TB; holds no snapshot | Needs a WAL archive and a matching metadata snapshot. A restore places files on every host, and must get past the terms and witnesses that exist to reject old disks. |
| One exported snapshot per shard, `COPY` and `pg_dump` | A restore is ordinary SQL, into any shard count | All rows pass through one host; it is a long query on every primary |

They were compared by reasoning, and the logical one was built [first](point-in-time-restore.md): its restore adds no path around the
protections against rolled-back disks. `pg_dump` handles shard 0's unsharded objects. Sharded tables are
recreated from the catalog's DDL history, because `pg_dump` adds the primary key after the table and a
gateway requires it at creation.

## One instant

Locking the decision table on every shard would have needed no agent code, and makes cross-shard
transactions atomic. But a client that commits on shard 0 and then on shard 1 could find only its second
write in the backup. So agents pause all client commits instead:

1. Lock the tables against TRUNCATE, DROP and in-place changes, which snapshots do not isolate from.
2. Pause commits on every shard, and wait for those in progress. `COMMIT PREPARED` is exempt.
3. Wait until no transaction with a commit record is still prepared.
4. Take the snapshots, and resume. Each agent confirms that its pause lasted, and replicates a write.
5. Check in each snapshot that the shard has exactly the catalog's schema versions and partitions.

A pause ends by itself, so a backup process that dies blocks nothing. On 3 replicated shards at a load
average of about 30, steps 2 to 4 took 32 ms idle and 58 ms under traffic and a running change.

## A swap during the backup

`pg_dump --snapshot` would have been wrong for sharded tables. It reads names in the old snapshot and then
runs `COPY name`, which resolves in the current catalog. A swap takes no lock that conflicts with a reader,
so the name would lead to the new table, of which the snapshot sees a part or nothing, without an error.
The backup keeps each partition's OID, copies by its current name, and checks afterwards that the name
still has that OID.

## What the tests found

- `BackupTest` fails without the pause, without step 3, and with a `COPY` by the original name.
- The first restore evaluated a `timestamptz` default in UTC instead of the time zone of the original
  session. The restore's own comparison of definitions caught it.
- Rows can violate a NOT VALID constraint, so the restore adds such constraints after the load.
- A partition dropped during a backup waits for it, as on PostgreSQL. But the agent requested the exclusive
  lock twice a second, and 15 writes in 8 s took over 30 ms; each new partition also waited 10 s. The agent
  now first looks for a long reader (0 such writes), and a creation does not wait for drops.

2,023 partitions with 700,000 rows took 5.6 s to back up and 23 s to restore into 2 shards, one run each.
2.55 million rows, about 420 MB of text, took 14 s and 25 s at a load average of 75, on tmpfs. Nothing
larger has been measured.

## Privileges

A restore undid an operator's `REVOKE`, because the archive had no privileges. Those of `pg_dump` are
differences from PostgreSQL's built-in defaults, so they would not remove what the target's default privileges
grant; that option was rejected by reasoning. The manifest instead stores, from the same snapshot, a `REVOKE
ALL` from the client roles and their `GRANT`s for each object. The first version also covered schemas, until
its test showed that the operator cannot create one.
