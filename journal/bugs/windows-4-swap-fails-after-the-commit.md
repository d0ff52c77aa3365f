# windows-4, adoption-9: a change committed although its swap could not succeed

- **Found by:** Model testers of adoption and of the windows between a change's steps.
- **Symptom:** COMMITTED, every shard BLOCKED in SWAP, and the table unavailable. Triggers: a dropped function of a new
  NOT VALID constraint, a renamed sequence, or a dependent object that the agent cannot define again.
- **Cause:** The swap's statements ran for the first time after the decision, and nothing depended on what a NOT VALID
  constraint uses.
- **Fix:** At Begin and before each vote, `SwapRehearsal` runs the stored statements, and the whole exchange of an
  adopted table, on empty clones and rolls back. A failure aborts the change with 0A000. A copy with a NOT VALID
  constraint keeps a `DependencyTable`. A foreign key is not rehearsed, because that would block the writers of its
  other table; it now requires USAGE on both schemas.
- **Failed attempt:** The first version compared the clones only with each other, so it missed a name that already
  resolved to another function in the first clone. It now compares their callees with the originals'.
- **Rejected:** Rehearsing on the real tables. It needs the swap's exclusive locks on the table, its views and its
  sequences, and so a second stall.
- **Test:** `SwapRehearsalTest`, and the cases windows-4 and adoption-9.
- **Cost:** Two clones of the parent, and of the partitions that a statement names, at Begin and at each attempt of the
  vote. A table without sequences, triggers, NOT VALID constraints and dependent objects has none.
- **Also:** core2-4, which a model tester of the core found, is the renamed sequence through `lockstep alter`.
- **Regressions, found by a model tester of this fix:** On PostgreSQL 18 the swap of an adopted table ran `SET STATISTICS` on a virtual
  column and never succeeded (swap2-1; fixed). See also swap2-2 and swap2-6.
