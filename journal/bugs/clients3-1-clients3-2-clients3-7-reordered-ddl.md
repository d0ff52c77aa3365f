# clients3-1, -2, -7: queued DDL changed places with the rest of its migration

**Found by** a model tester of clients.

**Symptoms.** A change used a renamed type, an old domain default or another overload, and stored wrong values (-7). An `UPDATE` ran the
old body of a function that its transaction had replaced, and a `DELETE` removed the wrong row (-2). A COMMIT waited for ever for its
own prepared transaction (-1).

**Cause.** A transaction has three sequences: the statements that run at once, the DDL on shared objects that is queued with a table's
DDL, and that table DDL. Only the pair of a replaced function and a change was checked for whether their order matters.

**Fix.** One rule in `DdlOrder` replaces that special case. `ObjectModification` lists what DDL does to which name, and `UsedObjects`
the names that a statement can reach through the catalog and through bodies. A pair that would run out of order is refused if the two
intersect. Queued DDL does not alter or drop an object after DDL on other relations, which it would not see, and waits 5 s for a lock.

**Rejected.** Committing the queued objects when a later statement needs them: ROLLBACK would not discard them. Refusing every write
after a replaced function: each migration tool inserts a version row.

**Failed attempt.** A migration also waits for itself if any function with an SQL-standard body reads a table that it alters. Omitting
those functions from the comparison of shards did not help, probably because the check of routine grants deparses them too. It gets `55P03`.

**Stored damage.** It cannot be recognized; the changelog says what to check.

**Test.** `clients2/migration_reorders_ddl.py`. Without the fix, nine of its eleven refused migrations commit and two hang.

**Cost.** A few catalog queries for each statement of a transaction that has both kinds of DDL.

## engine3-5, found in this fix by a model tester of the engine

Harmless migrations got `0A000`: `DROP TYPE IF EXISTS` of an absent type, `OWNER TO`, and `DO` blocks with `PERFORM` or `EXECUTE`. The rule now
asks whether the object exists, ignores owners, and looks for table commands in dynamic SQL. The same script has the cases.

## Remainders, found by a review

**A queued `DO` block used tables through a function,** after the statements that followed it. The check now covers the bodies that the block
can reach, and reads of a user's table.

**One new type in a sharded and an unpartitioned table** got `42704` or `0A000`. The agents need the type committed, and the client's transaction
needs it before COMMIT. `EarlyTypeCommit` commits the new types when the second use arrives, and a rollback or disconnection drops them. If the
unpartitioned table came first, the transaction rolls back to its first type and repeats the DDL that followed.

- **Rejected:** Queuing the unpartitioned table's DDL too. It would remain after an aborted change, and no later statement could use that table.
- **Cost:** Other sessions see those types early. They remain if the gateway dies or a shard is down at the rollback, as after an aborted change.
- **Limit:** A savepoint, or a statement other than DDL between the type and the sharded table's DDL, keeps the refusal.
