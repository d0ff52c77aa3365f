# The hidden column of an aborted change outlives its mask

**Found by** a model tester of windows.

**Symptom.** While a reader delayed the cleanup of an aborted in-place change, a move made its column visible (windows-2) or
blocked the swap of its target (windows-5), and a new partition showed it (windows-7).

**Cause.** A mask applies to one schema version and to the partitions that its running change was told of. A move raised the
version without waiting for the cleanup.

**Fix.** No change begins on a shard before the cleanup of an aborted in-place change of its table. Changes that await their
cleanup learn of new and dropped partitions.

**Test.** `windows/move_unmasks_aborted_column.py`, `windows/move_after_abort_blocks_target.py`,
`windows/aborted_column_visible_in_new_partition.py`.

**Cost.** A move or change waits for that cleanup, and so for its reader.
