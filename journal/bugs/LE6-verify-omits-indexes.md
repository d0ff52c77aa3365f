# LE6: `verify` passed a corrupt index page, and a page with a corrupt log position

- **Found by:** A review of the promises, and a model tester's lead.
- **Symptom:** `verify` printed OK for both.
- **Cause:** Only heap files were read. A mismatch was ignored if the page's own header placed it after the last checkpoint.
- **Fix:** The files of valid indexes are checked too, and the position comes from the page's buffer. An invalid index is skipped, because
  its build bypasses the buffers.
- **Limit:** An index with valid checksums is not compared with its table.
- **Test:** `operator/verify_misses_corrupt_heap_page.py`.
- **Cost:** `verify` reads each index file on each replica.
