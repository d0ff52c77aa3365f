# operator4-3: `verify` passed a cached page whose header was zeroed in its file

- **Found by:** A model tester of the operator's tools, in the fix of [operator-14](operator-14-verify-misses-and-false-alarms.md).
- **Symptom:** `verify` printed OK. After a restart, the scan failed with XX001, or silently lacked the page's rows.
- **Cause:** `page_checksum` returns NULL for a page that looks new, so the comparison was not true.
- **Fix:** For such a page, the log position comes from its buffer. If that precedes the last checkpoint, the file must have had the page.
  Treating NULL as a mismatch would fail healthy files, which PostgreSQL extends with zeroes.
- **Limit:** An uncached page of zeroes is valid to PostgreSQL. Only the comparison with the standbys shows it.
- **Test:** `operator/verify_misses_corrupt_heap_page.py`.
- **Cost:** One buffer read for each empty page.
