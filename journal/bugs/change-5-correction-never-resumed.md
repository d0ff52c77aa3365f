# change-5: a change did not resume after the correction of its invalid rows

- **Found by:** A model tester of changes.
- **Symptom:** With `--on-invalid-row wait` it stayed RUNNING after the deletion of a row whose key the new type rejects, or after the
  update of a row that failed a new index.
- **Cause:** The correction's log entry has the old key, which each replay converted again. The copy of the corrected row stayed in the
  shadow until the replay, which follows the index build.
- **Fix:** Before a partition resumes, the entries with an inconvertible key and no live row are deleted; no shadow row can have that
  key. After a correction, every stale copy is deleted before the index build.
- **Test:** `InvalidRowTest.changeResumesAfterTheCorrectionOfInconvertibleKeys` and `changeWaitsUntilItsRowsAreCorrected`; the case
  change-5.
- **Cost:** One lookup for each log entry of a partition that resumes.
