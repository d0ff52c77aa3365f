# COMMIT failed after a routine had made its transaction read-only

- **Symptom:** a transaction wrote, a routine set `transaction_read_only`, and `COMMIT` got `25006`. PostgreSQL commits it.
- **Cause:** the commit inserts its receipt, and the gateway omits that only if it knows the access mode.
- **Fix:** the round trip of the deferred checks also reads the mode. The agent then records on another connection that the commit has no receipt,
  so a lost reply gives `40003`.
- **Rejected:** skipping the receipt alone. A committed write would then count as rolled back, and be repeated.
- **Test:** `ReceiptTest`.
