# A gateway that missed `add-shards` omits the new shard

**Found by** a model tester of moves and of history.

**Symptom.** Through a gateway that was paused during `add-shards`, SELECT counted 100 of 150 rows, and DELETE and TRUNCATE left
50.

**Cause.** A statement that can reach unknown partitions ran on all shards of the cached membership, and nothing made that
membership stale.

**Fix.** While the new shards are JOINING, `add-shards` raises `Catalog.minimumVersion` and waits for the members, which then
refuse older catalogs. A gateway reads the membership before it uses such a catalog, and reads it again for each use while it
shows a JOINING shard. Raising the version at ACTIVE, as the report proposed, would let a partition be placed before a cut-off
member has read it.

**Test.** `moves/stale_gateway_omits_added_shard.py`, also with `--lose-quorum`.

**Cost.** A new log command. While a shard is JOINING, a statement that may need all shards reads the metadata, and gets 40001
without a quorum.
