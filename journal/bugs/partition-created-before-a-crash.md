# A dropped partition could remain on its shard

- **Found by** the simulator: `--added-moves`, seed 1641. It does not depend on moves, and 0.2.0 has it too.
- **Cause:** a shard creates a partition and then stores the catalog, in two transactions. If it crashed between them and the partition was dropped
  before its restart, the stored and the current catalog had the same partitions, so `CatalogProgress` skipped the table. The empty table remained
  until the shard's partitions next changed. No client could reach it.
- **Fix:** the layout includes the newest drop of a partition of the shard.
- **Tests:** that seed, and `CatalogProgressTest`.
