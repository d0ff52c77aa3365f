# operator-1: a move committed although its target could not attach the partition

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The target was BLOCKED in SWAP, the source dropped the partition, and `remove-shards` advised deleting
  the source's files. The [trigger](operator-2-deparsed-text-is-not-a-fixed-point.md) was another bug.
- **Cause:** The ATTACH first ran after the decision, and the source's cleanup depended only on its own swap.
- **Fix:** The target attaches its partitions in a savepoint before it votes: to the live parent, the shadow, or for an
  in-place change a clone with the new schema. The source's cleanup waits until each target has stored COMMITTED, and
  `remove-shards` waits for that cleanup.
- **Rejected:** Asking the target by RPC. A node of 0.2.0 refuses that call from a shard, so the source reads the
  target's `change_state`.
- **Test:** `RemoteBuildTest.targetThatCannotAttachAPartitionVotesNo`, and the case operator-1, which blocks a target's
  swap.
- **Cost:** A source keeps the disk space of a moved partition while its target is down.
