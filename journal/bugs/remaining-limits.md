# The journal's other losses and wrong answers, and the limits of the promises

**Found by** reviews of the journal and the documents of `cf2a13c9`. These are arguments; only the cases that name a test were run.

## No fix is possible

| Case | Reason |
|---|---|
| Two of a shard's three disks, or the only one, lose a write (LE5) | A commit waits for two copies, so that one node can be down. With both gone, the write exists nowhere. |
| A virtual machine is reverted with its memory, while the primary stays down and the third copy lags (LE5) | The machine's disk and memory are those of an earlier instant, and no running node has seen a later one. |
| Two metadata replicas are down, a third is rolled back, and no witness answers (LE4) | The three are indistinguishable from three that restarted. P4 requires those to answer. |
| All five metadata disks are lost before any shard node has stored a decision (LE8) | The decision exists nowhere. If every shard has voted yes it may have been reported, so an abort without asking could reverse a COMMITTED. |
| An adopted server's asynchronous standby is promoted, or its old primary is not fenced (LE5) | Lockstep neither configures nor fails over those servers. |
| Direct clients see adopted servers swap at different times (LE2) | PostgreSQL has no atomic visibility across servers; only a gateway can compare versions. |
| A gateway reads a key before the poll finds that a direct client has created an [overlapping partition](../direct-partitions.md) on another server | Only that server knows of it. A read that asked it first would fail whenever any server is down, and one that does not ask cannot distinguish this case from the ordinary one. |
| COMMITTED is reported while a shard is down (LE2) | P4 requires the answer within 60 s. That shard serves no gateway until it has swapped. |
| ABORTED precedes the cleanup (LE7) | The same deadline. Dropping a trigger needs a lock, which an open transaction can hold. |
| A change that is copying stays RUNNING after UNKNOWN (LE1) | It has no final answer yet. The only one available in 60 s is an abort of hours of work, although a change must resume after a failure. |
| A snapshot on an adopted server's standby misses rows after the swap | The agent has no connection to that standby. Without `hot_standby_feedback` the primary does not know the snapshot exists. |
| A change that later aborts rejects writes after its shard's yes vote (LE3) | The shard has promised that every row satisfies the new schema, and does not know the decision yet. It could only block such a write instead. |
| The checksum of a copy omits volatile columns (LE6) | A second evaluation gives other values, so nothing exists to compare with. Unaltered generated columns are [asserted in each row](change-3-copy-computed-other-values.md). |

## Analysed and open

No code was tried for these. The first one's test was run, and is expected to fail.

| Case | What a fix needs | Test |
|---|---|---|
| An in-place change rejects writes before its vote, and an abort leaves an `attnum` gap (LE3) | PostgreSQL validates only a constraint that it enforces, and never reuses a column's number. Without [early rules](../../docs/in-place.md#early-rules), the swap must scan the table under its lock, or the change must copy it, as `--strategy copy` does. | `InPlaceChangeTest.undecidedConstraintRejectsNoWrite`; none for the gap |
| `verify` checks the [pages of an index](LE6-verify-omits-indexes.md), but does not compare it with its table (LE6) | `amcheck`, which only a superuser can install, and which has no check for most index methods. It would be a new feature. | None |

## Not attempted

| Case | Note |
|---|---|
| A direct connection to one of Lockstep's own servers keeps a retired namespace | It is no documented interface. The [cause](../stale-search-path.md) is in PostgreSQL, and only the connection itself can assign its path again. `SwapGateTest` shows it. Revoking the retired table's privileges would not stop its owner or a superuser. |
