# engine5-2: shifted index names aborted an adopted copy

- **Found by:** A model tester of the engine. It was a regression of [replication4-2](replication4-2-index-option.md).
- **Symptom:** Direct DDL gave an attached index the name of one with other storage parameters, and the copy aborted with 0A000.
- **Cause:** `AttachedIndexOptions` matched indexes by name before renames were matched, so it altered the wrong index.
- **Fix:** It alters only indexes for which `IndexDifference` finds no match.
- **Test:** `DirectDdlTest.followsAnAttachedIndexThatTakesTheNameOfOneWithOtherOptions`.
- **Limit:** A direct rename and a new parameter of the same attached index still abort the copy.
