# A waiting DROP deletes a later relation of the same name

**Found by** a model tester of the drop records.

**Symptom.** While a DROP through a gateway waited, a direct client of an adopted server replaced the partition. The agent dropped
the new one with its 1,000 rows.

**Cause.** The record has the catalog's id and the name, and the agent dropped whatever had that name.

**Fix.** `DropIdentities` keeps the OID of the first attempt, and compares it under the lock of the drop. The OID cannot come from
the gateway, because a swap between its read and its command would replace it.

**Test.** `commit2/pending_drop_deletes_successor.py`.

**Cost.** The OID is in memory, so a replacement while the agent is down is still dropped.
