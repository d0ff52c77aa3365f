# An agent creates a partition that a direct client has just removed

**Found by** a model tester of adoption.

**Symptom.** After a rename or detach that preceded the agent's record, it retried CREATE TABLE without end, and later changes
waited. A dropped partition was created again.

**Cause.** The catalog did not distinguish the partitions that an agent must create from those that were found on its server.

**Fix.** `Partition.foundOnServer`. If such a partition is missing, the agent records it unlinked and follows its removal.

**Test.** `adoption/renamed_partition_stops_catalog.py`, `adoption/partition_job_during_adopt.py`.

**Cost.** An optional field in the catalog. If an asynchronous standby lacks such a partition, it leaves the catalog instead of
being created empty.
