# A constraint could make batches commit without a standby

**Found by** a model tester of the core, by reading; a test confirmed it.

**Cause.** Only sessions assigned `synchronous_commit` before their commit. A `CHECK` that called `set_config` turned it off for
its batch, or for every later batch of that backend.

**Fix.** A batch assigns it too.

**Cost.** One `SET` for each batch, in the round trip of its commit.

**Test.** `WriteBatchingTest.restoresSynchronousCommitAfterAConstraintHasChangedIt`.
