# A restart emptied UNLOGGED tables

- **Found by** a model tester of the replication protocol.
- **Symptom:** `cluster down` and `cluster drain` emptied an unpartitioned UNLOGGED table, and reset or broke its sequence.
- **Cause:** a primary stops without a checkpoint, and standbys have no unlogged rows.
- **Fix:** an event trigger makes each such relation logged in the statement that creates it, and a primary converts the existing
  ones before it serves. A refusal would have broken working migrations and the restore of existing backups.
- **Not repaired:** the stop of a 0.2.0 primary still empties such a table, so operators must convert it before the upgrade.
- **Test:** `testing/reproducers/protocol/unlogged_table_is_emptied_without_a_fault.py`.
- **Cost:** these tables write WAL, and `CREATE UNLOGGED TABLE … AS` writes its rows twice.
