# A waiting DROP deletes a later relation of the same name

**Found by** a model tester of the drop records.

**Symptom.** While a DROP through a gateway waited, a direct client of an adopted server replaced the partition. The agent dropped
the new one with its 1,000 rows.

**Cause.** The record has the catalog's id and the name, and the agent dropped whatever had that name.

**Fix.** The agent stores each partition's OID in `lockstep.partition_identity_v1`, and compares it under the lock of the drop. It
follows a replacement only if a later read of the catalog still has the partition, so no drop can precede it. A gateway has the agent
do that before it records a drop. The OID cannot come from the gateway, because a swap between its read and its command would replace it.

**Failed attempt.** The first fix kept the OID of the drop's first attempt in memory, so a replacement while the agent was down was
still dropped.

**Test.** `commit2/pending_drop_deletes_successor.py`.

**Cost.** A new state table on adopted servers, three catalog queries after each partition DDL or catalog version, and one call to the
agent for each dropped partition.
