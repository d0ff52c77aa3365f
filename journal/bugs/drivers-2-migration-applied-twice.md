# Django applied a committed migration twice

**Found by** a model tester of drivers. After a gateway kill, a second `migrate` multiplied every amount by 100 again.

**Cause.** The version row stayed prepared until the resolver had polled the change's outcome, about a second after the new
schema was live. Reads of the version table did not wait.

**Fix.** Once a shard's catalog contains the change, statements without a sharded table wait for its prepared transaction, which
the resolver then finishes at once (`PrecedingCommits`). That alone leaves a race: a tool can read its version table just before
the decision, and send the migration just after it. So a transaction with writes gets 55006, once, if the table's last change has
the same statements and the connection does not know of it (`KnownRevisions`).

**Rejected on paper.** Blocking reads of the written tables during the change would stop the application for hours. Committing
the row at the decision would show it while a shard still serves the old schema under its lease.

**Cost.** Statements on unpartitioned tables wait from a migration's decision until it is COMMITTED: about 2 s if a shard is down,
and the metadata timeout of 10 s if the quorum is lost in between.

**Test.** `drivers/django_migration_applied_twice.py`.

## Interrupted migrations

**Found by** a model tester of that fix. A migration that ends with partition DDL loses its version row if the gateway dies during
the change, and a new connection knew every earlier change. So the next run repeated the `USING`.

**Fix.** A gateway records the end of a transaction with writes and an `ALTER TABLE` that has `USING`, `DROP COLUMN` or `RENAME`
(`MigrationReceipts`). While the table's last change lacks that record, such a transaction with the same statements gets 55006.
Statements on unpartitioned tables also wait for a prepared catalog request that has lost its gateway.

**Rejected on paper.** Refusing every repetition breaks idempotent start-up scripts. Skipping the change on the next run would also
skip a deliberate repetition.

**Cost.** One metadata record for each such change, whose id ends with `-tx`.

## Silent gateways

**Cause.** A gateway counts as lost only after 10 s. Until then a read missed the version row of partition DDL that it could see.

**Fix.** While such a transaction is prepared, its shard asks the metadata once per catalog version whether the request has been
accepted (`IsRequestAccepted`, which decides nothing). If so, a statement on unpartitioned tables waits 1 s for the gateway, and then has
the resolver commit the writes.

**Cost.** One new query. The row can be visible before a slow shard has applied the DDL. If the quorum is lost before that check,
those statements are held.

**Test.** `check_silent_gateway` in the same script.
