# Daily administration through a gateway

**Problem.** `ANALYZE` skipped the sharded tables, `pg_stat_activity` showed shard 0, and every start overwrote PostgreSQL's
settings. Only the chosen designs were built; nothing was timed.

| Need | Rejected | Chosen |
|---|---|---|
| Activity of all shards | Extending `pg_stat_activity`: process ids repeat between hosts, so an existing `pg_terminate_backend(pid)` script would hit another backend on shard 0 | Separate views with `shard_id`. The gateway sends each signal to its row's shard, and refuses any other form. |
| Persistent settings | `ALTER SYSTEM`: it reaches one replica, and a clone or rewind replaces the file | A file beside the cluster file, with an allowlist. A denylist would miss the next release's durability setting. |
| Restoring a dump | Accepting a table without a primary key, and `ATTACH` of an unpartitioned table | The data section, which needs no change |
| `GRANT` on a sharded table | A change: new partitions, moves and backups would all have to carry the privileges | A refusal. Clients have only three logins. |
| Storage parameters of a partition | Running them on its shard: a move refuses a partition with settings of its own, so a drain would fail later | A refusal that names the settings file |
