# A stationary replay backlog failed a change with 54000

- **Found by:** A review of the fix of [known-16](known-16-known-17-replay-never-ended.md).
- **Symptom:** A backlog that fluctuates around one size, without a round under 5 s, counted as growing.
- **Cause:** Each new maximum added up to 18 s of growth, and nothing expired. Three slightly higher peaks in hours were enough.
- **Fix:** Growth with interruptions fails a change only if the backlog has also doubled, and a backlog that halves starts a new
  measurement. Nine periods of maximums in a row fail it as before.
- **Test:** `BacklogTrendTest.stationaryBacklogWithOccasionalMaximumsIsTolerated`. It was not reproduced on a cluster.
- **Cost:** A large backlog that grows slowly and unevenly fails later.
