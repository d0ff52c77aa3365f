# Two adopted shards in one server could not prepare one transaction

**Found by** a model tester of operations. Writes on three shards got 42710.

**Cause.** Both prepared under the same name, which is unique in a server.

**Fix.** An adopted shard appends `@` and its id. It still finishes a transaction that has the name without it.

**Cost.** An agent of 0.2.0 does not resolve such a name.

**Test.** `operator2/shards_in_one_instance_cannot_commit.py`.
