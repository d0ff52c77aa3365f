# A swap returned before other sessions could resolve the new names

- **Found by** `DifferentialDdlTest` and `UnloggedInsertTest`, once each, on a saturated machine: `schema "lockstep_t53_v2" does not exist`.
- **Cause:** `CommitObserver` ended the swap as soon as a snapshot saw its transaction. PostgreSQL sends the invalidations of the catalog
  caches only after that, and then releases the locks. A session in between still resolved the old names.
- **Effects:** the cleanup listed the new tables under the shadow's name. Its `DROP TABLE` waited for the swap's lock, resolved the name
  again and failed, so no row was lost, and an agent retries it. The gate also reopened, so by inference a read, which waits for no lock, could
  use the retired table and its old columns.
- **Reproduced** with a preloaded library that sleeps 25 ms in the commit callback of each transaction with invalidations, which runs
  between those two steps: two of three cases of `preparedPartitionMirrorsEveryKindOfInsert` failed with that message.
- **Fix:** the observer also waits until the transaction has released the lock on its id.
- **Same mistake:** the other callers of `pg_visible_in_snapshot` and `pg_xact_status` ask about rows, or treat the transaction as an obstacle.
- **Test:** `CommitObserverTest`, of whose ten repetitions seven failed before.
- **Cost:** one more reading of `pg_locks` in a swap whose COMMIT has not returned by then.
