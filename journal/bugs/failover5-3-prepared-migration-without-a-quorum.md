# failover5-3: without a quorum, a prepared migration stops reads of unpartitioned tables

- **Found by** a review of the documents; a test confirms it. Open.
- **Symptom:** the quorum is lost while the other writes of a transaction with partition DDL are prepared. Reads of unpartitioned tables
  fail until it returns, also of tables that the transaction has not written.
- **Cause:** the writes commit exactly if the metadata has accepted the DDL, and a reader that has seen the DDL must see them. The shard
  cannot read that outcome, and does not know which unpartitioned tables a statement reads.
- **Considered, not built:** serving the read anyway lets a migration tool miss its version row and repeat the migration. Exempting
  unrelated tables requires the relations of every read, through views and routines. No fix can release the transaction's locks.
- **Way around:** restore the quorum.
- **Test:** `PreparedTransactionTest.readsAnUnrelatedTableBesideAPreparedMigrationWithoutAQuorum`, expected to fail.
