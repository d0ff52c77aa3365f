# Further verified backups could not be restored

**Found by** model testers of the operator's tools and of the first fixes. All fixes are in `restore`, so they apply to existing backups.

| Id | The backup had | Cause | Fix |
|---|---|---|---|
| replication2-1, restore3-3 | A constraint, generated column, index or materialized view whose routine uses unqualified names | `pg_restore` empties the search path. | Its script passes through a filter into `psql`. Entries that call routines get the path `public`; the others keep the empty one, so no definition resolves another overload. |
| replication2-4 | A trigger on an extension's granted function | Such grants were not saved. | They are saved, and those that triggers need are derived. |
| operator-16 | A name that a newer PostgreSQL must quote | The text was run and compared as printed. | The 13 names that became keywords after release 15 are quoted in statements, and unquoted for the comparison. |
| operator-5†, operator-7† | A sharded table's trigger that names a later unpartitioned table; a statement that is printed with over 65,536 characters | The restore repeated checks for new definitions. | It marks its changes with `lockstep.restores_backup`. The plan records that, because every shard plans a change with dependencies again. |
| (review) | A materialized view whose refresh fails on later rows | The error ended the restore. | It is reported at the end. |
| CT6 | More leaves in a range than the target has shards | The restore failed halfway. | It is refused first. |

**A leak.** Every routine is SECURITY DEFINER on a shard, so a restored one counted as declared so, and a later `REVOKE` on its table did
not suspend its grant. The manifest now has the flags. For an older backup, a grant counts as explicit only if the routine exceeds `application`.

**Failed first.** Only the entries that read rows got the path, but `CREATE TABLE` also evaluates constant calls (restore3-3).

**Rejected.** `--quote-all-identifiers` does not help existing backups. `SET search_path` on each routine cannot cover an extension's.

**Checks.** A `CHECK` that the stored rows no longer satisfied, or that read a later table, failed the load. Those of sharded tables are now
added after all rows. Those of domains and unpartitioned tables are part of the archive's definitions, so they are dropped after a failed load and
added again at the end. One that fails its validation stays `NOT VALID` and is reported. PostgreSQL cannot validate a domain that an array column uses,
so after such a failed load its constraints stay `NOT VALID` too.

**A privilege gain** (a review). The grant that a trigger needed stayed, although the source had revoked it. It is now revoked before the backup's grants.

**Tests.** `operator/round_trip_of_all_objects.py`, `operator/restore_fails_on_{unqualified_name,extension_trigger}.py`,
`operator/restore_into_postgresql_18_fails_on_keyword.py`, `BackupTest`.

**Cost.** `restore` needs `psql`, and scans each sharded table with a `CHECK` once more. The manifest has the optional field `routineFlags`.
