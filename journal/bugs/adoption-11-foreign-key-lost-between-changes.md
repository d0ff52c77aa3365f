# adoption-11: two consecutive changes lost the parent's foreign key

- **Found by:** A model tester of adoption.
- **Symptom:** The parent had no key, and a new partition stored an orphan row.
- **Cause:** The first change's cleanup stores the statement that defines the key. The second renamed its column, and
  the cleanup discarded the failing statement.
- **Fix:** No change of either strategy starts its work while an earlier one has pending keys.
- **Test:** The case adoption-11.
- **Cost:** The next change waits for that validation; `status` says so.
