# known-4: `REVOKE … FROM PUBLIC` let a routine leak a revoked table

**Found by** a model tester of the known issues.

**Symptom.** After PostgreSQL's usual hardening, or a grant of another overload, `application` read a revoked table through a function.
A function on `pg_stats` returned its values too.

**Cause.** Every GRANT or REVOKE whose text had the routine's name and "public" or "application" exempted the routine from the check of
its caller's privileges. The default grant is to `application`, so the REVOKE itself removed nothing.

**Fix.** The routines of a statement are those whose `pg_proc` tuple it replaced. Only a GRANT exempts one. A statement that names PUBLIC
removes the default grant, also in `ALTER DEFAULT PRIVILEGES`. The statistics views count as privileged.

**Rejected.** Comparing ACLs alone: a GRANT to `application` equals the default grant, and a REVOKE from PUBLIC changes nothing, so the
grantees still come from the statement's last clause. Replacing the view in place: a prepared transaction can hold a lock on it, and the
primary would never start.

**Stored damage.** A wrong exemption equals an intended one, so neither a repair nor `verify` can tell them apart. The changelog has a query.

**Tests.** `known/routine_reaches_revoked_table.py`, `RoutineGrantsTest`. One case of the script passed only because its set-up was
refused; the script now fails on that.

**Cost.** After `REVOKE … FROM PUBLIC`, `application` needs its own grant, as in PostgreSQL.

## Found in this fix by a model tester of routines

| Id | Symptom and cause | Result |
|---|---|---|
| routines2-1 | The upgrade applied the new rule, which raised for an existing trigger function on `pg_stats`, so shard 0 never served. | Existing triggers are exempt, as in the first installation. `RoutineGrantsTest`; also run once on a cluster of `cf2a13c9`. |
| routines2-5 | A default privilege for PUBLIC made every later routine callable with its owner's privileges. Older than the fix. | It becomes the default grant to `application`. `routines2/default_privileges_bypass_routine_check.py`. |
| routines2-6 | A REVOKE from PUBLIC also removes a default privilege that named `application`. | A role without members marks that default in each ACL. A restore sets the default by name for every backup, which would bring the leak back, so its statements set no mark and copy the original one. `RoutineGrantsTest`, `routines2/default_grant_to_application_is_lost.py`. |

`BackupTest` found another: the rule also changed the default privileges of `lockstep_procedure`, which a restore does not set.
