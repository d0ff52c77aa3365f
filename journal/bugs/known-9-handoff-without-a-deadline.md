# known-9: a hung backend in a handoff blocked the table without limit

- **Found by:** A model tester of the known issues.
- **Symptom:** The gate stayed closed, also after `cancel`, and the closed gate disabled the stall detector.
- **Cause:** Every timeout of the lock request was enforced by the backend that hung.
- **Fix:** A handoff that lasts 15 s makes the primary resign. Closing the connection would not suffice, because the
  backend keeps its lock.
- **Test:** The case known-9. Its script now holds the handoff at its lock, instead of racing it.
- **Cost:** A failover. A swap of many partitions has no bound, so there only a backend that does not run at all
  causes one; see known-12.
