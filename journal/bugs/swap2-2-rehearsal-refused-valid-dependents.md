# swap2-2: the rehearsal refused valid views and policies

- **Found by:** A model tester of the fix of windows-4.
- **Symptom:** A copy aborted with 0A000 if another table's policy read the adopted table and that table had the same name or passed
  its row to a function, or if a view had a column reference that was spelled like its own qualified name.
- **Cause:** The rehearsal cloned the policy's table, under its name and with another row type, and replaced every token pair that
  equalled a cloned name.
- **Fix:** Such a policy is rehearsed as a view of its real table, with the same expressions. A pair is replaced only where it cannot
  be a column reference. If an alias has the name of the schema, a table after a comma is therefore not redirected.
- **Test:** `SwapRehearsalTest.copyPreservesADependentObjectWithAmbiguousNamesOrSequences`, and the case swap2-2.
- **Cost:** None.
