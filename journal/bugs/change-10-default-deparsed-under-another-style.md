# change-10: a default was deparsed under the change's IntervalStyle

- **Found by:** A model tester of changes.
- **Symptom:** A default `now() + interval '-1 day -2 hours'` that was set under `sql_standard` gave -22 hours in other
  sessions.
- **Cause:** The catalog stored `'-1 2:00:00'`, which the gateway substitutes in statements that run under other
  settings.
- **Fix:** `ChangePlanner.readSchema` deparses under fixed settings. The next change of a table rewrites its stored
  text.
- **Test:** The case change-10.
- **Cost:** None.
