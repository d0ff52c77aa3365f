# core3-2: a primary that restarted without the metadata was never replaced

**Found by** a model tester of the core, in the fix of core2-3.

**Symptom.** The coordinator and a shard node restarted, and the node came back without a route to the metadata. Its shard had no election.

**Cause.** A replica reports STARTING in term 0 until its first metadata read, and the planner ignored other terms. The rule for an
isolated primary required two streaming standbys, but the restarted agent had stopped its server.

**Fix.** A primary that is STARTING and isolated for 8 s is replaced if another node of its shard is not isolated.

**Tests.** `FailoverPlannerTest.replacesAPrimaryThatRestartsWithoutTheMetadata`, `core2/restarted_primary_without_metadata.py`.

**Cost.** None known: that primary serves no client.
