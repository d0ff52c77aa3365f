# operator2-2: an agent applied committed changes a second time to a copied database

**Found by** a model tester of the operator's tools.

**Symptom.** A shard was migrated with `pg_dump -t`, and `adopt` stored its new URL. `USING amount * 100` then ran again there, and
`verify` passed. With the wrong shard file, a query combined two environments.

**Cause.** A database without Lockstep's state got new state at the first schema version, and the agent repeated the history as after a
failover.

**Fix.** `adopt` refuses a new URL without that state while a table is adopted, before it stores anything. An agent installs no state once
a change has committed, which covers a copy that takes the original's address.

**Test.** `operator2/adopt_accepts_another_database.py`.

**Stored damage.** Converted values cannot be recognized. The changelog names the case.

**Cost.** A failover to a server from before the adoption no longer repeats the changes; the table must be released and adopted again.

A model tester showed the copy under the original's address (routines2-9) when only the check in `adopt` existed.
