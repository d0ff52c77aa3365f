# moves-4, routines2-8, operator3-3, operator3-5: copied routines differed from their originals

**Found by** model testers of moves, routines and the operator's tools.

**Symptoms.** On an added shard, `application` called routines that the other shards denied, and two SQL functions that call each other
were missing (moves-4). After `add-shards` to a single shard, one `UPDATE` called two overloads (routines2-8). `accept-data-loss 0` let
`application` read a revoked table through a function (operator3-3, a regression of the fix of operator2-4). A domain's NOT VALID
constraint arrived validated (operator3-5).

**Causes.** Each copied routine counted as declared SECURITY DEFINER and explicitly granted. Default privileges were not copied. A
routine whose body failed its check was omitted, because it might read a table of shard 0. Only shard 0 suspends the grant of a routine
that reads a revoked table, and the repair overwrote that.

**Fix.** The copy uses the privilege statements of a backup (`ClientPrivileges`), takes the source's flags, and then applies the default
grants. Its source is a shard other than 0 if there is one, so it needs no check of bodies. With one shard, `add-shards` first rehearses the
copy, and refuses an overload that is left out.

**Rejected.** Comparing overloads after the copy: a JOINING shard blocks the DDL that would correct one.

**Stored damage.** `verify` now compares whole definitions, instead of only the source text. It does not compare privileges, which
differ between shards by design; the changelog says what to repeat.

**Tests.** `moves/added_shard_routine_privileges.py`, `routines2/added_shard_lacks_overload.py`,
`operator2/accepted_copy_leaks_revoked_table.py`, `SharedObjectsTest`.

**Cost.** `add-shards` requires an upgraded source shard.

## Found by a model tester of this fix

| Id | Symptom and cause | Fix |
|---|---|---|
| restore3-1 | A `REVOKE` of two routines, one of which only shard 0 has, applied on shard 0 only. The other shards' `42883` counted as "an object of shard 0", and the comparison that follows has no privileges. Older than the fix. | The other shards run the statement once for each object. |
| restore3-2 | After `add-shards` to one shard, replacing an SQL function on an unpartitioned table got `0A000`, because the new shard now had the function. | If the old body fails its check on the other shards too, they accept the new one unchecked. Skipping the check always would let a working trigger function be replaced by one that fails. |

`routines2/added_shard_lacks_overload.py` has both cases.
