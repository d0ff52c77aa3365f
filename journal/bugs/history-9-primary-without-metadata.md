# A primary that was cut off from the metadata was never replaced (history-9, core2-3)

- **Found by** model testers of recorded histories and of the core.
- **Symptom:** a shard was returned to such a node, which stayed PROMOTING (history-9). A serving primary refused every statement
  after the next catalog change (core2-3).
- **Cause:** the coordinator did not know whether a node reaches the metadata.
- **Fix:** each shard node reports it. Elections avoid such a node, and no shard returns to it. A primary that is cut off, or fails to
  start serving, is replaced after 8 s if a standby that is not cut off has caught up.
- **Rejected:** a deadline in the primary. It would also resign when the whole quorum is lost.
- **Tests:** `FailoverPlannerTest`, `testing/reproducers/history/elected_primary_without_metadata_stalls.py`,
  `core2/isolated_primary_is_not_replaced.py`.
- **Cost:** one metadata read every 2 s for each shard node, and an optional field in the probe's response.
